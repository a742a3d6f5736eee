package session

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/md5"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/postgres/session/sqlscan"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/hba"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

const (
	// codeInvalidAuthorization means that pg_hba.conf or the role does not allow the login.
	codeInvalidAuthorization = "28000"
	codeTooManyConnections   = "53300"
	codeInvalidPassword      = "28P01"

	// maxLoginMessageSize leaves room for the access tokens that some clients send as passwords.
	maxLoginMessageSize = 32 << 10
)

// delegatedMethods check a password against a service that only the server talks to.
var delegatedMethods = []string{"ldap", "pam", "radius", "bsd"}

// challenge is the request that the client is answering. It is transferred with the session, so that
// a slow login does not delay a handoff.
type challenge struct {
	Kind  uint32
	Salt  [4]byte
	Scram *scramExchange
}

func refuseLogin(code, format string, values ...any) error {
	message := fmt.Sprintf(format, values...)
	return &driver.RefusalError{Cause: &pgconn.PgError{Severity: "FATAL", Code: code, Message: message}, Reply: pgwire.EncodeFatalError(code, message)}
}

// IsLoggedIn reports whether a server has accepted the session. Until then, input goes to Authenticate.
func (s *Session) IsLoggedIn() bool { return s.state.CancelKey != nil }

// IsChangeStream implements driver.ChangeStreamer.
func (s *Session) IsChangeStream() bool { return s.isChangeStream }

// Authenticate handles one message of the login, by the rule of pg_hba.conf for the real client. The
// server cannot, since it sees the gate. After an error other than *driver.RefusalError, it may be retried.
func (s *Session) Authenticate(ctx context.Context, input []byte) (step driver.LoginStep, err error) {
	var response []byte
	if s.state.Challenge == nil {
		step.ConsumedCount, err = s.readStartup(input)
	} else {
		step.ConsumedCount, response, err = readLoginResponse(input)
	}
	if err != nil {
		return step, refuseLogin(pgwire.CodeProtocolViolation, "%v", err)
	}
	if step.ConsumedCount == 0 {
		return step, nil
	}
	if s.policy == nil {
		if s.policy, err = s.checkAccess(ctx); err != nil {
			return step, err
		}
	}
	var request pgproto3.Message
	if s.state.Challenge == nil {
		request = s.chooseChallenge()
	} else if request, err = s.checkResponse(response); err != nil {
		return step, err
	}
	if request == nil {
		s.state.Challenge, s.isVerified = nil, true
		if isMD5Secret(s.policy.secret) {
			s.state.Credential.MD5Hash = s.policy.secret
		}
		return step, nil
	}
	step.Challenge = pgwire.EncodeMessages(request)
	step.State, err = gatewire.EncodeState(s.state)
	return step, err
}

func (s *Session) readStartup(input []byte) (int, error) {
	if len(input) < pgwire.StartupHeaderSize {
		return 0, nil
	}
	size, err := pgwire.GetStartupSize(input)
	if err != nil || len(input) < size {
		return 0, err
	}
	parameters, err := pgwire.ParseStartupParameters(input[:size])
	if err != nil {
		return 0, err
	}
	s.isChangeStream = parameters["replication"] == "database"
	if value, isSet := parameters["replication"]; isSet && !s.isChangeStream && !slices.Contains([]string{"false", "off", "no", "0"}, strings.ToLower(value)) {
		return 0, fmt.Errorf("replication=%s is not supported through the proxy, expected replication=database", value)
	}
	if _, isSet := parameters["seed"]; isSet || strings.Contains(parameters["options"], "seed=") {
		s.state.Effects.HiddenState = sqlscan.SeededRandom
	}
	s.application = parameters["application_name"]
	s.state.StartupPacket = bytes.Clone(input[:size])
	s.state.Credential.User, s.state.Database = parameters["user"], cmp.Or(parameters["database"], parameters["user"])
	return size, nil
}

func readLoginResponse(input []byte) (consumedCount int, body []byte, err error) {
	if len(input) < pgwire.HeaderSize {
		return 0, nil, nil
	}
	size, err := pgwire.GetBodySize(input)
	if err != nil || input[0] != pgwire.RequestPassword || size > maxLoginMessageSize {
		return 0, nil, fmt.Errorf("message %q has %d bytes, expected a password message of at most %d", input[0], size, maxLoginMessageSize)
	}
	if len(input) < pgwire.HeaderSize+size {
		return 0, nil, nil
	}
	return pgwire.HeaderSize + size, input[pgwire.HeaderSize:][:size], nil
}

// loginPolicy is how one client has to authenticate.
type loginPolicy struct {
	method, secret string
	// canUseSocket is set if the gate checks the credential itself, and the server trusts its Unix socket.
	canUseSocket bool
}

// checkAccess finds the client's rule, and checks everything but the password.
func (s *Session) checkAccess(ctx context.Context) (*loginPolicy, error) {
	client, user := s.endpoints.Client, s.state.Credential.User
	policy, err := s.driver.ReadPolicy(ctx, user, s.state.Database)
	if err != nil {
		return nil, err
	}
	rule := policy.FindRule(ctx, client.Address, client.IsTLS)
	s.state.NeedsTLS = policy.FindRule(ctx, s.endpoints.GateAddress, false).Method == "reject"
	if ctx.Err() != nil { // a host name rule may have been passed over
		return nil, ctx.Err()
	}
	var reason string
	switch requirement := rule.GetOption("clientcert"); {
	case rule.Method == "reject":
		reason = "has no entry that admits it"
	case requirement != "" && !client.HasCertificate:
		reason = "requires a valid client certificate"
	case requirement == "verify-full" && (client.CommonName != user || rule.GetOption("map") != "" || slices.Contains(rule.Options, hba.DistinguishedNameOption)):
		reason = "requires a certificate with the user's name; clientname=DN and user name maps are not supported through the proxy"
	case slices.Contains(delegatedMethods, rule.Method):
		if !s.isCheckedByServer(ctx, policy, rule) {
			reason = fmt.Sprintf("has method %s in line %d, and needs the same for the agent's address", rule.Method, rule.LineNumber)
		}
	case !slices.Contains([]string{"trust", "cert", "password", "md5", "scram-sha-256"}, rule.Method):
		reason = fmt.Sprintf("has %s in line %d, which is not supported through the proxy", rule.Method, rule.LineNumber)
	}
	if reason != "" {
		return nil, refuseLogin(codeInvalidAuthorization, "login from host %q as user %q to database %q with TLS %t: pg_hba.conf %s",
			client.Address, user, s.state.Database, client.IsTLS, reason)
	}
	return &loginPolicy{method: rule.Method, secret: policy.Secret, canUseSocket: policy.IsSocketTrusted && !slices.Contains(delegatedMethods, rule.Method)}, nil
}

// verifyLogin applies pg_hba.conf to a client that has logged in. If only a proxy claims that, the state must also hold a
// credential that would pass a new login. The server cannot be left to check it, since it may trust the gate's address.
func (s *Session) verifyLogin() error {
	ctx, cancel := context.WithTimeout(s.ctx, adminTimeout)
	defer cancel()
	policy, err := s.checkAccess(ctx)
	if _, isRefused := errors.AsType[*driver.RefusalError](err); isRefused {
		return err
	} else if err != nil {
		return fmt.Errorf("%w: %w", driver.ErrServerUnavailable, err)
	}
	s.policy = policy
	switch credential := &s.state.Credential; {
	case s.isVerified || policy.method == "trust" || policy.method == "cert":
		s.isVerified = true
	case slices.Contains(delegatedMethods, policy.method):
		credential.IsUnverified = true
		return nil
	case isMD5Secret(policy.secret):
		s.isVerified = hmac.Equal([]byte(credential.MD5Hash), []byte(policy.secret))
	default:
		s.isVerified = parseScramSecret(policy.secret, credential.User).matchesClientKey(credential.ScramClientKey)
	}
	if !s.isVerified {
		return refuseLogin(codeInvalidPassword, "the password of user %q has changed or expired", s.state.Credential.User)
	}
	return nil
}

// isCheckedByServer reports whether the server admits the gate by nothing but the check of rule.
func (s *Session) isCheckedByServer(ctx context.Context, policy hba.Policy, rule hba.Rule) bool {
	address := s.endpoints.GateAddress
	return address.IsValid() && !slices.ContainsFunc([]bool{false, true}, func(isTLS bool) bool {
		own := policy.FindRule(ctx, address, isTLS)
		return own.Method != "reject" && (own.Method != rule.Method || !slices.Equal(own.Options, rule.Options))
	})
}

func isMD5Secret(secret string) bool { return strings.HasPrefix(secret, "md5") }

// chooseChallenge returns nil if the method needs no password.
func (s *Session) chooseChallenge() pgproto3.Message {
	switch method := s.policy.method; {
	case method == "trust" || method == "cert":
		return nil
	case method == "md5" && isMD5Secret(s.policy.secret):
		s.state.Challenge = &challenge{Kind: pgproto3.AuthTypeMD5Password}
		_, _ = rand.Read(s.state.Challenge.Salt[:])
		return &pgproto3.AuthenticationMD5Password{Salt: s.state.Challenge.Salt}
	case method == "md5" || method == "scram-sha-256":
		s.state.Challenge = &challenge{Kind: pgproto3.AuthTypeSASL}
		if len(s.endpoints.Client.ChannelBinding) > 0 {
			return &pgproto3.AuthenticationSASL{AuthMechanisms: []string{boundScramMechanism, scramMechanism}}
		}
		return &pgproto3.AuthenticationSASL{AuthMechanisms: []string{scramMechanism}}
	}
	s.state.Challenge = &challenge{Kind: pgproto3.AuthTypeCleartextPassword}
	return &pgproto3.AuthenticationCleartextPassword{}
}

// checkResponse returns the next challenge, or nil once it has stored a credential for the server.
func (s *Session) checkResponse(response []byte) (next pgproto3.Message, err error) {
	asked, credential, secret := s.state.Challenge, &s.state.Credential, s.policy.secret
	scram, text := parseScramSecret(secret, credential.User), strings.TrimSuffix(string(response), "\x00")
	var isValid bool
	switch {
	case asked.Kind == pgproto3.AuthTypeSASL && asked.Scram == nil:
		var initial pgproto3.SASLInitialResponse
		err = initial.Decode(response)
		if err == nil {
			asked.Scram, err = beginScramExchange(initial.AuthMechanism, string(initial.Data), s.endpoints.Client.ChannelBinding, scram)
		}
		if err != nil {
			return nil, refuseLogin(pgwire.CodeProtocolViolation, "%v", err)
		}
		return &pgproto3.AuthenticationSASLContinue{Data: []byte(asked.Scram.ServerFirst)}, nil
	case asked.Kind == pgproto3.AuthTypeSASL:
		var serverFinal string
		credential.ScramClientKey, serverFinal = asked.Scram.verifyProof(response, scram)
		isValid, s.deferredReplies = credential.ScramClientKey != nil, pgwire.EncodeMessages(&pgproto3.AuthenticationSASLFinal{Data: []byte(serverFinal)})
	case asked.Kind == pgproto3.AuthTypeMD5Password:
		isValid = isMD5Secret(secret) && hmac.Equal([]byte(text), []byte(hashWithMD5(secret[len("md5"):], string(asked.Salt[:]))))
	case slices.Contains(delegatedMethods, s.policy.method):
		isValid, credential.Password, credential.IsUnverified = text != "", text, true
	case isMD5Secret(secret):
		isValid, credential.Password = hmac.Equal([]byte(secret), []byte(hashWithMD5(text, credential.User))), text
	default:
		credential.Password, credential.ScramClientKey = text, scram.deriveClientKey(text)
		isValid = scram.matchesClientKey(credential.ScramClientKey)
	}
	if !isValid {
		return nil, refuseLogin(codeInvalidPassword, "password authentication failed for user %q", credential.User)
	}
	return nil, nil
}

// CheckPassword authenticates a client that is no session of the gate by method: password, md5 or scram-sha-256.
// secret is the pg_authid.rolpassword of user. It reads no byte after the client's last response.
func CheckPassword(client net.Conn, user, method, secret string, channelBinding []byte) error {
	s := &Session{policy: &loginPolicy{method: method, secret: secret}}
	s.state.Credential.User, s.endpoints.Client.ChannelBinding = user, channelBinding
	for request := s.chooseChallenge(); request != nil; {
		if _, err := client.Write(pgwire.EncodeMessages(request)); err != nil {
			return err
		}
		header := make([]byte, pgwire.HeaderSize)
		if _, err := io.ReadFull(client, header); err != nil {
			return err
		}
		if _, _, err := readLoginResponse(header); err != nil {
			return refuseLogin(pgwire.CodeProtocolViolation, "%v", err)
		}
		_, response, err := pgwire.ReadMessage(io.MultiReader(bytes.NewReader(header), client))
		if err == nil {
			request, err = s.checkResponse(response)
		}
		if err != nil {
			return err
		}
	}
	_, err := client.Write(s.deferredReplies)
	return err
}

func hashWithMD5(text, salt string) string { return fmt.Sprintf("md5%x", md5.Sum([]byte(text+salt))) }
