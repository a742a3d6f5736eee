package postgres

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestAStreamResumesAtTheLastReplayedPageOfACompleteFile(t *testing.T) {
	database := startTestDatabase(t)
	connection := database.openSession(t)
	executeSQL(t, connection, "SELECT pg_switch_wal(); CREATE TABLE entries AS SELECT generate_series(1, 5000)")
	replayed := domain.Position{Timeline: 1, LSN: readFlushLSN(t, connection)}
	_, segmentSize, err := listSegments(database.walDirectory)
	require.NoError(t, err)
	current := segmentFile{timeline: 1, start: replayed.LSN - replayed.LSN%segmentSize}
	next := segmentFile{timeline: 2, start: current.start}
	readSegment := func(segment segmentFile) []byte {
		content, err := os.ReadFile(filepath.Join(database.walDirectory, segment.formatName(segmentSize)))
		require.NoError(t, err)
		return content
	}

	start := prepareSegment(database.walDirectory, current, replayed)
	require.True(t, start%pageSize == 0 && start < replayed.LSN && replayed.LSN <= start+pageSize, "the start is %s for %s", start, replayed)
	require.Equal(t, start, prepareSegment(database.walDirectory, next, replayed))
	length := start - current.start
	require.Equal(t, append(readSegment(current)[:length], make([]byte, segmentSize-length)...), readSegment(next))

	earlier := domain.Position{Timeline: 1, LSN: replayed.LSN - 10*pageSize}
	require.Equal(t, next.start, prepareSegment(database.walDirectory, next, earlier), "a file that is ahead of the replay is kept")
	absent := segmentFile{timeline: 3, start: current.start}
	require.Equal(t, absent.start, prepareSegment(database.walDirectory, absent, domain.Position{Timeline: 3, LSN: replayed.LSN}))
}
