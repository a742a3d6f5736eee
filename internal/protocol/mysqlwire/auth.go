package mysqlwire

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"slices"
)

// The authentication methods.
const (
	PluginCachingSHA2 = "caching_sha2_password"
	PluginNative      = "mysql_native_password"
	pluginSHA256      = "sha256_password"
)

// The one-byte messages of PluginCachingSHA2.
const (
	AuthRequestKey  = 2
	AuthFastSuccess = 3
	AuthPerformFull = 4
)

// sha256RequestKey is the AuthRequestKey of pluginSHA256.
const sha256RequestKey = 1

// ComputeProof answers nonce for PluginCachingSHA2. The proof of an empty password is empty.
func ComputeProof(password string, nonce []byte) []byte {
	if password == "" {
		return nil
	}
	first := sha256.Sum256([]byte(password))
	second := sha256.Sum256(first[:])
	proof := sha256.Sum256(slices.Concat(second[:], nonce))
	subtle.XORBytes(proof[:], proof[:], first[:])
	return proof[:]
}

// computeNativeProof takes the result of getNativeKey.
func computeNativeProof(key, nonce []byte) []byte {
	if len(key) == 0 {
		return nil
	}
	hash := sha1.Sum(key)
	proof := sha1.Sum(slices.Concat(nonce, hash[:]))
	subtle.XORBytes(proof[:], proof[:], key)
	return proof[:]
}

func maskWithNonce(text, nonce []byte) []byte {
	for index := range text {
		text[index] ^= nonce[index%len(nonce)]
	}
	return text
}

// EncodePublicKey returns the answer to AuthRequestKey.
func EncodePublicKey(key *rsa.PublicKey) ([]byte, error) {
	encoded, err := x509.MarshalPKIXPublicKey(key)
	return append([]byte{ReplyMoreAuth}, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encoded})...), err
}

func encryptPassword(password string, nonce, encodedKey []byte) ([]byte, error) {
	block, _ := pem.Decode(encodedKey)
	if block == nil {
		return nil, errors.New("the server has sent no public key")
	}
	parsed, err := x509.ParsePKIXPublicKey(block.Bytes)
	key, isRSA := parsed.(*rsa.PublicKey)
	if !isRSA {
		return nil, errors.Join(errors.New("the server's public key is not an RSA key"), err)
	}
	return rsa.EncryptOAEP(sha1.New(), rand.Reader, key, maskWithNonce([]byte(password+"\x00"), nonce), nil)
}

// DecryptPassword returns what a client without TLS has sent after AuthPerformFull, with its final zero byte.
func DecryptPassword(key *rsa.PrivateKey, nonce, encrypted []byte) ([]byte, error) {
	masked, err := rsa.DecryptOAEP(sha1.New(), nil, key, encrypted, nil)
	return maskWithNonce(masked, nonce), err
}

// ReadGreeting reads the first message of server. A refusal is an *Error.
func ReadGreeting(server io.Reader) (Greeting, error) {
	payload, _, err := readReply(server)
	if err != nil {
		return Greeting{}, err
	}
	return DecodeGreeting(payload)
}

// EncodeTLSRequest returns the packet that precedes the TLS handshake of login, which must have ClientSSL.
func EncodeTLSRequest(login Login) []byte {
	return AppendMessage(nil, 1, login.Encode()[:tlsRequestSize])
}

// LogIn answers greeting, and returns the payload of the server's OK packet. isSecure is set for TLS and for a Unix socket.
func LogIn(server io.ReadWriter, greeting Greeting, login Login, password string, isSecure bool) ([]byte, error) {
	nonce, sequence := greeting.Nonce, byte(0)
	if login.Capabilities&ClientSSL != 0 {
		sequence++
	}
	proofs := map[string]func() []byte{
		PluginCachingSHA2: func() []byte { return ComputeProof(password, nonce) },
		PluginNative:      func() []byte { return computeNativeProof(getNativeKey(password, login.NativeKey), nonce) },
		pluginSHA256: func() []byte {
			if isSecure || password == "" {
				return []byte(password + "\x00")
			}
			return []byte{sha256RequestKey}
		},
	}
	if login.Plugin = PluginCachingSHA2; login.NativeKey != nil {
		// The empty password must not get the client into an account with another method.
		login.Plugin, password = PluginNative, string(NewNonce())
	}
	login.Proof = proofs[login.Plugin]()
	for answer, hasAnswer := login.Encode(), true; ; {
		if hasAnswer {
			if _, err := server.Write(AppendMessage(nil, sequence+1, answer)); err != nil {
				return nil, err
			}
		}
		var payload []byte
		var err error
		if payload, sequence, err = readReply(server); err != nil || payload[0] == ReplyOK {
			return payload, err
		}
		hasAnswer = true
		switch {
		case payload[0] == ReplyEOF:
			d := Decoder{Rest: payload[1:]}
			plugin := string(d.ReadTerminated())
			computeProof := proofs[plugin]
			if nonce = d.ReadBytes(nonceSize); computeProof == nil || d.Err != nil {
				message := fmt.Sprintf("siteshift: the account uses %s, expected %s, %s or %s", plugin, PluginCachingSHA2, PluginNative, pluginSHA256)
				return nil, &Error{Code: CodeAccessDenied, State: "28000", Message: message}
			}
			answer = computeProof()
		case slices.Equal(payload, []byte{ReplyMoreAuth, AuthFastSuccess}):
			hasAnswer = false
		case !slices.Equal(payload, []byte{ReplyMoreAuth, AuthPerformFull}):
			if answer, err = encryptPassword(password, nonce, payload[1:]); err != nil {
				return nil, err
			}
		case isSecure:
			answer = []byte(password + "\x00")
		default:
			answer = []byte{AuthRequestKey}
		}
	}
}
