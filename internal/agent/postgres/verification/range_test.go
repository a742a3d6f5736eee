package verification

import (
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

const (
	// largeTableSQL fills 89 blocks, which are three ranges of testRangeSize.
	largeTableSQL = "CREATE TABLE large (n int PRIMARY KEY) WITH (autovacuum_enabled = off); INSERT INTO large SELECT generate_series(1, 20000);"
	largeRowCount = 20000
	testRangeSize = 256 << 10
)

// interceptRequests calls onRequest before a connection to server sends a request that contains trigger.
func interceptRequests(server Server, trigger string, onRequest func()) {
	server.Config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return pausedConnection{connection, trigger, onRequest}, err
	}
}

func waitForRow(t *testing.T, connection *pgx.Conn, query string) {
	assert.Eventually(t, func() bool { return connection.QueryRow(t.Context(), query).Scan() == nil }, time.Minute, 10*time.Millisecond, query)
}

func requireEqualRows(t *testing.T, comparison Comparison, expectedRowCount int) {
	result, err := comparison.CompareDatabases(t.Context())
	require.NoError(t, err)
	require.Empty(t, slices.Concat(result.Skipped, result.Differences))
	require.EqualValues(t, expectedRowCount, result.RowCount)
}

func TestEachRangeAndIndexOfALargeTableHasItsOwnSnapshot(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	comparison := newComparison(t, server, connectAndExecute(t, server, largeTableSQL+"CREATE EXTENSION amcheck; CREATE INDEX ON large (n)"))
	comparison.RangeSize = testRangeSize
	observer := connectAndExecute(t, server, "SELECT")
	// One index is that of the large objects.
	for trigger, expectedCount := range map[string]int{"WHERE ctid": 3, "SAVEPOINT indexes": 3} {
		var requestCount int
		var previousID int64
		interceptRequests(comparison.Standbys[0], trigger, func() {
			const query = "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_xmin::text::int8 <= %d)"
			waitForRow(t, observer, fmt.Sprintf(query, previousID))
			assert.NoError(t, observer.QueryRow(t.Context(), "SELECT txid_current()").Scan(&previousID))
			requestCount++
		})
		requireEqualRows(t, comparison, largeRowCount)
		require.Equal(t, expectedCount, requestCount, trigger)
	}
}

func TestADifferenceIsFoundInEveryRange(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	primary := connectAndExecute(t, server, largeTableSQL+"CREATE EXTENSION pg_surgery")
	comparison := newComparison(t, server, primary)
	comparison.RangeSize = testRangeSize
	// A standby that does not replay is as good as one whose replay has left a row wrong.
	standby, err := pgx.ConnectConfig(t.Context(), comparison.Standbys[0].Config)
	require.NoError(t, err)
	defer standby.Close(t.Context())
	_, err = standby.Exec(t.Context(), "SELECT pg_wal_replay_pause()")
	require.NoError(t, err)
	waitForRow(t, standby, "SELECT WHERE pg_get_wal_replay_pause_state() = 'paused'")
	comparison.WriteMarker = func(context.Context) (domain.Position, error) { return domain.Position{}, nil }
	for _, row := range []struct{ location, expectedDetail string }{
		{"(88,1)", "from block 60: "}, {"(59,226)", "from block 30: "}, {"(30,1)", "from block 30: "}, {"(0,1)", "from block 0: "},
	} {
		_, err = primary.Exec(t.Context(), "SELECT heap_force_kill('large', ARRAY[$1::text::tid])", row.location)
		require.NoError(t, err)
		result, err := comparison.CompareDatabases(t.Context())
		require.NoError(t, err)
		require.Len(t, result.Differences, 1)
		require.Contains(t, result.Differences[0].Detail, row.expectedDetail)
	}
}

func TestARunningVacuumContinuesAndStillExcludesNewStatistics(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "autovacuum=on", "autovacuum_naptime=1")
	primary := connectAndExecute(t, server, `CREATE TABLE large (n int) WITH (autovacuum_vacuum_cost_delay = 100, autovacuum_vacuum_cost_limit = 1, fillfactor = 10);
		INSERT INTO large SELECT generate_series(1, 40000)`)
	comparison := newComparison(t, server, primary)
	comparison.RangeSize = 16 * testRangeSize
	const vacuumSource = " FROM pg_stat_progress_vacuum WHERE relid = 'large'::regclass"
	waitForRow(t, primary, "SELECT"+vacuumSource)
	var vacuumPID int
	require.NoError(t, primary.QueryRow(t.Context(), "SELECT pid"+vacuumSource).Scan(&vacuumPID))
	requireEqualRows(t, comparison, 40000)
	require.NoError(t, primary.QueryRow(t.Context(), "SELECT"+vacuumSource+" AND pid = $1", vacuumPID).Scan())

	t.Log("the vacuum ends before a standby has planned its query")
	owner := connectAndExecute(t, server, "SELECT")
	var lockError error
	interceptRequests(comparison.Standbys[0], "WHERE ctid", sync.OnceFunc(func() {
		_, err := owner.Exec(t.Context(), "SELECT pg_terminate_backend($1, 60000)", vacuumPID)
		assert.NoError(t, err)
		// This is the lock of CREATE STATISTICS. The comparison would give way to a request that waits.
		_, lockError = owner.Exec(t.Context(), "SELECT; LOCK large IN SHARE UPDATE EXCLUSIVE MODE NOWAIT")
	}))
	requireEqualRows(t, comparison, 40000)
	require.ErrorContains(t, lockError, "55P03")
}

func TestNoRangeRunsAFunctionOfAUserAsTheSuperuser(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "constraint_exclusion=on")
	comparison := newComparison(t, server, connectAndExecute(t, server, `CREATE ROLE app; GRANT ALL ON SCHEMA public TO app; SET ROLE app;
		CREATE FUNCTION report_user() RETURNS int IMMUTABLE LANGUAGE plpgsql AS $$BEGIN RAISE NOTICE '%', current_user; RETURN 0; END$$;
		`+largeTableSQL+"ALTER TABLE large ADD CHECK (n > report_user()); RESET ROLE"))
	comparison.RangeSize = testRangeSize
	owner := connectAndExecute(t, server, "SELECT")
	// The statistics appear after the first range.
	var hasReadRange atomic.Bool
	interceptRequests(comparison.Standbys[0], "WHERE ctid", func() { hasReadRange.Store(true) })
	comparison.ReportProgress = func(api.Verification) {
		if hasReadRange.Swap(false) {
			_, err := owner.Exec(t.Context(), "CREATE STATISTICS sums ON (n + report_user()) FROM large")
			require.NoError(t, err)
		}
	}
	for _, replica := range append(comparison.Standbys, comparison.Primary) {
		replica.Config.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) { assert.NotEqual(t, server.User, notice.Message) }
	}
	requireEqualRows(t, comparison, largeRowCount)
	require.NoError(t, owner.QueryRow(t.Context(), "SELECT FROM pg_statistic_ext").Scan())
}

func TestAConcurrentIndexBuildSkipsNoTable(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	comparison := newComparison(t, server, connectAndExecute(t, server, largeTableSQL+"CREATE TABLE other (n int)"))
	builder := connectAndExecute(t, server, "SELECT")
	var build sync.WaitGroup
	defer build.Wait()
	observer := connectAndExecute(t, server, "SELECT")
	interceptRequests(comparison.Standbys[0], "COPY public.large", sync.OnceFunc(func() {
		build.Go(func() {
			_, err := builder.Exec(t.Context(), "CREATE INDEX CONCURRENTLY ON other (n)")
			assert.NoError(t, err)
		})
		// The comparison gives up its lock when it has seen that the build waits for its snapshot.
		waitForRow(t, observer, "SELECT WHERE NOT EXISTS (SELECT FROM pg_locks WHERE relation = 'large'::regclass)")
	}))
	comparison.RangeSize = 4 * testRangeSize
	comparison.ReportProgress = func(partial api.Verification) {
		if partial.RowCount == largeRowCount {
			waitForRow(t, observer, "SELECT FROM pg_index WHERE indrelid = 'other'::regclass AND indisvalid")
		}
	}
	requireEqualRows(t, comparison, largeRowCount)
}

func TestSmallTablesShareAWaitForTheReplay(t *testing.T) {
	t.Parallel()
	const tableCount = 200
	server := testserver.StartPostgres(t)
	const sql = "DO $$BEGIN FOR n IN 1..%d LOOP EXECUTE format('CREATE TABLE small_%%s AS SELECT 1', n); END LOOP; END$$"
	comparison := newComparison(t, server, connectAndExecute(t, server, fmt.Sprintf(sql, tableCount)))
	markerCount, writeMarker := 0, comparison.WriteMarker
	comparison.WriteMarker = func(ctx context.Context) (domain.Position, error) {
		markerCount++
		return writeMarker(ctx)
	}
	requireEqualRows(t, comparison, tableCount)
	require.Less(t, markerCount, tableCount/10)
}
