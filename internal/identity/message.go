package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"

	"golang.org/x/crypto/cryptobyte"
)

// messageContext keeps the signature of a message from being valid in a TLS handshake.
const messageContext = "siteshift signed message 1\x00"

// ErrBadSignature reports a message that no credential of this cluster has signed.
var ErrBadSignature = errors.New("the message is not signed by a credential of this cluster")

func hashMessage(body []byte) []byte {
	hash := sha256.Sum256(append([]byte(messageContext), body...))
	return hash[:]
}

// SignMessage returns message in JSON, its signature and the certificate chain, each behind a two-byte
// length. With the chain, a receiver needs no earlier message and no control node to verify it.
func (i *Identity) SignMessage(message any) ([]byte, error) {
	body, err := json.Marshal(message)
	if err != nil {
		return nil, err
	}
	current := i.current.Load()
	signature, err := ecdsa.SignASN1(rand.Reader, current.key, hashMessage(body))
	if err != nil {
		return nil, err
	}
	var builder cryptobyte.Builder
	for _, field := range append([][]byte{body, signature}, current.chain.Certificate...) {
		builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(field) })
	}
	return builder.Bytes()
}

// VerifyMessage checks the output of SignMessage, decodes it into destination and returns the signer.
func (i *Identity) VerifyMessage(signed []byte, destination any) (Peer, error) {
	var fields [][]byte
	for input := cryptobyte.String(signed); !input.Empty(); {
		var field cryptobyte.String
		if !input.ReadUint16LengthPrefixed(&field) || len(fields) == 2+maxChainLength {
			return Peer{}, ErrBadSignature
		}
		fields = append(fields, field)
	}
	if len(fields) < 3 {
		return Peer{}, ErrBadSignature
	}
	leaf, err := i.current.Load().verifyChain(fields[2:])
	if err != nil || !ecdsa.VerifyASN1(leaf.publicKey, hashMessage(fields[0]), fields[1]) {
		return Peer{}, errors.Join(ErrBadSignature, err)
	}
	return leaf.peer, json.Unmarshal(fields[0], destination)
}
