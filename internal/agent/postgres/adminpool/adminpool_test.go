package adminpool_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/adminpool"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
)

const maxConnectionCount, clientLimit = 30, 27

type fixture struct {
	*testing.T
	server          *testserver.Postgres
	connector       *adminpool.Connector
	disconnectCount *atomic.Int32
}

func startFixture(t *testing.T, settings ...string) fixture {
	t.Parallel()
	server := testserver.StartPostgres(t, append(settings, "max_connections=30")...)
	config, err := pgxpool.ParseConfig(server.SocketURL)
	require.NoError(t, err)
	listProcesses := func() []int {
		children, _ := engine.ListChildren(pgdata.ReadPIDFile(server.GetDataDirectory()).PID)
		return children
	}
	var disconnectCount atomic.Int32
	connector, err := adminpool.New(config, listProcesses, func() { disconnectCount.Add(1) })
	require.NoError(t, err)
	t.Cleanup(connector.Pool.Close)
	for _, statement := range []string{"CREATE USER shop", "CREATE DATABASE limited CONNECTION LIMIT 2"} {
		_, err = connector.Pool.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	return fixture{t, server, connector, &disconnectCount}
}

// connectClient retries, since a closed connection keeps its slot until its process has exited.
func (f fixture) connectClient(user, database string) {
	f.Helper()
	config, err := pgx.ParseConfig(f.server.SocketURL)
	require.NoError(f, err)
	config.User, config.Database = user, database
	var client *pgx.Conn
	require.Eventually(f, func() bool {
		client, err = pgx.ConnectConfig(f.Context(), config)
		return err == nil
	}, 20*time.Second, time.Millisecond)
	f.Cleanup(func() { _ = client.Close(context.Background()) })
}

func (f fixture) readBackendType() (backendType string) {
	f.Helper()
	const query = "SELECT backend_type FROM pg_stat_activity WHERE pid = pg_backend_pid()"
	require.NoError(f, f.connector.Pool.QueryRow(f.Context(), query).Scan(&backendType))
	return backendType
}

func TestClientsGetEveryConnectionOfTheirLimit(t *testing.T) {
	f := startFixture(t)
	require.Equal(t, "client backend", f.readBackendType())
	for range clientLimit {
		f.connector.ObserveClientDial()
		f.readBackendType()
		f.connectClient("shop", "postgres")
	}
	require.Equal(t, "walsender", f.readBackendType())
}

func TestARefusedWALSenderClosesNoneOfTheAgentsConnections(t *testing.T) {
	f := startFixture(t, "max_wal_senders=5")
	for range clientLimit {
		f.connector.ObserveClientDial()
	}
	require.Equal(t, "walsender", f.readBackendType())
	for isSender := true; isSender; {
		admin, err := f.connector.Connect(t.Context(), "postgres")
		require.NoError(t, err)
		t.Cleanup(func() { _ = admin.Close(context.Background()) })
		_, isSender = admin.Config().RuntimeParams["replication"]
	}
	f.connector.ObserveClientDial()
	require.EqualValues(t, 1, f.disconnectCount.Load())
	require.Equal(t, "walsender", f.readBackendType())
}

func TestAgentConnectsAfterSuperusersHaveTakenEveryConnection(t *testing.T) {
	f := startFixture(t)
	f.connector.Pool.Reset()
	for range maxConnectionCount {
		f.connectClient(f.server.User, "postgres")
	}
	admin, err := f.connector.Connect(t.Context(), "postgres")
	require.NoError(t, err)
	defer admin.Close(t.Context())
	require.Equal(t, "walsender", f.readBackendType())
}

func TestAgentDoesNotCountAgainstTheLimitOfADatabase(t *testing.T) {
	f := startFixture(t)
	admin, err := f.connector.Connect(t.Context(), "limited")
	require.NoError(t, err)
	defer admin.Close(t.Context())
	f.connectClient("shop", "limited")
	f.connectClient("shop", "limited")
}

func TestAgentLeavesTheLastWALSendersToReplication(t *testing.T) {
	f := startFixture(t, "max_wal_senders=3")
	admin, err := f.connector.Connect(t.Context(), "limited")
	require.NoError(t, err)
	defer admin.Close(t.Context())
	require.NotContains(t, admin.Config().RuntimeParams, "replication")
}

func TestEveryDatabaseCanBeATemplate(t *testing.T) {
	f := startFixture(t)
	client, err := pgx.Connect(t.Context(), f.server.SocketURL)
	require.NoError(t, err)
	defer client.Close(t.Context())
	for _, template := range []string{"postgres", "template1"} {
		copied := make(chan error, 1)
		go func() {
			_, err := client.Exec(t.Context(), "CREATE DATABASE copy_of_"+template+" TEMPLATE "+template)
			copied <- err
		}()
		require.Eventually(t, func() bool {
			f.connector.AvoidTemplates(t.Context(), false)
			return len(copied) > 0
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, <-copied)
		f.readBackendType()
	}
}
