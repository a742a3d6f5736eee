package verification

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
)

const (
	guardLockTimeout  = 900 * time.Millisecond
	guardPollInterval = 5 * time.Millisecond
)

var (
	errDefinitionLocked = errors.New("another session changes or analyzes it")
	errUntrustedCode    = errors.New("make a superuser its owner")
)

// untrustedObjectQuery names an object in the expressions of a relation's indexes or statistics that no superuser owns.
const untrustedObjectQuery = `SELECT coalesce(min(pg_describe_object(refclassid, refobjid, 0)), '') FROM pg_depend JOIN pg_roles r ON r.oid = CASE refclassid
		WHEN 'pg_proc'::regclass THEN (SELECT proowner FROM pg_proc WHERE oid = refobjid)
		WHEN 'pg_operator'::regclass THEN (SELECT oprowner FROM pg_operator WHERE oid = refobjid)
		WHEN 'pg_type'::regclass THEN (SELECT typowner FROM pg_type t WHERE oid = refobjid
			AND NOT EXISTS (SELECT FROM pg_type e WHERE e.oid IN (t.oid, t.typelem) AND typtype = 'e')) END
	WHERE NOT rolsuper AND (classid, objid) IN (
		SELECT 'pg_class'::regclass::oid, indexrelid FROM pg_index WHERE indrelid = $1::int8::oid AND (indexprs IS NOT NULL OR indpred IS NOT NULL)
		UNION ALL SELECT tableoid, oid FROM pg_statistic_ext WHERE stxrelid = $1::int8::oid)`

// guard is a second connection to the primary. Its transaction holds the locks under which the superuser runs no user's code, and never commits.
type guard struct {
	connection *pgx.Conn
	// mutex serializes the calls of release.
	mutex sync.Mutex
	// endLockRequest, if set, returns once the connection is free.
	endLockRequest func()
	// hasPendingQuery is set while a standby can still plan a query that relies on the locks. A replay fence must then precede release.
	hasPendingQuery atomic.Bool
}

func (g *guard) beginTransaction(ctx context.Context) error {
	// The replica role keeps event triggers from running. Autovacuum is cancelled only after deadlock_timeout.
	const begin = "BEGIN ISOLATION LEVEL READ COMMITTED READ WRITE; SET LOCAL session_replication_role = replica; " +
		"SET LOCAL lock_timeout = 900; SET LOCAL deadlock_timeout = '1d'"
	if g.connection.PgConn().TxStatus() != 'I' {
		return nil
	}
	_, err := g.connection.Exec(ctx, begin)
	return err
}

// requestLock asks for the lock that excludes new indexes and statistics of t, and returns a channel for the result.
func (g *guard) requestLock(ctx context.Context, t table) <-chan error {
	kind := "TABLE"
	if t.IsView {
		kind = "MATERIALIZED VIEW"
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	results := make(chan error, 1)
	var request sync.WaitGroup
	request.Go(func() {
		// LOCK would reject a materialized view.
		results <- g.connection.PgConn().Exec(ctx, fmt.Sprintf("SET LOCAL lock_timeout = 0; COMMENT ON %s %s IS NULL", kind, t.Name)).Close()
	})
	g.endLockRequest = func() { cancel(); request.Wait() }
	return results
}

func (g *guard) release(ctx context.Context) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.hasPendingQuery.Store(false)
	if g.endLockRequest != nil {
		g.endLockRequest()
		g.endLockRequest = nil
	}
	if g.connection == nil || g.connection.PgConn().TxStatus() == 'I' {
		return nil
	}
	_, err := g.connection.Exec(ctx, "ROLLBACK")
	if err != nil {
		_ = g.connection.Close(ctx)
	}
	return err
}

// openGuard connects the guard if necessary, and begins its transaction.
func (d *databaseComparison) openGuard(ctx context.Context) error {
	if d.guard.connection == nil {
		connection, err := d.Primary.connect(ctx, d.name)
		if err != nil {
			return err
		}
		d.guard.connection = connection
		d.guardPID.Store(connection.PgConn().PID())
	}
	return d.guard.beginTransaction(ctx)
}

// freezeDefinition returns nil if the superuser may plan a query of t until the guard is released. The planner evaluates the
// constant parts of a relation's index and statistics expressions. No other use of the guard may follow.
func (d *databaseComparison) freezeDefinition(ctx context.Context, t table) error {
	if err := d.openGuard(ctx); err != nil {
		return err
	}
	if name, err := adminpool.LockRelationName(ctx, d.guard.connection, t.OID); err != nil {
		return err
	} else if name != t.Name {
		return errReplaced
	}
	if err := d.waitForGuardLock(ctx, t, d.guard.requestLock(ctx, t)); err != nil {
		return err
	}
	var object string
	if err := d.queryMonitor(ctx, &object, untrustedObjectQuery, t.OID); err != nil || object == "" {
		return err
	}
	return fmt.Errorf("a query would run code of %s, which an index or statistics use, as the superuser; %w", object, errUntrustedCode)
}

// waitForGuardLock returns nil once the guard has its lock, or waits only for a vacuum of t, which can take days. PostgreSQL
// grants the lock in order, so no other session gets it first. An ANALYZE does not count, since it can run a user's function.
func (d *databaseComparison) waitForGuardLock(ctx context.Context, t table, results <-chan error) error {
	const vacuumQuery = `SELECT $1::int[] <@ ARRAY(SELECT pid FROM pg_stat_progress_vacuum v, pg_class c
		WHERE c.oid = $2::int8::oid AND v.relid IN (c.oid, c.reltoastrelid) AND datname = current_database())`
	for deadline := time.Now().Add(guardLockTimeout); ; {
		select {
		case err := <-results:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(guardPollInterval):
		}
		// The second query shows that a blocker has ended any earlier transaction.
		var blockers string
		var isVacuum bool
		if err := d.queryMonitor(ctx, &blockers, "SELECT pg_blocking_pids($1::int)::text", d.guardPID.Load()); err != nil {
			return err
		} else if blockers == "{}" {
			continue
		}
		if err := d.queryMonitor(ctx, &isVacuum, vacuumQuery, blockers, t.OID); err != nil || isVacuum {
			return err
		}
		if time.Now().After(deadline) {
			return errDefinitionLocked
		}
	}
}
