package gate

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

const (
	// The captures at the source and the logins at the target are paced: each of at least
	// minPreparationConcurrency workers handles at most maxSessionsPerWorker sessions in turn.
	minPreparationConcurrency = 6
	maxSessionsPerWorker      = 80
	// roundConcurrency is the number of sessions that a handoff's round has in progress. Most of them wait for the end of a transaction.
	roundConcurrency = 32
	// boundaryTimeout is how long PrepareHandoff waits for one session to end its transaction and be captured.
	boundaryTimeout = 250 * time.Millisecond
)

// runPaced calls run for each index below count, and stops at the first error.
func runPaced(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	return runConcurrently(ctx, countWorkers(count), count, run)
}

func countWorkers(sessionCount int) int {
	return max(minPreparationConcurrency, 1+sessionCount/maxSessionsPerWorker)
}

func runConcurrently(ctx context.Context, workerCount, count int, run func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(workerCount)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// prepareFirstCapture precedes a round of inspectState over sessions.
func (g *Gate) prepareFirstCapture(ctx context.Context, sessions []*session) {
	if preparer := g.capturePreparer; preparer != nil && len(sessions) > 0 {
		preparer.PrepareFirstCapture(ctx)
	}
}

// inspection is the result of a capture while writes flow.
type inspection struct {
	state []byte
	err   error
	// These are those of a driver.Preparer.
	id            string
	definitionKey uint64
}

// inspectState captures the session at its next transaction boundary, if one comes in time, and updates report.
func (s *session) inspectState(ctx context.Context, report *handoffReport, isEarly bool) (result inspection, isCaptured bool) {
	ctx, cancel := context.WithTimeout(ctx, boundaryTimeout)
	defer cancel()
	hasRun := s.runParked(ctx, func(current *status) error {
		if _, isPending := s.findLogin(); isPending || !current.admitsEpoch(s.route.Epoch) {
			return nil
		}
		// Without a server connection, the state is still only its proxy's claim.
		if err := s.checkServer(current); err != nil || s.server == nil {
			return err
		}
		// The hold examines the session again.
		defer func() { s.encodedState, s.stateErr = nil, errNotCaptured }()
		defer s.measureCapture()()
		var err error
		if isEarly {
			preparer := s.protocol.Preparer
			err = s.captureState(preparer.CaptureEarly)
			result.id, result.definitionKey = preparer.GetID(), preparer.GetDefinitionKey()
		}
		if predictor := s.protocol.CapturePredictor; predictor != nil && !isEarly {
			err = s.captureState(func(io.ReadWriter) ([]byte, error) { return nil, predictor.PredictCapture() })
		} else if err == nil && (!isEarly || s.stateErr != nil) {
			err = s.captureState(s.protocol.Capture)
		}
		if err == nil {
			result.state, result.err, isCaptured = s.encodedState, s.stateErr, true
			report.recordCapture(s, s.stateErr)
		}
		return err
	})
	if !hasRun && !s.isInterruptible() {
		report.recordTransaction(s)
	}
	return result, isCaptured
}

// shareBaseState sends the proxy a state that the next gate has, so that the handoff transfers only the difference.
func (s *session) shareBaseState(state []byte) {
	if !s.client.KeepsBaseState {
		return
	}
	base := gatewire.NewBaseState(state)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() == nil && gatewire.WriteFrame(s.proxy, gatewire.FrameBaseState, 0, state) == nil {
		s.baseState = base
	}
}

// awaitBaseStateSent keeps the base states from queueing up ahead of the replies and the redirects. It does not wait for a paused proxy.
func (s *session) awaitBaseStateSent(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, gatewire.SilenceTimeout)
	defer cancel()
	for ctx.Err() == nil && eventloop.Unwrap(s.proxy).IsCongested() && !s.connection.isStale() {
		_ = clock.Sleep(ctx, gapPollInterval)
	}
}
