package agent

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/agent/supervision"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

// firstPingDelay keeps a ping's connection out of the write stall.
const firstPingDelay = 100 * time.Millisecond

// leadEpoch promotes the server. Local standbys attach only after the promotion, when the fork is
// known. Clients and the other site are served only once the marker is on a majority. No step has a
// timeout of its own: watchPrimary and the engine tell a slow server from a frozen one.
func (s *supervisor) leadEpoch(ctx context.Context, goal ownership.Goal) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.watchPrimary(ctx) })
	group.Go(func() error {
		if err := s.engine.Promote(ctx, goal); err != nil {
			return err
		}
		group.Go(func() error { return s.reportPrimaryProgress(ctx, goal) })
		if watcher, canWatch := s.engine.(engine.CommitWatcher); canWatch {
			group.Go(func() error { return watcher.WatchCommits(ctx, liveness.FlushTimeout) })
		}
		s.downstreams.Admit(true, false)
		s.updateReport(goal, func(report *supervision.Report) {
			report.PromotedGoalID, report.Blocker = goal.ID, "the epoch marker needs a standby of this site"
		})
		if err := s.reportMeasurement(ctx, goal, s.engine.WriteMarker); err != nil {
			return err
		}
		s.downstreams.Admit(true, true)
		s.outbound.resetLag()
		return nil
	})
	err := group.Wait()
	if errors.Is(err, engine.ErrReplayStalled) || errors.Is(err, engine.ErrEpochInUse) {
		// The incarnation goes on, so the next election does not need every replica.
		s.logger.Warn("abandoning the promotion", "epoch", goal.Epoch, "error", err)
		s.updateReport(goal, func(report *supervision.Report) { report.AbandonedGoalID, report.Blocker = goal.ID, err.Error() })
		return nil
	}
	return err
}

// watchPrimary returns an error once the server must be killed.
func (s *supervisor) watchPrimary(ctx context.Context) error {
	detector := liveness.NewDetector(clock.ReadBootTime())
	return pollPrimary(ctx, func(ctx context.Context) error {
		pid := s.process.GetPID()
		// A ping that the agent cannot send says nothing about the server.
		isSilence := func(err error) bool { return err != nil && !files.IsExhaustion(err) }
		// A promotion may have to start the server.
		if pid == 0 || !isSilence(s.engine.Ping(ctx)) {
			detector.ObserveAnswer(clock.ReadBootTime())
			return nil
		}
		activity := engine.ReadActivity(pid)
		return detector.ObserveSilence(clock.ReadBootTime(), activity)
	})
}

// startSealWatch outlasts an aborted seal. The reopening counts a server's silence from its own start, which
// would add the whole of liveness.FrozenTimeout to the stall.
func (s *supervisor) startSealWatch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ownership.StallLimit)
	s.cancelSealWatch = cancel
	go func() {
		defer cancel()
		if err := s.watchPrimary(ctx); err != nil && ctx.Err() == nil {
			s.endIncarnation(err)
		}
	}()
}

func (s *supervisor) reportPrimaryProgress(ctx context.Context, goal ownership.Goal) error {
	return pollPrimary(ctx, func(ctx context.Context) error {
		if progress, err := s.engine.ReadProgress(ctx); err == nil {
			s.updateReport(goal, func(report *supervision.Report) {
				report.Position, report.KeyCount = progress.Position, progress.KeyCount
			})
			s.outbound.observePosition(progress.Position)
		}
		return nil
	})
}

// pollPrimary calls poll with the interval and the timeout of a ping, until it fails or ctx ends.
func pollPrimary(ctx context.Context, poll func(context.Context) error) (err error) {
	nextPollAt := time.Now().Add(firstPingDelay)
	for err == nil && clock.Sleep(ctx, time.Until(nextPollAt)) == nil && ctx.Err() == nil {
		nextPollAt = time.Now().Add(clock.UntilTick(liveness.PingInterval))
		pollContext, cancel := context.WithTimeout(ctx, liveness.PingTimeout)
		err = poll(pollContext)
		cancel()
	}
	return err
}
