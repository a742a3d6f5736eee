package identity

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
)

// tokenPrefix versions the encoding.
const tokenPrefix = "siteshift-token-1."

// Token lets its holder obtain one credential. It is itself a short-lived client certificate with its
// key, so enrolment needs no unauthenticated listener, and its CAs pin the control node.
type Token struct {
	Addresses []string `json:"addresses"`
	Bundle
}

// Encode returns the token as one line of text.
func (t Token) Encode() string {
	encoded, _ := json.Marshal(t) // No field can fail to encode.
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(encoded)
}

// DecodeToken is the inverse of Encode. It ignores white space and a byte order mark, and its errors
// do not quote text.
func DecodeToken(text string) (token Token, err error) {
	payload, found := strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(text, "\uFEFF")), ""), tokenPrefix)
	if !found {
		return token, fmt.Errorf("the token does not start with %q", tokenPrefix)
	}
	encoded, err := base64.RawURLEncoding.DecodeString(payload)
	if err != nil || json.Unmarshal(encoded, &token) != nil || len(token.Addresses) == 0 {
		return token, errors.New("the token is truncated or corrupt")
	}
	return token, nil
}
