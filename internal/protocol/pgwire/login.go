package pgwire

import (
	"bytes"
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgproto3"
)

const scramMechanism = "SCRAM-SHA-256"

// credential is what logging in again needs. At most one of the secrets is set: the one for the
// method by which the server authenticated the client.
type credential struct {
	User           string
	Password       string
	MD5Hash        string
	ScramClientKey []byte
}

// login observes the client's own authentication, which the server performs, and derives a
// credential from it once it has succeeded.
type login struct {
	lookupPassword func(user string) (string, error)
	isRunning      bool
	method         uint32
	// transcript holds the client's responses and the SCRAM server-first-message, in order.
	transcript []string
	// getCredential is set after a successful login, and waits for the password lookup.
	getCredential func() (credential, error)
}

func (l *login) observeResponse(body []byte) {
	const maxTranscriptLength = 3
	if l.isRunning && len(l.transcript) < maxTranscriptLength {
		l.transcript = append(l.transcript, string(body))
	}
}

func (l *login) observeChallenge(user string, kind uint32, data []byte) {
	switch kind {
	case pgproto3.AuthTypeOk:
		finished := *l
		l.getCredential = sync.OnceValues(func() (credential, error) { return finished.deriveCredential(user) })
		go l.getCredential() //nolint:errcheck // Capture reads the memoized result.
	case pgproto3.AuthTypeSASLContinue:
		l.observeResponse(data)
	case pgproto3.AuthTypeSASLFinal:
	default:
		l.method = kind
	}
}

func (l *login) deriveCredential(user string) (result credential, err error) {
	result.User = user
	switch {
	case l.method == pgproto3.AuthTypeOk:
	case l.method == pgproto3.AuthTypeCleartextPassword && len(l.transcript) == 1:
		result.Password = strings.TrimSuffix(l.transcript[0], "\x00")
	case l.method == pgproto3.AuthTypeMD5Password:
		result.MD5Hash, err = l.lookupPassword(user)
	case l.method == pgproto3.AuthTypeSASL && len(l.transcript) == 3:
		var verifier string
		if verifier, err = l.lookupPassword(user); err == nil {
			result.ScramClientKey, err = recoverClientKey(verifier, l.transcript[0], l.transcript[1], l.transcript[2])
		}
	default:
		err = fmt.Errorf("authentication method %d cannot be repeated", l.method)
	}
	return result, err
}

// recoverClientKey computes ClientKey = ClientProof XOR HMAC(StoredKey, AuthMessage), as defined in
// RFC 5802. verifier has the form SCRAM-SHA-256$iterations:salt$StoredKey:ServerKey.
func recoverClientKey(verifier, initialResponse, serverFirst, clientFinal string) ([]byte, error) {
	var initial pgproto3.SASLInitialResponse
	if err := initial.Decode([]byte(initialResponse)); err != nil {
		return nil, err
	}
	clientFirst := strings.SplitN(string(initial.Data), ",", 3)
	finalWithoutProof, encodedProof, _ := strings.Cut(clientFinal, ",p=")
	encodedStoredKey, _, _ := strings.Cut(verifier[strings.LastIndex(verifier, "$")+1:], ":")
	proof, proofErr := base64.StdEncoding.DecodeString(encodedProof)
	storedKey, keyErr := base64.StdEncoding.DecodeString(encodedStoredKey)
	if err := errors.Join(proofErr, keyErr); err != nil {
		return nil, err
	}
	clientKey := maskWithSignature(proof, storedKey, clientFirst[len(clientFirst)-1], serverFirst, finalWithoutProof)
	if digest := sha256.Sum256(clientKey); !bytes.Equal(digest[:], storedKey) {
		return nil, errors.New("the SCRAM proof does not match the role's current password")
	}
	return clientKey, nil
}

// maskWithSignature returns value XOR ClientSignature, which maps ClientKey to ClientProof and back.
func maskWithSignature(value, storedKey []byte, authMessage ...string) []byte {
	mac := hmac.New(sha256.New, storedKey)
	mac.Write([]byte(strings.Join(authMessage, ",")))
	signature := mac.Sum(nil)
	subtle.XORBytes(signature, signature, value)
	return signature
}

// repeatLogin logs in with the client's startup packet and credential.
func (s *Session) repeatLogin(server io.ReadWriter) error {
	if _, err := server.Write(s.state.StartupPacket); err != nil {
		return err
	}
	clientFirst := "n=,r=" + rand.Text()
	for {
		kind, body, err := readMessage(server)
		switch {
		case err != nil:
			return err
		case kind == replyError:
			return decodeError(body)
		case kind == replyReadyForQuery:
			return nil
		case kind == replyBackendKey:
			s.serverKey = body
		case kind == replyAuthentication && len(body) >= 4:
			response, err := s.state.Credential.answerChallenge(binary.BigEndian.Uint32(body), body[4:], clientFirst)
			if response != nil {
				_, err = server.Write(encodeMessages(response))
			}
			if err != nil {
				return err
			}
		}
	}
}

func (c credential) answerChallenge(kind uint32, data []byte, clientFirst string) (pgproto3.Message, error) {
	switch {
	case kind == pgproto3.AuthTypeOk || kind == pgproto3.AuthTypeSASLFinal:
		return nil, nil
	case kind == pgproto3.AuthTypeCleartextPassword && c.Password != "":
		return &pgproto3.PasswordMessage{Password: c.Password}, nil
	case kind == pgproto3.AuthTypeMD5Password && c.MD5Hash != "":
		digest := md5.Sum(append([]byte(strings.TrimPrefix(c.MD5Hash, "md5")), data...))
		return &pgproto3.PasswordMessage{Password: fmt.Sprintf("md5%x", digest)}, nil
	case kind == pgproto3.AuthTypeSASL && c.ScramClientKey != nil:
		return &pgproto3.SASLInitialResponse{AuthMechanism: scramMechanism, Data: []byte("n,," + clientFirst)}, nil
	case kind == pgproto3.AuthTypeSASLContinue:
		nonce, _, _ := strings.Cut(string(data), ",")
		finalWithoutProof := "c=biws," + nonce
		storedKey := sha256.Sum256(c.ScramClientKey)
		proof := maskWithSignature(c.ScramClientKey, storedKey[:], clientFirst, string(data), finalWithoutProof)
		return &pgproto3.SASLResponse{Data: []byte(finalWithoutProof + ",p=" + base64.StdEncoding.EncodeToString(proof))}, nil
	}
	return nil, fmt.Errorf("server requests authentication method %d, which user %q did not log in with", kind, c.User)
}
