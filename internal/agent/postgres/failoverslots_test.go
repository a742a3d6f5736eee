package postgres

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestInspectionDeclinesTheFailoverSlotsOfPostgreSQL(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "wal_level=logical")
	primary := newTestEngine(t, server)
	runSQL := instancetest.OpenSession(t, primary.Instance)
	listProblems := func(e *Engine) string { return strings.Join(e.Inspect(t.Context(), nil).Problems, "\n") }
	runSQL("SELECT pg_create_logical_replication_slot('plain', 'test_decoding')")
	require.NotContains(t, listProblems(primary), "synchronized")
	if hasFailoverSlots := primary.Inspect(t.Context(), nil).Version >= "17"; !hasFailoverSlots {
		return
	}
	standby := newTestEngine(t, server.StartCopy(t, func(directory string) {
		copyBaseBackup(t, server, directory, "-R", "--create-slot", "--slot=standby")
	}, "wal_level=logical", "hot_standby_feedback=on", "primary_conninfo="+server.URL))
	reader := instancetest.OpenSession(t, standby.Instance)()
	require.NotContains(t, listProblems(standby), "synchronized")
	runSQL("SELECT pg_create_logical_replication_slot('ledger', 'test_decoding', failover => true)")
	for deadline, isSynced := time.Now().Add(time.Minute), false; !isSynced; time.Sleep(10 * time.Millisecond) {
		// The copy stays temporary until the original has passed the standby's horizon.
		runSQL("SELECT pg_log_standby_snapshot()", "SELECT pg_logical_emit_message(false, '', '', true)", "SELECT pg_replication_slot_advance('ledger', pg_current_wal_lsn())")
		var lsn string
		require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT pg_current_wal_flush_lsn()::text").Scan(&lsn))
		require.Eventually(t, func() bool {
			return standby.Pool.QueryRow(t.Context(), "SELECT WHERE pg_last_wal_replay_lsn() >= $1::text::pg_lsn", lsn).Scan() == nil
		}, time.Minute, 10*time.Millisecond)
		_, err := reader.Exec(t.Context(), "SELECT pg_sync_replication_slots()")
		require.True(t, time.Now().Before(deadline), "the slot is not synchronized: %v", err)
		require.NoError(t, reader.QueryRow(t.Context(), "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE NOT temporary)").Scan(&isSynced))
	}
	require.Contains(t, listProblems(standby), "PostgreSQL has synchronized the slot ledger")
	require.NoError(t, standby.StopGracefully(t.Context()))
	require.Contains(t, listProblems(standby), "PostgreSQL has synchronized the slot ledger")
	promoted := newTestEngine(t, server.StartCopy(t, func(directory string) { require.NoError(t, os.Rename(standby.DataDirectory, directory)) }, "wal_level=logical"))
	runAtPromoted := instancetest.OpenSession(t, promoted.Instance)
	runAtPromoted("SELECT pg_promote()")
	require.Contains(t, listProblems(promoted), "pg_copy_logical_replication_slot")
	runAtPromoted("SELECT pg_copy_logical_replication_slot('ledger', 'other')", "SELECT pg_drop_replication_slot('ledger')",
		"SELECT pg_copy_logical_replication_slot('other', 'ledger')", "SELECT pg_drop_replication_slot('other')")
	require.NotContains(t, listProblems(promoted), "synchronized")
	for _, name := range []string{"plain", "ledger"} {
		state, err := os.ReadFile(filepath.Join(primary.DataDirectory, "pg_replslot", name, "state"))
		require.NoError(t, err)
		require.False(t, pgdata.IsSlotSynced(state), name)
	}

	const expected = `synchronized_standby_slots is "standby"`
	runSQL("ALTER SYSTEM SET synchronized_standby_slots = standby", "SELECT pg_reload_conf()")
	require.Eventually(t, func() bool { return strings.Contains(listProblems(primary), expected) }, time.Minute, 10*time.Millisecond)
	require.NoError(t, primary.StopGracefully(t.Context()))
	require.Contains(t, listProblems(primary), expected)
}
