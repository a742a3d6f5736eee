package postgres

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/domain"
)

// runWatched calls work, and cancels it when one of watches fails. It then returns that watch's error, unless work has succeeded.
func runWatched(ctx context.Context, work func(context.Context) error, watches ...func(context.Context) error) error {
	workContext, cancel := context.WithCancelCause(ctx)
	var watchers sync.WaitGroup
	defer watchers.Wait()
	defer cancel(nil)
	for _, watch := range watches {
		watchers.Go(func() { cancel(watch(workContext)) })
	}
	err := work(workContext)
	if err != nil && workContext.Err() != nil && ctx.Err() == nil {
		return context.Cause(workContext)
	}
	return err
}

// runPromotion calls signalPromotion once waitUntilPrimary has found a standby, and then waits for the primary. Only the waits are
// watched, since the replay is idle while the agent flushes its own files.
func runPromotion(ctx context.Context, waitUntilPrimary func(context.Context, func(domain.Position) error) error,
	signalPromotion func(domain.Position) error, watch func(context.Context) error,
) error {
	runWait := func(onStandby func(domain.Position) error) error {
		return runWatched(ctx, func(ctx context.Context) error { return waitUntilPrimary(ctx, onStandby) }, watch)
	}
	var replayPosition domain.Position
	errIsStandby := errors.New("the server is a standby")
	err := runWait(func(position domain.Position) error {
		replayPosition = position
		return errIsStandby
	})
	if !errors.Is(err, errIsStandby) {
		return err
	}
	if err := signalPromotion(replayPosition); err != nil {
		return err
	}
	return runWait(func(domain.Position) error { return nil })
}

// watchReplay fails once the replay has stalled. Its timeout doubles with each stall in a row, so that a wait
// which only looks like one is outlasted in the end.
func (e *Engine) watchReplay(ctx context.Context) error {
	const maxExponent = 6
	err := e.WatchReplay(ctx, liveness.FrozenTimeout<<min(e.stallCount.Load(), maxExponent))
	if ctx.Err() == nil {
		e.stallCount.Add(1)
	}
	return err
}

// watchLimits fails once the standby needs a restart for a raised limit, and may have it. It still flushes WAL meanwhile.
func (e *Engine) watchLimits(ctx context.Context, upstream engine.Upstream) error {
	err := e.Configuration.WatchLimits(ctx)
	if ctx.Err() != nil {
		return err
	}
	e.outdatedPID = e.Process.GetPID()
	if scheduler, isScheduled := upstream.(engine.RestartScheduler); isScheduled {
		return cmp.Or(scheduler.AwaitRestart(ctx), err)
	}
	return err
}
