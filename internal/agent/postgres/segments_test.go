package postgres

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestAForkTakesTheSpareAndTheRecycledSegmentsButNoneThatHoldsRecords(t *testing.T) {
	database := startTestDatabase(t)
	connection := database.openSession(t)
	for range 3 {
		executeSQL(t, connection, "CHECKPOINT; SELECT pg_switch_wal()")
	}
	end := domain.Position{Timeline: 1, LSN: readFlushLSN(t, connection)}
	before, segmentSize, err := listSegments(database.walDirectory)
	require.NoError(t, err)
	require.GreaterOrEqual(t, before[len(before)-1].start, end.LSN, "no segment is recycled")
	require.NoError(t, os.WriteFile(filepath.Join(database.walDirectory, spareSegmentName), make([]byte, segmentSize), 0o600))
	listAfterFork := func(lsn domain.LSN) []segmentFile {
		require.NoError(t, prepareFork(database.walDirectory, domain.Position{Timeline: 1, LSN: lsn}, 5))
		segments, _, err := listSegments(database.walDirectory)
		require.NoError(t, err)
		return segments
	}
	require.Equal(t, before, listAfterFork(end.LSN-segmentSize))
	require.Equal(t, before, listAfterFork(end.LSN-pageSize))

	expected := append(slices.Clone(before), segmentFile{start: before[len(before)-1].start + segmentSize})
	for index, segment := range expected {
		if segment.start >= end.LSN {
			expected[index].timeline = 5
		}
	}
	require.Equal(t, expected, listAfterFork(end.LSN))
	position, err := findLogEnd(database.walDirectory)
	require.NoError(t, err)
	require.Equal(t, end, position)
}
