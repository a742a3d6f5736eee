package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/eventtrigger"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/session/storedcode"
	"siteshift.example/siteshift/internal/agent/postgres/subscriptions"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func hasRow(t *testing.T, connection *pgx.Conn, query string) bool {
	return connection.QueryRow(t.Context(), query).Scan() == nil
}

func waitForRow(t *testing.T, connection *pgx.Conn, query string) {
	require.Eventually(t, func() bool { return hasRow(t, connection, query) }, time.Minute, 10*time.Millisecond, query)
}

// The agent does nothing between the installation of the triggers and each call of RouteSubscriptions, as if it had crashed.
func TestANewSubscriptionConfirmsNoUnsavedRow(t *testing.T) {
	t.Parallel()
	publisherServer := testserver.StartPostgres(t, "wal_level=logical")
	publish := instancetest.OpenSession(t, newTestEngine(t, publisherServer).Instance)
	publish("CREATE TABLE public.t (n int); CREATE PUBLICATION feed FOR TABLE public.t", "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
	server := testserver.StartPostgres(t)
	e := newTestEngine(t, server)
	execute := instancetest.OpenSession(t, e.Instance)
	e.Agent.StateDirectory = t.TempDir()
	attachTestPrimary(t, e)
	waitForRow(t, execute(), "SELECT WHERE current_setting('primary_conninfo') <> ''")
	require.NoError(t, e.TakeOverDatabases(t.Context()))
	defer e.Subscriptions.Close()
	var isSaved atomic.Bool
	e.Subscriptions.AwaitBarrier = func(context.Context) error {
		if !isSaved.Load() {
			return errors.New("the log is not saved")
		}
		return nil
	}

	execute("CREATE DATABASE later TEMPLATE template0")
	subscriber, err := e.ConnectDatabase(t.Context(), "later")
	require.NoError(t, err)
	defer subscriber.Close(t.Context())
	countBlockedWorkers := func() int {
		log, err := os.ReadFile(filepath.Join(server.Directory, "server.log"))
		require.NoError(t, err)
		return strings.Count(string(log), `"synchronous_commit": "`+subscriptions.BlockedPrefix)
	}
	for index, statement := range []string{
		"CREATE TABLE public.t (n int); CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION feed WITH (create_slot = false, copy_data = false, disable_on_error)",
		"ALTER SUBSCRIPTION feed CONNECTION '%s&application_name=second'; ALTER SUBSCRIPTION feed SET (synchronous_commit = local)",
	} {
		_, err = subscriber.Exec(t.Context(), "SET session_replication_role = replica; DO $$BEGIN "+fmt.Sprintf(statement, publisherServer.URL)+"; END$$")
		require.NoError(t, err)
		isSaved.Store(false)
		var lsn string
		require.NoError(t, publish().QueryRow(t.Context(), "INSERT INTO public.t VALUES (1) RETURNING pg_current_wal_insert_lsn()::text").Scan(&lsn))
		confirmedQuery := "SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn > '" + lsn + "'"
		require.NoError(t, e.EnforceSettings(t.Context(), false))
		minWorkerCount := countBlockedWorkers() + 2
		require.Eventually(t, func() bool { return countBlockedWorkers() >= minWorkerCount || hasRow(t, publish(), confirmedQuery) }, time.Minute, 10*time.Millisecond)
		require.False(t, hasRow(t, publish(), confirmedQuery), "statement %d: the publisher's slot has passed a row that is not saved", index)

		isSaved.Store(true)
		require.NoError(t, e.Subscriptions.RouteSubscriptions(t.Context()))
		waitForRow(t, publish(), confirmedQuery)
		require.True(t, hasRow(t, subscriber, fmt.Sprintf("SELECT FROM public.t HAVING count(*) = %d", index+1)))
	}
}

func TestASubscriptionThatCannotBeRelayedIsBlockedUntilTheDetach(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	execute := instancetest.OpenSession(t, e.Instance)
	execute("CREATE SUBSCRIPTION unknown CONNECTION 'service=siteshift_absent' PUBLICATION feed WITH (connect = false, synchronous_commit = remote_apply)",
		"CREATE SUBSCRIPTION empty CONNECTION 'host=127.0.0.1 password=' PUBLICATION feed WITH (connect = false)")
	problems := strings.Join(e.Inspect(t.Context(), nil).Problems, "\n")
	require.Contains(t, problems, `subscription "unknown" cannot be relayed`)
	require.NotContains(t, problems, `"empty"`)
	require.ErrorContains(t, e.Subscriptions.RouteSubscriptions(t.Context()), `subscription "unknown" is blocked`)
	e.Subscriptions.Close()
	require.NoError(t, e.EnforceSettings(t.Context(), false))
	require.True(t, hasRow(t, execute(), "SELECT FROM pg_subscription WHERE subsynccommit = '"+subscriptions.BlockedPrefix+"remote_apply'"))
	require.True(t, hasRow(t, execute(), "SELECT FROM pg_subscription WHERE subsynccommit = 'on' AND subconninfo ~ $$password='' hostaddr=siteshift $$"))
	require.NoError(t, subscriptions.RestoreSubscriptions(t.Context(), execute()))
	require.True(t, hasRow(t, execute(), "SELECT FROM pg_subscription WHERE subsynccommit = 'remote_apply'"))
}

func TestTheEventTriggersAreNotDumpedAndLeaveNothingBehind(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	e := newTestEngine(t, server)
	execute := instancetest.OpenSession(t, e.Instance)
	execute(`CREATE DATABASE "closed ""one""" ALLOW_CONNECTIONS false`, `CREATE FUNCTION public.reject_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'frozen'; END$$;
		CREATE EVENT TRIGGER frozen ON ddl_command_start WHEN TAG IN ('CREATE FUNCTION', 'DROP FUNCTION') EXECUTE FUNCTION public.reject_ddl();
		ALTER EVENT TRIGGER frozen ENABLE ALWAYS`)
	dumpServer := func() string {
		output, err := exec.CommandContext(t.Context(), filepath.Join(server.BinDirectory, "pg_dumpall"), "-d", server.SocketURL).CombinedOutput()
		require.NoError(t, err, "%s", output)
		return regexp.MustCompile(`(?m)^\\(un)?restrict .*$`).ReplaceAllString(string(output), "")
	}
	requireTriggerCount := func(expected int) {
		require.True(t, hasRow(t, execute(), fmt.Sprintf(`SELECT FROM pg_shdepend WHERE classid = 'pg_event_trigger'::regclass HAVING count(*) = %d
			AND NOT EXISTS (TABLE pg_replication_origin) AND (SELECT count(*) FROM pg_database WHERE NOT datallowconn) = 2`, expected)))
	}
	originalDump, triggers := dumpServer(), []eventtrigger.Trigger{subscriptions.GuardTrigger, storedcode.LogTrigger}
	execute("SELECT pg_replication_origin_create('siteshift_opened_database_' || oid) FROM pg_database WHERE datname = 'template0'",
		"ALTER DATABASE template0 ALLOW_CONNECTIONS true") // An earlier agent has crashed at this point.
	require.NoError(t, e.Triggers.InstallTriggers(t.Context(), triggers...))
	requireTriggerCount(8)
	require.Equal(t, originalDump, dumpServer())

	execute("CREATE SUBSCRIPTION feed CONNECTION '' PUBLICATION feed WITH (connect = false, slot_name = NONE)")
	require.True(t, hasRow(t, execute(), "SELECT FROM pg_subscription WHERE subsynccommit = 'off'"), "a server without an agent blocks nothing")
	execute("DROP SUBSCRIPTION feed")
	require.NoError(t, e.Triggers.RemoveTriggers(t.Context(), triggers...))
	requireTriggerCount(0)
	require.False(t, hasRow(t, execute(), "SELECT FROM pg_proc WHERE proname ~ 'siteshift'"))
	require.Equal(t, originalDump, dumpServer())

	require.NoError(t, e.Triggers.InstallTriggers(t.Context(), triggers...))
	execute("DROP EXTENSION plpgsql CASCADE")
	requireTriggerCount(6)
	require.NoError(t, e.Triggers.CheckTriggers(t.Context(), func() []eventtrigger.Trigger { return triggers }))
	requireTriggerCount(8)
}
