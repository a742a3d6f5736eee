// Package gate is the only entrance to a resource's server. It admits the sessions of one epoch,
// releases no reply before the data in it is saved, holds new transactions during a handoff, and
// sends idle sessions with their state to the next primary. No gate operation waits for a proxy.
package gate

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/eventloop"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/hba"
	"siteshift.example/siteshift/internal/protocol/pgwire"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// Config describes the server behind a gate.
type Config struct {
	Resource string
	Kind     domain.ResourceKind
	// BackendAddress is the TCP address of the local server.
	BackendAddress string
	// Loop, if set, is the event loop that StartBarrier uses too.
	Loop *eventloop.Loop
	// StartBarrier establishes that everything which the server had made visible before the call is saved
	// on a majority, and that the lease is still valid. It does not block, and calls finish once: with nil
	// if both hold, and otherwise with a function that waits for them. If that fails, the pending reply
	// is dropped and its session is closed.
	StartBarrier func(finish func(wait func(context.Context) error))
	// StartLogBarrier, if set, replaces StartBarrier for a reply that confirms a sequence value. It covers
	// the records of open and of aborted transactions too.
	StartLogBarrier func(finish func(wait func(context.Context) error))
	// Scripts, if set, collects the scripts that the clients of a Redis load.
	Scripts *resp.ScriptCache
	// RefillRate is the number of misses a second after LimitRefill. Zero selects the default.
	RefillRate int
	// Catalogs follows the stored code of a PostgreSQL.
	Catalogs *pgwire.CatalogSet
	// ReadPolicy returns what decides a login to a PostgreSQL.
	ReadPolicy func(ctx context.Context, user, database string) (hba.Policy, error)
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
	// isPromoting is true during a hold that precedes an epoch, rather than interrupts one.
	isPromoting bool
	// holdID is nonzero from the notice of HoldAfterNotice until the next Open or Redirect.
	holdID uint64
}

func (s *status) admitsEpoch(epoch domain.Epoch) bool { return s.mode == modeOpen && s.epoch == epoch }

// getRoute returns the route to report to a proxy that reached this gate by dialed. A held epoch is
// not reported, because it may never open.
func (s *status) getRoute(dialed domain.Route) domain.Route {
	if s.mode == modeOpen {
		return domain.Route{Epoch: s.epoch, Site: dialed.Site, Agent: dialed.Agent}
	}
	return s.route
}

// Gate guards one resource's local server. Its methods are safe for concurrent use, and only
// WaitDrained blocks.
type Gate struct {
	config        Config
	status        atomic.Pointer[status]
	refill        atomic.Pointer[refill]
	getOwnAddress func() netip.Addr
	prepared      preparedServers
	backlog       atomic.Pointer[backlogQueue]
	// durations is set from PrepareHandoff until the handoff ends.
	durations atomic.Pointer[durationTracker]

	mutex    sync.Mutex
	sessions map[*session]struct{}
	// undrained holds the sessions that have not yet parked under the current hold.
	undrained map[*session]struct{}
	// drainChanged is closed and replaced when the status changes or undrained becomes empty.
	drainChanged chan struct{}
	// watchers are the proxies that receive notices, and unacknowledged those that the announced
	// hold waits for.
	watchers, unacknowledged map[net.Conn]struct{}
	lastHoldID               uint64
	handoffTarget            string
	// silentSweepCounts maps a relay to the number of sweeps since its last heartbeat. It is nil while
	// no sweep is scheduled.
	silentSweepCounts map[string]int
}

// New returns a gate that redirects to the zero route.
func New(config Config) *Gate {
	if config.Loop == nil {
		config.Loop = eventloop.SelectLoop()
	}
	gate := &Gate{config: config, sessions: map[*session]struct{}{}, watchers: map[net.Conn]struct{}{}, drainChanged: make(chan struct{})}
	gate.getOwnAddress = sync.OnceValue(func() netip.Addr { return findSourceAddress(config.BackendAddress) })
	gate.status.Store(&status{})
	return gate
}

// Open admits the sessions of exactly this epoch and releases the held ones. Sessions of another
// epoch are redirected to this one if they are idle, and closed if they are in flight.
func (g *Gate) Open(epoch domain.Epoch) {
	g.updateStatus(func(next *status) { next.mode, next.epoch, next.holdID = modeOpen, epoch, 0 })
	g.prepared.observeOpening()
	g.abortSessions(func(s *session) bool { return s.route.Epoch != epoch })
}

// Hold queues new sessions and new transactions, and lets open ones finish. Before a promotion,
// epoch is the one that is about to open.
func (g *Gate) Hold(epoch domain.Epoch) {
	g.updateStatus(func(next *status) { next.mode, next.epoch = modeHolding, epoch })
}

// WaitDrained returns once no transaction or command is in flight and the state of every session
// has been captured. It fails if the gate is not holding.
func (g *Gate) WaitDrained(ctx context.Context) error {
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
	g.updateStatus(func(next *status) { next.detachCount++ })
	g.TerminateTransactions()
}

// Redirect sends held, detached and new sessions to route, which may be unknown (no Agent). It
// closes the sessions that are in flight or whose state was not captured.
func (g *Gate) Redirect(route domain.Route) {
	g.updateStatus(func(next *status) { next.mode, next.route, next.holdID = modeRedirecting, route, 0 })
	g.TerminateTransactions()
}

func (g *Gate) updateStatus(update func(next *status)) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	previous := g.status.Load()
	next := *previous
	if update(&next); next == *previous {
		return
	}
	next.isPromoting = next.mode == modeHolding && (previous.mode == modeRedirecting || previous.isPromoting)
	if previous.mode == modeHolding && next.mode == modeOpen && g.config.Kind == domain.KindPostgres {
		g.startBacklog()
	}
	g.status.Store(&next)
	if next.detachCount != previous.detachCount && g.config.Kind == domain.KindPostgres && next.mode == modeHolding && len(g.undrained) == 0 {
		return // parked sessions have nothing to do until the next change
	}
	if next.mode != modeOpen || next.holdID == 0 {
		g.durations.Load().endDeferral()
	}
	if g.undrained = nil; next.mode == modeHolding {
		g.undrained = maps.Clone(g.sessions)
	}
	g.signalDrainChangeLocked()
	for session := range g.sessions {
		session.wakeUp()
	}
}

func (g *Gate) signalDrainChangeLocked() {
	close(g.drainChanged)
	g.drainChanged = make(chan struct{})
}

// abortSessions closes the selected sessions if they are in flight.
func (g *Gate) abortSessions(isSelected func(*session) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for session := range g.sessions {
		if isSelected(session) {
			session.abortIfInFlight()
		}
	}
}

// closeRelaySessions returns each session of a stopping proxy to it once it is idle.
func (g *Gate) closeRelaySessions(relayID string) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for session := range g.sessions {
		if session.relayID == relayID {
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
	if g.silentSweepCounts == nil {
		g.silentSweepCounts = map[string]int{}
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

// markDrained records that s has parked, unless the status has changed since s observed it.
func (g *Gate) markDrained(s *session, observed *status) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.status.Load() == observed {
		g.markDrainedLocked(s)
	}
}

func (g *Gate) markDrainedLocked(s *session) {
	if _, isUndrained := g.undrained[s]; isUndrained {
		if delete(g.undrained, s); len(g.undrained) == 0 {
			g.signalDrainChangeLocked()
		}
	}
}
