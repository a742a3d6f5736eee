package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/seeding"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

// copyFromUpstream replaces the data directory with a copy of the upstream, or continues to.
func (e *Engine) copyFromUpstream(ctx context.Context, upstream engine.Upstream, reason string) error {
	if e.HasForeignFiles() {
		return fmt.Errorf("%w: %s is neither empty nor a PostgreSQL data directory", engine.ErrNeedsOperator, e.DataDirectory)
	}
	if _, err := e.OpenLog(); errors.Is(err, pgdata.ErrUnsupported) && !e.IsEmpty() {
		return fmt.Errorf("%w: %w", engine.ErrNeedsOperator, err)
	}
	if err := e.beginRebuild(ctx, upstream); err != nil {
		return err
	}
	// A retry reports the first attempt's reason, since the replica is empty by then.
	if e.copyReason == "" {
		e.copyReason = reason
	}
	target := seeding.Target{
		DataDirectory: e.DataDirectory, Dial: upstream.DialCopy, Budget: e.Budget,
		ClearDirectory: func() error { return e.ClearDataDirectory(e.upstreamSystemID) },
		LinkTablespace: e.LinkTablespace, OnComplete: e.finishRebuild,
		// The replicas of an adopted site keep their setting, since their own tools may rewind one from another after a detach.
		AddsChecksums: upstream.IsRemote(),
		OnGainedChecksums: func() error {
			return e.Management.Update(func(m *engine.Management) { m.HasInheritedChecksums = true })
		},
	}
	err := target.ReceiveCopy(ctx, e.copyReason)
	switch {
	case errors.Is(err, seeding.ErrWALRemoved):
		e.copyReason = seeding.ErrWALRemoved.Error()
	case errors.Is(err, seeding.ErrDatabaseCopied):
		e.copyReason = seeding.ErrDatabaseCopied.Error()
	case err == nil:
		e.copyReason = ""
		e.noteRestartable()
	}
	return err
}

// ServeCopy implements engine.CopySource.
func (e *Engine) ServeCopy(ctx context.Context, connection net.Conn, downstream *engine.Downstream, part engine.CopyPart, monitor engine.CopyMonitor) error {
	source := seeding.Source{DataDirectory: e.DataDirectory, Server: copiedServer{engine: e, isRemote: downstream.IsRemote}}
	source.HasGainedChecksums = e.Management.Get().DescendsFromDataWithoutChecksums()
	monitor = e.retainForCopy(&source, monitor, downstream)
	return source.ServeCopy(ctx, connection, part, monitor)
}

// copiedServer implements seeding.Server.
type copiedServer struct {
	engine   *Engine
	isRemote bool
}

// ReadLog lets the other site depend only on WAL that is on a majority, so that no election here
// invalidates its copy.
func (s copiedServer) ReadLog(ctx context.Context) (seeding.Log, error) {
	files, err := s.engine.OpenLog()
	if err != nil {
		return seeding.Log{}, err
	}
	progress, ancestors, err := s.engine.readProgressWithHistory(ctx)
	log := seeding.Log{Position: progress.Position, History: ancestors, SegmentSize: files.SegmentSize, IsStandby: progress.IsStandby}
	if err == nil && s.isRemote {
		err = s.engine.Downstreams.WaitForMajority(ctx, log.Position.LSN)
	}
	return log, err
}

// WaitForSummaries gives up on a summarizer that lags by more than its longest sleep, which costs the next incremental backup.
func (s copiedServer) WaitForSummaries(ctx context.Context, lsn domain.LSN) error {
	const timeout, interval = 35 * time.Second, 50 * time.Millisecond
	const query = `SELECT NOT current_setting('summarize_wal')::bool OR summarized_lsn >= $1::pg_lsn OR pending_lsn > $1::pg_lsn
		FROM pg_get_wal_summarizer_state()`
	if log, err := s.engine.OpenLog(); err != nil || !log.HasSummaryDirectory() {
		return err
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		var isReached bool
		if err := s.engine.Pool.QueryRow(ctx, query, lsn.String()).Scan(&isReached); err != nil || isReached {
			return err
		}
		if err := clock.Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}

func (s copiedServer) WriteRecord(ctx context.Context) (domain.Position, error) {
	return s.engine.barrier.WriteMarker(ctx)
}

// RunCheckpoint begins a new segment first on a primary, because a copy needs all of the segment in
// which the checkpoint starts.
func (s copiedServer) RunCheckpoint(ctx context.Context) error {
	return s.engine.GetCheckpoints().RunSpreadCheckpoint(ctx)
}
