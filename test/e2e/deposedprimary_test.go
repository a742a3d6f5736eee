package e2e

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/redis/go-redis/v9"

	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/labtest"
)

// The inventory lists the user of DirectURL under allowed_direct_clients.
func TestADirectClientSeesNeitherUnsavedNorStaleData(t *testing.T) {
	t.Parallel()
	l := startLabWithTable(t)
	url := l.GetURL(database, lab.North)
	startStatement := func(connection *pgx.Conn, sql string) <-chan error {
		result, pending := make(chan error, 1), connection.PgConn().Exec(t.Context(), sql)
		go func() { result <- pending.Close() }()
		return result
	}
	primary := l.WaitForPrimary(t, database)
	applyToStandbys := func(command string) {
		for _, server := range listServers(t, l, lab.North) {
			if server.Name != primary.Name {
				runLabCommand(t, l, command, server.Name)
			}
		}
	}

	t.Log("a subscription is relayed before its creation is confirmed")
	publisherServer := testserver.StartPostgres(t, "wal_level=logical", "wal_sender_timeout=5s")
	publisher := labtest.ConnectPostgres(t, publisherServer.URL)
	executeSQL(t, publisher, "CREATE TABLE feed (id int); CREATE PUBLICATION feed FOR TABLE feed")
	waitForStatement(t, url, "CREATE TABLE feed (id int)")
	for index, adminURL := range []string{primary.DirectURL, url + "&user=postgres"} {
		admin := labtest.ConnectPostgres(t, adminURL)
		executeSQL(t, admin, fmt.Sprintf("CREATE SUBSCRIPTION feed%d CONNECTION '%s' PUBLICATION feed WITH (copy_data = false)", index, publisherServer.URL))
		require.True(t, queryValue[bool](t, admin, "SELECT bool_and(subconninfo LIKE '%hostaddr=127.255.%') FROM pg_subscription"))
		require.NoError(t, admin.Close(t.Context()))
	}

	t.Log("the primary keeps its lease, but no standby flushes")
	connect := func() *pgx.Conn { return labtest.ConnectPostgres(t, primary.DirectURL) }
	reader, asynchronous, writers := connect(), connect(), map[string]*pgx.Conn{"pg_cancel_backend": connect(), "pg_terminate_backend": connect()}
	stream, err := pgconn.Connect(t.Context(), primary.DirectURL+"&replication=true")
	require.NoError(t, err)
	defer stream.Close(t.Context())
	stream.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION " + queryValue[string](t, reader, "SELECT pg_current_wal_flush_lsn()::text")})
	require.NoError(t, stream.Frontend().Flush())
	reply, err := stream.ReceiveMessage(t.Context())
	require.NoError(t, err)
	require.IsType(t, &pgproto3.CopyBothResponse{}, reply)
	applyToStandbys("pause")
	results := map[string]<-chan error{}
	for function, writer := range writers {
		pid := writer.PgConn().PID()
		results[function] = startStatement(writer, "INSERT INTO entries SELECT pg_backend_pid() FROM pg_logical_emit_message(true, '', 'unsaved WAL')")
		waitForStatement(t, primary.SocketURL, fmt.Sprintf("SELECT 1 / count(%s(pid)) FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND pid = %d", function, pid))
	}
	results["an asynchronous commit"] = startStatement(asynchronous, "SET synchronous_commit = off; INSERT INTO entries VALUES (0)")
	waitForStatement(t, primary.SocketURL, "SELECT 1 / (count(*) = 3)::int FROM entries")
	results["a read"] = startStatement(reader, "TABLE entries")
	for name, result := range results {
		require.Error(t, <-result, name)
	}
	require.NoError(t, stream.Conn().SetDeadline(time.Now().Add(time.Minute)))
	received, _ := io.ReadAll(stream.Conn())
	require.False(t, bytes.Contains(received, []byte("unsaved WAL")), "a physical replication client has received unsaved WAL")
	applyToStandbys("resume")

	for index, fault := range []struct{ begin, end string }{{"pause", "resume"}, {"kill", "start"}} {
		l.RequireHealthy(t)
		primary = l.WaitForPrimary(t, database)
		reader := connect()
		runLabCommand(t, l, fault.begin, primary.Agent)
		waitForStatement(t, url, fmt.Sprintf("INSERT INTO entries VALUES (%d) ON CONFLICT DO NOTHING", -1-index))
		executeSQL(t, publisher, "INSERT INTO feed VALUES ($1)", index)
		staleRead := startStatement(reader, "TABLE entries")
		runLabCommand(t, l, fault.end, primary.Agent)
		require.Error(t, <-staleRead, "the deposed primary has answered")
		l.RequireHealthy(t)
		require.NotEqual(t, primary.PID, l.WaitForPrimary(t, database).PID)
		waitForStatement(t, url, fmt.Sprintf("SELECT 1 / (count(*) = 2)::int FROM feed WHERE id = %d", index))
	}
	checkDirectReadOfADeposedRedis(t, l)
	l.MustRunCommand(t, "detach", database)
	executeSQL(t, publisher, "INSERT INTO feed VALUES (2)")
	waitForStatement(t, url, "SELECT 1 / (count(*) = 6)::int FROM feed")
}

func checkDirectReadOfADeposedRedis(t *testing.T, l *labtest.Lab) {
	connect := func(url string) *redis.Client {
		options, err := redis.ParseURL(url)
		require.NoError(t, err)
		client := redis.NewClient(options)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	primary := l.WaitForPrimary(t, estate.CatalogCache)
	direct, proxied := connect(primary.DirectURL), connect(l.GetURL(estate.CatalogCache, lab.North))
	require.NoError(t, proxied.Set(t.Context(), "price", "old", 0).Err())
	require.Equal(t, "old", direct.Get(t.Context(), "price").Val())
	runLabCommand(t, l, "kill", primary.Agent)
	labtest.WaitUntil(t, func() error { return proxied.Set(t.Context(), "price", "new", 0).Err() })
	require.Error(t, direct.Get(t.Context(), "price").Err(), "a deposed Redis has answered a direct client")
	runLabCommand(t, l, "start", primary.Agent)
	l.RequireHealthy(t)
}
