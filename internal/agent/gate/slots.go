package gate

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// fullServerRetryDelay separates the attempts of a login that waits for the end of claimPeriod.
	fullServerRetryDelay = 200 * time.Millisecond
	// slotPollInterval separates the checks of the limits within one attempt.
	slotPollInterval = 10 * time.Millisecond
)

var errSlotsKept = fmt.Errorf("%w: its free connection slots are kept for sessions that have moved", driver.ErrServerUnavailable)

// slotLedger keeps connection slots, during claimPeriod, for the sessions of the previous primary that have no prepared connection.
type slotLedger struct {
	mutex sync.Mutex
	// expected maps api.SessionSlot.IDDigest to the key of each session that has not connected.
	expected map[string][]byte
	// connecting has the keys of the new logins that the server may not count yet.
	connecting map[*session][]byte
}

// listSlots describes the sessions of a drained gate that can move, and those that it still expects itself.
func (g *Gate) listSlots() (slots []api.SessionSlot) {
	report := g.report.Load()
	for _, s := range g.listSessions() {
		if slot := s.slot.Load(); slot != nil && (report == nil || report.getEntry(s).Effect != domain.SessionWillClose) {
			slots = append(slots, *slot)
		}
	}
	ledger := &g.prepared.slots
	ledger.mutex.Lock()
	defer ledger.mutex.Unlock()
	for digest, key := range ledger.expected {
		if g.prepared.isInClaimPeriod() {
			slots = append(slots, api.SessionSlot{IDDigest: []byte(digest), Key: key})
		}
	}
	return slots
}

// expectSessions replaces the expected sessions with those of slots that have no entry. It closes the other entries, whose sessions
// have ended since their preparation, so that the moved sessions need no more slots than they had. A revocation has no slots, and closes none.
func (p *preparedServers) expectSessions(slots []api.SessionSlot) {
	expected := map[string][]byte{}
	for _, slot := range slots {
		expected[string(slot.IDDigest)] = slot.Key
	}
	for _, entry := range p.listEntries() {
		digest := string(computeDigest([]byte(entry.id)))
		if _, isLive := expected[digest]; isLive {
			delete(expected, digest)
		} else if len(slots) > 0 {
			go closePlaceholder(p.takePlaceholder(entry))
		}
	}
	p.slots.mutex.Lock()
	defer p.slots.mutex.Unlock()
	p.slots.expected, p.slots.connecting = expected, map[*session][]byte{}
}

// beginLogin returns the keys for which the new login s has to leave slots.
func (l *slotLedger) beginLogin(s *session, key []byte) (keptKeys [][]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.expected) > 0 {
		keptKeys = slices.AppendSeq(slices.Collect(maps.Values(l.expected)), maps.Values(l.connecting))
		l.connecting[s] = key
	}
	return keptKeys
}

// connectWithinLimits calls connect, but delays a new login that could take the slot of an expected session.
func (s *session) connectWithinLimits(connect func() error) error {
	user := s.protocol.SlotUser
	if user == nil {
		return connect()
	}
	ledger := &s.gate.prepared.slots
	if err := s.awaitSpareSlot(user); err != nil {
		return err
	}
	defer ledger.endLogin(s)
	err := connect()
	if err == nil {
		s.slot.Store(&api.SessionSlot{IDDigest: computeDigest([]byte(s.getID())), Key: user.GetSlotKey()})
	}
	return err
}

// awaitSpareSlot begins a login, unless it fails. The slots of the sessions that have left during the hold become free within milliseconds.
func (s *session) awaitSpareSlot(user driver.SlotUser) error {
	ledger, current := &s.gate.prepared.slots, s.gate.status.Load()
	for deadline := time.Now().Add(fullServerRetryDelay); s.getID() == "" && s.gate.prepared.isInClaimPeriod(); {
		keptKeys := ledger.beginLogin(s, user.GetSlotKey())
		if len(keptKeys) == 0 {
			break
		}
		hasSpareSlot, err := user.HasSpareSlot(keptKeys)
		if hasSpareSlot && err == nil {
			break
		}
		ledger.endLogin(s)
		if err != nil {
			return errors.Join(s.awaitClaims(), err)
		}
		s.awaitWakeup(time.After(slotPollInterval))
		if time.Now().After(deadline) || s.ctx.Err() != nil || s.gate.status.Load() != current {
			return errSlotsKept
		}
	}
	return nil
}

// forgetSession frees the slot of an expected session that has ended without a connection.
func (l *slotLedger) forgetSession(id string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.expected) > 0 {
		delete(l.expected, string(computeDigest([]byte(id))))
	}
}

func (l *slotLedger) endLogin(s *session) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.connecting, s)
	if slot := s.slot.Load(); slot != nil {
		delete(l.expected, string(slot.IDDigest))
	}
}

// awaitClaims returns the error after which the proxy offers a new login again.
func (s *session) awaitClaims() error {
	s.awaitWakeup(time.After(fullServerRetryDelay))
	return errSlotsKept
}
