package gate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// blockingDuration is the least duration of a transaction that the notice of a hold cannot wait for.
	blockingDuration = 250 * time.Millisecond
	// With the hold that follows maxDeferral, long transactions wait for less than gatewire.HoldTimeout.
	maxDeferral = ownership.MaxDeferral
	// deferralMargin is the part of it that is kept for the phases between the gap and the hold.
	deferralMargin  = 200 * time.Millisecond
	gapPollInterval = 2 * time.Millisecond
)

// ErrLongTransaction is the error of a wait that has delayed no request. The handoff's report names the sessions.
var ErrLongTransaction = errors.New("a long transaction is still open; " +
	"end it, run it on a read replica, raise --transaction-timeout, or add --terminate-sessions")

// overlapError is an ErrLongTransaction for which no single transaction is the cause.
type overlapError struct{}

func (overlapError) Is(target error) bool { return target == ErrLongTransaction }

func (overlapError) Error() string {
	return fmt.Sprintf("transactions of over %s overlap without a gap; if they wait for locks or for the server, lower its load, "+
		"and otherwise pause them or add --terminate-sessions", blockingDuration)
}

// quiescenceState is the part of a durationTracker that finds or makes a time without long transactions.
type quiescenceState struct {
	histories map[historyKey]history
	// deferredSince is zero unless transactions that would block a hold are kept from starting.
	deferredSince    time.Time
	deferredDuration time.Duration
	// deferralLimit bounds deferredDuration.
	deferralLimit time.Duration
	hasDeferred   bool
}

// historyKey has no session for the runs of all sessions. Those of one session tell a worker's BEGIN from the others.
type historyKey struct {
	// connectedAt identifies a session without keeping it in memory.
	connectedAt time.Time
	key         uint64
}

type history struct {
	// blockingExcess is the number of runs of at least blockingDuration minus that of the others.
	blockingExcess   int
	blockingDuration time.Duration
}

func (g *quiescenceState) recordRun(s *session, transaction openTransaction) {
	duration := time.Since(transaction.startedAt)
	for _, key := range []historyKey{{s.connectedAt, transaction.key}, {key: transaction.key}} {
		runs, isKnown := g.histories[key]
		if duration >= blockingDuration {
			runs = history{runs.blockingExcess + 1, duration}
		} else {
			runs.blockingExcess--
		}
		if isKnown || len(g.histories) < maxTransactionKeyCount {
			g.histories[key] = runs
		}
	}
}

// predictDuration returns 0 for a transaction that is not expected to block a hold.
func (g *quiescenceState) predictDuration(s *session, key uint64) (duration time.Duration, isKnown bool) {
	runs, isKnown := g.histories[historyKey{s.connectedAt, key}]
	if !isKnown {
		runs, isKnown = g.histories[historyKey{key: key}]
	}
	if runs.blockingExcess <= 0 {
		return 0, isKnown
	}
	return runs.blockingDuration, true
}

func (g *quiescenceState) tryDeferTransaction(s *session, key uint64) bool {
	duration, _ := g.predictDuration(s, key)
	isDeferred := duration > 0 && !g.deferredSince.IsZero() && g.getRemainingDeferral() > 0
	g.hasDeferred = g.hasDeferred || isDeferred
	return isDeferred
}

func (g *quiescenceState) getRemainingDeferral() time.Duration {
	if g.deferredSince.IsZero() {
		return g.deferralLimit - g.deferredDuration
	}
	return g.deferralLimit - g.deferredDuration - time.Since(g.deferredSince)
}

func (g *quiescenceState) endDeferral() {
	g.deferredDuration = g.deferralLimit - g.getRemainingDeferral()
	g.deferredSince = time.Time{}
}

// AwaitOpenTransactions returns once each transaction that is open now has ended. The gate learns the
// durations of transactions from then until lifetime ends. Redis needs no gap, since a hold interrupts its blocking commands.
func (g *Gate) AwaitOpenTransactions(ctx, lifetime context.Context) error {
	if !g.traits.HasProcessPerSession {
		return nil
	}
	tracker := newDurationTracker()
	g.durations.Store(tracker)
	context.AfterFunc(lifetime, func() {
		g.durations.CompareAndSwap(tracker, nil)
		if tracker.hasDeferred() {
			g.wakeSessions()
		}
	})
	for _, s := range g.listSessions() {
		tracker.adoptTransaction(s)
	}
	startedAt := time.Now()
	return g.awaitTransactions(ctx, func() []*session { return tracker.listOpenSince(startedAt) })
}

// LimitDeferral lowers the total time for which AwaitGap keeps transactions from starting in this handoff.
func (g *Gate) LimitDeferral(limit time.Duration) {
	if tracker := g.durations.Load(); tracker != nil {
		tracker.mutex.Lock()
		defer tracker.mutex.Unlock()
		tracker.gap.deferralLimit = min(tracker.gap.deferralLimit, limit)
	}
}

// GetDeferral returns that time so far, or zero if no transaction has had to wait.
func (g *Gate) GetDeferral() time.Duration {
	tracker := g.durations.Load()
	if tracker == nil || !tracker.hasDeferred() {
		return 0
	}
	tracker.mutex.Lock()
	defer tracker.mutex.Unlock()
	return tracker.gap.deferralLimit - max(0, tracker.gap.getRemainingDeferral())
}

// AwaitGap follows AwaitOpenTransactions, and returns once no open transaction would block a hold. It keeps further
// such transactions from starting as soon as the open ones are predicted to end in time. Short ones always start.
func (g *Gate) AwaitGap(ctx context.Context) error {
	tracker, startedAt := g.durations.Load(), time.Now()
	if tracker == nil {
		return nil
	}
	err := g.awaitTransactions(ctx, func() []*session { return tracker.pursueGap(startedAt, g.wakeSessions) })
	if err != nil && tracker.hasDeferred() {
		return fmt.Errorf("long transactions left no gap, although new ones waited for %s; stop them, or add --terminate-sessions",
			g.GetDeferral().Round(100*time.Millisecond))
	}
	if err != nil && len(tracker.listOpenSince(startedAt)) == 0 {
		return overlapError{}
	}
	return err
}

func (g *Gate) awaitTransactions(ctx context.Context, listBlockers func() []*session) error {
	isIdle := func(s *session) bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.hasExpiredEmptyTransactionLocked() {
			s.wakeUp()
		}
		return !s.isInFlightLocked()
	}
	for {
		blockers := slices.DeleteFunc(listBlockers(), isIdle)
		if len(blockers) == 0 {
			return nil
		}
		if clock.Sleep(ctx, gapPollInterval) != nil {
			for _, s := range blockers {
				g.report.Load().recordTransaction(s)
			}
			return ErrLongTransaction
		}
	}
}

func (g *Gate) wakeSessions() {
	for _, s := range g.listSessions() {
		s.wakeUp()
	}
}

// adoptTransaction tracks a transaction of s that began before the tracker did, under a key that no other has.
func (t *durationTracker) adoptTransaction(s *session) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isTracked := t.open[s]; !isTracked && s.isInFlightLocked() && s.ctx.Err() == nil {
		t.open[s] = openTransaction{startedAt: time.Now()}
	}
}

func (t *durationTracker) listOpenSince(startedAt time.Time) (sessions []*session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for s, transaction := range t.open {
		if !transaction.startedAt.After(startedAt) {
			sessions = append(sessions, s)
		}
	}
	return sessions
}

func (t *durationTracker) hasDeferred() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.gap.hasDeferred
}

// pursueGap returns the sessions whose transactions would block a hold, or are of an unknown kind and began before
// startedAt. It begins the deferral if all of those should end within it, and calls wakeSessions when that runs out.
func (t *durationTracker) pursueGap(startedAt time.Time, wakeSessions func()) (blockers []*session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	remaining, endsInTime := t.gap.getRemainingDeferral(), true
	for s, transaction := range t.open {
		age := time.Since(transaction.startedAt)
		duration, isKnown := t.gap.predictDuration(s, transaction.key)
		if duration > 0 || age >= blockingDuration || !isKnown && transaction.startedAt.Before(startedAt) {
			blockers = append(blockers, s)
			endsInTime = endsInTime && age < duration+deferralMargin && duration > 0 && duration-age < remaining-deferralMargin
		}
	}
	if endsInTime && remaining > 0 && t.gap.deferredSince.IsZero() {
		t.gap.deferredSince = time.Now()
		time.AfterFunc(remaining, wakeSessions)
	}
	return blockers
}
