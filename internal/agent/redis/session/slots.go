package session

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
)

const (
	// reservedSlotCount is the part of maxclients that stays free for the replicas and the agent, without which no reply is released.
	reservedSlotCount = 10
	// claimTimeout outlasts the time in which the proxies reconnect their idle sessions.
	claimTimeout = 1500 * time.Millisecond
	// closeTimeout is how long a new client waits for the slot of one that has just closed.
	closeTimeout = time.Second
)

// errNoSlot has the server's own text.
var errNoSlot = errors.New("max number of clients reached")

// SlotSet divides a server's maxclients between the agent, the sessions that are moving to it, and new ones. The zero
// value has no limit, and is safe for concurrent use.
type SlotSet struct {
	mutex   sync.Mutex
	limit   int
	members map[*Session]bool
	// keptCount slots are kept for moving sessions until claimDeadline.
	keptCount     int
	claimDeadline time.Time
}

// SetMaxClients takes the server's setting, or zero if that is unknown.
func (s *SlotSet) SetMaxClients(maxClients int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.limit = maxClients - min(reservedSlotCount, maxClients/2)
}

// CountSessions includes the moving ones. isScarce is set if they take over half of the slots.
func (s *SlotSet) CountSessions() (count int, isScarce bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count = len(s.members) + s.getKeptCountLocked()
	return count, s.limit > 0 && 2*count > s.limit
}

// ExpectSessions keeps slots until the server has totalCount sessions.
func (s *SlotSet) ExpectSessions(totalCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keptCount, s.claimDeadline = totalCount-len(s.members), time.Now().Add(claimTimeout)
}

func (s *SlotSet) getKeptCountLocked() int {
	if time.Now().After(s.claimDeadline) {
		return 0
	}
	return max(s.keptCount, 0)
}

func (s *SlotSet) acquireSlot(session *Session) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.members[session] || session.ctx.Err() != nil {
		return nil
	}
	freeCount := s.limit - len(s.members)
	switch {
	case s.limit == 0:
	case freeCount <= 0 && time.Since(session.connectedAt) > closeTimeout:
		return errNoSlot
	case freeCount <= 0 || !session.hasMoved && freeCount <= s.getKeptCountLocked():
		return fmt.Errorf("%w: %w", driver.ErrServerUnavailable, errNoSlot) // The client of a kept slot may have left.
	case session.hasMoved:
		s.keptCount--
	}
	if s.members == nil {
		s.members = map[*Session]bool{}
	}
	s.members[session] = true
	return nil
}

// releaseSlot keeps the slot of a session that may return through its proxy's successor.
func (s *SlotSet) releaseSlot(session *Session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.members[session] && errors.Is(context.Cause(session.ctx), driver.ErrRedirected) {
		s.keptCount, s.claimDeadline = s.getKeptCountLocked()+1, time.Now().Add(claimTimeout)
	}
	delete(s.members, session)
}
