package pgdata

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestTheLogEndMatchesTheFlushPositionAcrossPagesSegmentsAndRecycledFiles(t *testing.T) {
	database := startTestDatabase(t)
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 120 {
		switch {
		case step%20 == 19:
			database.executeSQL("CHECKPOINT")
		case step%10 == 5:
			database.executeSQL("SELECT pg_switch_wal()")
		case step == 42:
			database.executeSQL("SELECT pg_logical_emit_message(true, 'test', repeat('x', 40 << 20))")
		default:
			database.executeSQL("SELECT pg_logical_emit_message(true, 'test', repeat('x', $1::int))", random.IntN(1<<random.IntN(20)))
		}
		before := database.readFlushLSN()
		end, err := database.log.FindEnd()
		require.NoError(t, err)
		require.Equal(t, domain.Timeline(1), end.Timeline)
		require.GreaterOrEqual(t, end.LSN, before, "step %d", step)
		// A flush writes whole pages, so it can include the record with which PostgreSQL 17 and later begin a checkpoint.
		var inserted domain.LSN
		require.NoError(t, database.connection.QueryRow(t.Context(), "SELECT (pg_current_wal_insert_lsn() - '0/0')::int8").Scan(&inserted))
		require.LessOrEqual(t, end.LSN, inserted, "step %d", step)
	}
}

func TestTheFinalPositionAppearsOnlyAfterAShutdownAndATornRecordDoesNotCount(t *testing.T) {
	database := startTestDatabase(t)
	flushedLSN := database.readFlushLSN()
	_, found, err := database.log.FindShutdownPosition()
	require.NoError(t, err)
	require.False(t, found)

	require.NoError(t, syscall.Kill(database.PID, syscall.SIGINT))
	var final domain.Position
	require.Eventually(t, func() bool {
		final, found, _ = database.log.FindShutdownPosition()
		return found
	}, time.Minute, time.Millisecond)
	require.Greater(t, final.LSN, flushedLSN)
	end, err := database.log.FindEnd()
	require.NoError(t, err)
	require.Equal(t, final, end)

	const segmentSize = 16 << 20
	segment, err := os.OpenFile(filepath.Join(database.log.Directory, "000000010000000000000001"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer segment.Close()
	_, err = segment.WriteAt([]byte("torn record tail"), int64(final.LSN%segmentSize)-16)
	require.NoError(t, err)
	end, err = database.log.FindEnd()
	require.NoError(t, err)
	require.Less(t, end.LSN, final.LSN)
}

func TestAFileCopyOfADatabaseIsRepeatableOnlyOnFilesThatPrecedeIt(t *testing.T) {
	database := startTestDatabase(t)
	start := database.readFlushLSN()
	database.executeSQL("CREATE DATABASE logged STRATEGY WAL_LOG")
	beforeCopy := database.readFlushLSN()
	database.executeSQL("CREATE DATABASE copied STRATEGY FILE_COPY")
	require.NoError(t, database.log.CheckRepeatable(1, start, beforeCopy))
	require.ErrorIs(t, database.log.CheckRepeatable(1, start, database.readFlushLSN()), ErrUnrepeatable)
}

func TestAFileCopyIsRepeatableOnceItsDirectoryIsDropped(t *testing.T) {
	database := startTestDatabase(t)
	database.executeSQL("SET allow_in_place_tablespaces = on")
	database.executeSQL("CREATE TABLESPACE archive LOCATION ''")
	// The slot keeps the statements' checkpoints from removing the WAL.
	database.executeSQL("SELECT pg_create_physical_replication_slot('retention', true)")
	start := database.readFlushLSN()
	for _, step := range []struct {
		statement string
		expected  error
	}{
		{"CREATE DATABASE original STRATEGY FILE_COPY", ErrUnrepeatable},
		{"CREATE DATABASE copied TEMPLATE original STRATEGY FILE_COPY", ErrUnrepeatable},
		{"DROP DATABASE original", ErrUnrepeatable},
		{"ALTER DATABASE copied SET TABLESPACE archive", ErrUnrepeatable},
		{"DROP DATABASE copied", nil},
	} {
		database.executeSQL(step.statement)
		database.executeSQL("CHECKPOINT")
		require.ErrorIs(t, database.log.CheckRepeatable(1, start, database.readFlushLSN()), step.expected, step.statement)
	}
}
