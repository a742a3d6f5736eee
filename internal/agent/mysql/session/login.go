package session

import (
	"bytes"
	"cmp"
	"context"
	"crypto/subtle"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// The gate learns a client's password as a server does, by the full path of caching_sha2_password, and logs in with it at each
// server. The server sees the agent's address. So the account that it selects must admit the client's address as well.

// inspectionTimeout bounds one query of Server.Inspector, with its wait for a connection.
const inspectionTimeout = 2 * time.Second

// IsLoggedIn implements driver.Authenticator.
func (s *Session) IsLoggedIn() bool { return s.state.Phase == loggedIn }

// Authenticate implements driver.Authenticator.
func (s *Session) Authenticate(_ context.Context, input []byte) (step driver.LoginStep, err error) {
	if len(input) < mysqlwire.HeaderSize {
		return step, nil
	}
	size, sequence := mysqlwire.HeaderSize+mysqlwire.GetPayloadSize(input), input[3]
	if size > 2*mysqlwire.MaxLoginMessageSize {
		return step, refuseLogin(sequence, &mysqlwire.Error{Code: mysqlwire.CodeBadHandshake, State: "08S01", Message: "siteshift: the login is too large"})
	}
	if len(input) < size {
		return step, nil
	}
	step.ConsumedCount = size
	challenge, err := s.continueLogin(bytes.Clone(input[mysqlwire.HeaderSize:size]), sequence)
	if err != nil {
		return step, refuseLogin(sequence, &mysqlwire.Error{Code: mysqlwire.CodeAccessDenied, State: "28000", Message: "siteshift: " + err.Error()})
	}
	if s.state.Startup.Sequence = sequence; challenge != nil {
		step.Challenge = mysqlwire.AppendMessage(nil, sequence+1, challenge)
		step.State, err = s.state.encode()
	}
	return step, err
}

func refuseLogin(lastSequence byte, cause *mysqlwire.Error) error {
	return &driver.RefusalError{Cause: cause, Reply: cause.Encode(lastSequence + 1)}
}

// continueLogin returns nil once it has a password.
func (s *Session) continueLogin(message []byte, sequence byte) (challenge []byte, err error) {
	state := &s.state
	switch state.Phase {
	case awaitsStartup:
		if state.Startup, err = mysqlwire.DecodeStartup(message, sequence); err != nil {
			return nil, err
		}
		if state.Startup.Login.Plugin == mysqlwire.PluginCachingSHA2 {
			return s.checkProof(state.Startup.Login.Proof), nil
		}
		state.Phase = awaitsProof
		return fmt.Appendf([]byte{mysqlwire.ReplyEOF}, "%s\x00%s\x00", mysqlwire.PluginCachingSHA2, state.Startup.Nonce), nil
	case awaitsProof:
		return s.checkProof(message), nil
	case awaitsServer:
		return nil, nil
	}
	if !s.client.IsTLS {
		key, err := getKey()
		if err != nil {
			return nil, err
		}
		if state.Phase == awaitsPassword && bytes.Equal(message, []byte{mysqlwire.AuthRequestKey}) {
			state.Phase = awaitsEncryptedPassword
			return mysqlwire.EncodePublicKey(&key.PublicKey)
		}
		if message, err = mysqlwire.DecryptPassword(key, state.Startup.Nonce, message); err != nil {
			return nil, errors.New("the password is not encrypted with the current public key; use TLS, or let the driver request the key")
		}
	}
	state.Phase, state.Password = awaitsServer, strings.TrimSuffix(string(message), "\x00")
	return nil, nil
}

// checkProof only finds out which password the client has. The server decides whether that is still right.
func (s *Session) checkProof(proof []byte) (challenge []byte) {
	state := &s.state
	cached, _ := s.driver.passwords.Load(state.Startup.Login.User)
	password, _ := cached.(string)
	switch {
	case len(proof) <= 1: // Some drivers send an empty password as a zero byte.
		state.Phase = awaitsServer
	case subtle.ConstantTimeCompare(proof, mysqlwire.ComputeProof(password, state.Startup.Nonce)) == 1:
		state.Phase, state.Password, state.UsesFastPath = awaitsServer, password, true
	default:
		state.Phase = awaitsPassword
		return []byte{mysqlwire.ReplyMoreAuth, mysqlwire.AuthPerformFull}
	}
	return nil
}

// completeLogin logs in for the first time, and defers the answer to the client.
func (s *Session) completeLogin(dial driver.Dialer) error {
	state := &s.state
	_, reply, err := s.connectServer(dial, state.Startup.Login.Database)
	if failure, isRefused := errors.AsType[*mysqlwire.Error](err); isRefused && failure.Code != mysqlwire.CodeServerShutdown {
		return refuseLogin(state.Startup.Sequence, failure)
	} else if err != nil {
		return errors.Join(driver.ErrServerUnavailable, err)
	}
	sequence := state.Startup.Sequence + 1
	if s.deferred = nil; state.UsesFastPath {
		s.deferred = mysqlwire.AppendMessage(nil, sequence, []byte{mysqlwire.ReplyMoreAuth, mysqlwire.AuthFastSuccess})
		sequence++
	}
	s.deferred, state.Phase = mysqlwire.AppendMessage(s.deferred, sequence, reply), loggedIn
	return nil
}

// connectServer logs in to schema, which may be empty. It returns the server's OK packet as the client must get it.
func (s *Session) connectServer(dial driver.Dialer, schema string) (server io.ReadWriter, reply []byte, err error) {
	s.connection, s.requests, s.replies = connection{}, requestScanner{}, replyScanner{}
	if s.server, err = s.driver.GetServer(); err != nil {
		return nil, nil, errors.Join(driver.ErrServerUnavailable, err)
	}
	login := s.state.Startup.Login
	login.Capabilities, login.Database = s.getServerCapabilities(), schema
	// The server keeps only the first attributes.
	login.Attributes = append(mysqlwire.AppendText(mysqlwire.AppendText(nil, GateAttribute), "1"), login.Attributes...)
	needsTLS, err := s.needsTLS()
	if err != nil {
		return nil, nil, errors.Join(driver.ErrServerUnavailable, err)
	}
	var greeting mysqlwire.Greeting
	if needsTLS {
		login.Capabilities |= mysqlwire.ClientSSL
		server, err = dial(&driver.DialOptions{Negotiate: func(plain net.Conn) (_ net.Conn, err error) {
			if greeting, err = mysqlwire.ReadGreeting(plain); err == nil {
				_, err = plain.Write(mysqlwire.EncodeTLSRequest(login))
			}
			// The server is the agent's own child, on a loopback address.
			return tls.Client(plain, &tls.Config{InsecureSkipVerify: true}), err
		}})
	} else if server, err = dial(nil); err == nil {
		greeting, err = mysqlwire.ReadGreeting(server)
	}
	if err == nil {
		reply, err = mysqlwire.LogIn(server, greeting, login, s.state.Password, needsTLS)
	}
	if err == nil && s.server.NeedsTrackers {
		var p script
		p.addAssignments(formatAssignments(trackers)...)
		err = s.runScript(server, &p)
	}
	if err == nil {
		err = s.identifySession(server)
	}
	if err != nil {
		return nil, nil, err
	}
	clientID := s.state.Startup.ClientID
	s.connectionID = greeting.ConnectionID
	s.driver.passwords.Store(login.User, s.state.Password)
	s.driver.connectionIDs.Store(clientID, greeting.ConnectionID)
	context.AfterFunc(s.ctx, func() { s.driver.connectionIDs.CompareAndDelete(clientID, greeting.ConnectionID) })
	ok, err := mysqlwire.DecodeOK(reply, false)
	if s.state.Startup.Login.Capabilities&mysqlwire.ClientSessionTrack == 0 {
		reply = ok.RemoveChanges(reply)
	}
	return server, reply, err
}

// needsTLS reports whether the server may insist on what the client has. A second attempt would count as a failed login.
func (s *Session) needsTLS() (needsTLS bool, err error) {
	if !s.client.IsTLS {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(s.ctx, inspectionTimeout)
	defer cancel()
	const query = "SELECT @@global.require_secure_transport OR EXISTS (SELECT 1 FROM mysql.user WHERE User = ? AND ssl_type <> '')"
	err = s.server.Inspector.QueryRowContext(ctx, query, []byte(s.state.Startup.Login.User)).Scan(&needsTLS)
	return needsTLS, err
}

// identifySession reads what the login has selected, and checks the account.
func (s *Session) identifySession(server io.ReadWriter) error {
	row, err := s.queryRow(server, "CURRENT_USER()", "PS_CURRENT_THREAD_ID()", "CURRENT_ROLE()", "DATABASE()",
		"@@character_set_client", "@@character_set_connection", "@@collation_connection", "@@sql_mode", "@@binlog_format = 'ROW' AND @@sql_require_primary_key")
	if err != nil {
		return err
	}
	if row[8] != "1" && !s.server.NeedsTrackers {
		// The agent sets the global values back within a second.
		return errors.Join(driver.ErrServerUnavailable, errors.New("a new session has another binlog_format or sql_require_primary_key"))
	}
	account := row[0]
	s.threadID, _ = strconv.ParseUint(row[1], 10, 64) // Capture reports a session without a thread.
	s.activeRoles = row[2]
	if !matchesHost(account[strings.LastIndexByte(account, '@')+1:], s.client.Address) || account != cmp.Or(s.state.Account, account) {
		message := fmt.Sprintf("Access denied for user '%s'@'%s' (siteshift: the account must admit both the client's and the agent's address)",
			s.state.Startup.Login.User, s.client.Address)
		return &mysqlwire.Error{Code: mysqlwire.CodeAccessDenied, State: "28000", Message: message}
	}
	if s.state.Account = account; s.state.Phase != loggedIn {
		s.state.Context = parserContext{Schema: row[3], ClientCharset: row[4], Charset: row[5], Collation: row[6], SQLMode: row[7], HasSQLMode: true}
	}
	return nil
}

// matchesHost applies the host of an account as a server with skip_name_resolve does.
func matchesHost(pattern string, client netip.Addr) bool {
	client = client.Unmap()
	if prefix, err := netip.ParsePrefix(pattern); err == nil {
		return prefix.Contains(client)
	}
	if network, mask, hasMask := strings.Cut(pattern, "/"); hasMask {
		masked := net.IP(client.AsSlice()).Mask(net.IPMask(net.ParseIP(mask).To4()))
		return masked != nil && masked.Equal(net.ParseIP(network))
	}
	if pattern == "" || pattern == "%" {
		return true
	}
	isMatch, _ := regexp.MatchString("(?i)^"+strings.NewReplacer("%", ".*", "_", ".").Replace(regexp.QuoteMeta(pattern))+"$", client.String())
	return isMatch
}
