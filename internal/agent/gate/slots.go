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
)

// fullServerRetryDelay separates the attempts of a login that waits for the end of claimPeriod.
const fullServerRetryDelay = 200 * time.Millisecond

// slotLedger keeps connection slots, during claimPeriod, for the sessions of the previous primary that have no prepared connection.
type slotLedger struct {
	mutex sync.Mutex
	// expected maps api.SessionSlot.IDDigest to the key of each session that has not connected.
	expected map[string][]byte
	// connecting has the keys of the new logins that the server may not count yet.
	connecting map[*session][]byte
}

// listSlots describes the sessions of a drained gate, and those that it still expects itself.
func (g *Gate) listSlots() (slots []api.SessionSlot) {
	for _, s := range g.listSessions() {
		if slot := s.slot.Load(); slot != nil {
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

// expectSessions replaces the expected sessions with those of slots that have no entry.
func (p *preparedServers) expectSessions(slots []api.SessionSlot) {
	expected := map[string][]byte{}
	for _, slot := range slots {
		expected[string(slot.IDDigest)] = slot.Key
	}
	for _, entry := range p.listEntries() {
		delete(expected, string(computeDigest([]byte(entry.id))))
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
	var keptKeys [][]byte
	var err error
	ledger, hasSpareSlot := &s.gate.prepared.slots, true
	if s.getID() == "" && s.gate.prepared.isInClaimPeriod() {
		keptKeys = ledger.beginLogin(s, user.GetSlotKey())
	}
	if len(keptKeys) > 0 {
		hasSpareSlot, err = user.HasSpareSlot(keptKeys)
	}
	if !hasSpareSlot || err != nil {
		ledger.endLogin(s)
		return errors.Join(s.awaitClaims(), err)
	}
	defer ledger.endLogin(s)
	if err = connect(); err == nil {
		s.slot.Store(&api.SessionSlot{IDDigest: computeDigest([]byte(s.getID())), Key: user.GetSlotKey()})
	}
	return err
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
	return fmt.Errorf("%w: its free connection slots are kept for sessions that have moved", driver.ErrServerUnavailable)
}
