package postgres

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

// The server has its own listeners until its first restart, and no setting keeps a cancellation from ending the wait for a standby.
func TestADirectClientOfAnAdoptedServerCancelsItsCommit(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	e := newTestEngine(t, server)
	e.LocalPeers = []string{"second", "third"}
	execute := instancetest.OpenSession(t, e.Instance)
	execute("CREATE TABLE public.entries (id int)")
	attachTestPrimary(t, e)
	require.NoError(t, e.ResumePrimary(t.Context(), e.Process.GetID()))
	require.NoError(t, e.EnforceSettings(t.Context(), false))
	waitForRow(t, execute(), "SELECT WHERE current_setting('synchronous_standby_names') <> ''")
	client, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer client.Close(t.Context())
	// The checkpointer publishes that setting. The postmaster has signalled it before it accepted the client.
	execute("CHECKPOINT")
	pending := client.PgConn().Exec(t.Context(), "INSERT INTO entries VALUES (1)")
	waitForRow(t, execute(), "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	require.NoError(t, client.PgConn().CancelRequest(t.Context()))
	knownbug.Expect(t, "L77", pending.Close() == nil, "a commit that no standby has is confirmed")
}

// Only the samples show the clients of a server with its own listeners.
func TestOnboardingSeesADirectClientThatLeavesBetweenTwoSamples(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	e := newTestEngine(t, server)
	execute := instancetest.OpenSession(t, e.Instance)
	client, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	require.NoError(t, client.Close(t.Context()))
	waitForRow(t, execute(), "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE client_addr IS NOT NULL)")
	connections, err := e.ListConnections(t.Context())
	require.NoError(t, err)
	knownbug.Expect(t, "R38", len(connections) == 0, "the next sample lacks the client")
}

func TestARestoredBackupOfASubscriberReachesItsPublisher(t *testing.T) {
	t.Parallel()
	publisher, server := testserver.StartPostgres(t, "wal_level=logical"), testserver.StartPostgres(t)
	e := newTestEngine(t, server)
	instancetest.OpenSession(t, e.Instance)("CREATE SUBSCRIPTION feed CONNECTION '" + publisher.URL + "' PUBLICATION feed WITH (connect = false)")
	require.NoError(t, e.Subscriptions.RouteSubscriptions(t.Context()))
	restored := server.StartCopy(t, func(directory string) {
		output, err := exec.Command(filepath.Join(server.BinDirectory, "pg_basebackup"), "-d", server.SocketURL, "-D", directory, "-N", "-c", "fast").CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
	e.Subscriptions.Close()
	admin, err := pgx.Connect(t.Context(), restored.SocketURL)
	require.NoError(t, err)
	defer admin.Close(t.Context())
	_, err = admin.Exec(t.Context(), "ALTER SUBSCRIPTION feed ENABLE")
	require.NoError(t, err)
	_, err = admin.Exec(t.Context(), "ALTER SUBSCRIPTION feed REFRESH PUBLICATION")
	knownbug.Expect(t, "D94", err != nil, "the restored server connects to the agent's relay")
	require.ErrorContains(t, err, "127.255.")
}
