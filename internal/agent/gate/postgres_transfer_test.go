package gate_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func requireSQLState(t testing.TB, err error, expected string) {
	t.Helper()
	var serverError *pgconn.PgError
	require.ErrorAs(t, err, &serverError)
	require.Equal(t, expected, serverError.Code, serverError.Message)
}

func TestPostgresStateSurvivesHandoffs(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startPostgresFixture(t, server).connectDirectly(`CREATE ROLE reader; CREATE ROLE auditor IN ROLE reader;
		CREATE SCHEMA sales; CREATE TABLE sales.items AS SELECT 7 AS id; CREATE TABLE log (id int);
		CREATE FUNCTION enter_tenant() RETURNS void LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.hidden', 'h', false); END $$;
		CREATE EXTENSION dblink; CREATE EXTENSION pg_trgm; CREATE SEQUENCE ids;
		CREATE FUNCTION set_any(name text) RETURNS text LANGUAGE sql AS $$ SELECT set_config(name, '1', false) $$;
		CREATE FUNCTION set_for_transaction(text) RETURNS text LANGUAGE sql AS $$ SELECT set_config($1, '1', true) $$;
		CREATE FUNCTION set_quoted() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET "app"."quoted" = %L', 5); END $$`)
	for _, test := range []struct{ name, setup, query, expected string }{
		{"startup parameter after RESET", "SET application_name = other; RESET application_name", "SHOW application_name", "client"},
		{"setting with a unit", "SET work_mem = '7MB'", "SHOW work_mem", "7MB"},
		{"setting with quotes", `SET application_name = 'a''b"; c'`, "SHOW application_name", `a'b"; c`},
		{"setting that was rolled back", "BEGIN; SET work_mem = '7MB'; ROLLBACK", "SHOW work_mem", "4MB"},
		{"transaction default", "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL SERIALIZABLE, READ ONLY", "SHOW transaction_isolation", "serializable"},
		{"transaction mode that has ended", "BEGIN ISOLATION LEVEL SERIALIZABLE; COMMIT", "SHOW transaction_isolation", "read committed"},
		{"custom setting", `SET /* c */ SESSION "app".tenant TO 42`, "SHOW app.tenant", "42"},
		{"custom setting by set_config", "SELECT pg_catalog.set_config('app.user_id', 'é', false)", "SHOW app.user_id", "é"},
		{"custom setting in a DO block", "DO 'BEGIN PERFORM set_config(''app.block'', ''b'', false); END'", "SHOW app.block", "b"},
		{"custom setting in a function", "SELECT enter_tenant()", "SHOW app.hidden", "h"},
		{"custom setting after a long statement", "SELECT length('" + strings.Repeat("x", 3<<20) + "'); SET app.late = 1", "SHOW app.late", "1"},
		{"long data that resembles code", "SELECT length('" + strings.Repeat("x", 3<<20) + " setseed(1)')", "SELECT 'kept'", "kept"},
		{"custom setting after a string that ends in a backslash", `SELECT 'C:\', 'setseed(1)'; SET app.user$id = 7`, "SHOW app.user$id", "7"},
		{"transaction-local computed name", "SELECT set_config('app.' || 'x', (1)::text, true)", "SELECT 'kept'", "kept"},
		{"transaction-local computed name in a function", "SELECT set_for_transaction('app.x')", "SELECT 'kept'", "kept"},
		{"custom setting in a dynamic statement", "SELECT set_quoted()", "SHOW app.quoted", "5"},
		{"custom setting in concatenated literals", "DO $$ BEGIN EXECUTE 'SET app.' || 'x = 1'; END $$", "SHOW app.x", "1"},
		{"setting of a module that is not loaded again", "SELECT set_limit(0.5)", "SHOW pg_trgm.similarity_threshold", "0.5"},
		{"LOAD", "LOAD 'auto_explain'; SET auto_explain.log_min_duration = 7000", "SHOW auto_explain.log_min_duration", "7s"},
		{"LOAD with a computed name", "DO $$ BEGIN EXECUTE 'LO' || 'AD ' || quote_literal('auto_explain'); END $$", "SHOW auto_explain.log_analyze", "off"},
		{
			"value in a client encoding", "SET client_encoding = LATIN1; SELECT set_config('app.city', 'K' || chr(246), false)",
			"SELECT ascii(substr(current_setting('app.city'), 2))::text", "246",
		},
		{"role after a privileged setting", "SET log_statement = ddl; SET ROLE reader", "SELECT current_user || current_setting('log_statement')", "readerddl"},
		{"session authorization", "SET SESSION AUTHORIZATION auditor; SET ROLE reader", "SELECT session_user || ' ' || current_user", "auditor reader"},
		{"PREPARE under a search path", "SET search_path = sales; PREPARE item(int) AS SELECT (id + $1)::text FROM items", "EXECUTE item(1)", "8"},
		{"PREPARE among statements that must not run again", `INSERT INTO log VALUES (1); ` +
			`PREPARE "A;b" AS SELECT count(*) || $$;$$ FROM log; INSERT INTO log VALUES (2)`, `EXECUTE "A;b"`, "2;"},
		{"released unmovable state", "CREATE TEMP TABLE t (); LISTEN c; SELECT pg_advisory_lock(9); " +
			"DROP TABLE t; UNLISTEN c; SELECT pg_advisory_unlock(9)", "SELECT 'kept'", "kept"},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			prepared := f.connectAndPrepare(test.setup)
			f.handOff()
			require.Equal(t, test.expected, f.queryText(prepared, test.query), "a change after the preparation")
			f.connectDirectly("TRUNCATE log")
			connection := f.connect(test.setup)
			for range 2 {
				previousPID := f.queryText(connection, "SELECT pg_backend_pid()::text")
				f.handOff()
				require.Equal(t, test.expected, f.queryText(connection, test.query))
				require.NotEqual(t, previousPID, f.queryText(connection, "SELECT pg_backend_pid()::text"))
			}
		})
	}

	t.Run("custom setting named by a parameter", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect()
		for _, name := range []string{"app.first", "app.second"} {
			f.queryText(connection, "SELECT set_config($1, $2, false)", name, "value")
			f.handOff()
			require.Equal(t, "value", f.queryText(connection, "SHOW "+name))
		}
	})

	t.Run("defaults that have changed since the login", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		f.connectDirectly("CREATE USER tuned PASSWORD 'pw'; ALTER USER tuned SET work_mem = '7MB'; ALTER USER tuned SET deadlock_timeout = 2000")
		connection := f.connectTo(f.getURL("tuned", "pw"))
		const query = "SELECT current_setting('work_mem') || current_setting('TimeZone')"
		expected := f.queryText(connection, query)
		f.connectDirectly("ALTER USER tuned SET work_mem = '9MB'; ALTER USER tuned SET TimeZone = 'Asia/Tokyo'")
		f.handOff()
		require.Equal(t, expected, f.queryText(connection, query))
	})

	t.Run("a module that the inventory declares stateless", func(t *testing.T) {
		f := startPostgresFixture(t, server, "dblink")
		connection := f.connect("SELECT dblink_get_connections()")
		f.handOff()
		require.Equal(t, "kept", f.queryText(connection, "SELECT 'kept'"))
	})

	for _, function := range []string{"currval('ids')", "lastval()"} {
		t.Run(function+" is current or closes the connection", func(t *testing.T) {
			f := startPostgresFixture(t, server)
			stale, current := f.connect(), f.connect()
			requireSQLState(t, f.execute(stale, "SELECT "+function), "55000")
			f.queryText(stale, "SELECT nextval('ids')::text")
			f.handOff()
			require.Equal(t, f.queryText(current, "SELECT nextval('ids')::text"), f.queryText(current, "SELECT "+function+"::text"))
			requireSQLState(t, f.execute(stale, "SELECT "+function), "57P03")
			require.True(t, stale.IsClosed())
		})
	}

	t.Run("a lost currval is not retryable after a commit", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		for _, pipeline := range []requests{
			{&pgproto3.Query{String: "BEGIN; INSERT INTO log VALUES (1); COMMIT; SELECT currval('ids')"}},
			{&pgproto3.Query{String: "DO $$ BEGIN INSERT INTO log VALUES (1); COMMIT; PERFORM currval('ids'); END $$"}},
			{&pgproto3.Query{String: "SELECT lastval()"}, &pgproto3.Query{String: "INSERT INTO log VALUES (1)"}},
		} {
			connection := f.connect("SELECT nextval('ids')")
			f.handOff()
			require.Subset(t, exchangeMessages(connection, pipeline), []string{"08007", "closed"})
		}
	})

	for setting, statement := range map[string]string{
		"standard_conforming_strings = off": `SELECT 'a\''; SET app.x = 1; --'`, "client_encoding = SJIS": "SELECT E'\x83\x5c'; SET app.x = 1; --'",
	} {
		t.Run("custom setting with "+setting, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			connection := f.connect("SET " + setting)
			require.NoError(t, connection.PgConn().Exec(t.Context(), statement).Close())
			f.handOff()
			require.Equal(t, "1", f.queryText(connection, "SHOW app.x"))
		})
	}

	t.Run("named and unnamed statements", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect().PgConn()
		for _, name := range []string{"named", ""} {
			_, err := connection.Prepare(t.Context(), name, "SELECT pg_typeof($1)::text || '"+name+"'", []uint32{20})
			require.NoError(t, err)
		}
		for _, name := range []string{"", "named", ""} {
			f.handOff()
			result := connection.ExecPrepared(t.Context(), name, [][]byte{[]byte("1")}, nil, nil).Read()
			require.NoError(t, result.Err)
			require.Equal(t, "bigint"+name, string(result.Rows[0][0]))
		}
	})

	t.Run("statements that a schema change broke stay broken", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("CREATE TABLE altered AS SELECT 1 AS id; CREATE TABLE late (id int); CREATE TABLE dropped (id int)")
		for name, text := range map[string]string{
			"altered": "TABLE altered", "late": "TABLE late", "dropped": "INSERT INTO dropped VALUES (1)", "valid": "SELECT 'v'",
		} {
			_, err := connection.Prepare(t.Context(), name, text)
			require.NoError(t, err)
		}
		f.connectDirectly("ALTER TABLE altered ALTER id TYPE real; DROP TABLE dropped")
		f.handOff()
		f.connectDirectly("ALTER TABLE late ALTER id TYPE real") // between the capture and the restore
		for name, expected := range map[string]string{"altered": "0A000", "late": "0A000", "dropped": "42P01"} {
			requireSQLState(t, connection.PgConn().ExecPrepared(t.Context(), name, nil, nil, nil).Read().Err, expected)
		}
		require.Equal(t, "v", f.queryText(connection, "valid"))
	})

	t.Run("a table lock does not block the capture", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect()
		const query = "SELECT id::text FROM sales.items"
		f.queryText(connection, query)
		locker := f.connectDirectly("BEGIN; LOCK sales.items")
		f.handOff()
		require.NoError(t, f.execute(locker, "COMMIT"))
		require.Equal(t, "7", f.queryText(connection, query))
	})
}

func TestPostgresStateThatCannotMoveClosesTheConnection(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startPostgresFixture(t, server).connectDirectly(`CREATE EXTENSION dblink; CREATE SEQUENCE ids; CREATE TABLE log (id int);
		CREATE FUNCTION set_any(name text) RETURNS text LANGUAGE sql AS $$ SELECT set_config('app.' || name, '1', false) $$;
		CREATE FUNCTION log_in() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN Set_Any('user_id'); END $$;
		CREATE PROCEDURE set_dynamic(name text) LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('SET app.%I = 1', name); END $$;
		CREATE FUNCTION reseed() RETURNS void BEGIN ATOMIC SELECT setseed(0.5); END;
		CREATE FUNCTION get_id() RETURNS bigint LANGUAGE plpgsql AS $$
			BEGIN RETURN currval('ids'); EXCEPTION WHEN OTHERS THEN RETURN nextval('ids'); END $$`)
	const trigger = `CREATE FUNCTION on_insert() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM log_in(); RETURN NEW; END $$;
		CREATE TRIGGER on_insert BEFORE INSERT ON log FOR EACH ROW EXECUTE FUNCTION on_insert()`
	for _, test := range []struct{ reason, schema, setup string }{
		{reason: "temporary objects", setup: "CREATE TEMP TABLE scratch (id serial)"},
		{reason: "temporary objects", setup: "CREATE TEMP TABLE scratch AS SELECT repeat('x', 2 << 20)"},
		{reason: "run PREPARE", setup: "BEGIN; CREATE TEMP TABLE scratch () ON COMMIT DROP; PREPARE p AS TABLE scratch; COMMIT"},
		{reason: "held cursors", setup: "DECLARE page CURSOR WITH HOLD FOR SELECT 1"},
		{reason: "custom settings", setup: "SELECT set_config('app.' || 'x', '1', false)"},
		{reason: "custom settings", setup: "DO $$ BEGIN EXECUTE 'SET app.' || quote_ident('x') || ' = 1'; END $$"},
		{reason: "set_any(text)", setup: `SELECT public."set_any" ('x')`},
		{reason: "set_any(text)", setup: "SELECT LOG_IN()"},
		{reason: "set_dynamic(text)", setup: "CALL set_dynamic('x')"},
		{reason: "seeded random", setup: "SELECT setseed(0.5)"},
		{reason: "seeded random", setup: "SET seed = 0.5"},
		{reason: "seeded random", setup: "SELECT reseed()"},
		{reason: "sequence values", setup: "SELECT get_id()"},
		{reason: "started a backup", setup: "SELECT pg_backup_start('label', true)"},
		{reason: `module "dblink"`, setup: "SELECT dblink_connect('" + server.URL + "')"},
		{reason: "set_any(text)", schema: trigger, setup: "INSERT INTO log VALUES (1)"},
	} {
		t.Run(test.reason, func(t *testing.T) {
			f, reason := startPostgresFixture(t, server), test.reason
			f.connectDirectly(test.schema)
			connection := f.connect(test.setup)
			require.NoError(t, f.drain(testTimeout))
			f.getPrimary().Open(f.epoch)
			require.NoError(t, f.execute(connection, "SELECT"), "a released hold must keep the connection")
			f.handOff()
			_, err := connection.PgConn().ReceiveMessage(t.Context())
			requireSQLState(t, err, "57P03")
			require.ErrorContains(t, err, reason)
			prepared := f.connectAndPrepare(test.setup)
			f.handOff()
			requireClosedAtHandoff(t, prepared, reason)
		})
	}
}

func TestPostgresProtocolFeatures(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)

	t.Run("a cancel request follows the session", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect()
		f.handOff()
		result := runAsync(func() error { return f.execute(connection, "SELECT pg_sleep(60)") })
		f.waitUntilSleeping()
		require.NoError(t, connection.PgConn().CancelRequest(t.Context()))
		requireSQLState(t, <-result, "57014")
	})

	t.Run("a large held request and its reply arrive intact", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect()
		value := bytes.Repeat([]byte("0123456789abcdefg"), 5<<20)
		var echoed []byte
		query := func() error { return connection.QueryRow(t.Context(), "SELECT $1::bytea", value).Scan(&echoed) }
		require.NoError(t, query())
		require.NoError(t, f.drain(testTimeout))
		result := runAsync(query)
		requirePending(t, result)
		f.handOff()
		require.NoError(t, <-result)
		require.True(t, bytes.Equal(value, echoed))
	})

	t.Run("a notification during a released hold is delivered", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("LISTEN events")
		require.NoError(t, f.drain(testTimeout))
		f.connectDirectly("NOTIFY events, 'payload'")
		f.getPrimary().Open(f.epoch)
		notification, err := connection.WaitForNotification(t.Context())
		require.NoError(t, err)
		require.Equal(t, "payload", notification.Payload)
	})

	for _, isTerminated := range []bool{false, true} {
		t.Run(fmt.Sprint("a held session is restored during the promotion, terminated=", isTerminated), func(t *testing.T) {
			f := startPostgresFixture(t, server)
			name := fmt.Sprint("early-", isTerminated)
			connection, admin := f.connect("SET application_name = '"+name+"'"), f.connectDirectly()
			sourcePID := f.queryText(connection, "SELECT pg_backend_pid()::text")
			require.NoError(t, f.drain(testTimeout))
			f.beginPromotion()
			var earlyPID, finalPID string
			result := runAsync(func() error {
				return connection.QueryRow(t.Context(), "SELECT pg_backend_pid()::text").Scan(&finalPID)
			})
			require.Eventually(t, func() bool {
				const query = "SELECT pid::text FROM pg_stat_activity WHERE application_name = $1 AND pid::text <> $2"
				return admin.QueryRow(t.Context(), query, name, sourcePID).Scan(&earlyPID) == nil
			}, testTimeout, time.Millisecond)
			requirePending(t, result)
			if isTerminated {
				f.connectDirectly("SELECT pg_terminate_backend(" + earlyPID + ", 10000)")
			}
			f.getPrimary().Open(f.epoch)
			require.NoError(t, <-result)
			require.Equal(t, isTerminated, finalPID != earlyPID)
		})
	}

	t.Run("the shutdown notice of a drained server is not forwarded", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("SET work_mem = '7MB'")
		for _, epochIncrement := range []int{0, 2} { // an abort, then a refusal that burns an epoch
			pid := f.queryText(connection, "SELECT pg_backend_pid()::text")
			require.NoError(t, f.drain(testTimeout))
			f.connectDirectly("SELECT pg_terminate_backend(" + pid + ", 10000)")
			f.getPrimary().DetachSessions()
			for range epochIncrement {
				f.epoch++
			}
			f.getPrimary().Open(f.epoch)
			require.Equal(t, "7MB", f.queryText(connection, "SHOW work_mem"))
		}
	})
}
