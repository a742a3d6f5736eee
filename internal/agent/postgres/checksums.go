package postgres

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/platform/clock"
)

// Without data checksums, a replica serves the bytes that its disk has changed until package pagecheck finds them. PostgreSQL can enable
// them only while it is stopped. So once direct access is closed, each standby without them stops, one at a time, and gets them.

const (
	// conversionDelay precedes each attempt that is not requested, and keeps it away from the handoff or the fault that has preceded it.
	conversionDelay        = 10 * time.Minute
	conversionPollInterval = 200 * time.Millisecond
)

var (
	errNeedsChecksums      = errors.New("the standby is stopped while it gets data checksums")
	errConversionPostponed = errors.New("the site needs this standby")
)

// checksumConversion is the state of the attempts to enable data checksums.
type checksumConversion struct {
	isRequested, isPostponed atomic.Bool
	// isDue is set from the end of a stream with errNeedsChecksums to the next call of Follow.
	isDue bool
}

// LacksChecksums is false if the control file is unreadable.
func (e *Engine) LacksChecksums() bool {
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	return err == nil && !control.HasChecksums()
}

// RequestChecksums makes the next attempt omit conversionDelay.
func (e *Engine) RequestChecksums() { e.conversion.isRequested.Store(true) }

// IsChecksumRequestOpen is true from RequestChecksums to the end of that attempt.
func (e *Engine) IsChecksumRequestOpen() bool { return e.conversion.isRequested.Load() }

// PostponeChecksums ends a running attempt, and restarts conversionDelay.
func (e *Engine) PostponeChecksums() {
	e.conversion.isRequested.Store(false)
	e.conversion.isPostponed.Store(true)
}

// watchChecksums returns errNeedsChecksums once the streaming standby may stop to get them.
func (e *Engine) watchChecksums(ctx context.Context, upstream engine.Upstream) error {
	scheduler, isScheduled := upstream.(engine.AbsenceScheduler)
	if !isScheduled || !e.IsPrivate() || !e.LacksChecksums() {
		<-ctx.Done()
		return ctx.Err()
	}
	for {
		e.conversion.isPostponed.Store(false)
		err := runWatched(ctx, func(ctx context.Context) error {
			if err := e.awaitConversionDelay(ctx); err != nil {
				return err
			}
			return scheduler.AwaitAbsence(ctx)
		}, func(ctx context.Context) error { return e.watchPostponement(ctx, func() bool { return true }) })
		if err == nil {
			e.conversion.isDue = true
			return errNeedsChecksums
		} else if ctx.Err() != nil {
			return err
		}
	}
}

func (e *Engine) awaitConversionDelay(ctx context.Context) error {
	for openAt := time.Now(); !e.conversion.isRequested.Load() && time.Since(openAt) < conversionDelay; {
		if e.Management.Get().DirectAccess != api.DirectAccessClosed {
			openAt = time.Now()
		}
		if err := clock.Sleep(ctx, clock.UntilTick(conversionPollInterval)); err != nil {
			return err
		}
	}
	return nil
}

func (e *Engine) watchPostponement(ctx context.Context, canContinue func() bool) error {
	for !e.conversion.isPostponed.Load() && canContinue() {
		if err := clock.Sleep(ctx, clock.UntilTick(conversionPollInterval)); err != nil {
			return err
		}
	}
	return errConversionPostponed
}

// addDueChecksums leaves the standby stopped, if watchChecksums has ended its last stream.
func (e *Engine) addDueChecksums(ctx context.Context, upstream engine.Upstream) {
	if !e.conversion.isDue {
		return
	}
	e.conversion.isDue = false
	defer e.conversion.isRequested.Store(false)
	scheduler, isScheduled := upstream.(engine.AbsenceScheduler)
	// An election may have come in between.
	if !isScheduled || !scheduler.CanBeAbsent() {
		return
	}
	slog.Info("stopping the standby to enable data checksums", "resource", e.Resource.Name)
	err := runWatched(ctx, func(ctx context.Context) error {
		if err := e.Management.Update(func(m *engine.Management) { m.HasAddedChecksums = true }); err != nil {
			return err
		}
		if e.KillServer(); e.Process.GetPID() != 0 {
			return errors.New("the server has not exited")
		}
		return pgdata.AddChecksums(e.DataDirectory, func(byteCount int) error { return e.Budget.WaitForBytes(ctx, byteCount) })
	}, func(ctx context.Context) error {
		return e.watchPostponement(ctx, scheduler.CanBeAbsent)
	})
	if err != nil {
		slog.Warn("the standby has no data checksums yet", "resource", e.Resource.Name, "retry_after", conversionDelay, "error", err)
	}
}
