package gate

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
)

// A client can keep an outer transaction open while it runs an inner one on a second connection, as with REQUIRES_NEW or XA. A drain
// that holds the inner one then waits for the outer one in vain. Nothing links the two but their client and their timing, so the
// gate guesses. A wrong guess starts one more transaction, which the drain waits for. The guesses therefore end after a short
// window, and begin only once a drain without them has failed.

const (
	// maxNestingWindow limits that window, which otherwise lasts as long as the failed drain did.
	maxNestingWindow = 300 * time.Millisecond
	// A drain counts as failed after stalledDrainTimeout, and one that starts within maxDrainRetryDelay of a failure as its retry.
	stalledDrainTimeout = time.Second
	maxDrainRetryDelay  = 5 * time.Second
	// A round of guesses needs all open transactions to have been idle for one in idleShare of the window.
	idleShare = 15
	// unlikelyRoundInterval separates the rounds that guess a session whose last transaction was an outer one.
	unlikelyRoundInterval = 4
	nestingPollInterval   = time.Millisecond
)

// nestingResolver selects the held requests for which the open transactions probably wait.
type nestingResolver struct {
	mutex sync.Mutex
	// hold is the status that the two maps belong to. heldSince has the sessions with a held request, and isSelected those that may start it.
	hold       *status
	heldSince  map[*session]time.Time
	isSelected map[*session]bool
	// These describe the last drain, if it has failed.
	failedAt       time.Time
	failedDuration time.Duration
}

// admitNestedTransactions accompanies a drain, which has failed if ctx ends before the call of stop.
func (g *Gate) admitNestedTransactions(ctx context.Context) (stop func()) {
	drainContext, cancel := context.WithCancel(ctx)
	var resolver sync.WaitGroup
	resolver.Go(func() {
		if !g.traits.HasProcessPerSession || g.WaitHolding(drainContext) != nil {
			return
		}
		startedAt := time.Now()
		g.selectInnerRequests(drainContext, g.nesting.getRetryWindow())
		for clock.Sleep(drainContext, stalledDrainTimeout) == nil {
			g.selectInnerRequests(drainContext, maxNestingWindow)
		}
		g.nesting.endDrain(ctx.Err() != nil, time.Since(startedAt))
	})
	return func() {
		cancel()
		resolver.Wait()
	}
}

func (r *nestingResolver) getRetryWindow() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Since(r.failedAt) > maxDrainRetryDelay {
		return 0
	}
	return min(r.failedDuration, maxNestingWindow)
}

func (r *nestingResolver) endDrain(hasFailed bool, duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hold, r.heldSince, r.isSelected, r.failedAt = nil, nil, nil, time.Time{}
	if hasFailed {
		r.failedAt, r.failedDuration = time.Now(), duration
	}
}

// selectInnerRequests makes a round of guesses whenever all open transactions are idle within window. The number of guesses for
// a transaction doubles with each round.
func (g *Gate) selectInnerRequests(ctx context.Context, window time.Duration) {
	// roundCounts has the sessions whose last transaction was an outer one. Most pools give such a session the next outer one too.
	roundCounts := map[*session]int{}
	isUnlikely := func(s *session) bool { return roundCounts[s] > 0 }
	for deadline := time.Now().Add(window); time.Now().Before(deadline) && clock.Sleep(ctx, nestingPollInterval) == nil; {
		idleSince := g.listIdleTransactions(window / idleShare)
		for _, outer := range slices.SortedFunc(maps.Keys(idleSince), func(left, right *session) int { return idleSince[right].Compare(idleSince[left]) }) {
			roundCounts[outer]++
			for range 1 << min(roundCounts[outer]-1, unlikelyRoundInterval) {
				g.nesting.selectRequest(outer, idleSince[outer], isUnlikely)
			}
			if roundCounts[outer]%unlikelyRoundInterval == 0 {
				delete(roundCounts, g.nesting.selectRequest(outer, idleSince[outer], func(s *session) bool { return !isUnlikely(s) }))
			}
		}
		if len(idleSince) > 0 {
			_ = clock.Sleep(ctx, window/idleShare) // The selected sessions may not have started yet.
		}
	}
}

// getLastReply also reports whether the session has been idle in a transaction since then.
func (s *session) getLastReply() (repliedAt time.Time, awaitsClient bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.pace.repliedAt, s.isInFlightLocked() && s.protocol.NeedsRequest() && !s.pace.repliedAt.IsZero()
}

// listIdleTransactions returns the last reply of each undrained session, or nil unless all have been idle in a transaction for minDuration.
func (g *Gate) listIdleTransactions(minDuration time.Duration) map[*session]time.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	idleSince := map[*session]time.Time{}
	for s := range g.undrained {
		repliedAt, awaitsClient := s.getLastReply()
		if !awaitsClient {
			return nil
		}
		idleSince[s] = repliedAt
	}
	// A client needs time to react to the end of an inner transaction too.
	for s := range g.sessions {
		if repliedAt, _ := s.getLastReply(); time.Since(repliedAt) < minDuration {
			return nil
		}
	}
	return idleSince
}

// selectRequest starts the first held request that the client of outer has sent after start. It returns nil if there is none.
func (r *nestingResolver) selectRequest(outer *session, start time.Time, isExcluded func(*session) bool) (inner *session) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for s, heldSince := range r.heldSince {
		if s.client.Address == outer.client.Address && heldSince.After(start) && !isExcluded(s) && (inner == nil || heldSince.Before(r.heldSince[inner])) {
			inner = s
		}
	}
	if inner != nil {
		delete(r.heldSince, inner)
		r.isSelected[inner] = true
		inner.signalWakeup()
	}
	return inner
}

// takeSelection reports whether selectRequest has chosen the request that s holds under current, and otherwise offers it.
func (r *nestingResolver) takeSelection(s *session, current *status) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hold != current {
		r.hold, r.heldSince, r.isSelected = current, map[*session]time.Time{}, map[*session]bool{}
	}
	if r.isSelected[s] {
		delete(r.isSelected, s)
		return true
	}
	r.heldSince[s] = s.heldSince
	return false
}
