// Package eventtrigger installs the agent's event triggers in every database of a primary. That includes the templates, so each later
// database inherits them. A trigger and its function are members of the built-in extension plpgsql, which pg_dump omits.
package eventtrigger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// NamePrefix begins the name of each trigger, and of its function in pg_catalog.
	NamePrefix = "siteshift_"

	// checkInterval can be long, since only a superuser's DROP EXTENSION plpgsql removes a trigger.
	checkInterval = 30 * time.Second
	retryInterval = 5 * time.Second
	// openedDatabasePrefix begins the name of a replication origin that exists while the agent allows connections to a database.
	openedDatabasePrefix = "siteshift_opened_database_"
	closeDatabaseTimeout = 10 * time.Second
)

// A row in the shared pg_shdepend shows which databases have a trigger. CREATE DATABASE copies it, and the trigger's
// removal deletes it. PostgreSQL itself records no dependency on the bootstrap superuser.
const listDatabasesSQL = `SELECT oid, datname::text, datallowconn FROM pg_database d WHERE datconnlimit <> -2 AND NOT pg_is_in_recovery()
	AND $1 = EXISTS (SELECT FROM pg_shdepend WHERE dbid = d.oid AND classid = 'pg_event_trigger'::regclass AND objsubid = $2 AND refobjid::int8 = 10) ORDER BY oid`

// The user's event triggers could reject the agent's DDL, or record it. No other transaction sees them renamed.
const (
	suspendTriggersSQL = `UPDATE pg_event_trigger SET evtevent = '-' || evtevent;`
	resumeTriggersSQL  = `UPDATE pg_event_trigger SET evtevent = ltrim(evtevent, '-') WHERE starts_with(evtevent, '-');`
)

// createSQL takes the Name, ID, Filter and Statement of a Trigger, and Installer.Condition.
const createSQL = `CREATE FUNCTION pg_catalog.%[1]s() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
	SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on SET jit = off AS $$BEGIN IF %[5]s THEN %[4]s; END IF; END$$;
CREATE EVENT TRIGGER %[1]s ON ddl_command_end %[3]s EXECUTE FUNCTION pg_catalog.%[1]s();
ALTER EVENT TRIGGER %[1]s ENABLE ALWAYS;
COMMENT ON EVENT TRIGGER %[1]s IS 'Required by the siteshift agent, and removed by siteshift detach.';
ALTER EXTENSION plpgsql ADD FUNCTION pg_catalog.%[1]s();
ALTER EXTENSION plpgsql ADD EVENT TRIGGER %[1]s;
INSERT INTO pg_shdepend SELECT d.oid, t.tableoid, t.oid, %[2]d, 'pg_authid'::regclass, 10, 'a' FROM pg_database d, pg_event_trigger t
	WHERE datname = current_database() AND evtname = '%[1]s';`

// dropSQL takes the Name and Cleanup of a Trigger.
const dropSQL = `DELETE FROM pg_depend WHERE deptype = 'e' AND (classid, objid) IN (
	SELECT tableoid, oid FROM pg_event_trigger WHERE evtname = '%[1]s' UNION SELECT 'pg_proc'::regclass, to_regprocedure('pg_catalog.%[1]s()'));
DROP FUNCTION IF EXISTS pg_catalog.%[1]s() CASCADE; %[2]s;`

const createLanguageSQL = `CREATE EXTENSION plpgsql; REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC;`

// closeDatabasesSQL also undoes the work of an agent that has crashed.
const closeDatabasesSQL = `WITH opened AS (SELECT roname, pg_replication_origin_drop(roname) FROM pg_replication_origin WHERE starts_with(roname, $1) AND NOT pg_is_in_recovery())
	SELECT quote_ident(datname) FROM opened LEFT JOIN pg_database ON roname = $1 || oid`

// Trigger runs as a superuser at the end of a DDL command.
type Trigger struct {
	// ID is stored, and distinguishes the triggers in pg_shdepend.
	ID   int
	Name string
	// Filter is a WHEN clause, or empty.
	Filter string
	// Statement is in PL/pgSQL. Cleanup, which may be empty, removes the rows that it has stored.
	Statement, Cleanup string
}

func (t Trigger) formatDrop() string { return fmt.Sprintf(dropSQL, t.Name, t.Cleanup) }

// Installer serves one server, and does nothing on a standby. It is safe for concurrent use.
type Installer struct {
	Pool *pgxpool.Pool
	// ConnectDatabase opens a superuser's connection.
	ConnectDatabase func(ctx context.Context, database string) (*pgx.Conn, error)
	// Condition is an SQL expression that is false where the triggers must do nothing, such as on a restored backup. Empty means true.
	Condition string

	mutex     sync.Mutex
	nextCheck atomic.Pointer[time.Time]
}

type database struct {
	ID                uint32
	Name              string
	AllowsConnections bool
}

// InstallTriggers adds each of triggers to the databases that lack it.
func (i *Installer) InstallTriggers(ctx context.Context, triggers ...Trigger) error {
	return i.changeDatabases(ctx, triggers, false, func(transaction pgx.Tx, trigger Trigger) (statements string) {
		if errors.Is(transaction.QueryRow(ctx, "SELECT FROM pg_extension WHERE extname = 'plpgsql'").Scan(), pgx.ErrNoRows) {
			statements = createLanguageSQL
		}
		return statements + trigger.formatDrop() + fmt.Sprintf(createSQL, trigger.Name, trigger.ID, trigger.Filter, trigger.Statement, cmp.Or(i.Condition, "true"))
	})
}

// RemoveTriggers undoes InstallTriggers.
func (i *Installer) RemoveTriggers(ctx context.Context, triggers ...Trigger) error {
	return i.changeDatabases(ctx, triggers, true, func(_ pgx.Tx, trigger Trigger) string { return trigger.formatDrop() })
}

// CheckTriggers is InstallTriggers for a frequent caller.
func (i *Installer) CheckTriggers(ctx context.Context, listTriggers func() []Trigger) error {
	if next := i.nextCheck.Load(); next != nil && time.Now().Before(*next) {
		return nil
	}
	err, interval := i.InstallTriggers(ctx, listTriggers()...), checkInterval
	if err != nil {
		interval = retryInterval
	}
	i.nextCheck.Store(new(time.Now().Add(interval)))
	return err
}

// changeDatabases runs the result of buildSQL in each database that has a trigger, or in each that lacks it.
func (i *Installer) changeDatabases(ctx context.Context, triggers []Trigger, hasTrigger bool, buildSQL func(pgx.Tx, Trigger) string) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	failures := i.closeOpenedDatabases(ctx)
	for _, trigger := range triggers {
		rows, _ := i.Pool.Query(ctx, listDatabasesSQL, hasTrigger, trigger.ID)
		databases, err := pgx.CollectRows(rows, pgx.RowToStructByPos[database])
		failures = errors.Join(failures, err)
		for _, found := range databases {
			if err := i.changeDatabase(ctx, found, func(transaction pgx.Tx) error {
				_, err := transaction.Exec(ctx, suspendTriggersSQL+buildSQL(transaction, trigger)+resumeTriggersSQL)
				return err
			}); err != nil {
				failures = errors.Join(failures, fmt.Errorf("event trigger %s of database %q: %w", trigger.Name, found.Name, err))
			}
			if ctx.Err() != nil {
				return errors.Join(failures, ctx.Err())
			}
		}
	}
	return failures
}

func (i *Installer) changeDatabase(ctx context.Context, target database, change func(pgx.Tx) error) error {
	connection, err := i.connectToAnyDatabase(ctx, target)
	if err != nil {
		return err
	}
	return errors.Join(pgx.BeginFunc(ctx, connection, change), connection.Close(ctx))
}

// connectToAnyDatabase allows connections to a database such as template0 for the duration of one login.
func (i *Installer) connectToAnyDatabase(ctx context.Context, target database) (*pgx.Conn, error) {
	if target.AllowsConnections {
		return i.ConnectDatabase(ctx, target.Name)
	}
	var connection *pgx.Conn
	_, err := i.Pool.Exec(ctx, fmt.Sprintf("SELECT pg_replication_origin_create('%s%d'); ALTER DATABASE %s ALLOW_CONNECTIONS true",
		openedDatabasePrefix, target.ID, pgx.Identifier{target.Name}.Sanitize()))
	if err == nil {
		connection, err = i.ConnectDatabase(ctx, target.Name)
	}
	closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeDatabaseTimeout)
	defer cancel()
	if err = errors.Join(err, i.closeOpenedDatabases(closeContext)); err != nil && connection != nil {
		return nil, errors.Join(err, connection.Close(closeContext))
	}
	return connection, err
}

func (i *Installer) closeOpenedDatabases(ctx context.Context) error {
	return pgx.BeginFunc(ctx, i.Pool, func(transaction pgx.Tx) error {
		rows, _ := transaction.Query(ctx, closeDatabasesSQL, openedDatabasePrefix)
		names, err := pgx.CollectRows(rows, pgx.RowTo[*string])
		for _, name := range names {
			if name != nil && err == nil {
				_, err = transaction.Exec(ctx, "ALTER DATABASE "+*name+" ALLOW_CONNECTIONS false")
			}
		}
		return err
	})
}
