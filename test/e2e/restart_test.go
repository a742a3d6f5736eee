package e2e

import (
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/test/labtest"
)

// runWhileQuerying calls action while sessions of both sites send queries without a pause. None may fail.
func runWhileQuerying(t *testing.T, l *labtest.Lab, action func()) {
	const sessionCountPerSite = 8
	var sessions sync.WaitGroup
	defer sessions.Wait()
	actionCtx, endAction := context.WithCancel(t.Context())
	defer endAction()
	for _, site := range []domain.Site{lab.North, lab.Ridge} {
		for range sessionCountPerSite {
			connection := labtest.ConnectPostgres(t, l.GetURL(database, site))
			sessions.Go(func() {
				defer connection.Close(t.Context())
				var err error
				for err == nil && actionCtx.Err() == nil {
					_, err = connection.Exec(t.Context(), "SELECT pg_sleep(0.002)")
				}
				assert.NoError(t, err, "a session of site %s", site)
			})
		}
	}
	runWhileWriting(t, l.GetURL(database, lab.North), action)
}

func TestAgentRestartsKeepPrimariesWithTheirDataAndClients(t *testing.T) {
	t.Parallel()
	l := startLabWithDatabase(t, func(_ *inventory.Inventory, resource *inventory.Resource) {
		maps.Copy(resource.Settings, map[string]string{"wal_level": "logical", "archive_mode": "on", "archive_command": "sleep 0.5"})
	})
	idle := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
	direct := connectToPrimary(t, l, lab.North)
	executeSQL(t, direct, "SELECT pg_create_logical_replication_slot('cdc', 'pgoutput')")
	require.NoError(t, direct.Close(t.Context()))
	executeSQL(t, idle, createTableSQL)
	executeSQL(t, idle, "CREATE UNLOGGED TABLE carts AS SELECT generate_series(1, 1000) AS id")
	options, err := goredis.ParseURL(l.GetURL(estate.CatalogCache, lab.North))
	require.NoError(t, err)
	options.MaxRetries = -1
	cachePool := goredis.NewClient(options)
	defer cachePool.Close()
	cache := cachePool.Conn()
	require.NoError(t, cache.Set(t.Context(), "kept", "value", 0).Err())
	primary := l.WaitForPrimary(t, database)

	t.Run("a rolling restart moves nothing", func(t *testing.T) {
		runWhileQuerying(t, l, func() {
			for _, server := range append(listServers(t, l, lab.North), primary) {
				require.NoError(t, l.StopProcess(t.Context(), server.Agent))
				require.NoError(t, l.StartProcess(t.Context(), server.Agent))
				l.RequireHealthy(t)
			}
		})
		require.Equal(t, primary, l.WaitForPrimary(t, database))
		const query = "SELECT (SELECT count(*) FROM carts), (SELECT count(*) FROM pg_replication_slots WHERE slot_name = 'cdc')"
		var rowCount, slotCount int
		require.NoError(t, idle.QueryRow(t.Context(), query).Scan(&rowCount, &slotCount))
		require.Equal(t, []int{1000, 1}, []int{rowCount, slotCount})
		require.Equal(t, "value", cache.Get(t.Context(), "kept").Val())
	})

	t.Run("an evacuation is declined while it would lose something", func(t *testing.T) {
		// No standby gets a copy of the slot of a subscription's table copy.
		admin := connectToPrimary(t, l, lab.North)
		executeSQL(t, admin, "SELECT pg_create_logical_replication_slot('pg_1_sync_2_3', 'pgoutput')")
		require.NoError(t, admin.Close(t.Context()))
		output := l.RunCommand(t, "evacuate", primary.Agent).RequireExitCode(t, exitDeclined).Stdout
		require.NotContains(t, output, "carts", "an evacuation transfers an unlogged table")
		require.Contains(t, output, "replication_slot:pg_1_sync_2_3")
		executeSQL(t, idle, "DROP TABLE carts")
		executeSQL(t, connectToPrimary(t, l, lab.North), "SELECT pg_drop_replication_slot('cdc'), pg_drop_replication_slot('pg_1_sync_2_3')")
		seeded := labtest.ConnectPostgres(t, l.GetURL(database, lab.North))
		executeSQL(t, seeded, "SELECT setseed(0.5)")
		require.Contains(t, l.RunCommand(t, "evacuate", primary.Agent).RequireExitCode(t, exitDeclined).Stdout, "state that cannot move")
		require.NoError(t, seeded.Ping(t.Context()))
		require.NoError(t, seeded.Close(t.Context()))
		executeSQL(t, idle, "BEGIN")
		require.Contains(t, l.RunCommand(t, "evacuate", primary.Agent).RequireExitCode(t, exitDeclined).Stdout, "session of user")
		executeSQL(t, idle, "COMMIT")
	})

	t.Run("an evacuation keeps clients and caches, and needs no rewind", func(t *testing.T) {
		for _, resource := range []string{database, estate.CatalogCache} {
			previous := l.WaitForPrimary(t, resource)
			runWhileQuerying(t, l, func() { t.Log(l.MustRunCommand(t, "evacuate", previous.Agent).Stdout) })
			l.RequireHealthy(t)
			require.NotEqual(t, previous.Agent, l.WaitForPrimary(t, resource).Agent)
			log, err := os.ReadFile(previous.Log)
			require.NoError(t, err)
			require.NotContains(t, string(log), "rewinding the replica")
		}
		require.Equal(t, "value", cache.Get(t.Context(), "kept").Val())
	})

	t.Run("a standby that does not read its stream delays no evacuation", func(t *testing.T) {
		previous := l.WaitForPrimary(t, database)
		standbys := slices.DeleteFunc(listServers(t, l, lab.North), func(server lab.Process) bool { return server.Primary })
		connection := labtest.ConnectPostgres(t, standbys[0].DirectURL)
		var receiverPID int
		require.NoError(t, connection.QueryRow(t.Context(), "SELECT pid FROM pg_stat_wal_receiver").Scan(&receiverPID))
		require.NoError(t, connection.Close(t.Context()))
		require.NoError(t, syscall.Kill(receiverPID, syscall.SIGSTOP))
		// This fills the stream's socket buffers.
		executeSQL(t, idle, buildIncompressibleTableSQL("backlog", 40))
		runWhileQuerying(t, l, func() { l.MustRunCommand(t, "evacuate", previous.Agent) })
		_ = syscall.Kill(receiverPID, syscall.SIGCONT)
		l.RequireHealthy(t)
		require.Equal(t, standbys[1].Agent, l.WaitForPrimary(t, database).Agent)
	})

	t.Run("an agent that does not return is replaced", func(t *testing.T) {
		primary := l.WaitForPrimary(t, database)
		runWhileQuerying(t, l, func() { require.NoError(t, l.StopProcess(t.Context(), primary.Agent)) })
		require.NoError(t, l.StartProcess(t.Context(), primary.Agent))
		l.RequireHealthy(t)
		require.NotEqual(t, primary.Agent, l.WaitForPrimary(t, database).Agent)
	})
}
