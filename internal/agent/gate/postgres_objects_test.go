package gate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func (f postgresFixture) requireBlocker(reason string) {
	f.Helper()
	var announced []domain.SessionReport
	require.Eventually(f, func() bool {
		announced = f.getPrimary().InspectSessions(f.Context(), true)
		return len(announced) > 0
	}, testTimeout, time.Millisecond)
	require.Equal(f, domain.SessionBlocks, announced[0].Effect)
	require.Contains(f, announced[0].Reason, reason)
}

func TestSessionObjectsMoveOrBlockTheHandoff(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)

	runWithAndWithoutPreparation(t, server, "the settings of pg_dump before its transaction", func(f postgresFixture, prepare func()) {
		pair := f.connectPair()
		for _, statement := range []string{
			"SELECT pg_catalog.set_config('search_path', '', false);", "SELECT pg_catalog.pg_is_in_recovery()", "SET DATESTYLE = ISO",
			"SET INTERVALSTYLE = POSTGRES", "SET extra_float_digits TO 3", "SET synchronize_seqscans TO off", "SET statement_timeout = 0",
			"SET lock_timeout = 0", "SET idle_in_transaction_session_timeout = 0", "SET row_security = off",
			"SELECT set_config(name, 'view, foreign-table', false) FROM pg_settings WHERE name = 'restrict_nonsystem_relation_kind'",
			"SELECT pg_catalog.set_config(name, 'off', false) FROM pg_catalog.pg_settings WHERE name = 'enable_sort'",
		} {
			prepare()
			pair.runQuery(statement)
			f.handOff()
			pair.runQuery("SELECT name, setting FROM pg_show_all_settings() WHERE source = 'session' AND name !~ '^transaction_'")
		}
	})

	runWithAndWithoutPreparation(t, server, "a statement on a temporary table that hides a permanent one", func(f postgresFixture, prepare func()) {
		f.connectDirectly("CREATE TABLE IF NOT EXISTS notes (id int)")
		pair := f.connectPair()
		pair.runQuery("CREATE TEMP TABLE notes (note text); PREPARE read_notes AS TABLE notes")
		prepare()
		f.handOff()
		pair.runQuery("EXECUTE read_notes")
	})

	for _, statements := range []string{"DROP TABLE staging; SELECT 1 INTO TEMP staging WHERE false", "ALTER TABLE staging RENAME TO loaded"} {
		t.Run("an unknown ON COMMIT clause after "+statements, func(t *testing.T) {
			f := startPostgresFixture(t, server)
			connection := f.connect("CREATE TEMP TABLE staging (id int) ON COMMIT DELETE ROWS", statements)
			f.handOff()
			requireClosedAtHandoff(t, connection, "ON COMMIT DELETE ROWS")
		})
	}

	t.Run("a temporary table whose creation fires an event trigger", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		admin := f.connectDirectly(`CREATE TABLE ddl_log (tag text);
			CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.ddl_log VALUES (tg_tag); END $$;
			CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()`)
		defer f.connectDirectly("DROP EVENT TRIGGER log_ddl")
		connection := f.connect("CREATE TEMP TABLE staging (id int)")
		f.handOff()
		requireClosedAtHandoff(t, connection, "event trigger log_ddl")
		require.Equal(t, "1", f.queryText(admin, "SELECT count(*)::text FROM ddl_log"))
	})

	t.Run("a temporary replication slot", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		f.connect("SELECT pg_create_physical_replication_slot('ledger', false, true)")
		f.requireBlocker("ledger")
	})

	t.Run("an inspection leaves a large cursor in its position", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("DECLARE export SCROLL CURSOR WITH HOLD FOR SELECT generate_series(1, 3000000)::text", "MOVE 2900000 IN export")
		f.requireBlocker("export")
		require.Equal(t, "2900001", f.queryText(connection, "FETCH export"))
		require.NoError(t, f.execute(connection, "MOVE ALL IN export; SET statement_timeout = 100"))
		f.getPrimary().InspectSessions(t.Context(), false)
		// The timeout applies to the statement that ends it too.
		require.Eventually(t, func() bool { return f.execute(connection, "RESET statement_timeout") == nil || connection.IsClosed() }, testTimeout, time.Millisecond)
		require.Equal(t, "3000000", f.queryText(connection, "FETCH PRIOR IN export"))
	})

	t.Run("a cursor moves to a standby", func(t *testing.T) {
		configs := [2]gate.Config{buildPostgresConfig(t, startStandby(t, server)), buildPostgresConfig(t, server)}
		f := postgresFixture{server: server, fixture: startGates(t, configs, nil)}
		pair := f.connectPair()
		pair.runQuery("DECLARE report SCROLL CURSOR WITH HOLD FOR SELECT generate_series(1, 5); FETCH report")
		f.handOff()
		pair.runQuery("FETCH report")
	})
}
