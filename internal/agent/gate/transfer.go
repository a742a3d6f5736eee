package gate

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/link"
)

// newEpochTimeout is how long a session waits at a gate that has not yet heard of the session's
// route. Waiting is faster than a retry across the link.
const newEpochTimeout = 250 * time.Millisecond

// Idle sessions connect to the next server once the held ones have been served. For claimPeriod, no new login takes their slots.
const (
	minClaimDelay = time.Second
	maxClaimDelay = 2500 * time.Millisecond
	claimPeriod   = 3 * time.Second
	// cheapClaimDivisor shortens the delays for a server that starts no process for a connection.
	cheapClaimDivisor = 5
)

var errNotCaptured = errors.New("its state was not captured before the server stopped being the primary")

// transferState is what a gate keeps to send its sessions to the next primary, and to receive those of the previous one.
type transferState struct {
	// capturePreparer may be nil.
	capturePreparer driver.CapturePreparer
	preparationID   uint64
	prepared        preparedServers
	capturePacer    capturePacer
	reservations    reservationState
	// report is set from BeginHandoff to EndHandoff.
	report atomic.Pointer[handoffReport]
	// captureLimit is set by LimitCaptures.
	captureLimit atomic.Pointer[captureLimit]

	// holdCoordinator.mutex guards these. orderCount is the number of BeginHandoff calls without an EndHandoff.
	handoffTarget string
	orderCount    int
}

// capturedState is the transferable state of a session. Only the session's loop uses it.
type capturedState struct {
	// encodedState is valid unless stateErr says why there is none.
	encodedState []byte
	stateErr     error
	// isCaptureStale is set once a reload or a changed default can have outdated encodedState.
	isCaptureStale bool
	// hasArrivedIdle is set if the proxy has continued the session without a request.
	hasArrivedIdle       bool
	hasTriedEarlyRestore bool
}

// awaitEpoch returns nil once the gate is open or holding in the epoch of a new session, and
// otherwise redirects the session.
func (s *session) awaitEpoch() error {
	timeout := time.NewTimer(min(newEpochTimeout, time.Until(s.getHoldDeadline())))
	defer timeout.Stop()
	for s.ctx.Err() == nil {
		current := s.gate.status.Load()
		route := current.getRoute(s.route)
		if current.mode != modeRedirecting && current.belongsToEpoch(s.route.Epoch) {
			break
		}
		if route.Supersedes(s.route) || current.epoch > s.route.Epoch {
			return s.redirect(route)
		}
		s.gate.markDrained(s, current)
		s.wasHeld = !s.heldSince.IsZero()
		select {
		case <-s.wakeup:
		case <-timeout.C:
			return s.redirect(route)
		}
	}
	return nil
}

// serveParked takes the next step for an idle session that the gate does not admit.
func (s *session) serveParked(current *status) error {
	if s.ctx.Err() != nil {
		return errAborted
	}
	if err := s.detachIfOrdered(current); err != nil {
		return err
	}
	canRefresh := s.isCaptureStale && current.mode == modeHolding && !current.isPromoting && s.server != nil && !s.server.isProvisional
	if canRefresh || errors.Is(s.stateErr, errNotCaptured) && (current.mode == modeHolding || s.canFollowFailover()) {
		return s.captureInTurn(current)
	}
	if current.mode != modeHolding {
		if loader := s.protocol.ScriptLoader; loader != nil && s.stateErr == nil {
			s.stateErr = loader.CheckScripts()
		}
		if current.mode == modeOpen && s.stateErr == nil {
			s.retainServer()
		} else if releaser := s.protocol.LockReleaser; releaser != nil && s.hasMovableServer() {
			s.sendFinalRequest(releaser.EncodeLockRelease())
		}
		return s.redirect(current.getRoute(s.route))
	}
	report := s.gate.report.Load()
	if s.stateErr != nil {
		report.recordCapture(s, s.stateErr) // The capture may be that of an earlier handoff.
	}
	if !report.isBlockedBy(s.stateErr) {
		s.gate.markDrained(s, current)
	}
	if s.server == nil && s.isSubscribed() {
		return s.restoreSubscriber(current)
	}
	if s.input.Buffered() == 0 {
		return s.awaitHeldInput()
	}
	s.wasHeld = true
	s.beginHeldWait()
	if s.tryExemptFromHold(current) {
		return s.forwardExemptRequest(current)
	}
	s.confirmation.stage = confirmationNone // The client can still leave during the hold.
	if current.isPromoting && s.server == nil && !s.hasTriedEarlyRestore {
		if err := s.endIfTerminated(); err != nil {
			return err
		}
		s.restoreEarly(current)
		return nil
	}
	select {
	case <-s.wakeup:
		return nil
	case <-time.After(time.Until(s.getHoldDeadline())):
		return s.failIdleSession(fmt.Errorf("resource %q accepted no request for %s", s.gate.config.Resource, s.gate.config.HoldTimeout))
	}
}

// sendFinalRequest precedes the close of the server connection. It awaits no reply, since the server may be suspended.
func (s *session) sendFinalRequest(request []byte) {
	if request != nil {
		_, _ = timedExchanges{s.server}.Write(request)
		_ = eventloop.Unwrap(s.server.Conn).Flush() // The close has the same effect, later.
	}
}

// canFollowFailover reports whether a parked session can move without a hold.
func (s *session) canFollowFailover() bool {
	loader := s.protocol.ScriptLoader
	return s.gate.traits.CapturesWithoutServer && (loader == nil || !loader.HasLoadedScript())
}

// awaitHeldInput keeps a session with a reservation after its client has left, so that it is redirected and
// releases that reservation.
func (s *session) awaitHeldInput() error {
	err := s.awaitInput()
	// The end of the hold can interrupt the wait after a request and a close have arrived.
	s.wasHeld = s.wasHeld || s.input.Buffered() > 0 || eventloop.Unwrap(s.proxy).HasInputEnded()
	if errors.Is(err, io.EOF) && s.needsReservation.Load() {
		<-s.wakeup
		return nil
	}
	return err
}

func (s *session) captureState(capture func(server io.ReadWriter) ([]byte, error)) error {
	s.encodedState, s.stateErr = capture(timedExchanges{s.server})
	s.isCaptureStale = false
	preparer := s.protocol.Preparer
	needsReservation := s.stateErr == nil && preparer != nil && preparer.NeedsReservation()
	if needsReservation && !s.client.CanReconnectAtOnce {
		s.encodedState, s.stateErr = nil, &gatewire.ImmovableError{Reason: "locks or subscriptions, and a proxy that is too old to move them", IsBlocking: true}
	}
	s.needsReservation.Store(needsReservation && s.stateErr == nil)
	s.gate.report.Load().recordCapture(s, s.stateErr)
	if _, isImmovable := errors.AsType[*gatewire.ImmovableError](s.stateErr); s.stateErr != nil && !isImmovable {
		return s.failIdleSession(fmt.Errorf("capture session state: %w", s.stateErr))
	}
	return nil
}

// returnToProxy redirects a parked session of a stopping proxy, which passes it to its successor.
func (s *session) returnToProxy(current *status) error {
	err := s.detachIfOrdered(current)
	if err == nil && errors.Is(s.stateErr, errNotCaptured) {
		err = s.captureState(s.protocol.Capture)
	}
	if err != nil {
		return err
	}
	if s.stateErr != nil {
		return s.failIdleSession(fmt.Errorf("the proxy is shutting down and the connection cannot be passed on: %w", s.stateErr))
	}
	if !s.client.IsTLS && current.mode != modeRedirecting {
		s.retainServer()
	}
	return s.redirect(s.route)
}

// restoreEarly restores a held PostgreSQL session on the standby that is being promoted, which takes
// the restore out of the write stall. A failure only postpones the restore until the gate opens.
func (s *session) restoreEarly(current *status) {
	s.hasTriedEarlyRestore = true
	if _, isPending := s.findLogin(); isPending || !s.gate.traits.KeepsConnections || s.protocol.Preparer.NeedsReservation() {
		return
	}
	if err := s.connectServer(current, driver.StagePrepared); err == nil {
		s.server.isProvisional = true
	} else if s.server != nil {
		s.closeServer()
	}
}

// checkServer closes a provisional server connection unless it is alive and has the session's state.
func (s *session) checkServer(current *status) error {
	if err := s.detachIfOrdered(current); err != nil || s.server == nil || !s.server.isProvisional {
		return err
	}
	s.server.isProvisional = false
	if preparer := s.protocol.Preparer; isServerAlive(preparer, s.server) && preparer.ApplyState(s.server, driver.StageActive) == nil {
		return nil
	}
	return s.detachServer()
}

// isServerAlive needs no round trip for a server that has sent nothing.
func isServerAlive(preparer driver.Preparer, server *serverConnection) bool {
	_ = server.SetDeadline(time.Now().Add(serverTimeout))
	return server.reader.Buffered() == 0 && link.IsIdle(eventloop.Unwrap(server.Conn)) || preparer.PingServer(server) == nil
}

// detachIfOrdered handles a server connection that was opened before the last DetachSessions. A sealed
// PostgreSQL is usually only suspended, and its connections then outlive an abort.
func (s *session) detachIfOrdered(current *status) error {
	if s.server == nil || s.server.detachCount == current.detachCount || s.isSubscribed() && !s.gate.traits.KeepsConnections {
		return nil
	}
	if !s.gate.traits.KeepsConnections || errors.Is(s.stateErr, errNotCaptured) {
		return s.detachServer()
	}
	s.server.detachCount, s.server.isProvisional = current.detachCount, true
	return nil
}

func (s *session) detachServer() error {
	s.closeServer()
	if s.stateErr != nil {
		return s.failImmovableSession()
	}
	return nil
}

func (s *session) closeServer() {
	s.server.close()
	s.server = nil
}

// activate resumes a parked session. Without a server connection it first waits for a request, so
// that idle sessions do not compete with held ones for a new primary.
func (s *session) activate(current *status) error {
	if err := s.checkServer(current); err != nil {
		return err
	}
	if login, isPending := s.findLogin(); isPending {
		return s.continueLogin(login, current)
	}
	if s.server == nil && s.isSubscribed() {
		return s.restoreSubscriber(current)
	}
	if s.server == nil {
		if s.input.Buffered() == 0 && !s.connectsWithoutRequest() && !s.hasArrivedIdle {
			return s.awaitInput()
		}
		if err := s.endIfTerminated(); err != nil {
			return err
		}
		err := s.connectServer(current, driver.StageActive)
		if s.isTransientError(err) {
			return s.redirect(s.route) // nothing is lost, and the proxy retries until its timeout
		} else if err != nil {
			return s.failIdleSession(fmt.Errorf("restore the session on the new primary: %w", err))
		}
	}
	s.server.detachCount = current.detachCount
	s.startReplies()
	return nil
}

// endIfTerminated ends a session without a server connection whose only request is to close it. A server would
// otherwise start a process for that.
func (s *session) endIfTerminated() error {
	terminator := s.protocol.Terminator
	if input, _ := s.input.Peek(s.input.Buffered()); terminator == nil || s.getID() == "" || s.protocol.Preparer.NeedsReservation() || !terminator.IsTermination(input) {
		return nil
	}
	s.gate.prepared.slots.forgetSession(s.getID())
	return io.EOF
}

// connectsWithoutRequest is true if the session has a prepared connection to claim, or ought to have one.
func (s *session) connectsWithoutRequest() bool {
	preparer := s.protocol.Preparer
	return s.hasInterruptedRequest() || preparer != nil && (preparer.NeedsReservation() || s.gate.prepared.findEntry(preparer.GetID()) != nil)
}

// startReplies makes the session active.
func (s *session) startReplies() {
	// These captures become outdated without a request: by a notification, or by a cause outside the session.
	if preparer := s.protocol.Preparer; s.stateErr != nil || preparer != nil && preparer.NeedsReservation() {
		s.encodedState, s.stateErr = nil, errNotCaptured
	}
	s.isCaptureStale = !s.gate.traits.CapturesWithoutServer
	_ = s.server.SetDeadline(time.Time{})
	server, deferred, done := s.server, s.protocol.TakeDeferredReplies(), make(chan struct{})
	s.mutex.Lock()
	s.changeStateLocked(eventServerReady)
	s.isReplying, s.repliesDone = len(deferred) > 0, done
	s.mutex.Unlock()
	go func() {
		defer close(done)
		defer panics.Recover(s.stop)
		if err := s.forwardReplies(server, deferred); err != nil {
			s.stop(err)
		}
	}()
}

// redirect hands a parked session back to the proxy.
func (s *session) redirect(route domain.Route) error {
	if s.stateErr != nil {
		return s.failImmovableSession()
	}
	if err := errors.Join(s.forwardFinalMessages(), s.refreshInterruptedRequest()); err != nil {
		return s.failIdleSession(err)
	}
	redirect := gatewire.Redirect{Route: route, Transfer: gatewire.Transfer{State: s.encodedState}}
	redirect.ReconnectsAtOnce = s.isSubscribed() || s.connectsWithoutRequest()
	redirect.ReconnectAfter = minClaimDelay + rand.N(maxClaimDelay-minClaimDelay)
	if !s.gate.traits.HasProcessPerSession {
		redirect.ReconnectAfter /= cheapClaimDivisor
	}
	if !s.heldSince.IsZero() {
		redirect.HeldFor = time.Since(s.heldSince) - s.queueWait
	}
	s.leaveGate(errRedirected)
	s.mutex.Lock()
	redirect.OmitSuffix(s.baseState)
	redirect.Pace = s.exportPace()
	s.mutex.Unlock()
	return errors.Join(errRedirected, gatewire.WriteRedirect(s.proxy, s.consumedCount.Load(), redirect))
}

func (s *session) failImmovableSession() error {
	return s.failIdleSession(fmt.Errorf("the primary changed and the connection cannot follow it: %w", s.stateErr))
}

// failIdleSession ends a parked session with a retryable error.
func (s *session) failIdleSession(reason error) error {
	report := s.buildReport(domain.SessionClosed, s.gate.config.Driver.RedactError(reason))
	slog.Info("closing session", "resource", s.gate.config.Resource, "user", report.User, "application", report.Application,
		"client_address", report.ClientAddress, "reason", report.Reason)
	s.gate.report.Load().setEntry(s, report.Effect, report.Reason)
	s.leaveGate(reason)
	if s.gate.traits.AnswersOnlyRequests && s.input.Buffered() == 0 && !s.hasInterruptedRequest() {
		return errors.Join(reason, s.writeReply(nil)) // Without a reply, the proxy would offer the session again.
	}
	return errors.Join(reason, s.writeReply(s.protocol.EncodeError(reason.Error())))
}

// leaveGate precedes the last write to the proxy, so that a paused proxy cannot delay a drain.
func (s *session) leaveGate(reason error) {
	s.stop(reason)
	s.gate.removeSession(s)
}
