package gate

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// The captures at the source and the logins at the target are paced: each of at least
	// minPreparationConcurrency workers handles at most maxSessionsPerWorker sessions in turn.
	minPreparationConcurrency = 6
	maxSessionsPerWorker      = 80
	// boundaryTimeout is how long PrepareHandoff waits for one session to end its transaction and be captured.
	boundaryTimeout = 250 * time.Millisecond
	// preparationPassCount gives new and busy sessions a second chance.
	preparationPassCount = 2
)

// PrepareHandoff takes the transfer of PostgreSQL sessions out of the write stall. It captures each
// session between two transactions, so that the hold reads only those that have changed since, and
// passes the state to send, which should reach the next primary's PrepareServer. isDormant marks a
// session that has sent no request since the previous handoff. A failure costs only time.
func (g *Gate) PrepareHandoff(ctx context.Context, send func(ctx context.Context, state []byte, isDormant bool) error) error {
	g.durations.CompareAndSwap(nil, newDurationTracker())
	dormantStates, previousCount := g.prepared.takeDormantStates()
	// The target must not need more connections than this server has had at one time.
	remainingCount := max(len(g.listSessions()), previousCount)
	isPrepared := map[*session]bool{}
	for range preparationPassCount {
		sessions := slices.DeleteFunc(g.listSessions(), func(s *session) bool { return isPrepared[s] })
		hasState := make([]bool, min(len(sessions), remainingCount))
		err := runPaced(ctx, len(hasState), func(ctx context.Context, index int) error {
			state := sessions[index].requestCapture(ctx)
			if hasState[index] = state != nil; state == nil {
				return nil
			}
			return send(ctx, state, false)
		})
		if err != nil {
			return err
		}
		for index := range hasState {
			if isPrepared[sessions[index]] = hasState[index]; hasState[index] {
				remainingCount--
			}
		}
	}
	return runPaced(ctx, min(len(dormantStates), remainingCount), func(ctx context.Context, index int) error {
		return send(ctx, dormantStates[index], true)
	})
}

// runPaced calls run for each index below count, and stops at the first error.
func runPaced(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(minPreparationConcurrency, 1+count/maxSessionsPerWorker))
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (g *Gate) listSessions() []*session {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Keys(g.sessions))
}

// requestCapture returns the session's state at its next transaction boundary, or nil.
func (s *session) requestCapture(ctx context.Context) []byte {
	ctx, cancel := context.WithTimeout(ctx, boundaryTimeout)
	defer cancel()
	result := make(chan []byte, 1)
	s.captureResult.Store(&result)
	defer s.captureResult.CompareAndSwap(&result, nil)
	s.wakeUp()
	select {
	case state := <-result:
		return state
	case <-s.ctx.Done():
	case <-ctx.Done():
	}
	return nil
}

// captureOnRequest answers requestCapture for a parked session. The hold examines it again.
func (s *session) captureOnRequest(current *status) error {
	result := s.captureResult.Swap(nil)
	if result == nil {
		return nil
	}
	defer close(*result)
	if err := s.checkServer(current); err != nil {
		return err
	}
	postgres, isPending := s.findLogin()
	if isPending {
		return nil
	}
	if s.stateErr != nil {
		defer func() { s.stateErr = errNotCaptured }()
		if err := s.captureState(postgres.CaptureEarly); err != nil {
			return err
		}
	}
	*result <- s.encodedState
	return nil
}
