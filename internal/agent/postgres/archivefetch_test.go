package postgres

import (
	"bytes"
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

// directoryPeer is one reachable replica, which serves walDirectory.
type directoryPeer struct {
	walDirectory     string
	unreachableCount int
	readError        error
}

func (p directoryPeer) ExchangePositions(context.Context) ([]string, int) {
	return []string{"peer"}, p.unreachableCount
}

func (p directoryPeer) ReadSegmentChunk(_ context.Context, _, name string, offset domain.LSN) ([]byte, error) {
	chunk, err := readSegmentChunk(p.walDirectory, name, offset)
	return chunk, errors.Join(err, p.readError)
}

func TestAMissingSegmentIsAGapOnlyIfItIsUnarchivedAndEveryReplicaLacksIt(t *testing.T) {
	database := startTestDatabase(t)
	connection := database.openSession(t)
	executeSQL(t, connection, "SELECT pg_switch_wal(); CREATE TABLE entries ()")
	segments, segmentSize, err := listSegments(database.walDirectory)
	require.NoError(t, err)
	complete, incomplete := segments[0], segments[1]

	for name, test := range map[string]struct {
		peer                        directoryPeer
		segment                     segmentFile
		archived                    domain.Position
		isFetched, isPending, isGap bool
	}{
		"a peer has it":           {peer: directoryPeer{walDirectory: database.walDirectory, unreachableCount: 1}, segment: complete, isFetched: true},
		"a peer has a part of it": {peer: directoryPeer{walDirectory: database.walDirectory}, segment: incomplete, isGap: true},
		"no peer has it":          {peer: directoryPeer{walDirectory: t.TempDir()}, segment: complete, isGap: true},
		"a peer is unreachable":   {peer: directoryPeer{walDirectory: t.TempDir(), unreachableCount: 1}, segment: complete, isPending: true},
		"the transfer fails":      {peer: directoryPeer{walDirectory: database.walDirectory, readError: context.DeadlineExceeded}, segment: complete, isPending: true},
		"it is archived":          {peer: directoryPeer{walDirectory: t.TempDir()}, segment: complete, archived: incomplete.getPosition()},
	} {
		t.Run(name, func(t *testing.T) {
			var logged bytes.Buffer
			defer log.SetOutput(log.Writer())
			log.SetOutput(&logged)
			e := &Engine{walDirectory: t.TempDir()}
			e.Agent.StateDirectory, e.archiveProgress.position = t.TempDir(), test.archived
			require.NoError(t, os.Mkdir(e.getArchiveStatusPath(""), 0o700))
			require.NoError(t, os.WriteFile(filepath.Join(e.walDirectory, "000000020000000000000009"), make([]byte, segmentSize), 0o600))
			takeover := &ArchiveTakeover{engine: e, peers: test.peer, inherited: map[string]*inheritedFile{}, missing: []segmentFile{test.segment}}

			require.NoError(t, takeover.fetchMissingSegments(t.Context()))
			fileName := test.segment.formatName(segmentSize)
			require.Equal(t, test.isPending, len(takeover.missing) > 0)
			require.Equal(t, test.isGap, bytes.Contains(logged.Bytes(), []byte("may have a gap")))
			require.Equal(t, test.isFetched, isPresent(e.getArchiveStatusPath(fileName+readySuffix)))
			if test.isFetched {
				expected, sourceError := os.ReadFile(filepath.Join(database.walDirectory, fileName))
				actual, err := os.ReadFile(filepath.Join(e.walDirectory, fileName))
				require.NoError(t, errors.Join(sourceError, err))
				require.True(t, bytes.Equal(expected, actual))
			}
		})
	}
}
