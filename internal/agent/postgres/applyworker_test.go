package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugATerminatedApplyWorkerConfirmsAnUnsavedRow(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "wal_level=logical")
	publisher := newTestEngine(t, server)
	subscriber := newTestEngine(t, testserver.StartPostgres(t, "synchronous_standby_names=absent", "wal_retrieve_retry_interval=50", "wal_receiver_status_interval=1"))
	runAtPublisher := instancetest.OpenSession(t, publisher.Instance)
	runAtPublisher("CREATE TABLE public.orders (id int)", "CREATE PUBLICATION feed FOR TABLE public.orders")
	runAtSubscriber := instancetest.OpenSession(t, subscriber.Instance)
	runAtSubscriber("SET synchronous_commit = local", "CREATE TABLE public.orders (id int)",
		fmt.Sprintf("CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION feed WITH (copy_data = false, synchronous_commit = on)", server.URL))
	var lsn string
	require.NoError(t, runAtPublisher("INSERT INTO public.orders VALUES (1)").QueryRow(t.Context(), "SELECT pg_current_wal_flush_lsn()::text").Scan(&lsn))
	const waitingWorker = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type LIKE 'logical replication%worker'"
	require.Eventually(t, func() bool { return subscriber.Pool.QueryRow(t.Context(), "SELECT "+waitingWorker).Scan() == nil }, time.Minute, 10*time.Millisecond)
	isConfirmed := func() bool {
		return publisher.Pool.QueryRow(t.Context(), "SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn >= $1::text::pg_lsn", lsn).Scan() == nil
	}
	require.False(t, isConfirmed())

	runAtSubscriber("SELECT pg_terminate_backend(pid) " + waitingWorker)
	for deadline := time.Now().Add(time.Minute); !isConfirmed() && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		runAtPublisher("SELECT pg_logical_emit_message(true, '', '')")
	}
	knownbug.Expect(t, "L73", isConfirmed(), "the publisher's slot has passed a row that no standby has")
}
