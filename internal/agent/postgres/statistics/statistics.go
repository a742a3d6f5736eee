// Package statistics restores the row counters that drive autovacuum. PostgreSQL does not replicate them, so a
// promoted server would ignore every dead row that it has inherited. Only ANALYZE can set them. It runs
// as autovacuum would run it: with the configured statistics targets, throttled, and cancelled as soon as
// it blocks another session. See journal/autovacuum-counters.md.
package statistics

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// minTableSize bounds the dead rows, in bytes, that a table can keep unnoticed.
	minTableSize = 1 << 20
	// maxCostLimit allows about maxReadRate, or a tenth of that in pages that get hint bits and so cause WAL.
	maxCostLimit          = 200
	maxReadRate           = 80 << 20
	sessionSQL            = "SET vacuum_cost_delay = 10"
	conflictCheckInterval = 50 * time.Millisecond
)

var errYielded = errors.New("the restoration has yielded")

// Monitor queries the server from any database.
type Monitor interface {
	QueryRow(ctx context.Context, sql string, arguments ...any) pgx.Row
}

// Restoration restores the counters of one primary. The server's own timestamps record its progress.
type Restoration struct {
	Monitor Monitor
	// Connect opens a superuser's connection whose search_path is pg_catalog.
	Connect func(ctx context.Context, database string) (*pgx.Conn, error)
	// IsPaused reports whether the server must not write WAL in the background.
	IsPaused   func() bool
	PromotedAt time.Time
	Logger     *slog.Logger
	Budget     *budget.Budget

	// finished holds each table that has been tried, and each finished database with an empty table name.
	finished map[tableKey]bool
}

type tableKey struct{ database, name string }

// Advance analyzes tables, and starts no further one after duration. It does nothing while autovacuum is off.
func (r *Restoration) Advance(ctx context.Context, duration time.Duration) (isComplete bool, err error) {
	// A connection to a template would block CREATE DATABASE.
	const query = `SELECT current_setting('autovacuum')::bool AND current_setting('track_counts')::bool,
		array(SELECT datname::text FROM pg_database WHERE datallowconn AND NOT datistemplate AND datconnlimit <> -2 ORDER BY 1)`
	var isEnabled bool
	var databases []string
	if err := r.Monitor.QueryRow(ctx, query).Scan(&isEnabled, &databases); err != nil || !isEnabled || r.IsPaused() {
		return false, err
	}
	if r.finished == nil {
		r.finished = map[tableKey]bool{}
	}
	deadline := time.Now().Add(duration)
	for _, database := range databases {
		if r.finished[tableKey{database: database}] {
			continue
		}
		if err := r.restoreDatabase(ctx, database, deadline); errors.Is(err, errYielded) {
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("database %q: %w", database, err)
		}
		r.finished[tableKey{database: database}] = true
	}
	return true, nil
}

func (r *Restoration) restoreDatabase(ctx context.Context, database string, deadline time.Time) error {
	connection, err := r.Connect(ctx, database)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	// The end of workContext cancels the running statement and closes the connection.
	workContext, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel(nil)
	watcher.Go(func() { cancel(r.waitForConflict(ctx, workContext, database, connection.PgConn().PID())) })
	err = r.analyzeTables(workContext, connection, database, deadline)
	return cmp.Or(context.Cause(workContext), err)
}

// waitForConflict returns errYielded once the backend pid delays another session. CREATE INDEX CONCURRENTLY waits for its snapshot. DROP DATABASE and
// its like lock the database, and then wait for its sessions to end.
func (r *Restoration) waitForConflict(ctx, workContext context.Context, database string, pid uint32) error {
	const query = `SELECT EXISTS (SELECT FROM pg_locks WHERE CASE WHEN NOT granted THEN locktype IN ('relation', 'virtualxid') AND $1::int = ANY (pg_blocking_pids(pid))
		ELSE classid = 'pg_database'::regclass AND mode IN ('ShareLock', 'AccessExclusiveLock') AND objid = (SELECT oid FROM pg_database WHERE datname = $2) END)`
	for clock.Sleep(workContext, conflictCheckInterval) == nil {
		r.Budget.ChargeBytes(int(r.getReadRate() * conflictCheckInterval.Seconds()))
		var isBlocking bool
		if err := r.Monitor.QueryRow(ctx, query, pid, database).Scan(&isBlocking); err != nil {
			return err
		}
		if isBlocking || r.IsPaused() {
			return errYielded
		}
	}
	return nil
}

func (r *Restoration) analyzeTables(ctx context.Context, connection *pgx.Conn, database string, deadline time.Time) error {
	// The size comes from the file, since pg_relation_size would wait for locks. Busy tables go first.
	const query = `SELECT relid::regclass::text FROM pg_stat_all_tables JOIN pg_class ON oid = relid, pg_stat_file(pg_relation_filepath(relid), true)
		WHERE relkind IN ('r', 'm') AND relpersistence = 'p' AND size >= $1
			AND coalesce(greatest(last_analyze, last_autoanalyze) < $2, true)
			AND coalesce((SELECT option_value::bool FROM pg_options_to_table(reloptions) WHERE option_name = 'autovacuum_enabled'), true)
		ORDER BY n_mod_since_analyze DESC, size`
	if _, err := connection.Exec(ctx, sessionSQL); err != nil {
		return err
	}
	rows, _ := connection.Query(ctx, query, minTableSize, r.PromotedAt)
	names, err := pgx.CollectRows(rows, pgx.RowTo[string])
	for index, name := range slices.DeleteFunc(names, func(name string) bool { return r.finished[tableKey{database, name}] }) {
		if index > 0 && time.Now().After(deadline) {
			return errYielded
		}
		if err := r.analyzeTable(ctx, connection, tableKey{database, name}); err != nil {
			return err
		}
	}
	return err
}

// analyzeTable skips a table that is locked against ANALYZE. Waiting would cancel an autovacuum, which sets the counters itself.
func (r *Restoration) analyzeTable(ctx context.Context, connection *pgx.Conn, table tableKey) error {
	costLimit := int(maxCostLimit * r.getReadRate() / maxReadRate)
	if _, err := connection.Exec(ctx, fmt.Sprint("SET vacuum_cost_limit = ", costLimit)); err != nil {
		return err
	}
	_, err := connection.Exec(ctx, "ANALYZE (SKIP_LOCKED) "+table.name)
	if refusal, isRefusal := errors.AsType[*pgconn.PgError](err); isRefusal && !connection.IsClosed() {
		// The message can quote a row.
		r.Logger.Warn("ANALYZE has failed, so autovacuum does not know the table's dead rows",
			"database", table.database, "table", table.name, "sqlstate", refusal.Code)
	} else if err != nil {
		return err
	}
	r.finished[table] = true
	return nil
}

// getReadRate leaves half of the budget to more urgent work.
func (r *Restoration) getReadRate() float64 { return min(r.Budget.GetByteRate()/2, maxReadRate) }
