package postgres

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// testDatabase is a server whose only WAL is what the test writes.
type testDatabase struct {
	*testserver.Postgres
	dataDirectory, walDirectory string
}

func startTestDatabase(t *testing.T) testDatabase {
	t.Helper()
	server := testserver.StartPostgres(t, "autovacuum=off", "bgwriter_lru_maxpages=0", "wal_writer_delay=10s", "max_wal_size=64MB", "min_wal_size=64MB")
	dataDirectory := filepath.Join(server.Directory, "data")
	return testDatabase{Postgres: server, dataDirectory: dataDirectory, walDirectory: filepath.Join(dataDirectory, "pg_wal")}
}

func (d testDatabase) openSession(t *testing.T) *pgx.Conn {
	t.Helper()
	connection, err := pgx.Connect(t.Context(), d.URL)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.PgConn().Conn().Close() })
	return connection
}

func executeSQL(t *testing.T, connection *pgx.Conn, sql string, arguments ...any) {
	t.Helper()
	_, err := connection.Exec(t.Context(), sql, arguments...)
	require.NoError(t, err)
}

func readFlushLSN(t *testing.T, connection *pgx.Conn) (lsn domain.LSN) {
	t.Helper()
	require.NoError(t, connection.QueryRow(t.Context(), "SELECT (pg_current_wal_flush_lsn() - '0/0')::int8").Scan(&lsn))
	return lsn
}

func TestTheLogEndMatchesTheFlushPositionAcrossPagesSegmentsAndRecycledFiles(t *testing.T) {
	database := startTestDatabase(t)
	connection := database.openSession(t)
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 120 {
		switch {
		case step%20 == 19:
			executeSQL(t, connection, "CHECKPOINT")
		case step%10 == 5:
			executeSQL(t, connection, "SELECT pg_switch_wal()")
		case step == 42:
			executeSQL(t, connection, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 40 << 20))")
		default:
			executeSQL(t, connection, "SELECT pg_logical_emit_message(true, 'test', repeat('x', $1::int))", random.IntN(1<<random.IntN(20)))
		}
		before := readFlushLSN(t, connection)
		end, err := findLogEnd(database.walDirectory)
		require.NoError(t, err)
		require.Equal(t, domain.Timeline(1), end.Timeline)
		require.GreaterOrEqual(t, end.LSN, before, "step %d", step)
		// A flush writes whole pages, so it can include the record with which PostgreSQL 17 and later begin a checkpoint.
		var inserted domain.LSN
		require.NoError(t, connection.QueryRow(t.Context(), "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8").Scan(&inserted))
		require.LessOrEqual(t, end.LSN, inserted, "step %d", step)
	}
}

func TestTheFinalPositionAppearsOnlyAfterAShutdownAndATornRecordDoesNotCount(t *testing.T) {
	database := startTestDatabase(t)
	flushedLSN := readFlushLSN(t, database.openSession(t))
	_, found, err := findShutdownPosition(database.dataDirectory)
	require.NoError(t, err)
	require.False(t, found)

	require.NoError(t, syscall.Kill(database.PID, syscall.SIGINT))
	var final domain.Position
	require.Eventually(t, func() bool {
		final, found, _ = findShutdownPosition(database.dataDirectory)
		return found
	}, time.Minute, time.Millisecond)
	require.Greater(t, final.LSN, flushedLSN)
	end, err := findLogEnd(database.walDirectory)
	require.NoError(t, err)
	require.Equal(t, final, end)

	const segmentSize = 16 << 20
	segment, err := os.OpenFile(filepath.Join(database.walDirectory, "000000010000000000000001"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer segment.Close()
	_, err = segment.WriteAt([]byte("torn record tail"), int64(final.LSN%segmentSize)-16)
	require.NoError(t, err)
	end, err = findLogEnd(database.walDirectory)
	require.NoError(t, err)
	require.Less(t, end.LSN, final.LSN)
}
