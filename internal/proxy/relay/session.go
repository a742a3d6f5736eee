package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/routing"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

const (
	// supersededTimeout is how long a gate may keep a session after the route has moved on, and
	// how long it may be silent at the start of one before the proxy looks for another route.
	supersededTimeout = time.Second
)

var errOutcomeUnknown = errors.New("connection to the gate ended")

// session is one client connection, which outlives its connections to gates.
type session struct {
	*Relay
	client net.Conn
	// input reads spool, which reads client.
	spool  *inputSpool
	input  *eventloop.Reader
	unsent replayBuffer
	state  []byte
	// baseState is the last one that the previous or current gate has sent.
	baseState *gatewire.BaseState
	// heldSince is when the first request in unsent began to wait.
	heldSince time.Time
	// wasHeld is set once an attempt to deliver that request has ended.
	wasHeld bool
	// startupSize is the size of the startup packet until a gate answers it, and then zero.
	startupSize int
	clientName  string
	// readCount stands for the calls of the session, whose requests the relay does not parse.
	readCount   *atomic.Int64
	stripeIndex int
	// isRefused is set once a request has been discarded.
	isRefused bool
	// These are what the last redirect has asked for.
	reconnectsAtOnce bool
	reconnectAfter   time.Duration
	connectedAt      time.Time
	pace             gatewire.Pace
	// hasReceivedInput is set by each input from the gate, and awaitsClient while the client has yet to read a reply.
	hasReceivedInput, awaitsClient atomic.Bool
	// flushResult belongs to the flush that awaitClient has started, if there is one.
	flushResult <-chan error
}

// RunSession relays client until either side closes. startup is a packet that the caller has
// already read from client, if any, and that is safe to send twice. clientName is what the client
// calls itself, if its protocol says.
func (r *Relay) RunSession(client net.Conn, startup []byte, clientName string) {
	r.resumeSession(client, movedSession{Unsent: startup, StartupSize: len(startup), ClientName: clientName})
}

func (r *Relay) resumeSession(client net.Conn, moved movedSession) {
	eventloop.Unwrap(client).Distribute()
	spool := &inputSpool{Conn: client}
	defer spool.discardContent()
	s := &session{
		Relay: r, client: client, spool: spool, input: eventloop.NewReader(spool),
		state: moved.State, heldSince: time.Now().Add(-moved.HeldFor), startupSize: moved.StartupSize, reconnectsAtOnce: moved.ReconnectsAtOnce,
		clientName: moved.ClientName, wasHeld: moved.HeldFor > 0,
	}
	s.readCount = r.Table.Edges.GetCounter(client.RemoteAddr().String(), moved.ClientName, strings.TrimSuffix(r.Resource, inventory.ReadOnlySuffix))
	s.connectedAt = time.Now().Add(-moved.Age)
	s.stripeIndex = r.stripes.addSession()
	defer r.stripes.removeSession(s.stripeIndex)
	defer eventloop.Unwrap(client).Flush()
	defer panics.Recover(func(error) { _ = client.Close() })
	if r.Table.Refusal.IsActive() {
		s.readCount.Add(1)
		_, _ = client.Write(r.encodeReply(routing.RefusalReason, moved.Unsent))
		return
	}
	defer r.Table.Refusal.CallWhenActive(func() { _ = client.Close() })()
	s.unsent.append(moved.Unsent)
	for {
		var err error
		switch {
		case r.shutdown.Err() != nil:
			if err := s.sendToSuccessor(); err != nil {
				slog.Info("closing a session that no successor has taken", "resource", r.Resource, "error", err)
				s.writeError("the proxy is shutting down")
			}
			return
		case s.unsent.Len() > 0 || s.reconnectsAtOnce:
			err = s.attemptRoute()
		default:
			err = s.serveIdle()
		}
		if err != nil {
			slog.Debug("session ended", "resource", r.Resource, "reason", err)
			return
		}
	}
}

// writeError precedes the close of a session whose unsent requests have not run.
func (s *session) writeError(message string) {
	if !s.AnswersOnlyRequests || s.unsent.Len() > 0 {
		_, _ = s.client.Write(s.encodeReply(message, s.unsent.Bytes()))
	}
}

func (r *Relay) encodeReply(message string, requests []byte) []byte {
	reply := r.encodeError(message)
	if r.AdaptError != nil {
		r.AdaptError(reply, requests)
	}
	return reply
}

func describeClient(connection net.Conn) (client gatewire.Client) {
	if encrypted, isTLS := connection.(*clienttls.Connection); isTLS {
		client = encrypted.Client
	}
	address, _ := netip.ParseAddrPort(connection.RemoteAddr().String())
	client.Address, client.CanReconnectAtOnce = address.Addr(), true
	return client
}

// serveIdle handles a session that has no connection to a gate after a redirect, and no request.
func (s *session) serveIdle() error {
	if s.reconnectAfter == 0 {
		return s.awaitRequest(s.shutdown)
	}
	ctx, cancel := context.WithTimeout(s.shutdown, s.reconnectAfter)
	defer cancel()
	if err := s.awaitRequest(ctx); err != nil || s.shutdown.Err() != nil {
		return err
	}
	return s.attemptRoute()
}

// awaitRequest returns nil once the client has sent something or ctx has ended.
func (s *session) awaitRequest(ctx context.Context) error {
	interrupted := make(chan struct{})
	stopWatching := context.AfterFunc(ctx, func() {
		_ = s.client.SetReadDeadline(gatewire.ExpiredDeadline)
		close(interrupted)
	})
	_, err := s.input.Peek(1)
	s.takeRequests()
	s.heldSince, s.wasHeld = time.Now(), false
	if stopWatching() {
		return err
	}
	<-interrupted
	return s.client.SetReadDeadline(time.Time{})
}

// attemptRoute runs the session at the current route. It returns nil if the session can continue.
func (s *session) attemptRoute() error {
	defer func() { s.wasHeld = true }()
	if s.isReadOnly() {
		return s.attemptStandbys()
	}
	route, changed := s.Table.GetRoute(s.Resource)
	failure := errors.New("no primary is known")
	if route.Agent != "" {
		failure = s.runAtGate(route, changed)
	}
	if errors.Is(failure, errOutcomeUnknown) {
		return failure
	}
	if s.unsent.Len() == 0 && !s.reconnectsAtOnce {
		return nil
	}
	select {
	case <-changed:
	default:
		s.discoverRoute()
		if err := s.awaitRetry(changed); err != nil {
			return err
		}
	}
	if time.Since(s.heldSince) < s.getHoldTimeout() {
		return nil
	}
	err := fmt.Errorf("resource %q accepted no request for %s: %w", s.Resource, s.getHoldTimeout(), failure)
	s.writeError(err.Error())
	return err
}

func (s *session) awaitRetry(routeChanged <-chan struct{}) error {
	if time.Since(s.heldSince) > gatewire.AbandonAge {
		if hasRead, err := s.spool.readDuringDelay(retryInterval); hasRead {
			return cmp.Or(err, s.ctx.Err())
		}
	}
	select {
	case <-routeChanged:
	case <-time.After(retryInterval):
	case <-s.ctx.Done():
	}
	return s.ctx.Err()
}

// runAtGate returns why the session left the gate. Unless that is errOutcomeUnknown, s.unsent and
// s.state are ready for the next gate.
func (s *session) runAtGate(route domain.Route, changed <-chan struct{}) error {
	target, isKnown := s.findGateClient(route.Agent)
	if !isKnown {
		return fmt.Errorf("the inventory has no replica on agent %q", route.Agent)
	}
	target.countSessions(1)
	defer target.countSessions(-1)
	ctx, cancel := context.WithCancel(s.ctx)
	var workers sync.WaitGroup
	defer workers.Wait()
	defer cancel()
	var hasAnswered atomic.Bool
	// A session that connects without a request gets no answer from a healthy gate either.
	hasRequest, startedAt := s.unsent.Len() > 0, time.Now()
	isOverdue := func() bool { return hasRequest && time.Since(startedAt) > s.FirstReplyAllowance || target.isSilent() }
	shared := target.prepareConnection()
	if s.isReadOnly() {
		workers.Go(func() { s.watchStandby(ctx, cancel, shared) })
	}
	superseded := make(chan struct{})
	workers.Go(func() {
		if s.awaitOtherRoute(ctx, route.Agent, changed, &hasAnswered, isOverdue, shared) {
			close(superseded)
			s.abandonSilentGate(ctx, cancel, shared)
		}
	})

	dialCtx, cancelDial := context.WithDeadline(ctx, s.heldSince.Add(s.getHoldTimeout()))
	gate, err := target.openStream(dialCtx, shared)
	cancelDial()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = gate.Close() })
	eventloop.Unwrap(gate).Follow(eventloop.Unwrap(s.client))

	hasMovedRequest := s.MovesRequests && s.reconnectsAtOnce
	if hasMovedRequest && s.spool.hasInputEnded() {
		// The gate would start it before it reads the close.
		return fmt.Errorf("%w: %w", errOutcomeUnknown, errAbandoned)
	}
	wasHeld := s.wasHeld && s.unsent.Len() > 0
	if s.spool.hasInputEnded() && (wasHeld || max(time.Since(s.heldSince), s.getInputAge()) > gatewire.AbandonAge) {
		// The gate still has to hear of the close, in order to release the session's locks.
		s.unsent.Discard(s.unsent.Len())
		s.isRefused = true
	}
	hello := gatewire.Hello{
		Purpose: gatewire.PurposeSession, Resource: s.Resource, RelayID: s.id, Route: route, Client: describeClient(s.client), WasHeld: wasHeld,
		Transfer: gatewire.Transfer{State: s.state, HeldFor: time.Since(s.heldSince), ReconnectsAtOnce: s.unsent.Len() == 0, Pace: s.pace},
	}
	hello.Client.Age, hello.Client.KeepsBaseState, hello.Client.CountsUnanswered = time.Since(s.connectedAt), true, true
	// A gate without the base refuses the session, and the next attempt sends the whole state.
	hello.OmitSuffix(s.baseState)
	s.baseState = nil
	var consumedCount atomic.Uint64
	var uploadErr error
	s.unsent.offset = 0
	workers.Go(func() {
		monitor := newUploadMonitor(ctx, s.spool, eventloop.Unwrap(gate), shared.hasCloseChecks, s.input.Resume)
		if err := panics.Catch(func() error { return s.uploadRequests(gate, hello, monitor, &consumedCount) }); err != nil {
			uploadErr = err
			cancel()
		}
	})
	redirect, err := s.downloadReplies(gate, superseded, &consumedCount, &hasAnswered)
	cancel()
	_ = s.client.SetReadDeadline(gatewire.ExpiredDeadline)
	workers.Wait()
	_ = s.client.SetReadDeadline(time.Time{})

	switch {
	case uploadErr != nil:
		return fmt.Errorf("%w: %w", errOutcomeUnknown, uploadErr)
	case errors.Is(err, errOutcomeUnknown) && !hasAnswered.Load() && s.unsent.offset == 0 && s.unsent.Len() == s.startupSize && !hasMovedRequest:
		return fmt.Errorf("the gate of %s closed the connection", route.Agent)
	case errors.Is(err, errOutcomeUnknown) && !hasAnswered.Load():
		s.discoverRoute()
		return err
	case err != nil:
		return err
	case !s.unsent.discardUpTo(consumedCount.Load()):
		return fmt.Errorf("%w: more than %d bytes were held", errOutcomeUnknown, maxReplaySize)
	}
	s.Table.ObserveRoute(s.Resource, redirect.Route)
	s.pace = redirect.Pace
	s.state = redirect.State
	// The gate's figure omits the time in transit, which would add up over the attempts of one request. A larger difference
	// means that the gate has waited for the rest of the request.
	if reported := time.Now().Add(-redirect.HeldFor); !hasRequest || consumedCount.Load() > 0 || reported.Sub(s.heldSince) > supersededTimeout {
		s.heldSince = reported
	}
	s.reconnectsAtOnce, s.reconnectAfter = redirect.ReconnectsAtOnce, redirect.ReconnectAfter
	if consumedCount.Load() > 0 {
		s.startupSize = 0
	}
	return fmt.Errorf("the gate of %s does not serve epoch %d", route.Agent, route.Epoch)
}

// awaitOtherRoute returns true once the route has changed, and false once ctx has ended. It ignores a new epoch of agent while
// that answers: its gate redirects the session itself, or keeps it after an adoption.
func (s *session) awaitOtherRoute(ctx context.Context, agent string, changed <-chan struct{}, hasAnswered *atomic.Bool, isOverdue func() bool, shared *sharedConnection) bool {
	for silence := time.After(supersededTimeout); changed != nil; {
		select {
		case <-ctx.Done():
			return false
		case <-changed:
			var route domain.Route
			if route, changed = s.Table.GetRoute(s.Resource); route.Agent != agent || shared.isSilentFor(maxSilence+s.LatencyAllowance) {
				return true
			}
		case <-silence:
			if hasAnswered.Load() {
				continue
			}
			if isOverdue() {
				s.discoverRoute()
			}
			// The idle sessions share one wakeup of the process.
			silence = time.After(clock.UntilTick(supersededTimeout))
		}
	}
	return true
}

// abandonSilentGate ends the session at a superseded gate that is paused or cut off. A healthy gate redirects its sessions sooner.
func (s *session) abandonSilentGate(ctx context.Context, abandon func(), shared *sharedConnection) {
	// The timeout is counted in steps, so that a pause of this process uses up only one of them and
	// the session can still read a redirect that arrived during the pause.
	const stepCount = 10
	// The redirect of a gate that still sends heartbeats may be queued behind those of other sessions.
	const liveStepCount = 10 * stepCount
	for silentCount := 0; silentCount < stepCount || silentCount < liveStepCount && !shared.isSilentFor(maxSilence+s.LatencyAllowance); silentCount++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(supersededTimeout / stepCount):
		}
		// The redirect follows the last reply, which a slow client or link takes any time to receive.
		if s.hasReceivedInput.Swap(false) || s.awaitsClient.Load() {
			silentCount = 0
		}
	}
	slog.Info("abandoning a gate that is no longer the primary", "resource", s.Resource)
	abandon()
}
