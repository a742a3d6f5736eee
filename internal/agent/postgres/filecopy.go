package postgres

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

// The record of CREATE DATABASE with STRATEGY FILE_COPY, or of ALTER DATABASE SET TABLESPACE, holds no data: each replay copies
// the template's directory as it is then. A primary completes a checkpoint before the template can change. A standby does not.

const databaseCheckInterval = time.Second

// lsnRange is the part of the log that a rewound or copied replica replays until it is consistent.
type lsnRange struct{ start, end domain.LSN }

// checkRestartable returns pgdata.ErrUnrepeatable if the next start, on timeline, would repeat such a record.
func (e *Engine) checkRestartable(timeline domain.Timeline) error {
	return e.checkRestartablePaced(timeline, func(uint64) error { return nil })
}

func (e *Engine) checkRestartablePaced(timeline domain.Timeline, pace func(readSize uint64) error) error {
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	if err != nil {
		return err
	}
	if checked := e.restartableRange.Load(); checked != nil && *checked == (lsnRange{control.RedoLSN, control.MinRecoveryLSN}) {
		return nil
	}
	// The replay of the statement's commit raises the minimum recovery point.
	return e.withLog(func(log pgdata.Log) error {
		return log.CheckRepeatablePaced(timeline, control.RedoLSN, control.MinRecoveryLSN, pace)
	})
}

// noteRestartable follows a copy, which has searched its WAL. No WAL would arrive during a second search.
func (e *Engine) noteRestartable() {
	if control, err := pgdata.ReadControlFile(e.DataDirectory); err == nil {
		e.restartableRange.Store(&lsnRange{control.RedoLSN, control.MinRecoveryLSN})
	}
}

// recordRewindRange reads the range from the files that pg_rewind has written.
func (e *Engine) recordRewindRange() error {
	var text string
	label, labelErr := os.ReadFile(filepath.Join(e.DataDirectory, "backup_label"))
	if errors.Is(labelErr, os.ErrNotExist) {
		// pg_rewind has changed nothing.
		e.rewindRange.Store(&lsnRange{})
		return nil
	}
	_, scanErr := fmt.Sscanf(string(label), "START WAL LOCATION: %s", &text)
	start, parseErr := domain.ParseLSN(text)
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	e.rewindRange.Store(&lsnRange{start, control.MinRecoveryLSN})
	return errors.Join(labelErr, scanErr, parseErr, err)
}

// finishRewind is called once the server, which recovers toward timeline, is consistent. Only then does it have all WAL of the
// range. If that cannot be repeated, the replica stays marked as unusable, and is copied next.
func (e *Engine) finishRewind(timeline domain.Timeline) error {
	replayed := e.rewindRange.Load()
	err := e.withLog(func(log pgdata.Log) error { return log.CheckRepeatable(timeline, replayed.start, replayed.end) })
	if err == nil {
		return e.finishRebuild()
	}
	if errors.Is(err, pgdata.ErrUnrepeatable) {
		slog.Warn("the rewound replica needs a copy", "resource", e.Resource.Name, "error", err)
		e.isRewound.Store(false)
		e.KillServer()
	}
	return err
}

// watchDatabases runs a restartpoint after a database was created or moved, so that a restart needs no copy. It ends only with ctx.
func (e *Engine) watchDatabases(ctx context.Context) error {
	var checkedLSN domain.LSN
	for clock.Sleep(ctx, clock.UntilTick(databaseCheckInterval)) == nil {
		control, err := pgdata.ReadControlFile(e.DataDirectory)
		if err != nil || control.MinRecoveryLSN <= checkedLSN {
			continue
		}
		replayedLSN, databases, err := e.listDatabases(ctx)
		if err == nil && e.databases != "" && databases != e.databases {
			err = e.runRestartpoint(ctx)
		}
		if err == nil {
			checkedLSN, e.databases = replayedLSN, databases
		}
	}
	return ctx.Err()
}

// watchInheritedFileCopy runs a checkpoint on a promoted server if watchDatabases has missed such a record, as it does that of a
// cancelled statement. The other replicas have missed it too, so none could win an election after a restart. It ends only with ctx.
func (e *Engine) watchInheritedFileCopy(ctx context.Context) error {
	for clock.Sleep(ctx, databaseCheckInterval) == nil {
		timeline, _, err := pgdata.ReadNewestHistory(e.WALDirectory)
		if err == nil {
			err = e.checkRestartablePaced(timeline, newReadPacer(ctx))
		}
		if !errors.Is(err, pgdata.ErrUnrepeatable) || e.runRestartpoint(ctx) == nil {
			break
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

// newReadPacer limits a reader of the log to a twentieth of the time, since the new primary is working off its backlog. A log that
// fits into the first burst is not delayed.
func newReadPacer(ctx context.Context) func(readSize uint64) error {
	const firstBurstSize, burstSize, idleFactor = 32 << 20, 1 << 20, 19
	nextSize, resumedAt := uint64(firstBurstSize), time.Time{}
	return func(readSize uint64) (err error) {
		if readSize >= nextSize {
			if !resumedAt.IsZero() {
				err = clock.Sleep(ctx, idleFactor*time.Since(resumedAt))
			}
			nextSize, resumedAt = readSize+burstSize, time.Now()
		}
		return err
	}
}

// listDatabases returns the databases with their tablespaces, as of replayedLSN or later.
func (e *Engine) listDatabases(ctx context.Context) (replayedLSN domain.LSN, databases string, err error) {
	err = e.queryWithoutWaiting(ctx, func(transaction pgx.Tx) error {
		const query = "SELECT (pg_last_wal_replay_lsn() - '0/0')::int8"
		if err := transaction.QueryRow(ctx, query).Scan(&replayedLSN); err != nil {
			return err
		}
		return transaction.QueryRow(ctx, "SELECT array_agg((oid, dattablespace) ORDER BY oid)::text FROM pg_database").Scan(&databases)
	})
	return replayedLSN, databases, err
}

// queryWithoutWaiting runs query with a minimal lock_timeout. A user's lock on the catalog must not cost a connection, since it blocks new ones too.
func (e *Engine) queryWithoutWaiting(ctx context.Context, query func(pgx.Tx) error) error {
	return pgx.BeginTxFunc(ctx, e.Pool, pgx.TxOptions{BeginQuery: "BEGIN; SET LOCAL lock_timeout = '1ms'"}, query)
}

func (e *Engine) runRestartpoint(ctx context.Context) error {
	connection, err := e.Connector.ConnectHome(ctx)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, "CHECKPOINT")
	return err
}
