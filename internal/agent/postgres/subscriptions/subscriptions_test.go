package subscriptions_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/subscriptions"
	"siteshift.example/siteshift/internal/lab/testserver"
)

type database struct {
	t *testing.T
	*pgxpool.Pool
}

func connectDatabase(t *testing.T, server *testserver.Postgres) database {
	pool, err := pgxpool.New(t.Context(), server.SocketURL+"&synchronous_commit=local")
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	opened := database{t, pool}
	opened.executeSQL("CREATE TABLE orders (id int); CREATE PUBLICATION feed FOR TABLE orders")
	return opened
}

func (d database) executeSQL(format string, values ...any) {
	_, err := d.Exec(d.t.Context(), fmt.Sprintf(format, values...))
	require.NoError(d.t, err)
}

func (d database) hasRow(query string) bool { return d.QueryRow(d.t.Context(), query).Scan() == nil }

func (d database) waitForRow(query string) {
	require.Eventually(d.t, func() bool { return d.hasRow(query) }, time.Minute, 10*time.Millisecond, query)
}

func TestAWorkerWhoseWaitIsInterruptedConfirmsNoUnsavedRow(t *testing.T) {
	for _, function := range []string{"pg_terminate_backend", "pg_cancel_backend"} {
		t.Run(function, func(t *testing.T) {
			t.Parallel()
			server := testserver.StartPostgres(t, "wal_level=logical")
			publisher := connectDatabase(t, server)
			subscriber := connectDatabase(t, testserver.StartPostgres(t, "synchronous_standby_names=absent", "wal_retrieve_retry_interval=50", "wal_receiver_status_interval=1"))
			var isSaved atomic.Bool
			var failureCount atomic.Int64
			relay := &subscriptions.Relay{Pool: subscriber.Pool, AwaitBarrier: func(context.Context) error {
				if subscriber.hasRow("SELECT FROM orders") && !isSaved.Load() {
					failureCount.Add(1)
					return errors.New("a visible row is not saved")
				}
				return nil
			}}
			defer relay.Close()
			subscriber.executeSQL("CREATE SUBSCRIPTION feed CONNECTION '%s' PUBLICATION feed WITH (copy_data = false, synchronous_commit = on)", server.URL)
			publisher.waitForRow("SELECT FROM pg_replication_slots WHERE active")
			require.NoError(t, relay.RouteSubscriptions(t.Context()))
			var lsn string
			require.NoError(t, publisher.QueryRow(t.Context(), "INSERT INTO orders VALUES (1) RETURNING pg_current_wal_insert_lsn()::text").Scan(&lsn))
			const waitingWorker = "FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND backend_type LIKE 'logical replication%worker'"
			subscriber.waitForRow("SELECT " + waitingWorker)

			subscriber.executeSQL("SELECT %s(pid) %s", function, waitingWorker)
			confirmedQuery := "SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn > '" + lsn + "'"
			require.Eventually(t, func() bool { return failureCount.Load() > 50 || publisher.hasRow(confirmedQuery) }, time.Minute, 10*time.Millisecond)
			require.False(t, publisher.hasRow(confirmedQuery), "the publisher's slot has passed a row that no standby has")
			isSaved.Store(true)
			publisher.waitForRow(confirmedQuery)
		})
	}
}

func TestEachFormOfConnectionStringIsRelayedAndRestored(t *testing.T) {
	t.Parallel()
	server, authority := testserver.StartPostgres(t, "wal_level=logical"), testserver.NewAuthority(t)
	server.EnableTLS(t, authority)
	publisher := connectDatabase(t, server)
	subscriberServer := testserver.StartPostgres(t, "wal_retrieve_retry_interval=50", "max_logical_replication_workers=7")
	subscriber := connectDatabase(t, subscriberServer)
	login := fmt.Sprintf(" port=%d user=postgres dbname=postgres password=%s", server.Port, server.Password)
	originals := []string{
		server.URL,
		fmt.Sprintf("postgresql://postgres:%s@%s/postgres", server.Password, server.Address),
		"host=" + server.Host + " sslcert=absent sslmode=verify-full sslrootcert=" + authority.CertificateFile + login,
		"host=publisher.invalid hostaddr=" + server.Host + login,
		"host=" + server.Directory + " sslmode=require" + login,
		"host=" + server.Host + "0," + server.Host + " target_session_attrs=primary" + login,
	}
	for index, original := range originals {
		subscriber.executeSQL("CREATE SUBSCRIPTION feed%d CONNECTION '%s' PUBLICATION feed WITH (copy_data = false, disable_on_error)", index, original)
	}
	newRelay := func() *subscriptions.Relay {
		relay := &subscriptions.Relay{Pool: subscriber.Pool, AwaitBarrier: func(context.Context) error { return nil }}
		require.NoError(t, relay.RouteSubscriptions(t.Context()))
		return relay
	}
	listStrings := func() (connectionStrings []string) {
		require.NoError(t, subscriber.QueryRow(t.Context(), "SELECT array_agg(subconninfo ORDER BY oid) FROM pg_subscription").Scan(&connectionStrings))
		return connectionStrings
	}
	requireDelivery := func(id int) {
		publisher.executeSQL("INSERT INTO orders VALUES (%d)", id)
		subscriber.waitForRow(fmt.Sprintf("SELECT FROM orders WHERE id = %d HAVING count(*) = %d", id, len(originals)))
	}
	relay := newRelay()
	relayed := listStrings()
	for _, connectionString := range relayed {
		require.Contains(t, connectionString, "hostaddr=127.255.")
	}
	requireDelivery(1)

	relay.Close()
	relay = newRelay()
	require.Equal(t, relayed, listStrings(), "a successor binds the same addresses")
	requireDelivery(2)

	relay.Close()
	admin, err := pgx.Connect(t.Context(), subscriberServer.SocketURL)
	require.NoError(t, err)
	require.NoError(t, errors.Join(subscriptions.RestoreSubscriptions(t.Context(), admin), admin.Close(t.Context())))
	require.Equal(t, originals, listStrings())
	requireDelivery(3)
}
