package postgres

import (
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAStandbyGetsTheWALSenderOfTheNewestChangeConsumer(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "wal_level=logical", "max_wal_senders=2", "wal_sender_timeout=0")
	e := newTestEngine(t, server)
	runSQL := instancetest.OpenSession(t, e.Instance)
	for _, slotName := range []string{"oldest", "newest"} {
		runSQL("SELECT pg_create_logical_replication_slot('" + slotName + "', 'test_decoding')")
		consumer, err := pgconn.Connect(t.Context(), server.URL+"&replication=database")
		require.NoError(t, err)
		defer consumer.Close(t.Context())
		consumer.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT " + slotName + " LOGICAL 0/0"})
		require.NoError(t, consumer.Frontend().Flush())
		_, err = consumer.ReceiveMessage(t.Context())
		require.NoError(t, err)
	}
	e.Downstreams.Admit(true, false)
	config, err := pgconn.ParseConfig(server.URL + "&replication=true")
	require.NoError(t, err)
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) {
		standby, upstream := net.Pipe()
		go func() { _ = e.ServeDownstream(t.Context(), upstream, e.Downstreams.Register(false, false, func() {})) }()
		return standby, nil
	}
	listActiveSlots := func() (names []string) {
		require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT array_agg(slot_name::text) FROM pg_replication_slots WHERE active").Scan(&names))
		return names
	}
	var standby *pgconn.PgConn
	require.Eventually(t, func() bool {
		standby, err = pgconn.ConnectConfig(t.Context(), config)
		return err == nil
	}, time.Minute, 100*time.Millisecond)
	defer standby.Close(t.Context())
	require.NotContains(t, listActiveSlots(), "newest")
}

func TestAChangeConsumerThatReconnectsBeforeTheStandbyIsTerminatedAgain(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "wal_level=logical", "wal_sender_timeout=0")
	e := newTestEngine(t, server)
	runSQL := instancetest.OpenSession(t, e.Instance)
	startConsumer := func(slotName string) (isTerminated func() bool) {
		runSQL("SELECT pg_create_logical_replication_slot('" + slotName + "', 'test_decoding')")
		consumer, err := pgconn.Connect(t.Context(), server.URL+"&replication=database")
		require.NoError(t, err)
		t.Cleanup(func() { _ = consumer.Close(t.Context()) })
		consumer.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT " + slotName + " LOGICAL 0/0"})
		require.NoError(t, consumer.Frontend().Flush())
		// The first message may already report the termination.
		_, _ = consumer.ReceiveMessage(t.Context())
		return func() bool {
			return e.Pool.QueryRow(t.Context(), "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE pid = $1)", consumer.PID()).Scan() == nil
		}
	}
	isOldestTerminated, isNewestTerminated := startConsumer("oldest"), startConsumer("newest")
	ctx, cancel := context.WithCancel(t.Context())
	var task sync.WaitGroup
	defer task.Wait()
	defer cancel()
	task.Go(func() { e.terminateNewestConsumer(ctx) })
	require.Eventually(t, isNewestTerminated, time.Minute, 10*time.Millisecond)
	require.Eventually(t, startConsumer("reconnected"), time.Minute, 10*time.Millisecond)
	require.False(t, isOldestTerminated())
}
