package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	pollInterval         = time.Millisecond
	maxStartPollInterval = 100 * time.Millisecond
	// minPromotionQueryTimeout grows with the promotion's duration, so that a slow login completes in the end.
	minPromotionQueryTimeout = 500 * time.Millisecond
)

// Promote implements engine.Engine.
func (e *Engine) Promote(ctx context.Context, goal ownership.Goal) error {
	var err error
	if e.primaryEpoch == goal.Epoch {
		err = errors.Join(e.recordRunningPrimary(), e.reopenPrimary(ctx))
	} else if err = e.promoteWithChecks(ctx, goal); err == nil {
		if err := e.Slots.DropUnrecordedSlots(ctx); err != nil {
			slog.Warn("a dropped logical slot may exist again", "resource", e.Resource.Name, "error", err)
		}
		e.blockLostSlots(ctx)
	}
	if err != nil {
		return err
	}
	e.Slots.TrackDrops(true)
	e.isLogMatched.Store(true)
	e.isForked.Store(false)
	// An attached primary writes a timeline below its epoch.
	timeline, _, err := pgdata.ReadNewestHistory(e.WALDirectory)
	e.primaryTimeline = timeline
	e.Downstreams.AdvanceTimeline(timeline)
	e.summarizeForks()
	return errors.Join(err, e.resetBarrier(timeline))
}

func (e *Engine) promoteStandby(ctx context.Context, goal ownership.Goal) error {
	timeline := goal.Epoch.GetTimeline()
	if err := e.demoteServer(); err != nil {
		return err
	}
	e.recoverSlots(ctx)
	if err := e.startStandby(); err != nil {
		return err
	}
	if err := files.RemoveIfPresent(e.GetStandbyRecordPath()); err != nil {
		return err
	}
	e.primaryEpoch = goal.Epoch
	e.StandbyPID.Store(0)
	finishStartupWatch := func(bool) {}
	// A server that is starting neither handles the signal nor tolerates a placeholder history.
	signalPromotion := func(position domain.Position) error {
		e.barrier.Connect()
		finishStartupWatch = e.WatchStartupProcess()
		if err := pgdata.ReserveTimeline(e.WALDirectory, timeline); err != nil {
			return err
		}
		if err := e.recordPromotion(domain.Position{Timeline: timeline, LSN: max(goal.MinPosition.LSN, e.highestPosition.LSN)}); err != nil {
			return err
		}
		if position == goal.MinPosition && position.LSN != 0 {
			if err := e.prepareFork(position, timeline); err != nil {
				return err
			}
		}
		// The log ends at goal.MinPosition after a release, and where Freeze has measured it after an election.
		logEnd := slices.MaxFunc([]domain.Position{goal.MinPosition, e.highestPosition, position}, domain.Position.Compare)
		if err := e.Unlogged.PrepareInstallation(logEnd, goal.Epoch); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(e.DataDirectory, "promote"), nil, 0o600); err != nil {
			return err
		}
		return e.Process.Signal(syscall.SIGUSR1)
	}
	err := runPromotion(ctx, e.waitUntilPrimary, signalPromotion, e.watchReplay)
	if finishStartupWatch(err == nil); err != nil {
		return err
	}
	e.stallCount.Store(0)
	go e.finishUnloggedInstallation()
	current, _, err := pgdata.ReadNewestHistory(e.WALDirectory)
	if err == nil && current != timeline {
		return fmt.Errorf("the promotion began timeline %d, expected timeline %d", current, timeline)
	}
	return errors.Join(err, e.checkTimeline())
}

// checkPromotion returns errStrayTimeline if timeline is that of promotion, and lacks a part of the promised log.
func checkPromotion(promotion domain.Position, timeline domain.Timeline, ancestors pgdata.History) error {
	if minLSN := promotion.LSN; timeline == promotion.Timeline && ancestors.GetStart() < minLSN {
		return fmt.Errorf("%w: the promotion began timeline %d at %s, expected %s or later", errStrayTimeline, timeline, ancestors.GetStart(), minLSN)
	}
	return nil
}

// waitUntilPrimary polls the server for as long as ctx allows, and calls onStandby each time that it is
// found to replay WAL. The position is zero if it is unknown.
func (e *Engine) waitUntilPrimary(ctx context.Context, onStandby func(domain.Position) error) error {
	for startedAt := time.Now(); ; {
		queryContext, cancel := context.WithTimeout(ctx, minPromotionQueryTimeout+time.Since(startedAt))
		progress, err := e.ReadProgress(queryContext)
		cancel()
		if err == nil && !progress.IsStandby {
			return nil
		}
		// A standby holds the old primary's locks until its promotion, and one on a catalog blocks every login.
		isBlocked := errors.Is(err, context.DeadlineExceeded) && pgdata.ReadPIDFile(e.DataDirectory).IsStarted
		if err == nil || isBlocked || isRefusalDuringReplay(err) {
			if err := onStandby(progress.Position); err != nil {
				return err
			}
		}
		interval := pollInterval
		if err != nil || progress.RefusesConnections {
			// The server forks and logs for each connection that it refuses.
			interval = min(5*pollInterval+time.Since(startedAt)/10, maxStartPollInterval)
		}
		if err := clock.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

// AssumeEpoch implements engine.Adopter.
func (e *Engine) AssumeEpoch(epoch domain.Epoch) {
	e.primaryEpoch = epoch
	// This run of the agent has seen no acknowledgement of the earlier writes. The next measurement reports an error again.
	_, _ = e.measureLog()
}

func (e *Engine) finishUnloggedInstallation() {
	if err := e.Unlogged.FinishInstallation(); err != nil {
		slog.Error("the installation of the unlogged relations is incomplete", "resource", e.Resource.Name, "error", err)
	}
}
