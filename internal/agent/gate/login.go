package gate

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"siteshift.example/siteshift/internal/eventloop"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/pgwire"
)

// loginTimeout equals the default of PostgreSQL's authentication_timeout.
const loginTimeout = time.Minute

// describeClient returns the client as the server would see it on a direct connection. A client on the
// loopback interface of another host is not local to the server, and has its proxy's address.
func describeClient(client gatewire.Client, proxy net.Addr) gatewire.Client {
	if peer, _ := netip.ParseAddrPort(proxy.String()); client.Address.Unmap().IsLoopback() && !peer.Addr().Unmap().IsLoopback() {
		client.Address = peer.Addr()
	}
	return client
}

// findSourceAddress returns the source address of a connection to destination. It sends no packet.
func findSourceAddress(destination string) netip.Addr {
	probe, err := net.Dial("udp", destination)
	if err != nil {
		return netip.Addr{}
	}
	defer probe.Close()
	return probe.LocalAddr().(*net.UDPAddr).AddrPort().Addr()
}

// findLogin returns the session's protocol if that has yet to log in.
func (s *session) findLogin() (login *pgwire.Session, isPending bool) {
	login, isPostgres := s.protocol.(*pgwire.Session)
	return login, isPostgres && !login.IsLoggedIn()
}

// continueLogin handles the next message of a PostgreSQL login. The session stays parked between the
// messages, and the last one counts as consumed only once the server has accepted the session.
func (s *session) continueLogin(login *pgwire.Session, current *status) error {
	if s.loginTimer == nil {
		s.loginTimer = time.AfterFunc(loginTimeout, func() { s.stop(fmt.Errorf("the login took more than %s", loginTimeout)) })
		context.AfterFunc(s.ctx, func() { s.loginTimer.Stop() })
	}
	input, _ := s.input.Peek(s.input.Buffered())
	ctx, cancel := context.WithTimeout(s.ctx, serverTimeout)
	step, err := login.Authenticate(ctx, input)
	cancel()
	if err == nil && step.ConsumedCount == 0 {
		s.heldSince = time.Time{}
		return s.awaitInput()
	}
	if err == nil && step.Challenge == nil {
		err = s.connectServer(current)
	}
	if refusal, isRefused := errors.AsType[*pgwire.RefusalError](err); isRefused {
		slog.Info("refused a login", "resource", s.gate.config.Resource, "address", s.client.Address, "reason", refusal.Message)
		s.leaveGate(err)
		return errors.Join(err, s.writeReply(refusal.Reply))
	} else if err != nil {
		slog.Warn("cannot complete a login", "resource", s.gate.config.Resource, "error", err)
		return s.redirect(s.route) // the proxy retries until its timeout
	}
	s.input.Discard(step.ConsumedCount)
	s.consumedCount.Add(uint64(step.ConsumedCount))
	if s.heldSince, s.encodedState = (time.Time{}), step.State; step.Challenge != nil {
		return s.writeReply(step.Challenge)
	}
	s.loginTimer.Stop()
	s.stateErr = errNotCaptured
	s.startReplies()
	return nil
}

// openServer opens the session's server connection and restores its state. If pg_hba.conf refuses
// the gate, it tries again with the other choice of TLS, since the rules may differ between servers.
func (s *session) openServer(current *status) error {
	postgres, isPostgres := s.protocol.(*pgwire.Session)
	usesTLS := isPostgres && postgres.NeedsTLS()
	err := s.restoreOnServer(current, usesTLS)
	if !isRefusedByRule(err) {
		return err
	}
	s.closeServer()
	if retryErr := s.restoreOnServer(current, !usesTLS); !isRefusedByRule(retryErr) {
		return retryErr
	}
	return err
}

func isRefusedByRule(err error) bool {
	refusal, isRefused := errors.AsType[*pgwire.RefusalError](err)
	return isRefused && refusal.Code == pgwire.CodeInvalidAuthorization
}

func (s *session) restoreOnServer(current *status, usesTLS bool) (err error) {
	if s.server, err = s.gate.dialServer(s.ctx); err != nil {
		return err
	}
	s.server.detachCount = current.detachCount
	if s.heldSince.IsZero() {
		s.heldSince = time.Now()
	}
	_ = s.server.SetDeadline(s.heldSince.Add(gatewire.HoldTimeout))
	if usesTLS {
		encrypted, err := pgwire.StartTLS(s.server.Conn)
		if err != nil {
			return err
		}
		s.server.Conn, s.server.reader = encrypted, eventloop.NewReader(encrypted)
	}
	return s.protocol.Restore(s.server)
}
