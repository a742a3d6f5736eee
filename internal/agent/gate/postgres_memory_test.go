package gate_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/eventtrigger"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/session"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// runWithAndWithoutMemory runs a second subtest in which the probe of the server's memory has failed permanently.
func runWithAndWithoutMemory(t *testing.T, server *testserver.Postgres, run func(f postgresFixture, isReadable bool)) {
	t.Run("readable memory", func(t *testing.T) { run(startPostgresFixture(t, server), true) })
	t.Run("unreadable memory", func(t *testing.T) { run(startUnreadableFixture(t, server), false) })
}

func startUnreadableFixture(t testing.TB, server *testserver.Postgres) postgresFixture {
	config := buildUnprobedConfig(t, server)
	f, driver := postgresFixture{server: server, fixture: startFixture(t, config)}, config.Driver.(*session.Driver)
	connect := driver.Catalogs.Connect
	driver.Catalogs.Connect = func(context.Context, string) (*pgx.Conn, error) { return nil, pgdata.ErrUnreadableMemory }
	admin, err := pgxpool.New(t.Context(), server.SocketURL)
	require.NoError(t, err)
	t.Cleanup(admin.Close)
	installer := &eventtrigger.Installer{Pool: admin, ConnectDatabase: connect}
	driver.Catalogs.NeedsLog = func() bool { return false }
	driver.Catalogs.InstallLog = func(ctx context.Context) error { return installer.InstallTriggers(ctx, storedcode.LogTrigger) }
	require.NoError(t, driver.Catalogs.InstallLog(t.Context()))
	_, err = driver.FindLayout(t.Context(), int(f.connectDirectly().PgConn().PID()), "postgres")
	require.ErrorIs(t, err, pgdata.ErrUnreadableMemory)
	driver.Catalogs.Connect = connect
	return f
}

// requireAnnouncedClose performs a handoff that closes connections with reason, after a dry run that names as many.
func (f postgresFixture) requireAnnouncedClose(reason string, connections ...*pgx.Conn) {
	f.Helper()
	isAtRisk := func(report domain.SessionReport) bool { return report.Effect == domain.SessionAtRisk }
	require.Len(f, slices.DeleteFunc(f.getPrimary().InspectSessions(f.Context(), false), isAtRisk), len(connections))
	f.handOff()
	for _, connection := range connections {
		requireClosedAtHandoff(f, connection, reason)
	}
}

// runUnseenView makes pairs evaluate expression in a view that no read of the catalog or of the definition log sees.
func (f postgresFixture) runUnseenView(expression string, pairs ...sessionPair) {
	f.getPrimary().GetDriver().(*session.Driver).Catalogs.RunDisconnected(func() {
		admin := f.connectDirectly("CREATE VIEW unseen AS SELECT (" + expression + ")::text AS value")
		for _, pair := range pairs {
			pair.runQuery("TABLE unseen")
		}
		require.NoError(f, f.execute(admin, "DROP VIEW unseen; "+storedcode.LogTrigger.Cleanup))
	})
}

func TestASeedFromCodeThatNoCatalogReadHasSeenClosesTheSession(t *testing.T) {
	t.Parallel()
	runWithAndWithoutMemory(t, testserver.StartPostgres(t), func(f postgresFixture, isReadable bool) {
		const draw = "SELECT count(random()) FROM (SELECT generate_series(1, %d)) AS numbers"
		unseeded := f.connect(fmt.Sprintf(draw, 1000))
		for _, drawCount := range []int{0, 1 << 20, 1<<20 + 1} {
			seeded := f.connectPair()
			f.handOff()
			f.runUnseenView("setseed(0.5)", seeded)
			seeded.runQuery(fmt.Sprintf(draw, drawCount))
			require.NoError(f, f.execute(unseeded, fmt.Sprintf(draw, drawCount)))
			f.requireAnnouncedClose("seeded", seeded.proxied)
			require.NoError(f, f.execute(unseeded, "SELECT random()"))
		}

		seen, unseen := f.connectPair("SELECT setseed(0.5)"), f.connectPair()
		f.runUnseenView("setseed(0.5)", unseen)
		f.getPrimary().InspectSessions(f.Context(), false)
		seen.runQuery("SELECT random()")
		if isReadable {
			unseen.runQuery("SELECT random()")
		} else {
			requireClosedAtHandoff(f, unseen.proxied, "has advanced")
		}
	})
}

func TestARoleThatMayNotCallRandomMoves(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startPostgresFixture(t, server).connectDirectly("CREATE USER shop PASSWORD 'pw'; REVOKE EXECUTE ON FUNCTION random() FROM PUBLIC")
	runWithAndWithoutMemory(t, server, func(f postgresFixture, _ bool) {
		connection := f.connectTo(f.getURL("shop", "pw"), "SELECT")
		f.handOff()
		require.NoError(f, f.execute(connection, "SELECT"))
	})
}

func TestADeletedLibraryClosesOnlyASessionThatNeedsIt(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	runWithAndWithoutMemory(t, server, func(f postgresFixture, _ bool) {
		content, err := os.ReadFile(f.queryText(f.connectDirectly(), "SELECT setting || '/auto_explain.so' FROM pg_config WHERE name = 'PKGLIBDIR'"))
		require.NoError(f, err)
		path := filepath.Join(server.GetDataDirectory(), "removed.so")
		require.NoError(f, os.WriteFile(path, content, 0o755))
		connection := f.connect("LOAD '" + path + "'")
		require.NoError(f, os.Remove(path))
		f.requireAnnouncedClose("removed.so", connection)
	})
}

func TestStateFromCodeThatNoCatalogReadHasSeenIsRestoredAfterAPreparation(t *testing.T) {
	t.Parallel()
	runWithAndWithoutMemory(t, testserver.StartPostgres(t), func(f postgresFixture, _ bool) {
		const define = "CREATE OR REPLACE FUNCTION run_step() RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE $step$%s$step$; END $$"
		const empty = "CREATE OR REPLACE FUNCTION run_step() RETURNS void LANGUAGE plpgsql AS $$ BEGIN END $$"
		admin := f.connectDirectly(empty)
		for step, check := range map[string]string{
			"SET work_mem = '7MB'": "SHOW work_mem", "SET lock_timeout = '3s'": "SHOW lock_timeout", "RESET lock_timeout": "SHOW lock_timeout",
			"SET ROLE pg_read_all_data": "SELECT current_user", "LISTEN orders": "SELECT pg_listening_channels()",
			"PREPARE total AS SELECT 1": "EXECUTE total", "CREATE TEMP TABLE staging AS SELECT 1": "TABLE staging",
			"DECLARE report SCROLL CURSOR WITH HOLD FOR SELECT 1": "FETCH report", "LOAD 'auto_explain'": "SHOW auto_explain.log_analyze",
		} {
			pair := f.connectPair("SET lock_timeout = '2s'", "SELECT run_step()")
			f.requireAnnouncedClose("")
			pair.runQuery("SELECT")
			f.getPrimary().InspectSessions(f.Context(), false)
			f.getPrimary().GetDriver().(*session.Driver).Catalogs.RunDisconnected(func() {
				require.NoError(f, f.execute(admin, fmt.Sprintf(define, step)))
				pair.runQuery("SELECT run_step()")
				require.NoError(f, f.execute(admin, empty))
			})
			f.handOff()
			pair.runQuery(check)
		}
	})
}

func TestACustomSettingFromCodeThatNoCatalogReadHasSeenMoves(t *testing.T) {
	t.Parallel()
	runWithAndWithoutMemory(t, testserver.StartPostgres(t), func(f postgresFixture, isReadable bool) {
		const assign = "set_config('app.tenant%d', '7', false)"
		admin := f.connectDirectly()
		runUnseenCode := func(pair sessionPair, definition, use string) {
			f.getPrimary().GetDriver().(*session.Driver).Catalogs.RunDisconnected(func() {
				require.NoError(f, f.execute(admin, "DO $outer$ BEGIN EXECUTE $code$CREATE SCHEMA unseen; SET LOCAL search_path = unseen; "+definition+"$code$; END $outer$"))
				pair.runQuery(use)
				require.NoError(f, f.execute(admin, "DROP SCHEMA unseen CASCADE"))
			})
		}
		for index, code := range []struct{ definition, use string }{
			{"CREATE VIEW v AS SELECT " + assign, "TABLE unseen.v"},
			{"CREATE FUNCTION abs(text) RETURNS text RETURN " + assign, "SELECT unseen.abs('')"},
			{"CREATE TABLE t (n text); ALTER TABLE t ALTER n SET DEFAULT " + assign, "INSERT INTO unseen.t DEFAULT VALUES"},
			{"CREATE TABLE t (n text CHECK (" + assign + " <> ''))", "INSERT INTO unseen.t DEFAULT VALUES"},
			{"CREATE TABLE t (n text); CREATE RULE r AS ON INSERT TO t DO ALSO SELECT " + assign, "INSERT INTO unseen.t DEFAULT VALUES"},
			{"CREATE DOMAIN d text; ALTER DOMAIN d ADD CHECK (" + assign + " <> '')", "SELECT ''::unseen.d"},
			{`CREATE TABLE t (n text); CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN SET app.tenant%d = 7; RETURN NEW; END$$;
				CREATE TRIGGER g AFTER INSERT ON t EXECUTE FUNCTION f()`, "INSERT INTO unseen.t DEFAULT VALUES"},
		} {
			pair := f.connectPair()
			runUnseenCode(pair, fmt.Sprintf(code.definition, index), code.use)
			f.handOff()
			pair.runQuery(fmt.Sprintf("SHOW app.tenant%d", index))
		}

		pair, bystander := f.connectPair(), f.connectPair("SELECT")
		runUnseenCode(pair, "CREATE VIEW computed AS SELECT set_config('app.' || current_user, '7', false)", "TABLE unseen.computed")
		if isReadable {
			f.handOff()
			pair.runQuery("SELECT current_setting('app.' || current_user)")
		} else {
			f.requireAnnouncedClose("computed", pair.proxied)
		}
		bystander.runQuery("SELECT")
	})
}

func TestWithoutTheMemoryASessionThatPrecedesTheDefinitionLogIsClosed(t *testing.T) {
	t.Parallel()
	f := startUnreadableFixture(t, testserver.StartPostgres(t))
	admin := f.connectDirectly("ALTER EVENT TRIGGER " + storedcode.LogTriggerName + " DISABLE")
	early := f.connect("SELECT")
	require.NoError(f, f.execute(admin, "ALTER EVENT TRIGGER "+storedcode.LogTriggerName+" ENABLE ALWAYS"))
	late := f.connectPair("CREATE TEMP TABLE staging AS SELECT 1")
	f.requireAnnouncedClose("definition log", early)
	late.runQuery("TABLE staging")
}
