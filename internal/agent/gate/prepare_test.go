package gate_test

import (
	"context"
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/lab/testserver"
)

const backendQuery = "SELECT pg_backend_pid()::text"

// prepareHandoff returns once expectedCount sessions have a connection at the next gate. An overloaded
// host can make PrepareHandoff skip one.
func (f *fixture) prepareHandoff(expectedCount int) {
	f.prepareHandoffTo(f.gates[(f.epoch+1)%2], expectedCount)
}

func (f *fixture) prepareHandoffTo(target *gate.Gate, expectedCount int) {
	f.Helper()
	require.Eventually(f, func() bool { return f.prepareOnce(target) >= expectedCount }, testTimeout, time.Millisecond)
}

// prepareOnce returns the number of sessions that it has prepared.
func (f *fixture) prepareOnce(target *gate.Gate) int {
	var preparedCount atomic.Int32
	assert.NoError(f, f.getPrimary().NewSessionReplicator(func(_ context.Context, request *api.SessionRequest) (*api.SessionResult, error) {
		preparedCount.Add(1)
		return &api.SessionResult{}, target.PrepareServer(request)
	}).Synchronize(f.Context()))
	return int(preparedCount.Load())
}

// connectAndPrepare runs statement on a new session after the preparation of a handoff.
func (f postgresFixture) connectAndPrepare(statement string) *pgx.Conn {
	connection := f.connect()
	f.prepareHandoff(1)
	require.NoError(f, f.execute(connection, statement))
	return connection
}

func (f postgresFixture) readServerTime() string {
	return f.queryText(f.connectDirectly(), "SELECT clock_timestamp()::text")
}

func (f postgresFixture) hasBackendFromBefore(connection *pgx.Conn, serverTime string) bool {
	return f.queryText(connection, "SELECT (backend_start < $1::text::timestamptz)::text FROM pg_stat_activity WHERE pid = pg_backend_pid()", serverTime) == "true"
}

// snapshotQueryPart identifies the first query of a capture. Those that list the whole state would follow it.
const snapshotQueryPart = "ARRAY(SELECT prepare_time"

func TestPreparedHandoff(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	startPostgresFixture(t, server).connectDirectly(resetSchema, "CREATE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW EXECUTE FUNCTION keep_row()")
	const update = "UPDATE t SET note = $1 RETURNING note || current_setting('work_mem')"

	t.Run("an unchanged session needs only a snapshot and no new server process", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("SET work_mem = '7MB'", "ALTER TABLE t ALTER note SET DEFAULT ''")
		require.NoError(t, f.drain(testTimeout)) // This reads the catalog.
		f.getPrimary().Open(f.epoch)
		sourcePID := f.queryText(connection, backendQuery)
		f.queryText(connection, update, "a")
		f.prepareHandoff(1)
		preparedAt := f.readServerTime()
		require.NoError(t, f.execute(connection, "BEGIN; SET LOCAL work_mem = '9MB'; SELECT pg_advisory_xact_lock(1); COMMIT"))
		f.queryText(connection, update, "b")
		require.NoError(t, f.drain(testTimeout))
		require.Contains(t, f.queryText(f.connectDirectly(), "SELECT query FROM pg_stat_activity WHERE pid::text = $1", sourcePID), snapshotQueryPart)
		f.handOff()
		require.Equal(t, "c7MB", f.queryText(connection, update, "c"))
		require.True(t, f.hasBackendFromBefore(connection, preparedAt))
	})

	t.Run("a changed session gets its last state on the prepared process", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("SET work_mem = '7MB'; PREPARE removed AS SELECT")
		f.prepareHandoff(1)
		preparedAt := f.readServerTime()
		require.NoError(t, f.execute(connection, "RESET work_mem; DEALLOCATE removed"))
		f.queryText(connection, update, "a")
		f.handOff()
		require.Equal(t, "b4MB", f.queryText(connection, update, "b"))
		requireSQLState(t, f.execute(connection, "EXECUTE removed"), "26000")
		require.True(t, f.hasBackendFromBefore(connection, preparedAt))
	})

	t.Run("the unnamed statement is the last one", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect().PgConn()
		_, firstErr := connection.Prepare(t.Context(), "", "SELECT 'first'", nil)
		f.prepareHandoff(1)
		_, secondErr := connection.Prepare(t.Context(), "", "SELECT 'second'", nil)
		f.handOff()
		result := connection.ExecPrepared(t.Context(), "", nil, nil, nil).Read()
		require.NoError(t, errors.Join(firstErr, secondErr, result.Err))
		require.Equal(t, "second", string(result.Rows[0][0]))
	})

	t.Run("a prepared process that has ended is replaced", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("SET application_name = ended")
		sourcePID := f.queryText(connection, backendQuery)
		f.prepareHandoff(1)
		const query = "SELECT pg_terminate_backend(pid, 10000)::text FROM pg_stat_activity WHERE application_name = 'ended' AND pid::text <> $1"
		f.queryText(f.connectDirectly(), query, sourcePID)
		f.handOff()
		require.Equal(t, "ended", f.queryText(connection, "SHOW application_name"))
	})

	t.Run("a session that has been idle since a handoff is prepared for the rollback", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect()
		f.prepareHandoff(1)
		f.handOff()
		f.prepareHandoff(1)
		preparedAt := f.readServerTime()
		f.handOff()
		require.True(t, f.hasBackendFromBefore(connection, preparedAt))
	})

	t.Run("an abort after the seal keeps the server process and all its state", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		connection := f.connect("CREATE TEMP TABLE scratch AS SELECT 'kept' AS note")
		require.NoError(t, f.drain(testTimeout))
		f.getPrimary().DetachSessions()
		f.getPrimary().Open(f.epoch)
		require.Equal(t, "kept", f.queryText(connection, "TABLE scratch"))
	})

	t.Run("a standby accepts a serializable session", func(t *testing.T) {
		f := startPostgresFixture(t, server)
		standby := gate.New(buildPostgresConfig(t, startStandby(t, server)))
		f.queryText(f.connect("SET default_transaction_isolation = serializable"), update, "a")
		f.prepareHandoffTo(standby, 1)
	})
}

func TestPreparedConnectionsYieldToNewLogins(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	admin := f.connectDirectly("CREATE USER limited PASSWORD 'pw' CONNECTION LIMIT 2")
	url := f.getURL("limited", "pw")
	closedClient := f.connectTo(url)
	f.prepareHandoff(1)
	require.NoError(t, closedClient.Close(t.Context()))
	f.handOff()
	require.Eventually(t, func() bool {
		return f.queryText(admin, "SELECT count(*)::text FROM pg_stat_activity WHERE usename = 'limited'") <= "1"
	}, testTimeout, time.Millisecond)
	f.connectTo(url)
	f.connectTo(url)
}

func TestNoSlotIsKeptForTheSessionsOfALostPrimary(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectDirectly("CREATE USER limited PASSWORD 'pw' CONNECTION LIMIT 2")
	url := f.getURL("limited", "pw")
	lostClient := f.connectTo(url)
	f.prepareHandoff(1)
	require.NoError(t, lostClient.Close(t.Context()))
	// The drain would reserve a slot for a session that has not left yet.
	require.Eventually(t, func() bool { return f.getPrimary().CountSessions() == 0 }, testTimeout, time.Millisecond)
	f.gates[(f.epoch+1)%2].DiscardPreparedServers()
	f.handOff()
	f.getPrimary().ExtendClaimPeriod(time.Hour)
	admin := f.connectDirectly()
	require.Eventually(t, func() bool {
		return f.queryText(admin, "SELECT count(*)::text FROM pg_stat_activity WHERE usename = 'limited'") == "0"
	}, testTimeout, time.Millisecond)
	f.connectTo(url)
	f.connectTo(url)
}

func TestLongTransactionsEndBeforeShortOnesAreHeld(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	open, deferred, short, admin := f.connect(), f.connect(), f.connect(), f.connectDirectly("SELECT pg_advisory_lock(1)")
	f.prepareHandoff(3)
	openResult := runAsync(func() error { return f.execute(open, "SELECT pg_advisory_xact_lock(1)") })
	require.Eventually(t, func() bool {
		return f.queryText(admin, "SELECT count(*)::text FROM pg_locks WHERE waitstart < clock_timestamp() - interval '100 ms'") == "1"
	}, testTimeout, time.Millisecond)

	f.getPrimary().HoldAfterNotice(f.epoch, testTimeout)
	deferredResult := runAsync(func() error { return f.execute(deferred, "SELECT pg_advisory_xact_lock(2)") })
	require.NoError(t, f.execute(short, "SELECT 1"))
	requirePending(t, deferredResult)

	require.NoError(t, errors.Join(f.execute(admin, "SELECT pg_advisory_unlock(1)"), <-openResult))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout/2)
	defer cancel()
	require.NoError(t, f.getPrimary().WaitDrained(ctx))
	f.handOff()
	require.NoError(t, <-deferredResult)
}

func startStandby(t *testing.T, server *testserver.Postgres) *testserver.Postgres {
	return server.StartCopy(t, func(dataDirectory string) {
		arguments := []string{"--dbname", server.SocketURL, "--pgdata", dataDirectory, "--write-recovery-conf", "--checkpoint=fast", "--no-sync"}
		output, err := exec.CommandContext(t.Context(), filepath.Join(server.BinDirectory, "pg_basebackup"), arguments...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	})
}

func TestAPreparationThatHasSentLargeStatementsReportsProgress(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	_, err := f.connect().Prepare(t.Context(), "large", "SELECT 1 -- "+strings.Repeat("x", 100<<10))
	require.NoError(t, err)
	var sentSize atomic.Int64
	replicator := f.getPrimary().NewSessionReplicator(func(_ context.Context, request *api.SessionRequest) (*api.SessionResult, error) {
		sentSize.Add(int64(len(request.State)))
		return &api.SessionResult{}, nil
	})
	require.Eventually(t, func() bool { return replicator.Synchronize(t.Context()) == nil && sentSize.Load() > 0 }, testTimeout, time.Millisecond)
	require.Equal(t, sentSize.Load(), replicator.GetSentSize())
}
