package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// A log that grows maxGrowthCount times, over at least pauseTimeout, counts as never quiet.
	pauseTimeout   = 40 * time.Millisecond
	maxGrowthCount = 10
	// flushDelay is how long the end of the log may stand still before the seal runs flushQuery.
	flushDelay = 10 * time.Millisecond
	// voterWaitTimeout is how long a switchover waits to give the end of the log to both standbys.
	voterWaitTimeout = 250 * time.Millisecond
	// preparationValidity is how long after Preflight a seal counts as part of that handoff.
	preparationValidity = 2 * time.Minute
	repairWaitTimeout   = 5 * time.Second
	repairPollInterval  = 50 * time.Millisecond
)

// flushQuery commits unless the log is flushed up to $1. A record without a commit reaches the file with the page of an
// asynchronous commit, and no WAL sender sends it before the next flush.
const flushQuery = `SELECT pg_logical_emit_message(true, 'siteshift', 'marker') WHERE pg_current_wal_flush_lsn() - '0/0' < $1::int8`

var errLogGrows = fmt.Errorf("the log has kept growing for %s", pauseTimeout)

type sealMethod int32

const (
	notSealed sealMethod = iota
	// sealedByPause has cut the streams and suspended the server. See journal/write-stall.md.
	sealedByPause
	sealedByShutdown
)

func (e *Engine) getSealMethod() sealMethod { return sealMethod(e.sealMethod.Load()) }

func (e *Engine) setSealMethod(method sealMethod) { e.sealMethod.Store(int32(method)) }

// Seal implements engine.Engine. It shuts the server down only if it cannot suspend it, since an abort then waits for a restart.
func (e *Engine) Seal(ctx context.Context) (position domain.Position, err error) {
	if e.primaryEpoch == 0 {
		return position, errors.New("the server is not a primary")
	}
	log, err := e.OpenLog()
	if err != nil {
		return position, err
	}
	defer e.noteSavedPosition()
	// The file is synced while the end of the log is on its way.
	signalResult := make(chan error, 1)
	go func() { signalResult <- e.WriteStandbySignal() }()
	position, pauseErr := e.sealByPause(ctx, log)
	signalErr := <-signalResult
	switch {
	case pauseErr != nil && ctx.Err() != nil:
		return position, errors.Join(ctx.Err(), signalErr, files.RemoveIfPresent(e.GetStandbySignalPath()))
	case pauseErr == nil || signalErr != nil:
		return position, signalErr
	}
	slog.Info("sealing by a shutdown", "resource", e.Resource.Name, "reason", pauseErr)
	return e.sealByShutdown(ctx, log)
}

// IsHandoffPrepared reports whether a recent Preflight still awaits its seal.
func (e *Engine) IsHandoffPrepared() bool {
	preparedAt := e.preparedAt.Load()
	return preparedAt != nil && time.Since(*preparedAt) < preparationValidity
}

// noteSavedPosition keeps a primary whose seal has not finished from reopening on a disk that lacks
// what its standbys have.
func (e *Engine) noteSavedPosition() {
	if saved := (domain.Position{Timeline: e.primaryTimeline, LSN: e.Downstreams.GetMajorityLSN()}); saved.Compare(e.highestPosition) > 0 {
		e.highestPosition = saved
	}
}

// sealByPause ends the log where the streams end. No standby receives more, so no later commit can be
// saved, whatever the server does. Suspending it only keeps its own log from running past that point.
func (e *Engine) sealByPause(ctx context.Context, log pgdata.Log) (domain.Position, error) {
	e.preparedAt.Store(nil)
	reader := log.NewReader(e.primaryTimeline)
	defer reader.Close()
	logEnd, err := e.switchSegment(ctx, reader, domain.LSN(e.lastMarkerLSN.Load()))
	if ctx.Err() != nil {
		return domain.Position{}, ctx.Err()
	} else if err != nil {
		slog.Info("sealing within a segment", "resource", e.Resource.Name, "reason", err)
	}
	position, err := e.pauseWhenQuiet(ctx, reader, logEnd, log.SegmentSize)
	for errors.Is(err, errLogGrows) {
		logEnd = reader.SkipRecords(logEnd)
		e.terminateWriters(ctx)
		// A suspended postmaster lets no writer connect again.
		if err = errors.Join(ctx.Err(), e.Process.Signal(syscall.SIGSTOP)); err == nil {
			position, err = e.pauseWhenQuiet(ctx, reader, logEnd, log.SegmentSize)
		}
	}
	if err != nil {
		err = errors.Join(err, e.Process.Signal(syscall.SIGCONT))
	}
	return position, err
}

func (e *Engine) cutStreams(end domain.LSN, waitDuration time.Duration) bool {
	switch {
	case !e.IsLeaving():
		return e.Downstreams.CutStreams(end)
	case waitDuration < voterWaitTimeout:
		return e.Downstreams.CutStreamsAtVoters(end, domain.LSN(e.lastMarkerLSN.Load()))
	default:
		return e.Downstreams.CutStreamsAtVoters(end, pgdata.NoLimit)
	}
}

// terminateWriters ends the processes that write past the gate, as a shutdown would. The next round repeats it if it fails.
func (e *Engine) terminateWriters(ctx context.Context) {
	const query = `SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
		WHERE xact_start IS NOT NULL AND backend_type <> 'walsender' AND application_name <> current_setting('application_name')`
	var processCount int
	err := e.Pool.QueryRow(ctx, query).Scan(&processCount)
	slog.Info("terminated the transactions that keep the log growing", "resource", e.Resource.Name, "process_count", processCount, "error", err)
}

// pauseWhenQuiet reads the log from logEnd, and pauses the server as soon as the streams have reached its end.
func (e *Engine) pauseWhenQuiet(ctx context.Context, reader *pgdata.Reader, logEnd, segmentSize domain.LSN) (domain.Position, error) {
	// A switch is flushed without help, and a record after it would cost the promotion a copy of the segment.
	flushAt := time.Now().Add(flushDelay)
	for startedAt, growthCount := time.Now(), 0; growthCount < maxGrowthCount || time.Since(startedAt) < pauseTimeout; {
		if next := reader.SkipRecords(logEnd); next != logEnd {
			logEnd, flushAt = next, time.Now().Add(flushDelay)
			growthCount++
		} else if logEnd%segmentSize != 0 && !flushAt.IsZero() && time.Now().After(flushAt) {
			flushAt = time.Time{}
			// The query can last until the sealed server is resumed or killed. After a failure, the seal times out.
			go func(end domain.LSN) { _, _ = e.Pool.Exec(context.WithoutCancel(ctx), flushQuery, int64(end)) }(logEnd)
		}
		if e.cutStreams(logEnd, time.Since(startedAt)) {
			e.setSealMethod(sealedByPause)
			err := e.Process.Pause()
			if err == nil && reader.SkipRecords(logEnd) == logEnd {
				e.highestPosition = domain.Position{Timeline: e.primaryTimeline, LSN: logEnd}
				return e.highestPosition, nil
			}
			if err := errors.Join(err, e.resumeServer()); err != nil {
				return domain.Position{}, err
			}
		}
		if err := awaitNextPoll(ctx, startedAt); err != nil {
			return domain.Position{}, err
		}
	}
	return domain.Position{}, errLogGrows
}

// awaitNextPoll sleeps the longer, the longer ago the wait has started.
func awaitNextPoll(ctx context.Context, startedAt time.Time) error {
	const minInterval, maxInterval = 100 * time.Microsecond, 2 * time.Millisecond
	return clock.SleepPrecisely(ctx, min(minInterval+time.Since(startedAt)/20, maxInterval))
}

func (e *Engine) resumeServer() error {
	e.setSealMethod(notSealed)
	e.Downstreams.RestoreStreams()
	return e.Process.Resume()
}

// sealByShutdown reads the final position of a fast shutdown, without waiting for the server to exit.
func (e *Engine) sealByShutdown(ctx context.Context, log pgdata.Log) (domain.Position, error) {
	// A WAL sender whose receiver does not read would delay the shutdown checkpoint.
	e.Downstreams.CloseLagging(domain.LSN(e.lastMarkerLSN.Load()))
	e.setSealMethod(sealedByShutdown)
	e.Process.Stop(syscall.SIGINT, 0)
	for {
		isRunning := e.Process.GetPID() != 0
		position, found, err := log.FindShutdownPosition()
		if found {
			e.highestPosition = position
			return position, nil
		}
		if !isRunning {
			return position, errors.Join(errors.New("the server exited without a shutdown checkpoint"), err)
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return position, err
		}
	}
}

// reopenPrimary undoes a seal in the primary's own epoch. No other replica can have been promoted, since
// the handoff was aborted before its release.
func (e *Engine) reopenPrimary(ctx context.Context) error {
	switch e.getSealMethod() {
	case notSealed:
		return nil
	case sealedByPause:
		return errors.Join(files.RemoveIfPresent(e.GetStandbySignalPath()), e.resumeServer())
	}
	e.stopSealedServer()
	if _, err := e.measureLog(); err != nil {
		return err
	}
	if err := errors.Join(files.RemoveIfPresent(e.GetStandbySignalPath()), e.startServer()); err != nil {
		return err
	}
	return e.waitUntilPrimary(ctx, func(domain.Position) error { return nil })
}

// stopSealedServer lets a shutdown finish for a moment, and kills a primary in any other state.
func (e *Engine) stopSealedServer() {
	if e.getSealMethod() == sealedByPause {
		e.Archive.RecordSeal(e.highestPosition)
	}
	if e.getSealMethod() != sealedByShutdown || !e.Process.Stop(syscall.SIGINT, instance.ExitTimeout) {
		e.KillServer()
	}
	e.setSealMethod(notSealed)
}

// hasUnsavedTail reports whether this stopped replica wrote past end, where its site's log was sealed.
// It must not start before it is rewound, since it would pass those records on.
func (e *Engine) hasUnsavedTail(end domain.Position) bool {
	if end == (domain.Position{}) || e.Process.GetPID() != 0 || e.IsEmpty() {
		return false
	}
	position, err := e.measureLog()
	return err == nil && position != end && position.Covers(end)
}

// Preflight implements engine.Engine.
func (e *Engine) Preflight(ctx context.Context) error {
	// The seal would interrupt a rewind, which then repeats its fetch.
	for deadline := time.Now().Add(repairWaitTimeout); e.Downstreams.HasReplicaInRepair() && time.Now().Before(deadline); {
		if err := clock.Sleep(ctx, repairPollInterval); err != nil {
			return err
		}
	}
	e.preparedAt.Store(new(time.Now()))
	return nil
}
