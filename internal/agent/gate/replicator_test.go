package gate_test

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAMirrorFollowsTheSessions(t *testing.T) {
	t.Parallel()
	servers := startTwoServers(t)
	setTenant := "SELECT set_config('app.tenant', $1, false) -- " + strings.Repeat("x", 1000)

	t.Run("new, changed and ended ones", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		var sentCount atomic.Int32
		replicator := f.getPrimary().NewSessionReplicator(func(_ context.Context, request *api.SessionRequest) (*api.SessionResult, error) {
			if sentCount.Add(1) == 1 {
				return &api.SessionResult{HasFailed: true}, nil
			}
			return &api.SessionResult{}, f.gates[0].PrepareServer(request)
		})
		target := f.connectTo(servers[0].SocketURL)
		updateUntil := func(condition func() bool) {
			require.Eventually(t, func() bool { return replicator.Update(t.Context()) == nil && condition() }, testTimeout, 10*time.Millisecond)
		}
		countCopies := func() string {
			return f.queryText(target, "SELECT count(*)::text FROM pg_stat_activity WHERE application_name = 'client'")
		}
		ended := f.connect()
		updateUntil(func() bool { return countCopies() == "1" })
		connection := f.connect()
		updateUntil(func() bool { return countCopies() == "2" })
		require.NoError(t, ended.Close(t.Context()))
		updateUntil(func() bool { return countCopies() == "1" })
		port, err := strconv.Atoi(f.queryText(target, "SELECT client_port::text FROM pg_stat_activity WHERE application_name = 'client'"))
		require.NoError(t, err)
		require.Contains(t, f.gates[0].ListServerPorts(), port)

		expectedCount := sentCount.Load() + 1
		for range 6 {
			f.queryText(connection, setTenant, "first")
		}
		updateUntil(func() bool { return sentCount.Load() == expectedCount })
		f.queryText(connection, setTenant, "second")
		f.getPrimary().CaptureIdleSessions(t.Context())
		f.queryText(connection, setTenant, "last")
		f.handOff()
		require.Equal(t, "last", f.queryText(connection, "SHOW app.tenant"))
		require.Equal(t, "5", f.queryText(connection, "SELECT custom_plans::text FROM pg_prepared_statements WHERE statement = $1", setTenant))
	})

	t.Run("a handoff sends only the sessions that the target lacks", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		var sentCount atomic.Int32
		replicator := f.getPrimary().NewSessionReplicator(func(_ context.Context, request *api.SessionRequest) (*api.SessionResult, error) {
			if request.State != nil {
				sentCount.Add(1)
			}
			err := f.gates[0].PrepareServer(request)
			return &api.SessionResult{PreparedIDs: f.gates[0].ListPreparedIDs()}, err
		})
		connection := f.connect()
		f.queryText(connection, setTenant, "first")
		require.NoError(t, replicator.Maintain(t.Context(), time.Hour))
		require.Zero(t, sentCount.Load(), "the session is younger than minAge")
		require.Eventually(t, func() bool { return replicator.Maintain(t.Context(), 0) == nil && sentCount.Load() == 1 }, testTimeout, 10*time.Millisecond)
		require.NoError(t, replicator.Synchronize(t.Context()))
		require.EqualValues(t, 1, sentCount.Load())

		const terminateCopy = "SELECT pg_terminate_backend(pid, 60000)::text FROM pg_stat_activity WHERE client_port = $1"
		f.queryText(f.connectTo(servers[0].SocketURL), terminateCopy, f.gates[0].ListServerPorts()[0])
		require.Eventually(t, func() bool { return replicator.Synchronize(t.Context()) == nil && sentCount.Load() == 2 }, testTimeout, 10*time.Millisecond)
		require.Len(t, f.gates[0].ListPreparedIDs(), 1)
		f.handOff()
		require.Equal(t, "first", f.queryText(connection, "SHOW app.tenant"))
	})

	t.Run("a statement that is prepared again with other columns", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		connection := f.connect()
		const query = "SELECT * FROM widened"
		runOnBothServers := func(statement string) {
			for _, server := range servers {
				require.NoError(t, f.execute(f.connectTo(server.SocketURL), statement))
			}
		}
		prepareStatements := func() {
			require.NoError(t, connection.PgConn().Exec(t.Context(), "DEALLOCATE ALL; PREPARE by_sql AS "+query).Close())
			frontend := connection.PgConn().Frontend()
			frontend.SendParse(&pgproto3.Parse{Name: "undescribed", Query: query})
			require.NoError(t, connection.PgConn().Exec(t.Context(), "SELECT").Close())
		}
		runOnBothServers("CREATE TABLE widened AS SELECT 1 AS first; GRANT SELECT ON widened TO PUBLIC")
		prepareStatements()
		f.prepareHandoff(1)
		runOnBothServers("ALTER TABLE widened ADD second int")
		prepareStatements()
		f.handOff()
		for _, name := range []string{"by_sql", "undescribed"} {
			assert.NoError(t, connection.PgConn().Exec(t.Context(), "EXECUTE "+name).Close(), name)
		}
	})

	t.Run("the return of a restored session reads only a snapshot from its server", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		connection := f.connect()
		require.NoError(t, f.execute(connection, "SET work_mem = '7MB'"))
		f.handOff()
		const lastQuery = "SELECT pg_backend_pid()::text"
		pid := f.queryText(connection, lastQuery)
		f.prepareHandoff(1)
		require.Contains(t, f.queryText(f.connectTo(servers[0].SocketURL), "SELECT query FROM pg_stat_activity WHERE pid::text = $1", pid), snapshotQueryPart)
		f.handOff()
		require.Equal(t, "7MB", f.queryText(connection, "SHOW work_mem"))
	})

	t.Run("a statement that is prepared again under other settings", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		connection := f.connect()
		prepareInZone := func(zone string) {
			require.NoError(t, connection.PgConn().Exec(t.Context(), "DEALLOCATE ALL; SET TIME ZONE "+zone).Close())
			_, err := connection.PgConn().Prepare(t.Context(), "midnight", "SELECT extract(epoch FROM timestamptz '1970-01-02')::int::text", nil)
			require.NoError(t, err)
		}
		prepareInZone("0")
		f.prepareHandoff(1)
		prepareInZone("9")
		f.handOff()
		require.Equal(t, "54000", f.queryText(connection, "EXECUTE midnight"))
	})

	t.Run("a target that has lost the base gets the whole state", func(t *testing.T) {
		f := startTwoServerFixture(t, servers)
		connection := f.connect()
		f.queryText(connection, setTenant, "first")
		f.prepareHandoff(1)
		require.NoError(t, f.gates[0].PrepareServer(&api.SessionRequest{}))
		f.handOff()
		require.Equal(t, "first", f.queryText(connection, "SHOW app.tenant"))
		require.Equal(t, "second", f.queryText(connection, setTenant, "second"))
	})
}

func TestACatchUpPreparesOnlyTheNewSessionsAndOnlyIfTheyAreFewer(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	replicator := f.getPrimary().NewSessionReplicator(func(context.Context, *api.SessionRequest) (*api.SessionResult, error) {
		return &api.SessionResult{}, nil
	})
	connectAndCatchUp := func(sessionCount int) (visitedCount int) {
		for range sessionCount {
			f.connect()
		}
		countBefore := replicator.CountVisitedSessions()
		require.NoError(t, replicator.CatchUp(t.Context()))
		return replicator.CountVisitedSessions() - countBefore
	}
	for range 4 {
		f.connect()
	}
	require.NoError(t, replicator.Synchronize(t.Context()))
	require.Equal(t, 2, connectAndCatchUp(2))
	require.Zero(t, connectAndCatchUp(0))
	require.Zero(t, connectAndCatchUp(5))
}
