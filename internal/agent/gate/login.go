package gate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/protocol/gatewire"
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

// findLogin returns the session's protocol if that has yet to log in.
func (s *session) findLogin() (login driver.Authenticator, isPending bool) {
	login = s.protocol.Authenticator
	return login, login != nil && !login.IsLoggedIn()
}

// continueLogin handles the next message of a login. The session stays parked between the
// messages, and the last one counts as consumed only once the server has accepted the session.
func (s *session) continueLogin(login driver.Authenticator, current *status) error {
	remaining := loginTimeout - time.Since(s.connectedAt)
	if remaining <= 0 {
		// Without a reply, the proxy would offer the session again.
		return s.rejectRequest(fmt.Errorf("the login took more than %s", loginTimeout))
	}
	if s.loginTimer == nil {
		s.loginTimer = time.AfterFunc(remaining, s.wakeUp)
		context.AfterFunc(s.ctx, func() { s.loginTimer.Stop() })
	}
	input, _ := s.input.Peek(s.input.Buffered())
	ctx, cancel := context.WithTimeout(s.ctx, serverTimeout)
	step, err := login.Authenticate(ctx, input)
	cancel()
	if err == nil && step.ConsumedCount == 0 {
		if len(input) > 0 { // The message that the proxy has held follows its Hello.
			s.heldSince = time.Time{}
		}
		return s.awaitInput()
	}
	if err == nil && step.Challenge == nil {
		err = s.connectServer(current, driver.StageActive)
	}
	if refusal, isRefused := errors.AsType[*driver.RefusalError](err); isRefused && !s.isTransientError(err) {
		slog.Info("refused a login", "resource", s.gate.config.Resource, "address", s.client.Address, "reason", refusal.Cause)
		s.leaveGate(err)
		return errors.Join(err, s.writeReply(refusal.Reply))
	} else if err != nil {
		slog.Warn("cannot complete a login", "resource", s.gate.config.Resource, "error", err)
		return s.redirect(s.route) // the proxy retries until its timeout
	}
	s.input.Discard(step.ConsumedCount)
	s.consumedCount.Add(uint64(step.ConsumedCount))
	s.heldSince, s.wasHeld, s.encodedState = time.Time{}, false, step.State
	if step.Challenge != nil {
		return s.writeReply(step.Challenge)
	}
	s.loginTimer.Stop()
	if streamer := s.protocol.ChangeStreamer; streamer != nil && streamer.IsChangeStream() {
		return s.serveChangeStream()
	}
	s.stateErr = errNotCaptured
	s.startReplies()
	return nil
}

// isTransientError reports whether a login or a restore that has failed with err may succeed later, or at another server.
func (s *session) isTransientError(err error) bool {
	_, isNetworkError := errors.AsType[net.Error](err)
	classifier := s.protocol.ErrorClassifier
	return isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, driver.ErrServerUnavailable) ||
		classifier != nil && classifier.IsTransientError(err)
}
