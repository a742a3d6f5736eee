package gate

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
)

// holdCoordinator has the gate's status, its sessions, and their progress in a drain. A request in the steady state reads only status.
type holdCoordinator struct {
	// status is replaced under mutex.
	status  atomic.Pointer[status]
	nesting nestingResolver
	// changeStreams is the set of each *session in stateStreaming, which has left sessions.
	changeStreams sync.Map

	// mutex precedes that of any session.
	mutex    sync.Mutex
	sessions map[*session]struct{}
	// undrained holds the sessions that have not yet parked under the current hold.
	undrained map[*session]struct{}
	// drainingStatus is the first status of the last hold that has interrupted an open epoch.
	drainingStatus *status
	// drainChanged is closed and replaced when the status changes or undrained becomes empty.
	drainChanged chan struct{}
	// watchers are the proxies that receive notices, and unacknowledged those that the announced
	// hold waits for.
	watchers, unacknowledged map[net.Conn]struct{}
	lastHoldID               uint64
	// silences has the connections of the sessions. It is nil while no sweep is scheduled.
	silences map[*proxyConnection]silence
}

func (h *holdCoordinator) listSessions() []*session {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Collect(maps.Keys(h.sessions))
}

func (h *holdCoordinator) signalDrainChangeLocked() {
	close(h.drainChanged)
	h.drainChanged = make(chan struct{})
}

// abortSessions closes the selected sessions if they are in flight.
func (h *holdCoordinator) abortSessions(isSelected func(*session) bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for session := range h.sessions {
		if isSelected(session) {
			session.abortIfInFlight()
		}
	}
}

// markDrained records that s has parked, unless the status has changed since s observed it.
func (h *holdCoordinator) markDrained(s *session, observed *status) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.status.Load() == observed {
		h.markDrainedLocked(s)
	}
}

func (h *holdCoordinator) markDrainedLocked(s *session) {
	if _, isUndrained := h.undrained[s]; isUndrained {
		delete(h.undrained, s)
		if len(h.undrained) == 0 {
			h.signalDrainChangeLocked()
		}
	}
}

// WaitHolding returns once the notice of HoldAfterNotice has ended.
func (h *holdCoordinator) WaitHolding(ctx context.Context) error {
	for {
		h.mutex.Lock()
		current, changed := h.status.Load(), h.drainChanged
		h.mutex.Unlock()
		if current.mode != modeOpen || current.holdID == 0 {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
