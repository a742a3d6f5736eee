package gate

import (
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/demand"
)

const (
	// longTransactionDuration is the least duration of a transaction that should not be open at a hold.
	longTransactionDuration = demand.ShortDuration
	maxTransactionKeyCount  = 1 << 16
)

// durationTracker learns, while a handoff is being prepared, which kinds of transaction are long. The
// gate defers those before it holds the others, so that the short ones wait only for each other.
type durationTracker struct {
	mutex sync.Mutex
	open  map[*session]openTransaction
	// longExcess maps a transaction key to the number of its long runs minus that of its short ones.
	longExcess map[uint64]int
	// deferredKeys is nil unless long transactions are being deferred. awaited then holds the sessions
	// that have one open, and the last of them calls startHold.
	deferredKeys map[uint64]bool
	awaited      map[*session]bool
	startHold    func()
	gap          quiescenceState
}

type openTransaction struct {
	key       uint64
	startedAt time.Time
}

func newDurationTracker() *durationTracker {
	return &durationTracker{open: map[*session]openTransaction{}, longExcess: map[uint64]int{}, gap: quiescenceState{histories: map[historyKey]history{}, deferralLimit: maxDeferral}}
}

// defersTransactionLocked reports whether input starts a transaction that has to wait for the next hold.
func (s *session) defersTransactionLocked(input []byte) bool {
	tracker := s.gate.durations.Load()
	if tracker == nil || !s.protocol.IsIdle() {
		return false
	}
	tracker.endTransaction(s)
	return !tracker.tryBeginTransaction(s, s.protocol.Preparer.ComputeTransactionKey(input))
}

// observeReplyLocked follows each reply that has been released.
func (s *session) observeReplyLocked() {
	if s.awaitsReply {
		s.awaitsReply = false
		s.signalWakeup()
	}
	s.timeReplyLocked()
	if tracker := s.gate.durations.Load(); tracker != nil && s.protocol.IsIdle() {
		tracker.endTransaction(s)
	}
}

func (t *durationTracker) tryBeginTransaction(s *session, key uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deferredKeys[key] || t.gap.tryDeferTransaction(s, key) {
		return false
	}
	t.open[s] = openTransaction{key, time.Now()}
	return true
}

// endTransaction does nothing if the receiver is nil or s has no open transaction.
func (t *durationTracker) endTransaction(s *session) {
	if t == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	transaction, isOpen := t.open[s]
	if isOpen {
		t.gap.recordRun(s, transaction)
	}
	delete(t.open, s)
	switch {
	case !isOpen || len(t.longExcess) >= maxTransactionKeyCount:
	case time.Since(transaction.startedAt) >= longTransactionDuration:
		t.longExcess[transaction.key]++
	default:
		t.longExcess[transaction.key]--
	}
	if t.awaited[s] {
		delete(t.awaited, s)
		if len(t.awaited) == 0 {
			go t.startHold()
		}
	}
}

// beginDeferral reports whether a transaction that is predicted to be long is open. If so, no other
// such transaction begins until endDeferral, and the end of the last calls startHold. The receiver may be nil.
func (t *durationTracker) beginDeferral(startHold func()) bool {
	if t == nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.deferredKeys, t.awaited, t.startHold = map[uint64]bool{}, map[*session]bool{}, startHold
	for key, excess := range t.longExcess {
		if excess > 0 {
			t.deferredKeys[key] = true
		}
	}
	for _, transaction := range t.open {
		if time.Since(transaction.startedAt) >= longTransactionDuration && t.longExcess[transaction.key] >= 0 {
			t.deferredKeys[transaction.key] = true
		}
	}
	for s, transaction := range t.open {
		if t.deferredKeys[transaction.key] {
			t.awaited[s] = true
		}
	}
	return len(t.awaited) > 0
}

// endDeferral does nothing if the receiver is nil.
func (t *durationTracker) endDeferral() {
	if t != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.deferredKeys, t.awaited = nil, nil
		t.gap.endDeferral()
	}
}

// defersHold reports whether the hold with holdID has to wait for long transactions. It then starts when
// they have ended, or at the timeout of its notice.
func (g *Gate) defersHold(holdID uint64) bool {
	return g.durations.Load().beginDeferral(func() { g.expireNotice(holdID) })
}

// needsBoundaryLocked reports whether the session's pipeline has to run empty, for a task or because its
// transactions would otherwise count as one long one.
func (s *session) needsBoundaryLocked() bool {
	const maxPipelineAge = 10 * time.Millisecond
	isNeeded := s.task.Load() != nil || s.gate.durations.Load().isOpenFor(s, maxPipelineAge)
	return isNeeded && s.isInFlightLocked() && !s.protocol.NeedsRequest()
}

// isOpenFor is false for a nil receiver.
func (t *durationTracker) isOpenFor(s *session, duration time.Duration) bool {
	if t == nil {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	transaction, isOpen := t.open[s]
	return isOpen && time.Since(transaction.startedAt) > duration
}
