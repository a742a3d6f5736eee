package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"syscall"
	"time"

	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// A log that grows maxGrowthCount times, over at least pauseTimeout, counts as never quiet. A stream that
	// is only slow is waited for, since a shutdown would be no faster, and its abort costs a restart.
	pauseTimeout   = 40 * time.Millisecond
	maxGrowthCount = 10
	// preparationValidity is how long after Preflight a seal counts as part of that handoff.
	preparationValidity = 2 * time.Minute
)

type sealMethod int32

const (
	notSealed sealMethod = iota
	// sealedByPause has cut the streams and suspended the server. See journal/write-stall.md.
	sealedByPause
	sealedByShutdown
)

func (e *Engine) getSealMethod() sealMethod { return sealMethod(e.sealMethod.Load()) }

func (e *Engine) setSealMethod(method sealMethod) { e.sealMethod.Store(int32(method)) }

// Seal implements engine.Engine. Outside a handoff, or if the log is never quiet, it shuts the server down.
func (e *Engine) Seal(ctx context.Context) (position domain.Position, err error) {
	if e.primaryEpoch == 0 {
		return position, errors.New("the server is not a primary")
	}
	defer e.noteSavedPosition()
	// The file is synced while the end of the log is on its way.
	awaitSignal := sync.OnceValue(e.writeStandbySignal)
	go func() { _ = awaitSignal() }()
	if preparedAt := e.preparedAt.Swap(nil); preparedAt != nil && time.Since(*preparedAt) < preparationValidity && !e.IsLeaving() {
		if position, err = e.sealByPause(ctx); err == nil {
			e.highestPosition = position
			return position, awaitSignal()
		} else if ctx.Err() != nil {
			return position, errors.Join(ctx.Err(), awaitSignal(), removeIfPresent(e.getStandbySignalPath()))
		}
		slog.Info("sealing by a shutdown", "resource", e.Resource.Name, "reason", err)
	}
	if err := awaitSignal(); err != nil {
		return position, err
	}
	return e.sealByShutdown(ctx)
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
func (e *Engine) sealByPause(ctx context.Context) (domain.Position, error) {
	_, segmentSize, err := listSegments(e.walDirectory)
	if err != nil || segmentSize == 0 {
		return domain.Position{}, errors.Join(errors.New("the log cannot be read"), err)
	}
	reader := walReader{directory: e.walDirectory, timeline: e.primaryTimeline, segmentSize: segmentSize}
	defer reader.closeFile()
	logEnd, err := e.switchSegment(ctx, &reader, domain.LSN(e.lastMarkerLSN.Load()))
	if err != nil {
		return domain.Position{}, err
	}
	for startedAt, growthCount := time.Now(), 0; growthCount < maxGrowthCount || time.Since(startedAt) < pauseTimeout; {
		if next := reader.skipRecords(logEnd); next != logEnd {
			logEnd = next
			growthCount++
		}
		if e.Downstreams.CutStreams(logEnd) {
			e.setSealMethod(sealedByPause)
			err := e.Process.Pause()
			if err == nil && reader.skipRecords(logEnd) == logEnd {
				return domain.Position{Timeline: e.primaryTimeline, LSN: logEnd}, nil
			}
			if err := errors.Join(err, e.resumeServer()); err != nil {
				return domain.Position{}, err
			}
		}
		if err := awaitNextPoll(ctx, startedAt); err != nil {
			return domain.Position{}, err
		}
	}
	return domain.Position{}, fmt.Errorf("the log has kept growing for %s", pauseTimeout)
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
func (e *Engine) sealByShutdown(ctx context.Context) (domain.Position, error) {
	// A WAL sender whose receiver does not read would delay the shutdown checkpoint.
	e.Downstreams.CloseLagging(domain.LSN(e.lastMarkerLSN.Load()))
	e.setSealMethod(sealedByShutdown)
	e.Process.Stop(syscall.SIGINT, 0)
	for {
		isRunning := e.Process.GetPID() != 0
		position, found, err := findShutdownPosition(e.dataDirectory)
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
		return errors.Join(removeIfPresent(e.getStandbySignalPath()), e.resumeServer())
	}
	e.stopSealedServer()
	if _, err := e.measureLog(); err != nil {
		return err
	}
	if err := errors.Join(removeIfPresent(e.getStandbySignalPath()), e.startServer()); err != nil {
		return err
	}
	return e.waitUntilPrimary(ctx, func(domain.Position) error { return nil })
}

// stopSealedServer lets a shutdown finish for a moment, and kills a primary in any other state.
func (e *Engine) stopSealedServer() {
	if e.getSealMethod() == sealedByPause {
		e.recordSealedArchive(e.highestPosition)
	}
	if e.getSealMethod() != sealedByShutdown || !e.Process.Stop(syscall.SIGINT, sealedStopTimeout) {
		e.killServer()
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
