package subscriptions

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
)

const (
	// TriggerName is that of the event trigger in each database, and of its function in pg_catalog.
	TriggerName = "siteshift_subscription_guard"
	// BlockedPrefix makes a subscription's synchronous_commit invalid. Its workers then fail before they connect to the
	// publisher, and before disable_on_error applies. Statements such as REFRESH PUBLICATION do not read that option.
	BlockedPrefix = "waiting for the relay of siteshift: "

	// triggerCheckInterval can be long, since only a superuser's DROP EXTENSION plpgsql removes a trigger.
	triggerCheckInterval = 30 * time.Second
	triggerRetryInterval = 5 * time.Second
	// openedDatabasePrefix begins the name of a replication origin that exists while the agent allows connections to a database.
	openedDatabasePrefix = "siteshift_opened_database_"
	closeDatabaseTimeout = 10 * time.Second
)

// A row in the shared pg_shdepend shows which databases have the trigger. CREATE DATABASE copies it, and the trigger's
// removal deletes it. PostgreSQL itself records no dependency on the bootstrap superuser.
const listDatabasesSQL = `SELECT oid, datname::text, datallowconn FROM pg_database d WHERE datconnlimit <> -2 AND NOT pg_is_in_recovery()
	AND $1 = EXISTS (SELECT FROM pg_shdepend WHERE dbid = d.oid AND classid = 'pg_event_trigger'::regclass AND refobjid::int8 = 10) ORDER BY oid`

// The user's event triggers could reject the agent's DDL, or record it. No other transaction sees them renamed.
const (
	suspendTriggersSQL = `UPDATE pg_event_trigger SET evtevent = '-' || evtevent;`
	resumeTriggersSQL  = `UPDATE pg_event_trigger SET evtevent = ltrim(evtevent, '-') WHERE starts_with(evtevent, '-');`
	triggerFunction    = `pg_catalog.` + TriggerName + `()`
)

// pg_dump omits the members of a built-in extension. The trigger does nothing on a server without the agent's
// primary_conninfo, such as a restored backup.
const createTriggerSQL = `CREATE OR REPLACE FUNCTION ` + triggerFunction + ` RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$BEGIN
	UPDATE pg_subscription SET subsynccommit = '` + BlockedPrefix + `' || subsynccommit
	WHERE oid IN (SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_subscription'::regclass)
		AND (tg_tag = 'CREATE SUBSCRIPTION' OR subconninfo !~ '` + validSuffixPattern + `')
		AND NOT starts_with(subsynccommit, '` + BlockedPrefix + `')
		AND current_setting('primary_conninfo') ~ ' port=1 .* dbname=''replication'' ';
END$$;
CREATE EVENT TRIGGER ` + TriggerName + ` ON ddl_command_end WHEN TAG IN ('CREATE SUBSCRIPTION', 'ALTER SUBSCRIPTION') EXECUTE FUNCTION ` + triggerFunction + `;
ALTER EVENT TRIGGER ` + TriggerName + ` ENABLE ALWAYS;
COMMENT ON EVENT TRIGGER ` + TriggerName + ` IS 'Delays a subscription until the siteshift agent relays it. Removed by siteshift detach.';
ALTER EXTENSION plpgsql ADD FUNCTION ` + triggerFunction + `;
ALTER EXTENSION plpgsql ADD EVENT TRIGGER ` + TriggerName + `;
INSERT INTO pg_shdepend SELECT d.oid, t.tableoid, t.oid, 0, 'pg_authid'::regclass, 10, 'a' FROM pg_database d, pg_event_trigger t
	WHERE datname = current_database() AND evtname = '` + TriggerName + `';`

const dropTriggerSQL = `DELETE FROM pg_depend WHERE deptype = 'e' AND (classid, objid) IN (
	SELECT tableoid, oid FROM pg_event_trigger WHERE evtname = '` + TriggerName + `' UNION SELECT 'pg_proc'::regclass, to_regprocedure('` + triggerFunction + `'));
DROP FUNCTION IF EXISTS ` + triggerFunction + ` CASCADE;`

const createLanguageSQL = `CREATE EXTENSION plpgsql; REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC;`

// closeDatabasesSQL also undoes the work of an agent that has crashed.
const closeDatabasesSQL = `WITH opened AS (SELECT roname, pg_replication_origin_drop(roname) FROM pg_replication_origin WHERE starts_with(roname, $1))
	SELECT quote_ident(datname) FROM opened LEFT JOIN pg_database ON roname = $1 || oid`

type database struct {
	ID                uint32
	Name              string
	AllowsConnections bool
}

// InstallTriggers gives each database of a primary the event trigger. That includes the templates, so every later database inherits it.
func (r *Relay) InstallTriggers(ctx context.Context) error {
	return r.changeDatabases(ctx, false, func(transaction pgx.Tx) error {
		statements := dropTriggerSQL + createTriggerSQL
		if err := transaction.QueryRow(ctx, "SELECT FROM pg_extension WHERE extname = 'plpgsql'").Scan(); errors.Is(err, pgx.ErrNoRows) {
			statements = createLanguageSQL + statements
		}
		_, err := transaction.Exec(ctx, suspendTriggersSQL+statements+resumeTriggersSQL)
		return err
	})
}

// RemoveTriggers undoes InstallTriggers.
func (r *Relay) RemoveTriggers(ctx context.Context) error {
	return r.changeDatabases(ctx, true, func(transaction pgx.Tx) error {
		_, err := transaction.Exec(ctx, suspendTriggersSQL+dropTriggerSQL+resumeTriggersSQL)
		return err
	})
}

// CheckTriggers is InstallTriggers for a frequent caller.
func (r *Relay) CheckTriggers(ctx context.Context) error {
	if next := r.nextTriggerCheck.Load(); next != nil && time.Now().Before(*next) {
		return nil
	}
	err, interval := r.InstallTriggers(ctx), triggerCheckInterval
	if err != nil {
		interval = triggerRetryInterval
	}
	r.nextTriggerCheck.Store(new(time.Now().Add(interval)))
	return err
}

// changeDatabases runs change in each database of a primary that has the trigger, or in each that lacks it.
func (r *Relay) changeDatabases(ctx context.Context, hasTrigger bool, change func(pgx.Tx) error) error {
	r.triggerMutex.Lock()
	defer r.triggerMutex.Unlock()
	if err := r.closeOpenedDatabases(ctx); err != nil {
		return err
	}
	rows, _ := r.Pool.Query(ctx, listDatabasesSQL, hasTrigger)
	databases, err := pgx.CollectRows(rows, pgx.RowToStructByPos[database])
	for _, found := range databases {
		connection, databaseErr := r.connectToAnyDatabase(ctx, found)
		if databaseErr == nil {
			databaseErr = errors.Join(pgx.BeginFunc(ctx, connection, change), connection.Close(ctx))
		}
		if databaseErr != nil {
			err = errors.Join(err, fmt.Errorf("event trigger %s of database %q: %w", TriggerName, found.Name, databaseErr))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return err
}

// connectToAnyDatabase allows connections to a database such as template0 for the duration of one login.
func (r *Relay) connectToAnyDatabase(ctx context.Context, target database) (*pgx.Conn, error) {
	if target.AllowsConnections {
		return r.ConnectDatabase(ctx, target.Name)
	}
	var connection *pgx.Conn
	_, err := r.Pool.Exec(ctx, fmt.Sprintf("SELECT pg_replication_origin_create('%s%d'); ALTER DATABASE %s ALLOW_CONNECTIONS true",
		openedDatabasePrefix, target.ID, pgx.Identifier{target.Name}.Sanitize()))
	if err == nil {
		connection, err = r.ConnectDatabase(ctx, target.Name)
	}
	closeContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeDatabaseTimeout)
	defer cancel()
	if err = errors.Join(err, r.closeOpenedDatabases(closeContext)); err != nil && connection != nil {
		return nil, errors.Join(err, connection.Close(closeContext))
	}
	return connection, err
}

func (r *Relay) closeOpenedDatabases(ctx context.Context) error {
	return pgx.BeginFunc(ctx, r.Pool, func(transaction pgx.Tx) error {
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
