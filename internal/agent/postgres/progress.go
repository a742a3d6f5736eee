package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// isRefusalDuringReplay reports whether err comes from a standby that replays WAL and accepts no connection. It
// is not consistent yet, or its checkpoint lists a transaction with over 64 subtransactions, which may stay
// open for hours. The refusals before the replay and during a shutdown have the same SQLSTATE, and no detail.
func isRefusalDuringReplay(err error) bool {
	const cannotConnectNow = "57P03"
	refusal, isRefusal := errors.AsType[*pgconn.PgError](err)
	return isRefusal && refusal.Code == cannotConnectNow && refusal.Detail != ""
}

// findReportedReplay returns the LSN that the WAL receiver has reported as replayed, if the data is consistent there.
func (e *Engine) findReportedReplay() (lsn domain.LSN, isConsistent bool) {
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	lsn = domain.LSN(e.streams.ReplayLSN.Load())
	return lsn, err == nil && control.MinRecoveryLSN != 0 && lsn >= control.MinRecoveryLSN
}

// IsReplaySuspended implements engine.ReplayMonitor.
func (e *Engine) IsReplaySuspended(replayedLSN domain.LSN) bool {
	return domain.LSN(e.streams.VerifiedLSN.Load()) > replayedLSN && e.IsStartupProcessStopped()
}

// ReadProgress implements engine.Engine.
func (e *Engine) ReadProgress(ctx context.Context) (engine.Progress, error) {
	e.Connector.Poll()
	progress, _, err := e.readProgressWithHistory(ctx)
	e.Connector.AvoidTemplates(ctx, progress.IsStandby)
	return progress, err
}

func (e *Engine) readProgressWithHistory(ctx context.Context) (progress engine.Progress, ancestors pgdata.History, err error) {
	const query = `SELECT standby, (CASE WHEN standby THEN pg_last_wal_replay_lsn() ELSE pg_current_wal_flush_lsn() END - '0/0')::int8
		FROM pg_is_in_recovery() AS standby`
	var lsn domain.LSN
	err = e.Pool.QueryRow(ctx, query).Scan(&progress.IsStandby, &lsn)
	if isRefusalDuringReplay(err) {
		lsn, progress.RefusesConnections = e.findReportedReplay()
		progress.IsStandby = progress.RefusesConnections
		progress.RefusalReason = "the standby accepts no connection until a transaction with over 64 subtransactions has ended"
	}
	if err != nil && !progress.RefusesConnections {
		return progress, nil, err
	}
	e.failedStartCount.Store(0)
	e.isCopyUntested.Store(false)
	timeline, ancestors, err := e.histories.ReadNewestHistory(e.WALDirectory, e.Process.GetPID())
	if err == nil && e.isRewound.Load() {
		err = e.finishRewind(timeline)
	}
	progress.Position = ancestors.FindPosition(timeline, lsn)
	e.Downstreams.AdvanceTimeline(progress.Position.Timeline)
	if flushed := e.streams.GetFlushedPosition(); progress.IsStandby && flushed.LSN > lsn && domain.LSN(e.streams.VerifiedLSN.Load()) <= lsn {
		progress.PartialLSN = flushed.LSN
	}
	progress.MajorityLSN = e.Downstreams.GetMajorityLSN()
	return progress, ancestors, err
}

// Describe implements engine.Engine.
func (e *Engine) Describe(ctx context.Context) (engine.Description, error) {
	if e.getSealMethod() == sealedByPause {
		return engine.Description{}, errors.New("it is sealed")
	}
	progress, ancestors, err := e.readProgressWithHistory(ctx)
	if err != nil {
		return engine.Description{}, err
	}
	control, controlErr := pgdata.ReadControlFile(e.DataDirectory)
	tablespaces, err := e.readTablespaces()
	description := engine.Description{SystemID: control.SystemID, History: ancestors, Position: progress.Position, Tablespaces: tablespaces}
	description.LinkedTablespaces = tablespaces.ListLinked(e.DataDirectory)
	return description, errors.Join(controlErr, err, e.checkTimeline())
}
