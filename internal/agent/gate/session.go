package gate

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

var (
	errRedirected = driver.ErrRedirected
	errAborted    = errors.New("session was closed in flight")
)

// session is one client's connection through the gate. Its loop, run, forwards its requests and
// follows the gate's status. In stateActive a replyForwarder forwards its replies. In the steady state
// both sleep, and the event loop does their work. The parts are grouped by who may use them.
type session struct {
	sessionIdentity
	sessionSignals
	pendingRequest
	capturedState
	loginTimer *time.Timer
	// sweptCount is consumedCount at the last sweep. The gate's mutex guards it.
	sweptCount uint64

	mutex sync.Mutex
	forwardingState
}

// sessionIdentity does not change.
type sessionIdentity struct {
	gate        *Gate
	route       domain.Route
	relayID     string
	client      gatewire.Client
	connectedAt time.Time
	proxy       net.Conn
	// connection is nil unless the session is a stream.
	connection *proxyConnection
	ctx        context.Context
	// stop ends the session and closes its server connection.
	stop context.CancelCauseFunc
}

// sessionSignals passes values between the session's loop and any other goroutine, without a mutex.
type sessionSignals struct {
	wakeup chan struct{}
	// isClosing is set when the proxy is stopping.
	isClosing atomic.Bool
	// task is set while runParked waits, which takes taskSlot.
	task     atomic.Pointer[task]
	taskSlot chan struct{}

	consumedCount atomic.Uint64
	// needsReservation describes the last capture.
	needsReservation atomic.Bool
	// slot is set once the session has had a server connection that counts against a limit.
	slot atomic.Pointer[api.SessionSlot]
}

// forwardingState is shared with the replyForwarder. session.mutex guards it, except for the loop of a parked session.
type forwardingState struct {
	state    sessionState
	protocol protocol
	server   *serverConnection
	// isReplying is true from the read of a reply to the end of its write.
	isReplying  bool
	repliesDone chan struct{}
	// awaitsReply is set while the next request waits for a reply.
	awaitsReply bool
	queueState  queueState
	// baseState is the last one that the proxy has been sent.
	baseState *gatewire.BaseState
	pace      roundTripMeter
}

func (g *Gate) serveSession(ctx context.Context, proxy net.Conn, connection *proxyConnection, hello gatewire.Hello) (err error) {
	if err := hello.RestoreSuffix(g.prepared.findBaseState(hello.Suffix)); err != nil {
		return err
	}
	s := &session{
		sessionIdentity: sessionIdentity{
			gate: g, route: hello.Route, relayID: hello.RelayID, proxy: proxy, connection: connection,
			client: describeClient(hello.Client, proxy.RemoteAddr()), connectedAt: time.Now().Add(-hello.Client.Age),
		},
		sessionSignals: sessionSignals{wakeup: make(chan struct{}, 1), taskSlot: make(chan struct{}, 1)},
		pendingRequest: pendingRequest{
			input: eventloop.NewReader(proxy), wasHeld: hello.WasHeld,
			heldSince: time.Now().Add(-hello.HeldFor - hello.Pace.QueueWait), queueWait: hello.Pace.QueueWait,
		},
		capturedState: capturedState{encodedState: hello.State},
	}
	if connection != nil {
		eventloop.Unwrap(proxy).Distribute()
	}
	s.ticket.Notify = s.signalWakeup
	defer s.leaveQueue()
	if hello.ReconnectsAtOnce {
		s.heldSince, s.queueWait, s.hasArrivedIdle = time.Time{}, 0, true
	}
	s.ctx, s.stop = context.WithCancelCause(ctx)
	defer s.stop(nil)
	if s.protocol, err = g.newProtocol(s.ctx, s.client, s.route.Epoch, hello.State); err != nil {
		return err
	}
	defer context.AfterFunc(s.ctx, s.wakeUp)()
	s.startMetering(hello)
	g.addSession(s)
	err = panics.Catch(s.run)
	s.stop(err)
	g.removeSession(s)
	s.observeEnd()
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

// awaitWakeup returns after a call of wakeUp, or at timeout, which may be nil.
func (s *session) awaitWakeup(timeout <-chan time.Time) {
	select {
	case <-s.wakeup:
	case <-timeout:
	}
}
