package session

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/pgwire"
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

// startTLS encrypts a new connection to a server whose pg_hba.conf insists on it.
func startTLS(server net.Conn) (net.Conn, error) {
	encrypted, err := pgwire.RequestTLS(server)
	if errors.Is(err, pgwire.ErrTLSDeclined) {
		err = errors.Join(refuseLogin(codeInvalidAuthorization, "%v", pgwire.ErrTLSDeclined), err)
	}
	return encrypted, err
}

// logIn logs in with the client's startup packet and credential. It returns what the server has sent
// besides its challenges.
func (s *Session) logIn(server io.ReadWriter) (greeting []byte, err error) {
	if _, err := server.Write(prependOptions(s.state.StartupPacket, s.defaultOptions)); err != nil {
		return nil, err
	}
	s.process = serverProcess{statements: map[string]*statement{}}
	clientFirst, isUnverified := "n=,r="+rand.Text(), s.state.Credential.IsUnverified
	for {
		kind, body, err := pgwire.ReadMessage(server)
		switch {
		case err != nil:
			return nil, err
		case kind == pgwire.ReplyError:
			return nil, &driver.RefusalError{Cause: pgwire.DecodeError(body), Reply: pgwire.AppendMessage(nil, kind, body)}
		case kind == pgwire.ReplyBackendKey:
			s.process.key = body
		case kind == pgwire.ReplyParameterStatus:
			s.process.observeParameterStatus(body)
		case kind == pgwire.ReplyAuthentication && len(body) >= 4 && binary.BigEndian.Uint32(body) != pgproto3.AuthTypeOk:
			response, err := s.state.Credential.answerChallenge(binary.BigEndian.Uint32(body), body[4:], clientFirst)
			if response != nil {
				_, err = server.Write(pgwire.EncodeMessages(response))
			}
			if err != nil {
				return nil, err
			}
			isUnverified = false
			continue
		case kind == pgwire.ReplyAuthentication && isUnverified:
			return nil, refuseLogin(codeInvalidAuthorization, "the server has not checked the password of user %q; reload its pg_hba.conf", s.state.Credential.User)
		}
		greeting = pgwire.AppendMessage(greeting, kind, body)
		if kind == pgwire.ReplyReadyForQuery {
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
	return nil, refuseLogin(codeInvalidAuthorization, "pg_hba.conf asks the agent's address for a credential (type %d) that user %q did not log in with",
		kind, c.User)
}

// connectServer logs in on a new connection. The agent's own connections yield their slots to it.
func (s *Session) connectServer(dial driver.Dialer) (server io.ReadWriter, greeting []byte, err error) {
	server, greeting, err = s.logInWithEitherTransport(dial)
	if hasErrorCode(err, codeTooManyConnections) {
		s.driver.Catalogs.RunDisconnected(func() { server, greeting, err = s.logInWithEitherTransport(dial) })
	}
	// A private server has only an IPv4 address, and so sees another source than the one that pg_hba.conf must admit.
	hasOtherSource := hasErrorCode(err, codeInvalidAuthorization) && s.endpoints.GateAddress.Is6() && s.policy != nil && s.policy.canUseSocket
	if (hasOtherSource || hasErrorCode(err, codeInvalidPassword) && s.IsLoggedIn()) && s.isVerified && s.driver.LogInLocally != nil {
		server, greeting, err = s.logInWithoutPassword(dial)
	}
	if hasErrorCode(err, codeTooManyConnections) {
		err = fmt.Errorf("%w: %w", driver.ErrServerFull, err)
	}
	return server, greeting, err
}

// logInWithoutPassword continues a session whose password has changed or expired, as its first server would.
func (s *Session) logInWithoutPassword(dial driver.Dialer) (server io.ReadWriter, greeting []byte, err error) {
	ctx, cancel := context.WithTimeout(s.ctx, adminTimeout)
	defer cancel()
	original := s.state.Credential
	defer func() { s.state.Credential = original }()
	s.state.Credential = credential{User: original.User}
	err = s.driver.LogInLocally(ctx, original.User, func(socketPath string) (_ int, err error) {
		server, err = dial(&driver.DialOptions{SocketPath: socketPath})
		if err == nil {
			greeting, err = s.logIn(server)
		}
		return s.process.getPID(), err
	})
	return server, greeting, err
}

// logInWithEitherTransport tries again with the other choice of TLS if pg_hba.conf refuses the gate, since
// the rules may differ between servers.
func (s *Session) logInWithEitherTransport(dial driver.Dialer) (server io.ReadWriter, greeting []byte, err error) {
	var refusal error
	for _, usesTLS := range []bool{s.state.NeedsTLS, !s.state.NeedsTLS} {
		var options driver.DialOptions
		if usesTLS {
			options.Negotiate = startTLS
		}
		server, err = dial(&options)
		if err == nil {
			greeting, err = s.logIn(server)
		}
		if !hasErrorCode(err, codeInvalidAuthorization) {
			return server, greeting, err
		}
		refusal = cmp.Or(refusal, err)
	}
	return nil, nil, refusal
}

func hasErrorCode(err error, code string) bool {
	failure, isFromServer := errors.AsType[*pgconn.PgError](err)
	return isFromServer && failure.Code == code
}
