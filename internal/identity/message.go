package identity

import (
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"sync"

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
	return i.current.Load().signBody(body)
}

func (s *state) signBody(body []byte) ([]byte, error) {
	signature, err := ecdsa.SignASN1(rand.Reader, s.key, hashMessage(body))
	if err != nil {
		return nil, err
	}
	return s.joinFields(body, signature)
}

// AuthenticateMessage is SignMessage for each of the nodes called receivers. For a node that was heard
// just now, a MAC replaces the signature, at a hundredth of its cost.
func (i *Identity) AuthenticateMessage(message any, receivers []string) ([][]byte, error) {
	body, err := json.Marshal(message)
	if err != nil {
		return nil, err
	}
	current, encoded := i.current.Load(), make([][]byte, len(receivers))
	getSigned := sync.OnceValues(func() ([]byte, error) { return current.signBody(body) })
	for index, name := range receivers {
		var mac []byte
		if receiver, isRecent := i.findPeerKey(name); !isRecent {
			encoded[index], err = getSigned()
		} else if mac, err = current.computeMAC(body, receiver, true); err == nil {
			encoded[index], err = current.joinFields(body, mac)
		}
		if err != nil {
			return nil, err
		}
	}
	return encoded, nil
}

func (s *state) joinFields(body, authenticator []byte) ([]byte, error) {
	var builder cryptobyte.Builder
	for _, field := range append([][]byte{body, authenticator}, s.chain.Certificate...) {
		builder.AddUint16LengthPrefixed(func(child *cryptobyte.Builder) { child.AddBytes(field) })
	}
	return builder.Bytes()
}

// splitFields returns nil for malformed input.
func splitFields(encoded []byte) (fields [][]byte) {
	for input := cryptobyte.String(encoded); !input.Empty(); {
		var field cryptobyte.String
		if !input.ReadUint16LengthPrefixed(&field) || len(fields) == 2+maxChainLength {
			return nil
		}
		fields = append(fields, field)
	}
	return fields
}

// VerifyMessage checks the output of SignMessage or AuthenticateMessage, decodes it into destination
// and returns the sender.
func (i *Identity) VerifyMessage(encoded []byte, destination any) (Peer, error) {
	fields, current := splitFields(encoded), i.current.Load()
	if len(fields) < 3 {
		return Peer{}, ErrBadSignature
	}
	sender, err := current.verifyChain(fields[2:])
	if err != nil {
		return Peer{}, errors.Join(ErrBadSignature, err)
	}
	body, authenticator := fields[0], fields[1]
	hasValidMAC := len(authenticator) == sha256.Size && current.verifyMAC(body, authenticator, sender)
	if !hasValidMAC && !ecdsa.VerifyASN1(sender.publicKey, hashMessage(body), authenticator) {
		return Peer{}, ErrBadSignature
	}
	if sender.peer.Role == current.self.Role {
		i.recordPeerKey(sender)
	}
	return sender.peer, json.Unmarshal(body, destination)
}
