package archive

import (
	"bytes"
	"context"
	"errors"
	"log"
	"os"
	"path/filepath"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/files"
)

// directoryPeer is one reachable replica, which serves log.
type directoryPeer struct {
	log              pgdata.Log
	unreachableCount int
	readError        error
}

func (p directoryPeer) ExchangePositions(context.Context) ([]string, int) {
	return []string{"peer"}, p.unreachableCount
}

func (p directoryPeer) ReadSegmentChunk(_ context.Context, _, name string, offset domain.LSN) ([]byte, error) {
	chunk, err := p.log.ReadSegmentChunk(name, offset)
	return chunk, errors.Join(err, p.readError)
}

func TestAMissingSegmentIsAGapOnlyIfItIsUnarchivedAndEveryReplicaLacksIt(t *testing.T) {
	server := testserver.StartPostgres(t)
	connection, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), "SELECT pg_switch_wal(); CREATE TABLE entries ()")
	require.NoError(t, err)
	serverLog, err := pgdata.OpenLog(server.GetDataDirectory())
	require.NoError(t, err)
	segmentSize := serverLog.SegmentSize
	segments, err := serverLog.ListSegments()
	require.NoError(t, err)
	emptyLog := pgdata.Log{Directory: t.TempDir(), SegmentSize: segmentSize}
	complete, incomplete := segments[0], segments[1]

	for name, test := range map[string]struct {
		peer                        directoryPeer
		segment                     pgdata.Segment
		archived                    domain.Position
		isFetched, isPending, isGap bool
	}{
		"a peer has it":           {peer: directoryPeer{log: serverLog, unreachableCount: 1}, segment: complete, isFetched: true},
		"a peer has a part of it": {peer: directoryPeer{log: serverLog}, segment: incomplete, isGap: true},
		"no peer has it":          {peer: directoryPeer{log: emptyLog}, segment: complete, isGap: true},
		"a peer is unreachable":   {peer: directoryPeer{log: emptyLog, unreachableCount: 1}, segment: complete, isPending: true},
		"the transfer fails":      {peer: directoryPeer{log: serverLog, readError: context.DeadlineExceeded}, segment: complete, isPending: true},
		"it is archived":          {peer: directoryPeer{log: emptyLog}, segment: complete, archived: incomplete.GetPosition()},
	} {
		t.Run(name, func(t *testing.T) {
			var logged bytes.Buffer
			defer log.SetOutput(log.Writer())
			log.SetOutput(&logged)
			tracker := &Tracker{StatePath: filepath.Join(t.TempDir(), "state"), WALDirectory: t.TempDir(), position: test.archived}
			tracker.OpenLog = func() (pgdata.Log, error) { return serverLog, nil }
			require.NoError(t, os.Mkdir(tracker.getStatusPath(""), 0o700))
			takeover := &Takeover{tracker: tracker, peers: test.peer, inherited: map[string]*inheritedFile{}, missing: []pgdata.Segment{test.segment}}

			require.NoError(t, takeover.fetchMissingSegments(t.Context()))
			fileName := test.segment.FormatName(segmentSize)
			require.Equal(t, test.isPending, len(takeover.missing) > 0)
			require.Equal(t, test.isGap, bytes.Contains(logged.Bytes(), []byte("may have a gap")))
			require.Equal(t, test.isFetched, files.IsPresent(tracker.getStatusPath(fileName+readySuffix)))
			if test.isFetched {
				expected, sourceError := os.ReadFile(filepath.Join(serverLog.Directory, fileName))
				actual, err := os.ReadFile(filepath.Join(tracker.WALDirectory, fileName))
				require.NoError(t, errors.Join(sourceError, err))
				require.True(t, bytes.Equal(expected, actual))
			}
		})
	}
}

func TestAFormerPrimaryKeepsItsBacklogUntilThatIsArchived(t *testing.T) {
	server := testserver.StartPostgres(t, "archive_mode=on", "archive_command=false")
	connection, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer connection.Close(t.Context())
	_, err = connection.Exec(t.Context(), "SELECT pg_logical_emit_message(false, 'test', ''), pg_switch_wal() FROM generate_series(1, 6); CHECKPOINT")
	require.NoError(t, err)
	tracker := &Tracker{StatePath: filepath.Join(t.TempDir(), "state"), WALDirectory: filepath.Join(server.GetDataDirectory(), "pg_wal")}
	tracker.OpenLog = func() (pgdata.Log, error) { return pgdata.OpenLog(server.GetDataDirectory()) }
	names, listError := tracker.listReadyFiles()
	serverLog, err := tracker.OpenLog()
	require.NoError(t, errors.Join(listError, err))
	first, _ := pgdata.ParseSegmentName(names[0], serverLog.SegmentSize)

	require.NoError(t, tracker.ReleaseBacklog())
	require.NoDirExists(t, tracker.getBacklogPath(""), "no primary has tracked the archive")
	_, err = tracker.MergePosition(first.GetPosition())
	require.NoError(t, err)
	require.NoError(t, tracker.ReleaseBacklog())
	_, err = tracker.MergePosition(domain.Position{Timeline: 1, LSN: first.Start + serverLog.SegmentSize})
	require.NoError(t, err)
	for index, name := range names {
		// Until a restartpoint does this, a slot or a standby may need the file.
		require.NoError(t, os.Remove(filepath.Join(tracker.WALDirectory, name)))
		chunk, err := tracker.ReadRetainedChunk(name, 0)
		require.NoError(t, err)
		require.Equal(t, index > 0, len(chunk) > 0, name)
	}
	require.NoError(t, os.WriteFile(pgdata.GetHistoryPath(tracker.WALDirectory, 2), nil, 0o600))
	inherited, missing, err := tracker.listInheritedFiles(pgdata.History{{Timeline: 1, LSN: first.Start + domain.LSN(len(names))*serverLog.SegmentSize}})
	require.NoError(t, err)
	require.Empty(t, missing)
	require.Len(t, inherited, len(names)-1)
}
