package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/serverconfig"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestASubscriptionIsMadeSynchronous(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	execute := instancetest.OpenSession(t, e.Instance)
	for _, mode := range []string{"off", "local", "remote_write", "remote_apply"} {
		execute(fmt.Sprintf(`CREATE SUBSCRIPTION "Feed %s" CONNECTION '' PUBLICATION feed WITH (connect = false, synchronous_commit = %[1]s)`, mode))
	}
	execute(`CREATE FUNCTION public.reject_ddl() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN RAISE 'frozen'; END$$;
		CREATE EVENT TRIGGER frozen ON ddl_command_start EXECUTE FUNCTION public.reject_ddl(); ALTER EVENT TRIGGER frozen ENABLE ALWAYS`)
	changes := e.Inspect(t.Context(), nil).Changes
	require.NoError(t, e.EnforceSettings(t.Context(), false))
	var modes []string
	require.NoError(t, execute().QueryRow(t.Context(), "SELECT array_agg(subsynccommit ORDER BY oid) FROM pg_subscription").Scan(&modes))
	require.Equal(t, []string{"on", "on", "on", "remote_apply"}, modes)
	require.Contains(t, changes,
		api.SettingChange{Name: "synchronous_commit of subscription postgres.Feed off", Current: "off", Required: "on", Effect: api.EffectReload})
}

func TestAKilledSubscriberConfirmsNoUnsavedRow(t *testing.T) {
	t.Parallel()
	require.False(t, confirmsUnsavedRow(t, func(e *Engine) { e.KillServer() }))
}

func TestASubscriberWhosePostmasterCrashesConfirmsNoUnsavedRow(t *testing.T) {
	t.Parallel()
	require.False(t, confirmsUnsavedRow(t, func(e *Engine) {
		e.Agent.StateDirectory = t.TempDir()
		require.NoError(t, e.EnforceSettings(t.Context(), false))
		require.NoError(t, e.Process.Signal(syscall.SIGKILL))
		// A worker that notices the postmaster's exit confirms the row and exits within this time.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_ = e.Process.AwaitCommands(ctx, "logical replication")
		e.KillServer()
	}))
}

// confirmsUnsavedRow calls killSubscriber once a subscription has applied a row, and reports whether the publisher's slot passes that row.
func confirmsUnsavedRow(t *testing.T, killSubscriber func(*Engine)) (isConfirmed bool) {
	publisherServer := testserver.StartPostgres(t, "wal_level=logical")
	publish := instancetest.OpenSession(t, newTestEngine(t, publisherServer).Instance)
	e := newTestEngine(t, testserver.StartPostgres(t, "synchronous_standby_names=absent"))
	execute := instancetest.OpenSession(t, e.Instance)
	isTrue := func(connection *pgx.Conn, query string) (result bool) {
		return connection.QueryRow(t.Context(), query).Scan(&result) == nil && result
	}
	publish("CREATE TABLE public.t (n int); CREATE PUBLICATION feed FOR TABLE public.t")
	execute("CREATE TABLE public.t (n int)",
		fmt.Sprintf("CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION feed WITH (copy_data = false, synchronous_commit = on)", publisherServer.URL))
	var insertedLSN string
	require.NoError(t, publish().QueryRow(t.Context(), "INSERT INTO public.t VALUES (1) RETURNING pg_current_wal_insert_lsn()::text").Scan(&insertedLSN))
	confirmedQuery := "SELECT confirmed_flush_lsn > '" + insertedLSN + "' FROM pg_replication_slots"
	require.Eventually(t, func() bool {
		return isTrue(execute(), "SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')") || isTrue(publish(), confirmedQuery)
	}, time.Minute, 10*time.Millisecond)

	instancetest.AttachProcess(t, e.Instance)
	e.Process.SetOwned(true)
	killSubscriber(e)
	require.Eventually(t, func() bool { return isTrue(publish(), "SELECT NOT active FROM pg_replication_slots") }, time.Minute, 10*time.Millisecond)
	require.NoError(t, publish().QueryRow(t.Context(), confirmedQuery).Scan(&isConfirmed))
	return isConfirmed
}

func copyBaseBackup(t *testing.T, source *testserver.Postgres, directory string, flags ...string) {
	arguments := append([]string{"-d", source.URL, "-D", directory, "-c", "fast", "--no-sync"}, flags...)
	output, err := exec.CommandContext(t.Context(), filepath.Join(source.BinDirectory, "pg_basebackup"), arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestACloneThatHasRunAsAPrimaryIsNotAdoptedAsAStandby(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "wal_keep_size=1GB")
	primary := newTestEngine(t, server)
	execute := instancetest.OpenSession(t, primary.Instance)
	standby := newTestEngine(t, server.StartCopy(t, func(directory string) { copyBaseBackup(t, server, directory, "-R") }))
	instancetest.OpenSession(t, standby.Instance)
	clone := newTestEngine(t, server.StartCopy(t, func(directory string) { copyBaseBackup(t, server, directory) }))
	instancetest.OpenSession(t, clone.Instance)("CREATE TABLE public.load_test AS SELECT generate_series(1, 1000)")
	require.NoError(t, clone.StopGracefully(t.Context()))
	// The clone's log is first longer than the primary's, and then shorter.
	for _, statement := range []string{"SELECT", "CREATE TABLE public.orders AS SELECT generate_series(1, 50000)"} {
		execute(statement)
		tails := map[string]api.LogTail{"standby": standby.Inspect(t.Context(), nil).LogTail, "clone": clone.Inspect(t.Context(), nil).LogTail}
		require.NotZero(t, tails["standby"])
		problems := primary.FindDivergedLogs(tails)
		require.Len(t, problems, 1, statement)
		require.Contains(t, problems[0], "the log of clone")
	}
	require.Len(t, primary.FindDivergedLogs(map[string]api.LogTail{"promoted": {End: domain.Position{Timeline: 2, LSN: 1 << 25}}}), 1)
}

func TestInspectionFindsWhatACopyOrAStartAsAStandbyWouldLose(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	instancetest.OpenSession(t, e.Instance)("CREATE UNLOGGED TABLE public.scratch AS SELECT 1")
	require.NoError(t, e.StopGracefully(t.Context()))
	instancetest.WriteFile(t, "ssl = on\nwal_level = minimal\n", e.DataDirectory, "postgresql.auto.conf")
	require.NoError(t, os.Symlink(instancetest.WriteFile(t, "", t.TempDir(), "host.key"), filepath.Join(e.DataDirectory, "server.key")))
	problems := strings.Join(e.Inspect(t.Context(), nil).Problems, "\n")
	for _, expected := range []string{"would empty the unlogged relation", "ssl_key_file is server.key, a symbolic link", "wal_level is minimal"} {
		assert.Contains(t, problems, expected)
	}
	require.NoError(t, e.WriteStandbySignal())
	require.True(t, e.Inspect(t.Context(), nil).IsInRecovery)
}

// shareConfigFiles is needed because the test, unlike an agent, may have another user than the server. An edit keeps a file's mode.
func shareConfigFiles(t *testing.T, e *Engine) {
	for _, name := range []string{"postgresql.auto.conf", "pg_hba.conf", "pgsql_tmp_siteshift.conf", serverconfig.OriginFileName} {
		file, err := os.OpenFile(filepath.Join(e.DataDirectory, name), os.O_CREATE, 0o666)
		require.NoError(t, err)
		require.NoError(t, errors.Join(file.Chmod(0o666), file.Close()))
	}
}

func attachTestPrimary(t *testing.T, e *Engine) {
	shareConfigFiles(t, e)
	original, err := e.DescribeOriginal(t.Context(), nil)
	require.NoError(t, err)
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.Original = original }))
	require.NoError(t, e.AttachPrimary(t.Context()))
}

func TestABackupOfAnAdoptedServerHasItsOwnSettings(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	e := newTestEngine(t, server)
	e.LocalPeers = []string{"second", "third"}
	execute := instancetest.OpenSession(t, e.Instance)
	execute("ALTER SYSTEM SET restore_command = 'false'")
	attachTestPrimary(t, e)
	require.NoError(t, e.ResumePrimary(t.Context(), e.Process.GetID()))
	readSettings := func(connection *pgx.Conn) (values string) {
		const query = "SELECT current_setting('restore_command') || '/' || current_setting('synchronous_standby_names')"
		require.NoError(t, connection.QueryRow(t.Context(), query).Scan(&values))
		return values
	}
	execute("ALTER SYSTEM SET synchronous_standby_names = 'other'")
	shareConfigFiles(t, e)
	require.NoError(t, e.EnforceSettings(t.Context(), false))
	require.Eventually(t, func() bool { return readSettings(execute()) == `/ANY 1 ("second", "third")` }, time.Minute, 10*time.Millisecond)
	restored := newTestEngine(t, server.StartCopy(t, func(directory string) { copyBaseBackup(t, server, directory) }))
	require.Equal(t, "false/", readSettings(instancetest.OpenSession(t, restored.Instance)()))

	require.NoError(t, e.EnforceSettings(t.Context(), true))
	directory, local := t.TempDir(), *server
	local.URL = server.SocketURL
	copyBaseBackup(t, &local, directory)
	rules, err := os.ReadFile(filepath.Join(directory, "pg_hba.conf"))
	require.NoError(t, err)
	require.NotContains(t, string(rules), serverconfig.AccessRuleSuffix, "a backup has the agent's rules")
}

func TestTheTimelinesOfTheArchiveAreFound(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	e := newTestEngine(t, testserver.StartPostgres(t, "archive_mode=on", "restore_command=cp "+directory+"/%f %p"))
	instancetest.OpenSession(t, e.Instance)
	for _, expected := range []domain.Timeline{0, 2, 3} {
		instancetest.WriteFile(t, "1\t0/3000000\tdrill\n", pgdata.GetHistoryPath(directory, expected))
		timeline, err := e.FindArchivedTimeline(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, expected, timeline)
	}
}

func TestDetachRestoresOrReportsTheOriginalQuorum(t *testing.T) {
	for quorum, isMet := range map[string]bool{"ANY 1 (*)": true, `other, "WalReceiver"`: true, "2 (walreceiver, other)": false} {
		t.Run(quorum, func(t *testing.T) {
			t.Parallel()
			server := testserver.StartPostgres(t)
			server.StartCopy(t, func(directory string) { copyBaseBackup(t, server, directory, "-R") })
			e := newTestEngine(t, server)
			e.Agent.StateDirectory = t.TempDir()
			connection := instancetest.OpenSession(t, e.Instance)("ALTER SYSTEM SET synchronous_standby_names = '" + quorum + "'")
			require.Eventually(t, func() bool {
				return connection.QueryRow(t.Context(), "SELECT FROM pg_stat_replication WHERE state = 'streaming' AND flush_lsn IS NOT NULL").Scan() == nil
			}, time.Minute, 10*time.Millisecond)
			attachTestPrimary(t, e)

			order := engine.ReleaseOrder{IsPrimary: true, IsAtOwningSite: true}
			order.Primary, order.StandbyUpstream, order.Step = "successor", "host=successor", api.DetachRelease
			_, err := e.Release(t.Context(), order)
			require.NoError(t, err)
			// The agent restarts between the two steps.
			e, err = New(e.Config)
			require.NoError(t, err)
			t.Cleanup(e.Pool.Close)
			order.Step = api.DetachConfirm
			outcome, err := e.Release(t.Context(), order)
			require.NoError(t, err)
			configured, err := e.ReadConfiguredValue(t.Context(), "synchronous_standby_names", e.FormatArguments(nil))
			require.NoError(t, err)
			if isMet {
				require.Equal(t, []string{quorum, ""}, []string{configured, outcome})
			} else {
				require.Empty(t, configured)
				require.Contains(t, outcome, quorum)
			}
		})
	}
}

func TestAConsumerThatConfirmsNothingDoesNotBlockAShutdown(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "wal_level=logical", "wal_sender_timeout=0")
	e := newTestEngine(t, server)
	instancetest.OpenSession(t, e.Instance)("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')", "CREATE TABLE public.t AS SELECT 1")
	consumer, err := pgconn.Connect(t.Context(), server.URL+"&replication=database")
	require.NoError(t, err)
	defer consumer.Close(t.Context())
	consumer.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT feed LOGICAL 0/0"})
	require.NoError(t, consumer.Frontend().Flush())
	reply, err := consumer.ReceiveMessage(t.Context())
	require.NoError(t, err)
	require.IsType(t, &pgproto3.CopyBothResponse{}, reply)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, e.StopGracefully(ctx))
}

func TestAnAdoptedServerThatTheAgentHasRestartedGetsItsOwnFilesBack(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	instancetest.OpenSession(t, e.Instance)("ALTER SYSTEM SET restore_command = 'false'")
	readAutoFile := func() string {
		content, err := os.ReadFile(filepath.Join(e.DataDirectory, serverconfig.AutoFileName))
		require.NoError(t, err)
		return string(content)
	}
	expected := readAutoFile()
	attachTestPrimary(t, e)
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.Original.Process.StartTime-- }))
	require.NoError(t, e.EnforceSettings(t.Context(), false))
	require.Equal(t, expected, readAutoFile())
}

func TestADetachedServerKeepsTheRestartOnlySettingsOfTheInventory(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t, "max_worker_processes=11"))
	instancetest.OpenSession(t, e.Instance)
	attachTestPrimary(t, e)
	require.NoError(t, e.Management.Update(func(m *engine.Management) {
		m.Original.Process.StartTime--
		// The control file has the higher limit, as after the replay of another primary's.
		m.Original.CommandLine = map[string]string{"max_worker_processes": "8"}
	}))
	e.LocalPeers = []string{"second", "third"}
	e.Resource.Settings = map[string]string{"wal_level": "logical", "max_prepared_transactions": "0", "work_mem": "9MB"}
	order := engine.ReleaseOrder{}
	order.Step = api.DetachRelease
	_, err := e.Release(t.Context(), order)
	require.NoError(t, err)
	content, err := os.ReadFile(filepath.Join(e.DataDirectory, serverconfig.AutoFileName))
	require.NoError(t, err)
	require.Regexp(t, `^(#.*\n)*max_worker_processes = '11'\nwal_level = 'logical'\n$`, string(content))
}

func TestTheSlotOfAStandbyThatADetachStopsRetainsNoWAL(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))
	connection := instancetest.OpenSession(t, e.Instance)()
	attachTestPrimary(t, e)
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.Original.Slots = []string{"remote"} }))
	order := engine.ReleaseOrder{IsPrimary: true}
	order.Step = api.DetachRelease
	_, err := e.Release(t.Context(), order)
	require.NoError(t, err)
	require.NoError(t, connection.QueryRow(t.Context(), "SELECT FROM pg_replication_slots WHERE slot_name = 'remote' AND restart_lsn IS NULL").Scan())
}
