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
	"slices"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/mysqlwire"
)

// The gate learns a client's password as a server does, by the full path of caching_sha2_password, and logs in with it at each server.
// For mysql_native_password, the account's hash and the client's proof give a key that serves as well. The server sees the agent's
// address. So the account that it selects must admit the client's address too.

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
	switch {
	case errors.Is(err, driver.ErrServerUnavailable):
		return step, err
	case err != nil && s.state.Phase == awaitsEncryptedPassword:
		// Each agent has its own key, and this client has got that of an earlier primary.
		return step, refuseLogin(sequence, mysqlwire.NewRetryableError("the primary has changed during the login; connect again"))
	case err != nil:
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
		return s.selectMethod()
	case awaitsProof:
		return s.checkProof(message), nil
	case awaitsNativeProof:
		selected, err := s.readSelectedAccount()
		if err == nil {
			s.checkNativeProof(selected, message)
		}
		return nil, err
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

// readSelectedAccount returns the zero account if the client has none.
func (s *Session) readSelectedAccount() (account, error) {
	server, err := s.driver.GetServer()
	var accounts []account
	if err == nil {
		accounts, err = s.listAccounts(server)
	}
	if err != nil {
		return account{}, errors.Join(driver.ErrServerUnavailable, err)
	}
	s.loginAccounts = accounts
	selected, _ := s.selectAccount(accounts)
	return selected, nil
}

// selectMethod continues with the authentication method of the client's account.
func (s *Session) selectMethod() (challenge []byte, err error) {
	state, login := &s.state, s.state.Startup.Login
	selected, err := s.readSelectedAccount()
	plugin, phase := mysqlwire.PluginCachingSHA2, awaitsProof
	switch isNative := selected.plugin == mysqlwire.PluginNative; {
	case err != nil:
		return nil, err
	case isNative && (login.Plugin == mysqlwire.PluginNative || login.Plugin == ""):
		s.checkNativeProof(selected, login.Proof)
		return nil, nil
	case login.Plugin == "":
		return nil, errors.New("the client supports only mysql_native_password, and has no account with that method")
	case isNative && !s.client.IsTLS: // A gate of release 8fd8432b can continue only a session whose password is known.
		plugin, phase = mysqlwire.PluginNative, awaitsNativeProof
	case login.Plugin == plugin:
		return s.checkProof(login.Proof), nil
	}
	state.Phase = phase
	return fmt.Appendf([]byte{mysqlwire.ReplyEOF}, "%s\x00%s\x00", plugin, state.Startup.Nonce), nil
}

// checkNativeProof leaves the refusal of a wrong proof to the server, which counts it.
func (s *Session) checkNativeProof(selected account, proof []byte) {
	startup := &s.state.Startup
	s.state.Phase, startup.Login.NativeKey = awaitsServer, mysqlwire.RecoverNativeKey(proof, startup.Nonce, selected.hashes[:])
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
	if _, isRefused := errors.AsType[*driver.RefusalError](err); isRefused {
		return err
	} else if failure, isRefused := errors.AsType[*mysqlwire.Error](err); isRefused && failure.Code != mysqlwire.CodeServerShutdown {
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
	instruments, err := s.server.enableInstruments(s.ctx)
	accounts := s.loginAccounts
	if s.loginAccounts, s.instrumentGeneration = nil, instruments.generation; err == nil && s.state.Phase == loggedIn {
		accounts, err = s.listRecentAccounts()
	} else if err == nil && accounts == nil {
		accounts, err = s.listAccounts(s.server)
	}
	if err != nil {
		return nil, nil, errors.Join(driver.ErrServerUnavailable, err)
	}
	// The server may insist on what the client has. A second attempt would count as a failed login.
	needsTLS := s.client.IsTLS && slices.ContainsFunc(accounts, func(a account) bool { return a.needsTLS })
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
	if err == nil {
		err = cmp.Or(s.checkGreeting(greeting), s.identifySession(server, accounts))
	}
	if err != nil {
		return nil, nil, err
	}
	clientID := s.state.Startup.ClientID
	s.connectionID = greeting.ConnectionID
	if login.NativeKey == nil {
		s.driver.passwords.Store(login.User, s.state.Password)
	}
	s.driver.connectionIDs.Store(clientID, greeting.ConnectionID)
	timeZones := &s.server.timeZones
	timeZones.Store(s.connectionID, s.settings["time_zone"])
	context.AfterFunc(s.ctx, func() {
		s.driver.connectionIDs.CompareAndDelete(clientID, greeting.ConnectionID)
		timeZones.Delete(greeting.ConnectionID)
	})
	s.registerEarlierIDs()
	ok, err := mysqlwire.DecodeOK(reply, false)
	if s.state.Startup.Login.Capabilities&mysqlwire.ClientSessionTrack == 0 {
		reply = ok.RemoveChanges(reply)
	}
	return server, reply, err
}

// identifySession sets the trackers, reads what the login has selected, and checks the account.
func (s *Session) identifySession(server io.ReadWriter, accounts []account) error {
	var p script
	p.addAssignments(formatAssignments(trackers)...)
	isFirstLogin := s.state.Phase != loggedIn
	if isFirstLogin {
		p.addContextReport(contextNames)
	}
	row := p.addRowQuery("CURRENT_USER()", "PS_CURRENT_THREAD_ID()", "CURRENT_ROLE()", "DATABASE()", "@@binlog_format = 'ROW'")
	if isFirstLogin {
		p.addFoundRows(0)
		p.addRowCount(0)
	}
	if err := s.runScript(server, &p); err != nil {
		return err
	}
	if row[4] != "1" && !s.server.NeedsTrackers {
		// The agent sets the global value back within a second.
		return errors.Join(driver.ErrServerUnavailable, errors.New("a new session has another binlog_format"))
	}
	s.threadID, _ = strconv.ParseUint(row[1], 10, 64) // Capture reports a session without a thread.
	s.activeRoles, s.state.Context.Schema = row[2], row[3]
	if err := s.checkAccount(accounts, row[0]); err != nil {
		return err
	}
	s.state.Account = row[0]
	return nil
}
