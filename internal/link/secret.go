// Package link is the transport between siteshift nodes, within a site and across the link: the
// cluster secret, signed messages, length-prefixed frames and dialing over several paths.
package link

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
)

const minSecretLength = 16

// ErrBadSignature reports a message that was not signed with this cluster's secret.
var ErrBadSignature = errors.New("message signature does not match the cluster secret")

// Secret is the key that all nodes of one cluster share.
type Secret string

// ReadSecret reads the secret file at path.
func ReadSecret(path string) (Secret, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read secret_file: %w", err)
	}
	secret := strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF"))
	if len(secret) < minSecretLength {
		return "", fmt.Errorf("%s: secret has %d bytes, expected at least %d", path, len(secret), minSecretLength)
	}
	return Secret(secret), nil
}

// String keeps the secret out of logs.
func (Secret) String() string { return "[secret]" }

// DeriveToken returns the bearer token for connections between nodes. The token does not reveal
// the signing key.
func (s Secret) DeriveToken() string { return hex.EncodeToString(s.computeMAC("token", nil)) }

// MatchesToken compares token with the cluster's bearer token in constant time.
func (s Secret) MatchesToken(token string) bool {
	return hmac.Equal([]byte(token), []byte(s.DeriveToken()))
}

// SignMessage encodes message as JSON and prefixes it with its HMAC-SHA256.
func (s Secret) SignMessage(message any) ([]byte, error) {
	body, err := json.Marshal(message)
	if err != nil {
		return nil, err
	}
	return append(s.computeMAC("message", body), body...), nil
}

// VerifyMessage checks the output of SignMessage and decodes it into destination.
func (s Secret) VerifyMessage(signed []byte, destination any) error {
	if len(signed) < sha256.Size || !hmac.Equal(signed[:sha256.Size], s.computeMAC("message", signed[sha256.Size:])) {
		return ErrBadSignature
	}
	return json.Unmarshal(signed[sha256.Size:], destination)
}

func (s Secret) computeMAC(purpose string, body []byte) []byte {
	mac := hmac.New(sha256.New, []byte(s))
	mac.Write([]byte(purpose))
	mac.Write(body)
	return mac.Sum(nil)
}
