package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const (
	pollInterval         = time.Millisecond
	maxStartPollInterval = 100 * time.Millisecond
	// promotionQueryTimeout tells a server that hangs from one that is still replaying.
	promotionQueryTimeout = 2 * time.Second
)

// Promote implements engine.Engine.
func (e *Engine) Promote(ctx context.Context, goal ownership.Goal) error {
	var err error
	if e.primaryEpoch == goal.Epoch {
		err = e.reopenPrimary(ctx)
	} else {
		err = e.promoteStandby(ctx, goal)
	}
	if err != nil {
		return err
	}
	// An attached primary writes a timeline below its epoch.
	timeline, _, err := readNewestHistory(e.walDirectory)
	e.primaryTimeline = timeline
	return errors.Join(err, e.resetBarrier(timeline))
}

func (e *Engine) promoteStandby(ctx context.Context, goal ownership.Goal) error {
	timeline := domain.Timeline(goal.Epoch)
	if err := e.demoteServer(); err != nil {
		return err
	}
	if err := e.startStandby(); err != nil {
		return err
	}
	if err := removeIfPresent(e.getStandbyRecordPath()); err != nil {
		return err
	}
	e.primaryEpoch = goal.Epoch
	isSignalled := false
	// A server that is starting neither handles the signal nor tolerates a placeholder history.
	err := e.waitUntilPrimary(ctx, func(position domain.Position) error {
		if isSignalled {
			return nil
		}
		isSignalled = true
		e.prepareBarrier()
		if err := reserveTimeline(e.walDirectory, timeline); err != nil {
			return err
		}
		if position == goal.MinPosition {
			if err := prepareFork(e.walDirectory, position, timeline); err != nil {
				return err
			}
		}
		if err := os.WriteFile(filepath.Join(e.dataDirectory, "promote"), nil, 0o600); err != nil {
			return err
		}
		return e.Process.Signal(syscall.SIGUSR1)
	})
	if err != nil {
		return err
	}
	current, ancestors, err := readNewestHistory(e.walDirectory)
	if minLSN := max(goal.MinPosition.LSN, e.highestPosition.LSN); err == nil && (current != timeline || ancestors.getStart() < minLSN) {
		return fmt.Errorf("the promotion began timeline %d at %s, expected timeline %d at %s or later", current, ancestors.getStart(), timeline, minLSN)
	}
	return err
}

// waitUntilPrimary polls the server, and calls onStandby each time that it answers as a standby.
func (e *Engine) waitUntilPrimary(ctx context.Context, onStandby func(domain.Position) error) error {
	for startedAt := time.Now(); ; {
		queryContext, cancel := context.WithTimeout(ctx, promotionQueryTimeout)
		progress, err := e.ReadProgress(queryContext)
		cancel()
		interval := pollInterval
		switch {
		case errors.Is(err, context.DeadlineExceeded):
			return fmt.Errorf("the server has not answered for %s: %w", promotionQueryTimeout, err)
		case err != nil:
			// The server forks and logs for each connection that it refuses while starting.
			interval = min(5*pollInterval+time.Since(startedAt)/10, maxStartPollInterval)
		case !progress.IsStandby:
			return nil
		default:
			if err := onStandby(progress.Position); err != nil {
				return err
			}
		}
		if err := clock.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}
