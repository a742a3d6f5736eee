package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/seeding"
	"siteshift.example/siteshift/internal/domain"
)

// copyFromUpstream replaces the data directory with a copy of the upstream, or continues to.
func (e *Engine) copyFromUpstream(ctx context.Context, upstream engine.Upstream, reason string) error {
	if e.hasForeignFiles() && !e.isDataDirectory() && !e.isRebuilding() {
		return fmt.Errorf("%w: %s is neither empty nor a PostgreSQL data directory", engine.ErrNeedsOperator, e.dataDirectory)
	}
	if err := e.beginRebuild(upstream); err != nil {
		return err
	}
	// A retry reports the first attempt's reason, since the replica is empty by then.
	if e.copyReason == "" {
		e.copyReason = reason
	}
	target := seeding.Target{
		DataDirectory: e.dataDirectory, Dial: upstream.DialCopy,
		ClearDirectory: e.clearDataDirectory, LinkTablespace: e.linkTablespace, OnComplete: e.finishRebuild,
	}
	err := target.ReceiveCopy(ctx, e.copyReason)
	if errors.Is(err, seeding.ErrWALRemoved) {
		e.copyReason = seeding.ErrWALRemoved.Error()
	} else if err == nil {
		e.copyReason = ""
	}
	return err
}

// ServeCopy implements engine.CopySource.
func (e *Engine) ServeCopy(ctx context.Context, connection net.Conn, downstream *engine.Downstream, part engine.CopyPart, monitor engine.CopyMonitor) error {
	source := seeding.Source{DataDirectory: e.dataDirectory, Server: copiedServer{engine: e, isRemote: downstream.IsRemote}}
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
	progress, ancestors, err := s.engine.readProgressWithHistory(ctx)
	log := seeding.Log{Position: progress.Position, History: ancestors, IsStandby: progress.IsStandby}
	if err == nil {
		log.SegmentSize, err = s.readSegmentSize(ctx)
	}
	if err == nil && s.isRemote {
		err = s.engine.Downstreams.WaitForMajority(ctx, log.Position.LSN)
	}
	return log, err
}

func (s copiedServer) readSegmentSize(ctx context.Context) (size domain.LSN, err error) {
	err = s.engine.pool.QueryRow(ctx, "SELECT pg_size_bytes(current_setting('wal_segment_size'))").Scan(&size)
	return size, err
}

func (s copiedServer) WriteRecord(ctx context.Context) (domain.Position, error) {
	written, err := s.engine.commitMarker(ctx)
	return written.position, err
}

// RunCheckpoint begins a new segment first on a primary, because a copy needs all of the segment in
// which the checkpoint starts.
func (s copiedServer) RunCheckpoint(ctx context.Context) error {
	if _, err := s.engine.pool.Exec(ctx, "SELECT pg_switch_wal() WHERE NOT pg_is_in_recovery()"); err != nil {
		return err
	}
	return s.engine.RunCheckpoint(ctx)
}

// RunCheckpoint completes a checkpoint or a restartpoint. It uses its own connection, since that can
// take minutes.
func (e *Engine) RunCheckpoint(ctx context.Context) error {
	return e.withConnection(ctx, e.port, adminDatabase, func(connection *pgx.Conn) error {
		_, err := connection.Exec(ctx, "CHECKPOINT")
		return err
	})
}
