package pgwire

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// credential is what the gate logs in to a server with, as far as the client's login has revealed it.
type credential struct {
	User           string
	Password       string
	MD5Hash        string
	ScramClientKey []byte
	// IsUnverified marks a password that only the server can check, and must ask for.
	IsUnverified bool
}

// StartTLS encrypts a new connection to a server whose pg_hba.conf insists on it. The server is on the
// gate's own host, so its certificate is not checked.
func StartTLS(server net.Conn) (net.Conn, error) {
	if _, err := server.Write(encodeMessages(&pgproto3.SSLRequest{})); err != nil {
		return nil, err
	}
	answer := make([]byte, 1)
	if _, err := io.ReadFull(server, answer); err != nil || answer[0] != 'S' {
		return nil, errors.Join(refuseLogin(CodeInvalidAuthorization, "the server does not accept TLS"), err)
	}
	return tls.Client(server, &tls.Config{InsecureSkipVerify: true}), nil
}

// logIn logs in with the client's startup packet and credential. It returns what the server has sent
// besides its challenges.
func (s *Session) logIn(server io.ReadWriter) (greeting []byte, err error) {
	if _, err := server.Write(s.state.StartupPacket); err != nil {
		return nil, err
	}
	clientFirst, isUnverified := "n=,r="+rand.Text(), s.state.Credential.IsUnverified
	for {
		kind, body, err := readMessage(server)
		switch {
		case err != nil:
			return nil, err
		case kind == replyError:
			return nil, &RefusalError{decodeError(body), appendMessage(nil, kind, body)}
		case kind == replyBackendKey:
			s.serverKey = body
		case kind == replyAuthentication && len(body) >= 4 && binary.BigEndian.Uint32(body) != pgproto3.AuthTypeOk:
			response, err := s.state.Credential.answerChallenge(binary.BigEndian.Uint32(body), body[4:], clientFirst)
			if response != nil {
				_, err = server.Write(encodeMessages(response))
			}
			if err != nil {
				return nil, err
			}
			isUnverified = false
			continue
		case kind == replyAuthentication && isUnverified:
			return nil, refuseLogin(CodeInvalidAuthorization, "the server has not checked the password of user %q; reload its pg_hba.conf", s.state.Credential.User)
		}
		if greeting = appendMessage(greeting, kind, body); kind == replyReadyForQuery {
			return greeting, nil
		}
	}
}

func (c credential) answerChallenge(kind uint32, data []byte, clientFirst string) (pgproto3.Message, error) {
	switch {
	case kind == pgproto3.AuthTypeCleartextPassword && c.Password != "":
		return &pgproto3.PasswordMessage{Password: c.Password}, nil
	case c.IsUnverified:
	case kind == pgproto3.AuthTypeMD5Password && c.MD5Hash != "":
		return &pgproto3.PasswordMessage{Password: hashWithMD5(strings.TrimPrefix(c.MD5Hash, "md5"), string(data))}, nil
	case kind == pgproto3.AuthTypeSASL && c.ScramClientKey != nil:
		return &pgproto3.SASLInitialResponse{AuthMechanism: scramMechanism, Data: []byte("n,," + clientFirst)}, nil
	case kind == pgproto3.AuthTypeSASLContinue:
		nonce, _, _ := strings.Cut(string(data), ",")
		finalWithoutProof := "c=biws," + nonce
		storedKey := sha256.Sum256(c.ScramClientKey)
		proof := maskWithSignature(c.ScramClientKey, storedKey[:], clientFirst, string(data), finalWithoutProof)
		return &pgproto3.SASLResponse{Data: []byte(finalWithoutProof + ",p=" + encodeBase64(proof))}, nil
	case kind == pgproto3.AuthTypeSASLFinal:
		return nil, nil
	}
	return nil, refuseLogin(CodeInvalidAuthorization, "pg_hba.conf asks the agent's address for a credential (type %d) that user %q did not log in with", kind, c.User)
}
