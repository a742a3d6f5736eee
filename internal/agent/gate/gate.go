package gate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/link"
)

// Config describes the server behind a gate.
type Config struct {
	// Agent is the name of the gate's own agent.
	Resource, Agent string
	// Driver may be nil for a gate that only sends notices.
	Driver driver.Driver
	// BackendAddress is the TCP address of the local server.
	BackendAddress string
	// GetServerAddress, if set, returns the address to dial instead. The source address stays that of a connection to BackendAddress.
	GetServerAddress func() string
	// Loop, if set, is the event loop that StartBarrier uses too.
	Loop *eventloop.Loop
	// StartBarrier establishes that everything which the server had made visible before the call is saved
	// on a majority, and that the lease is still valid. It does not block, and calls finish once: with nil
	// if both hold, and otherwise with a function that waits for them. If that fails, the pending reply
	// is dropped and its session is closed. confirmsCommit comes from driver.CommitReporter.
	StartBarrier func(confirmsCommit bool, finish func(wait func(context.Context) error))
	// AwaitFlushedLog returns once the log that the server has flushed is saved. A driver.ChangeStreamer needs it.
	AwaitFlushedLog func(context.Context) error
	// CheckAdmission, if set, returns the reason to refuse a session, which its proxy then offers to another gate.
	// heldFor is how long its request has waited.
	CheckAdmission func(heldFor time.Duration) error
	// RefillRate is the number of misses a second after LimitRefill. Zero selects the default.
	RefillRate int
	// GetPathDelay, if set, returns the round-trip time to the proxies of site.
	GetPathDelay func(site domain.Site) time.Duration
	// QueueTimeout is the wait in the admission queue after which a request is refused under overload. Zero selects gatewire.HoldTimeout.
	QueueTimeout time.Duration
	// HoldTimeout is the longest wait of a request for a primary, and must equal that of the proxies. Zero selects gatewire.HoldTimeout.
	HoldTimeout time.Duration
	// SilenceTimeout is the time without a heartbeat after which a proxy's transactions are closed. Zero selects gatewire.SilenceTimeout.
	SilenceTimeout time.Duration
	// ObserveRequest, if set, is called for each new session and each route query. It reports whether the server is an unmanaged primary.
	ObserveRequest func() (isForwarding bool)
	// ObserveDial, if set, receives the local address of each server connection before its first use.
	ObserveDial func(local net.Addr)
}

type mode int

const (
	modeRedirecting mode = iota
	modeHolding
	modeOpen
)

// status is an immutable snapshot of what the gate has been told to do.
type status struct {
	mode mode
	// epoch is the epoch that is open or held.
	epoch domain.Epoch
	// route is the argument of the last Redirect.
	route domain.Route
	// detachCount is the number of DetachSessions calls.
	detachCount int
	// isDetached is true from DetachSessions until the hold ends.
	isDetached bool
	// isPromoting is true during a hold that precedes an epoch, rather than interrupts one.
	isPromoting bool
	// holdID is nonzero from the notice of HoldAfterNotice until the next Open or Redirect.
	holdID uint64
	// openingID is nonzero during a hold that ends once the reservations are active.
	openingID   uint64
	inheritance inheritance
}

func (s *status) admitsEpoch(epoch domain.Epoch) bool {
	return s.mode == modeOpen && s.belongsToEpoch(epoch)
}

// getRoute returns the route to report to a proxy that reached this gate by dialed. A held epoch is
// not reported, because it may never open.
func (s *status) getRoute(dialed domain.Route) domain.Route {
	if s.mode == modeOpen {
		return domain.Route{Epoch: s.epoch, Site: dialed.Site, Agent: dialed.Agent}
	}
	return s.route
}

// Gate guards one resource's local server. Its methods are safe for concurrent use, and only
// WaitDrained blocks. The fields of its four parts are all the state that sessions share.
type Gate struct {
	config Config
	traits driver.Traits
	// connectionCount is the number of shared connections from proxies.
	connectionCount atomic.Int32
	serverDialer
	admissionState
	holdCoordinator
	transferState
}

// New returns a gate that redirects to the zero route.
func New(config Config) *Gate {
	if config.Loop == nil {
		config.Loop = eventloop.GetResourceLoop(config.Resource)
	}
	config.HoldTimeout = cmp.Or(config.HoldTimeout, gatewire.HoldTimeout)
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, gatewire.SilenceTimeout)
	gate := &Gate{config: config}
	if config.Driver != nil {
		gate.traits, gate.capturePreparer = config.Driver.GetTraits(), config.Driver.GetCapturePreparer()
	}
	gate.queue.configure(gate.traits, config.QueueTimeout)
	gate.dialConfig = &gate.config
	gate.getOwnAddress = sync.OnceValue(func() netip.Addr { return link.FindSourceAddress(config.BackendAddress) })
	gate.sessions, gate.watchers, gate.drainChanged = map[*session]struct{}{}, map[net.Conn]struct{}{}, make(chan struct{})
	gate.status.Store(&status{})
	gate.prepared.entries, gate.preparationID = map[string]*preparedServer{}, rand.Uint64()
	return gate
}

// Open admits the sessions of exactly this epoch and releases the held ones. Sessions of another
// epoch are redirected to this one if they are idle, and closed if they are in flight.
func (g *Gate) Open(epoch domain.Epoch) {
	if revoke := g.reservations.revoke.Swap(nil); revoke != nil {
		go (*revoke)()
	}
	previous, sessions := g.status.Load(), g.listReservingSessions()
	if previous.mode == modeRedirecting || previous.isPromoting {
		g.prepared.beginClaimPeriod(claimPeriod)
		defer g.prepared.observeOpening()
	}
	defer g.abortSessions(func(s *session) bool { return previous.inheritance.resolveEpoch(s.route.Epoch) != epoch })
	hasReservations := g.reservations.isReserving.Load() || len(g.prepared.listReservedEntries()) > 0
	if previous.mode == modeOpen || (len(sessions) == 0 || !previous.isDetached) && !hasReservations {
		g.updateStatus(func(next *status) { next.mode, next.epoch, next.holdID = modeOpen, epoch, 0 })
		return
	}
	openingID := rand.Uint64() | 1
	g.updateStatus(func(next *status) { next.mode, next.epoch, next.openingID = modeHolding, epoch, openingID })
	go func() {
		g.activateReservations(sessions)
		g.updateStatus(func(next *status) {
			if next.openingID == openingID {
				next.mode, next.holdID = modeOpen, 0
			}
		})
	}()
}

// Hold queues new sessions and new transactions, and lets open ones finish. Before a promotion,
// epoch is the one that is about to open.
func (g *Gate) Hold(epoch domain.Epoch) {
	g.updateStatus(func(next *status) { next.mode, next.epoch, next.openingID = modeHolding, epoch, 0 })
}

// WaitDrained returns once no transaction or command is in flight and the state of every session
// has been captured. It fails if the gate is not holding.
func (g *Gate) WaitDrained(ctx context.Context) error {
	defer g.admitNestedTransactions(ctx)()
	for {
		g.mutex.Lock()
		current, sessionCount, changed := g.status.Load(), len(g.undrained), g.drainChanged
		g.mutex.Unlock()
		if current.mode != modeHolding && current.holdID == 0 {
			return errors.New("gate is not holding")
		}
		if current.mode == modeHolding && sessionCount == 0 {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return fmt.Errorf("sessions of %s are still in flight: %w", g.config.Resource, ctx.Err())
		}
	}
}

// TerminateTransactions closes the sessions that are in flight.
func (g *Gate) TerminateTransactions() { g.abortSessions(func(*session) bool { return true }) }

// DetachSessions tells a drained gate that its server connections may end. Clients stay connected and
// held. A PostgreSQL session keeps its connection if that still works at the next Open. Any other session
// is restored, or closed with a retryable error if its state cannot move.
func (g *Gate) DetachSessions() {
	g.updateStatus(func(next *status) { next.detachCount, next.isDetached = next.detachCount+1, true })
	g.TerminateTransactions()
}

// Redirect sends held, detached and new sessions to route, which may be unknown (no Agent). It
// closes the sessions that are in flight or whose state was not captured.
func (g *Gate) Redirect(route domain.Route) {
	g.updateStatus(func(next *status) { next.mode, next.route, next.holdID = modeRedirecting, route, 0 })
	if route.Agent != "" && route.Agent != g.config.Agent {
		g.reservations.revoke.Store(nil)
		go g.releaseSupersededReservations(route.Epoch)
	}
	g.TerminateTransactions()
}

func (g *Gate) updateStatus(update func(next *status)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous := g.status.Load()
	next := *previous
	update(&next)
	if next.mode != modeHolding {
		next.openingID, next.isDetached = 0, false
	}
	if next == *previous {
		return
	}
	next.isPromoting = next.mode == modeHolding && (previous.mode == modeRedirecting || previous.isPromoting)
	if previous.mode == modeHolding && next.mode == modeOpen {
		g.queue.observeOpening(g.traits.HasProcessPerSession)
	}
	if previous.mode == modeOpen && next.mode == modeHolding {
		g.drainingStatus = &next
	}
	g.status.Store(&next)
	g.closeChangeStreams(func(s *session) bool { return !next.admitsEpoch(s.route.Epoch) })
	if next.detachCount != previous.detachCount && g.traits.KeepsConnections && next.mode == modeHolding && len(g.undrained) == 0 {
		return // parked sessions have nothing to do until the next change
	}
	if next.mode != modeOpen || next.holdID == 0 {
		g.durations.Load().endDeferral()
	}
	if report := g.report.Load(); report != nil {
		for session := range g.undrained {
			report.recordTransaction(session)
		}
	}
	g.undrained = nil
	if next.mode == modeHolding {
		g.undrained = maps.Clone(g.sessions)
	}
	g.signalDrainChangeLocked()
	for session := range g.sessions {
		session.wakeUp()
	}
}

// ReturnSessions returns each session to its proxy once it is idle.
func (g *Gate) ReturnSessions() { g.returnSelectedSessions(func(*session) bool { return true }) }

func (g *Gate) returnSelectedSessions(isSelected func(*session) bool) {
	g.closeChangeStreams(isSelected)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for session := range g.sessions {
		if isSelected(session) {
			session.isClosing.Store(true)
			session.wakeUp()
		}
	}
}

func (g *Gate) addSession(s *session) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sessions[s] = struct{}{}
	g.announceTargetLocked(s)
	if g.silences == nil {
		g.silences = map[*proxyConnection]silence{}
		time.AfterFunc(gatewire.HeartbeatInterval, g.sweepSessions)
	}
}

func (g *Gate) removeSession(s *session) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.sessions, s)
	g.durations.Load().endTransaction(s)
	g.markDrainedLocked(s)
}
