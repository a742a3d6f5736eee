package gate

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// Some session state affects other sessions: a lock keeps them out, and a subscription has to hear them. The
// next primary needs it before it runs any transaction, although the session's client may be idle and its proxy
// paused. So a drained gate sends that state straight to the next gate, which reserves a connection with it.
// A session that does not find its reservation is closed, and never locks or subscribes again unnoticed.

// RevocationSequenceGap orders a revocation after the reservations of RecheckReservations.
const RevocationSequenceGap = 2

// reservationState is a gate's part in reservations.
type reservationState struct {
	// revoke is set on a gate that has sent some.
	revoke atomic.Pointer[func()]
	// sent is set while the last ones sent include a listener, and receivedWatch from the receipt of such ones until their activation.
	sent          atomic.Pointer[sentReservations]
	receivedWatch atomic.Pointer[messageWatch]
	// epoch and sequence are those of the last ones received. mutex serializes their changes.
	mutex    sync.Mutex
	epoch    domain.Epoch
	sequence int64
	// isReserving is set while ReserveServers runs.
	isReserving atomic.Bool
	// digests holds the received api.Reservations.StateDigests.
	digests atomic.Pointer[[][]byte]
}

// SendReservations follows WaitDrained. send should reach the next primary's ReserveServers, and is called again
// with no state if this gate reopens. It fails if the handoff has to wait for the sessions that send has
// failed for. Otherwise those are closed when they are redirected. addsDigests is for a primary without prepared
// connections, which would otherwise check each session's password again.
func (g *Gate) SendReservations(ctx context.Context, addsDigests bool, send func(context.Context, api.Reservations) error) error {
	sessions, epoch := g.listReservingSessions(), g.status.Load().epoch
	g.reservations.sent.Store(nil)
	sent := &sentReservations{send: send, listenerStates: map[string]bool{}}
	reserved := g.captureReservations(ctx, sessions, sent)
	var digests [][]byte
	if addsDigests {
		digests = g.listStateDigests(ctx)
	}
	slots := g.listSlots()
	if len(reserved)+len(digests)+len(slots) == 0 || ctx.Err() != nil {
		return ctx.Err()
	}
	sequence := time.Now().UnixNano()
	reservations := api.Reservations{Resource: g.config.Resource, Epoch: epoch, Sequence: sequence, Sessions: reserved, StateDigests: digests, Slots: slots}
	if sent.watch != nil && len(sent.listenerStates) > 0 {
		reservations.MessageMark = sent.watch.mark
		sent.Reservations = reservations
		g.reservations.sent.Store(sent)
	}
	sendDetached := func(reservations api.Reservations) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), serverTimeout)
		defer cancel()
		_ = send(ctx, reservations) // Reservations expire without a revocation, and slots only decide who gets an error.
	}
	if len(reserved)+len(digests) == 0 {
		go sendDetached(reservations) // The slots cross the link during the seal.
		return nil
	}
	g.SetRevocation(func() {
		sendDetached(api.Reservations{Resource: g.config.Resource, Epoch: epoch, Sequence: sequence + RevocationSequenceGap})
	})
	err := send(ctx, reservations)
	if err == nil || ctx.Err() != nil {
		return ctx.Err()
	}
	report, failure := g.report.Load(), &gatewire.ImmovableError{IsBlocking: true}
	failure.Reason = "locks or subscriptions that the next primary has not reserved: " + err.Error()
	runOnEach(ctx, sessions, func(index int, _ *status) error {
		report.recordCapture(sessions[index], failure)
		return nil
	})
	if report.isBlockedBy(failure) {
		return failure
	}
	return nil
}

// SetRevocation has the next Open call revoke, unless another agent becomes the primary first. Until then, that
// agent may need the reservations that it has been sent.
func (g *Gate) SetRevocation(revoke func()) { g.reservations.revoke.Store(&revoke) }

func (g *Gate) listReservingSessions() []*session {
	return slices.DeleteFunc(g.listSessions(), func(s *session) bool { return !s.needsReservation.Load() })
}

func (p *preparedServers) listReservedEntries() []*preparedServer {
	return slices.DeleteFunc(p.listEntries(), func(entry *preparedServer) bool { return !entry.isReserved.Load() })
}

// runOnEach calls runParked for all sessions concurrently.
func runOnEach(ctx context.Context, sessions []*session, run func(index int, current *status) error) {
	var tasks sync.WaitGroup
	for index, s := range sessions {
		tasks.Go(func() { s.runParked(ctx, func(current *status) error { return run(index, current) }) })
	}
	tasks.Wait()
}

func (g *Gate) listStateDigests(ctx context.Context) [][]byte {
	sessions := g.listSessions()
	digests := make([][]byte, len(sessions))
	runOnEach(ctx, sessions, func(index int, _ *status) error {
		if s := sessions[index]; s.hasMovableServer() && s.getID() != "" {
			digests[index] = computeDigest(s.encodedState)
		}
		return nil
	})
	return slices.DeleteFunc(digests, func(digest []byte) bool { return digest == nil })
}

func computeDigest(state []byte) []byte {
	digest := sha256.Sum256(state)
	return digest[:]
}

// isFromAgent reports whether a gate has sent the digest of state.
func (g *Gate) isFromAgent(state []byte) bool {
	digests := g.reservations.digests.Load()
	if digests == nil {
		return false
	}
	expected := computeDigest(state)
	return slices.ContainsFunc(*digests, func(digest []byte) bool { return bytes.Equal(digest, expected) })
}

func (s *session) hasMovableServer() bool { return s.server != nil && s.stateErr == nil }

// captureFinalState adds the notifications of the transactions that have ended after the session was parked.
func (s *session) captureFinalState() ([]byte, error) {
	if !s.hasMovableServer() {
		return nil, nil
	}
	_ = s.server.SetDeadline(time.Now().Add(serverTimeout))
	if err := s.protocol.Preparer.PingServer(s.server); err != nil {
		return nil, s.failIdleSession(fmt.Errorf("read the last notifications: %w", err))
	}
	err := s.captureState(s.protocol.Capture)
	return s.encodedState, err
}

// captureReservations also passes on the reservations whose sessions have not arrived. It records the listeners in sent.
func (g *Gate) captureReservations(ctx context.Context, sessions []*session, sent *sentReservations) (reserved []api.ReservedSession) {
	var mutex sync.Mutex
	startWatch := sync.OnceFunc(func() { sent.watch = g.watchMessages(ctx, "") })
	addReservation := func(s *session, reservation api.ReservedSession) {
		mutex.Lock()
		defer mutex.Unlock()
		if reserved = append(reserved, reservation); s.isListener() {
			sent.listenerStates[string(reservation.State)] = true
		}
	}
	isListener := make([]bool, len(sessions))
	runOnEach(ctx, sessions, func(index int, _ *status) error {
		s := sessions[index]
		if isListener[index] = s.isListener(); isListener[index] {
			startWatch()
		}
		state, err := s.captureFinalState()
		if state != nil {
			addReservation(s, api.ReservedSession{State: state, ClaimDigest: computeDigest(state)})
		}
		return err
	})
	for index, s := range sessions {
		if isListener[index] {
			sent.listeners = append(sent.listeners, s)
		}
	}
	g.updateReserved(func(entry *preparedServer, placeholder *session) (err error) {
		if placeholder.isListener() {
			startWatch()
		}
		if err := placeholder.protocol.Preparer.PingServer(placeholder.server); err != nil {
			return err
		}
		placeholder.encodedState, err = placeholder.protocol.Capture(placeholder.server)
		if err == nil {
			addReservation(placeholder, api.ReservedSession{State: placeholder.encodedState, ClaimDigest: entry.claimDigest, AwaitsSuccessor: entry.awaitsSuccessor.Load()})
		}
		return err
	})
	return reserved
}

// updateReserved calls update for all reserved connections concurrently, and closes those for which it fails.
func (g *Gate) updateReserved(update func(entry *preparedServer, placeholder *session) error) {
	var tasks sync.WaitGroup
	for _, entry := range g.prepared.listReservedEntries() {
		tasks.Go(func() {
			entry.mutex.Lock()
			defer entry.mutex.Unlock()
			if entry.placeholder == nil {
				return
			}
			_ = entry.placeholder.server.SetDeadline(time.Now().Add(serverTimeout))
			if err := panics.Catch(func() error { return update(entry, entry.placeholder) }); err != nil {
				g.prepared.removeLocked(entry).stop(err)
			}
		})
	}
	tasks.Wait()
}

// ReserveServers takes the locks in the states from SendReservations, on connections that wait for their sessions.
func (g *Gate) ReserveServers(reservations api.Reservations) error {
	r := &g.reservations
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isReserving.Store(true)
	defer r.isReserving.Store(false)
	if g.status.Load().mode != modeRedirecting {
		return fmt.Errorf("the server of resource %q is not a standby", g.config.Resource)
	}
	if reservations.Epoch < r.epoch || reservations.Epoch == r.epoch && reservations.Sequence < r.sequence {
		return errors.New("later reservations have arrived")
	}
	r.epoch, r.sequence = reservations.Epoch, reservations.Sequence
	g.releaseReservations()
	r.digests.Store(&reservations.StateDigests)
	g.prepared.expectSessions(reservations.Slots)
	r.receivedWatch.Store(nil)
	if reservations.MessageMark != "" {
		r.receivedWatch.Store(g.watchMessages(context.Background(), reservations.MessageMark))
	}
	var tasks errgroup.Group
	for _, reserved := range reservations.Sessions {
		tasks.Go(func() error { return g.prepareServer(reserved, driver.StageReserved) })
	}
	return tasks.Wait()
}

func (g *Gate) releaseReservations() {
	g.updateReserved(func(entry *preparedServer, placeholder *session) error {
		entry.isReserved.Store(false)
		return placeholder.protocol.Preparer.ApplyState(placeholder.server, driver.StagePrepared)
	})
}

// releaseSupersededReservations follows the news that another agent is the primary in epoch.
func (g *Gate) releaseSupersededReservations(epoch domain.Epoch) {
	g.reservations.mutex.Lock()
	defer g.reservations.mutex.Unlock()
	if epoch > g.reservations.epoch {
		g.releaseReservations()
	}
}

// activateReservations precedes the opening of the gate. It completes the reserved connections, and replaces
// those that a restart of the server has taken from held sessions.
func (g *Gate) activateReservations(sessions []*session) {
	g.updateReserved(func(_ *preparedServer, placeholder *session) error {
		return placeholder.protocol.Preparer.ApplyState(placeholder.server, driver.StageActive)
	})
	g.closeListenersAfterMessage()
	ctx, cancel := context.WithTimeout(context.Background(), serverTimeout)
	defer cancel()
	runOnEach(ctx, sessions, func(index int, current *status) error {
		s := sessions[index]
		if s.server == nil || current.mode != modeHolding {
			return nil
		}
		if err := s.checkServer(current); err != nil || s.server != nil {
			return err
		}
		if err := s.protocol.Restore(s.newDialer(current)); err != nil {
			return s.failIdleSession(fmt.Errorf("restore the session on the restarted server: %w", err))
		}
		return nil
	})
}

// claimReservation continues the session with the state and the connection of placeholder.
func (s *session) claimReservation(placeholder *session) error {
	protocol, err := s.gate.newProtocol(s.ctx, s.client, s.route.Epoch, placeholder.encodedState)
	if err == nil {
		s.mutex.Lock()
		s.protocol = protocol
		s.mutex.Unlock()
	}
	if !s.adoptServer(placeholder) || err != nil {
		return errors.Join(errNotReserved, err)
	}
	return protocol.Preparer.ApplyState(s.server, driver.StageActive)
}
