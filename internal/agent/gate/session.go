package gate

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// progressInterval is the number of consumed bytes after which the proxy is told to free them.
const progressInterval = 1 << 20

var (
	errRedirected = driver.ErrRedirected
	errAborted    = errors.New("session was closed in flight")
)

// session is one client's connection through the gate. One goroutine forwards its requests and
// follows the gate's status. While the session is active, a second one forwards its replies; while
// it is parked, the first has exclusive use of protocol and server. In the steady state both sleep, and
// the event loop does their work.
type session struct {
	gate        *Gate
	route       domain.Route
	relayID     string
	client      gatewire.Client
	connectedAt time.Time
	// connection is nil unless the session is a stream.
	connection *proxyConnection
	ctx        context.Context
	// stop ends the session and closes its server connection.
	stop   context.CancelCauseFunc
	proxy  net.Conn
	input  *eventloop.Reader
	output []byte
	wakeup chan struct{}
	// requestErr is why the protocol has rejected the next request.
	requestErr error

	consumedCount atomic.Uint64
	// sweptCount is consumedCount at the last sweep. The gate's mutex guards it.
	sweptCount uint64
	// isClosing is set when the proxy is stopping.
	isClosing atomic.Bool
	// task is set while runParked waits, which takes taskSlot.
	task     atomic.Pointer[task]
	taskSlot chan struct{}
	// needsReservation describes the last capture.
	needsReservation atomic.Bool
	// slot is set once the session has had a server connection that counts against a limit.
	slot atomic.Pointer[api.SessionSlot]
	// hasArrivedIdle is set if the proxy has continued the session without a request.
	hasArrivedIdle bool
	// isCaptureStale is set once a reload or a changed default can have outdated encodedState.
	isCaptureStale bool

	// heldSince is when the next request began to wait, or zero.
	heldSince time.Time
	// wasHeld is set once the next request has waited for more than a connection or a reply.
	wasHeld bool
	// exemptStatus is the hold that does not apply to the next request.
	exemptStatus *status
	// isUnconfirmed is set while the next request waits for a heartbeat. unconfirmedAt is the start of that wait, or the end of the last one.
	isUnconfirmed bool
	unconfirmedAt time.Time
	// encodedState is the transferable state, unless stateErr says why there is none.
	encodedState         []byte
	stateErr             error
	hasTriedEarlyRestore bool
	loginTimer           *time.Timer
	refill               refillWait

	mutex    sync.Mutex
	protocol protocol
	server   *serverConnection
	state    sessionState
	// isReplying is true from the read of a reply to the end of its write.
	isReplying  bool
	repliesDone chan struct{}
	// awaitsReply is set while the next request waits for a reply.
	awaitsReply bool
	// baseState is the last one that the proxy has been sent.
	baseState *gatewire.BaseState
	pace      roundTripMeter
}

func (g *Gate) serveSession(ctx context.Context, proxy net.Conn, connection *proxyConnection, hello gatewire.Hello) (err error) {
	if err := hello.RestoreSuffix(g.prepared.findBaseState(hello.Suffix)); err != nil {
		return err
	}
	s := &session{
		gate: g, route: hello.Route, relayID: hello.RelayID, proxy: proxy, input: eventloop.NewReader(proxy),
		wakeup: make(chan struct{}, 1), heldSince: time.Now().Add(-hello.HeldFor), encodedState: hello.State,
		client: describeClient(hello.Client, proxy.RemoteAddr()), connectedAt: time.Now().Add(-hello.Client.Age),
		connection: connection, taskSlot: make(chan struct{}, 1), wasHeld: hello.WasHeld, pace: roundTripMeter{Pace: hello.Pace},
	}
	if hello.ReconnectsAtOnce {
		s.heldSince, s.hasArrivedIdle = time.Time{}, true
	}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	defer s.stop(nil)
	if s.protocol, err = g.newProtocol(s.ctx, s.client, s.route.Epoch, hello.State); err != nil {
		return err
	}
	defer context.AfterFunc(s.ctx, s.wakeUp)()
	g.addSession(s)
	err = panics.Catch(s.run)
	s.stop(err)
	g.removeSession(s)
	g.waits.running.Load().observeEnd(s)
	if s.repliesDone != nil {
		_ = proxy.SetWriteDeadline(time.Now().Add(serverTimeout))
		<-s.repliesDone
		_ = proxy.SetWriteDeadline(time.Time{})
	}
	if !errors.Is(context.Cause(s.ctx), errRedirected) {
		g.prepared.closeEntry(g.prepared.findEntry(s.getID()))
	}
	slog.Debug("session ended", "resource", g.config.Resource, "reason", context.Cause(s.ctx))
	return nil
}

// wakeUp makes the request goroutine evaluate the session again.
func (s *session) wakeUp() {
	s.signalWakeup()
	_ = s.proxy.SetReadDeadline(gatewire.ExpiredDeadline)
}

// signalWakeup is wakeUp for a session that has a request buffered.
func (s *session) signalWakeup() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// run is the loop that owns the session: no other goroutine changes its state.
func (s *session) run() error {
	err := s.awaitEpoch()
	for err == nil && s.ctx.Err() == nil {
		current := s.gate.status.Load()
		demands := sessionDemands{isClosing: s.isClosing.Load(), hasTask: s.task.Load() != nil, isAdmitted: current.admitsEpoch(s.route.Epoch)}
		if demands.needsParking() {
			s.tryPark()
		}
		switch selectStep(s.state, demands) {
		case stepReturnToProxy:
			err = s.returnToProxy(current)
		case stepRunTask:
			err = s.runTask(current)
		case stepServeParked:
			err = s.serveParked(current)
		case stepActivate:
			err = s.activate(current)
		case stepForward:
			err = s.forwardRequests()
		}
	}
	return err
}

// forwardRequests sends the admissible buffered requests to the server, or waits for some.
func (s *session) forwardRequests() error {
	consumedCount, reason, err := s.sendRequests()
	if eventloop.Unwrap(s.server.Conn).Flush() != nil {
		// The reply goroutine still has to deliver the server's reason for closing.
		return s.awaitServerClose()
	}
	switch {
	case err != nil && s.tryPark():
		return s.rejectRequest(err)
	case err != nil || consumedCount > 0:
		return err
	case s.gate.status.Load().mode == modeHolding && s.unblockCommand():
		return nil
	case reason != waitNone:
		s.awaitRelease(reason)
		return nil
	case s.endEmptyTransaction():
		return nil
	}
	if s.input.Buffered() == 0 && s.isSteady() {
		err = s.ignoreWakeUp(s.input.Consume(s.forwardSteadily))
	} else {
		err = s.awaitInputOrExpiry()
	}
	if errors.Is(err, io.EOF) {
		gatewire.CloseWrite(s.server.Conn)
		return s.awaitServerClose()
	}
	return err
}

// rejectRequest ends a parked session with an error that is not retryable.
func (s *session) rejectRequest(reason error) error {
	s.leaveGate(reason)
	return errors.Join(reason, s.writeReply(s.protocol.EncodeRequestError(reason.Error())))
}

// awaitRelease returns once the next request, which waits for reason, has to be evaluated again.
func (s *session) awaitRelease(reason waitReason) {
	switch reason {
	case waitEarlierReply:
		s.awaitBlockedReply()
	case waitRefill:
		s.wasHeld = true
		s.awaitTicket()
	case waitConfirmation:
		s.beginHeldWait()
		s.awaitWakeup(time.After(confirmationPollInterval))
	default:
		s.beginHeldWait()
		s.awaitWakeup(nil)
	}
}

func (s *session) beginHeldWait() {
	if s.heldSince.IsZero() {
		s.heldSince = time.Now()
	}
}

// awaitWakeup reports whether wakeUp was called before timeout, which may be nil.
func (s *session) awaitWakeup(timeout <-chan time.Time) (isWoken bool) {
	select {
	case <-s.wakeup:
		return true
	case <-timeout:
		return false
	}
}

// isSteady is false while the request goroutine has to see each transaction boundary. Whatever makes
// it false must call wakeUp.
func (s *session) isSteady() bool {
	return s.gate.status.Load().admitsEpoch(s.route.Epoch) && !s.isClosing.Load() && s.task.Load() == nil
}

// forwardSteadily is the handler of the proxy's input, for as long as every request passes at once.
func (s *session) forwardSteadily() eventloop.Action {
	for s.input.Buffered() > 0 {
		if consumedCount, _, err := s.sendRequests(); consumedCount == 0 || err != nil || eventloop.Unwrap(s.server.Conn).IsCongested() {
			return eventloop.Stop
		}
	}
	return eventloop.ReadMore
}

// sendRequests does not block. The server's Flush reports a failed write.
func (s *session) sendRequests() (consumedCount int, reason waitReason, err error) {
	consumedCount, reason = s.admitRequests()
	if consumedCount > 0 || len(s.output) > 0 {
		s.heldSince, s.wasHeld = time.Time{}, false
		s.encodedState, s.stateErr = nil, errNotCaptured
		_, _ = s.server.Write(s.output)
		s.reportProgress(consumedCount)
	}
	return consumedCount, reason, s.requestErr
}

// admitRequests moves buffered requests to s.output. It reads the status under s.mutex, so a
// concurrent abortIfInFlight either finds the request in flight or precedes a check that holds it.
func (s *session) admitRequests() (consumedCount int, reason waitReason) {
	input, _ := s.input.Peek(min(s.input.Buffered(), resp.MaxInspectedSize))
	s.output = s.output[:0]
	if len(input) > 0 && s.awaitsConfirmation() {
		return 0, waitConfirmation
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current, meter := s.gate.status.Load(), s.gate.waits.running.Load()
	s.resumeRequestLocked(current)
	for consumedCount < len(input) && s.requestErr == nil {
		if reason = s.findWaitReasonLocked(current, input[consumedCount:], s.consumedCount.Load()+uint64(consumedCount)); reason != waitNone {
			break
		}
		meter.observeRequestLocked(s, input[consumedCount:])
		size, output, err := s.protocol.ScanRequest(input[consumedCount:])
		meter.ignoreBlockingCommandLocked(s)
		s.output, consumedCount = append(s.output, output...), consumedCount+size
		if errors.Is(err, driver.ErrReplyPending) {
			reason, s.awaitsReply, err = waitPendingReply, true, nil
		}
		s.requestErr = err
		if size == 0 {
			break
		}
	}
	s.input.Discard(consumedCount)
	s.consumedCount.Add(uint64(consumedCount))
	return consumedCount, reason
}

// findWaitReasonLocked decides on the request at the start of input, which is at offset in the session's stream.
func (s *session) findWaitReasonLocked(current *status, input []byte, offset uint64) waitReason {
	limit, isAdmitted, isClosing := s.gate.refill.Load(), current.admitsEpoch(s.route.Epoch), s.isClosing.Load()
	if limit == nil || !isAdmitted || isClosing {
		limit, s.refill.hasTicket = nil, false
	}
	if s.queueRequestLocked() {
		return waitEarlierReply
	}
	isExempt := s.exemptStatus == current || current.mode == modeHolding && s.protocol.NeedsRequest()
	s.exemptStatus = nil
	switch {
	case !isAdmitted && !isExempt, isClosing && !s.protocol.NeedsRequest(), s.defersTransactionLocked(input):
		s.wasHeld = true
		return waitAdmission
	case limit != nil && s.isDelayedLocked(limit, input, offset):
		return waitRefill
	}
	return waitNone
}

// awaitInput returns once more input is buffered or wakeUp has been called.
func (s *session) awaitInput() error {
	_, err := s.input.Peek(s.input.Buffered() + 1)
	return s.ignoreWakeUp(err)
}

// awaitInputOrExpiry is awaitInput, but also returns when a transaction that the gate waits for expires.
func (s *session) awaitInputOrExpiry() error {
	var idleTime time.Time
	if expirer := s.protocol.Expirer; expirer != nil && !s.isSteady() {
		s.mutex.Lock()
		if !s.isReplying {
			idleTime = expirer.GetIdleTime()
		}
		s.mutex.Unlock()
	} else if !s.isSteady() {
		s.mutex.Lock()
		idleTime = s.getEmptyTransactionDeadlineLocked()
		s.mutex.Unlock()
	}
	if !idleTime.IsZero() {
		defer time.AfterFunc(time.Until(idleTime), s.wakeUp).Stop()
	}
	return s.awaitInput()
}

func (s *session) ignoreWakeUp(err error) error {
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return s.proxy.SetReadDeadline(time.Time{})
	}
	return err
}

// awaitServerClose lets the replies to the last requests reach a client that has stopped sending.
func (s *session) awaitServerClose() error {
	<-s.ctx.Done()
	return context.Cause(s.ctx)
}

// reportProgress lets the proxy free its copy of a long upload.
func (s *session) reportProgress(addedCount int) {
	if total := s.consumedCount.Load(); total/progressInterval != (total-uint64(addedCount))/progressInterval {
		_ = s.writeReply(nil)
	}
}

func (s *session) writeReply(reply []byte) error {
	return gatewire.WriteFrame(s.proxy, gatewire.FrameReply, s.consumedCount.Load(), reply)
}
