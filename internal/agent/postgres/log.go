package postgres

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// measureLog returns the end of the log on disk, and notices a disk that was replaced while the
// server was stopped, or that has lost what the server has acknowledged.
func (e *Engine) measureLog() (domain.Position, error) {
	position, err := e.FindLogEnd()
	if pgdata.IsTransient(err) {
		return position, err
	}
	if position.Compare(e.highestPosition) < 0 {
		return position, fmt.Errorf("%w: it ends at %s, expected at least %s", engine.ErrDiskChanged, position, e.highestPosition)
	}
	e.highestPosition = position
	if flushed := e.streams.SwapFlushedPosition(domain.Position{}); flushed != (domain.Position{}) {
		switch err := errors.Join(err, e.withLog(func(log pgdata.Log) error { return log.CheckFlushed(flushed, position) })); {
		case pgdata.IsTransient(err):
			// The next measurement repeats the check, unless a stream has reported a later position meanwhile.
			if later := e.streams.SwapFlushedPosition(flushed); later.Compare(flushed) > 0 {
				e.streams.SwapFlushedPosition(later)
			}
			return position, err
		case err != nil:
			return position, fmt.Errorf("%w: %w", engine.ErrDiskChanged, err)
		}
	}
	return position, err
}

// forgetLog drops what this incarnation has seen of the log.
func (e *Engine) forgetLog() {
	e.highestPosition, e.pendingRewind = domain.Position{}, nil
	e.isLogMatched.Store(false)
	e.isForked.Store(false)
	e.streams.SwapFlushedPosition(domain.Position{})
}

func (e *Engine) withLog(use func(pgdata.Log) error) error {
	log, err := e.OpenLog()
	if err != nil {
		return err
	}
	return log.RunChecked(use)
}

func (e *Engine) prepareFork(end domain.Position, timeline domain.Timeline) error {
	return e.withLog(func(log pgdata.Log) error { return log.PrepareFork(end, timeline) })
}

// summarizeForks is called when the server has a new timeline. It works in the background, after the write stall.
func (e *Engine) summarizeForks() {
	const delay = 50 * time.Millisecond
	time.AfterFunc(delay, func() {
		if err := e.withLog(e.writeForkSummaries); err != nil && !e.IsEmpty() {
			slog.Warn("an incremental backup cannot cross the last promotion", "resource", e.Resource.Name, "error", err)
		}
	})
}

// writeForkSummaries assumes that the previous primary had no data checksums if this replica has gained them. No WAL shows that change of its pages.
func (e *Engine) writeForkSummaries(log pgdata.Log) error {
	if e.Management.Get().DescendsFromDataWithoutChecksums() && !e.LacksChecksums() {
		if err := log.SummarizeAsRewritten(e.DataDirectory); err != nil {
			return err
		}
	}
	return log.SummarizeForks()
}

// repairLastSegment completes the padding of a stopped server whose log ends at end.
func (e *Engine) repairLastSegment(end domain.Position) error {
	return e.withLog(func(log pgdata.Log) error {
		if end.LSN%log.SegmentSize != 0 {
			return nil
		}
		return log.RepairPadding(pgdata.Segment{Timeline: end.Timeline, Start: end.LSN - log.SegmentSize})
	})
}

// CreateSpareSegments allocates byteCount bytes of log for prepareFork, before writes are held. A failure only costs time.
func (e *Engine) CreateSpareSegments(byteCount uint64) {
	if log, err := e.OpenLog(); err == nil && e.Process.GetPID() != 0 {
		_ = log.CreateSpareSegments(byteCount)
		// A handoff that is declined, or that forks before the allocation has ended, leaves files that the server never removes.
		const lifetime = 5 * time.Minute
		createdAt := time.Now()
		time.AfterFunc(lifetime, func() { _ = log.RemoveSpareSegments(createdAt) })
	}
}
