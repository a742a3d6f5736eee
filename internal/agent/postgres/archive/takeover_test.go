package archive

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

func newTestTracker(t *testing.T, directory string) *Tracker {
	tracker := &Tracker{StatePath: filepath.Join(directory, "state"), WALDirectory: directory}
	tracker.OpenLog = func() (pgdata.Log, error) { return pgdata.Log{Directory: directory, SegmentSize: 16 << 20}, nil }
	require.NoError(t, os.MkdirAll(tracker.getStatusPath(""), 0o700))
	return tracker
}

func TestASecondAdoptionOffersExactlyTheHistoriesThatTheArchiveLacks(t *testing.T) {
	directory := t.TempDir()
	earlier := newTestTracker(t, directory)
	_, err := earlier.MergePosition(domain.Position{Timeline: 9, LSN: 1 << 30})
	require.NoError(t, errors.Join(err, earlier.ResetState(3)))
	for timeline := domain.Timeline(2); timeline <= 5; timeline++ {
		require.NoError(t, os.WriteFile(pgdata.GetHistoryPath(directory, timeline), nil, 0o600))
	}
	inherited, _, err := newTestTracker(t, directory).listInheritedFiles(pgdata.History{{Timeline: 1, LSN: 1 << 20}})
	require.NoError(t, err)
	require.Equal(t, []string{"00000004.history"}, slices.Collect(maps.Keys(inherited)))
}

func TestTheBacklogOfAnAdoptedServerDoesNotCountAsArchived(t *testing.T) {
	ancestors := pgdata.History{{Timeline: 1, LSN: 3<<24 + 8}, {Timeline: 3, LSN: 5 << 24}}
	for name, expected := range map[string]domain.Position{
		secondSegment:              {Timeline: 1, LSN: 2 << 24},
		"00000003.history":         {Timeline: 1, LSN: 3<<24 + 7},
		"000000030000000000000003": {Timeline: 3, LSN: 3 << 24},
		"000000020000000000000003": {Timeline: 3, LSN: 5<<24 - 1},
	} {
		tracker := newTestTracker(t, t.TempDir())
		require.NoError(t, errors.Join(tracker.markReady(name), os.WriteFile(pgdata.GetHistoryPath(tracker.WALDirectory, 4), nil, 0o600)))
		_, _, listErr := tracker.listInheritedFiles(ancestors)
		archived, err := tracker.MergePosition(domain.Position{})
		require.NoError(t, errors.Join(listErr, err))
		require.Equal(t, expected, archived, name)
	}
}

// fakeArchiver archives the ready files of a takeover into archived, except those in rejected.
type fakeArchiver struct {
	*testing.T
	takeover *Takeover
	state    archiverState
	now      time.Time
	rejected []string
	archived map[string]string
}

func (a *fakeArchiver) runRounds(roundCount int) {
	tracker := a.takeover.tracker
	for range roundCount {
		a.now = a.now.Add(time.Minute)
		_, offerError := a.takeover.offerFiles(a.Context(), a.state, a.now)
		names, err := tracker.listReadyFiles()
		require.NoError(a, errors.Join(offerError, err, tracker.setUnconfirmed(a.takeover.unconfirmed)))
		if len(names) > 0 && slices.Contains(a.rejected, names[0]) {
			a.state.FailingFile = names[0]
			a.state.failedCount++
			continue
		}
		a.state.FailingFile = ""
		a.state.archivedCount++
		if len(names) > 0 {
			content, err := os.ReadFile(filepath.Join(tracker.WALDirectory, names[0]))
			require.NoError(a, errors.Join(err, os.Rename(tracker.getStatusPath(names[0]+readySuffix), tracker.getStatusPath(names[0]+doneSuffix))))
			a.archived[names[0]] = string(content)
		}
	}
}

// newFakeArchiver rejects names, each of which is inherited and has its name as its content. restore_command returns restored.
func newFakeArchiver(t *testing.T, restored map[string]string, names ...string) *fakeArchiver {
	tracker := newTestTracker(t, t.TempDir())
	takeover := tracker.NewTakeover(nil, func(_ context.Context, name string) ([]byte, bool, error) {
		return []byte(restored[name]), restored[name] != "", nil
	})
	takeover.inherited = map[string]*inheritedFile{}
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(tracker.WALDirectory, name), []byte(name), 0o600))
		takeover.inherited[name] = &inheritedFile{}
	}
	return &fakeArchiver{T: t, takeover: takeover, rejected: names, archived: map[string]string{}}
}

const firstSegment, secondSegment, historyName = "000000010000000000000001", "000000010000000000000002", "00000002.history"

func TestARejectedFileIsOfferedUntilTheArchiveTakesIt(t *testing.T) {
	a := newFakeArchiver(t, nil, firstSegment, secondSegment, historyName)
	tracker := a.takeover.tracker
	a.runRounds(300)
	require.ElementsMatch(t, a.rejected, a.takeover.unconfirmed)
	require.Greater(t, a.state.archivedCount, int64(200), "later files are not blocked")
	_, err := tracker.MergePosition(domain.Position{Timeline: 3, LSN: 1 << 30})
	for _, name := range a.rejected {
		err = errors.Join(err, os.Remove(filepath.Join(tracker.WALDirectory, name)))
	}
	require.NoError(t, err)

	a.takeover = newTestTracker(t, tracker.WALDirectory).NewTakeover(nil, a.takeover.readArchivedFile)
	require.NoError(t, a.takeover.loadFiles(t.Context(), nil))
	a.state.BacklogSize = 1
	failedCount := a.state.failedCount
	a.runRounds(10)
	require.Equal(t, failedCount, a.state.failedCount, "an unconfirmed file does not delay a backlog")
	a.rejected, a.state.BacklogSize = nil, 0
	a.runRounds(10)
	require.Equal(t, map[string]string{firstSegment: firstSegment, secondSegment: secondSegment, historyName: historyName}, a.archived)
	require.Empty(t, a.takeover.unconfirmed)
	require.NoFileExists(t, tracker.getRetainedPath(firstSegment))
}

func TestARejectedSegmentAfterAnAcceptedOneIsOfferedUntilTheArchiveTakesIt(t *testing.T) {
	a := newFakeArchiver(t, nil, firstSegment, secondSegment)
	a.rejected = []string{secondSegment}
	a.runRounds(300)
	require.Equal(t, map[string]string{firstSegment: firstSegment}, a.archived)
	require.Equal(t, []string{secondSegment}, a.takeover.unconfirmed)
	a.rejected = nil
	a.runRounds(100)
	require.Equal(t, secondSegment, a.archived[secondSegment])
	require.Empty(t, a.takeover.inherited)
}

func TestARejectedPartialSegmentBlocksNoLaterSegment(t *testing.T) {
	a := newFakeArchiver(t, nil, secondSegment)
	a.rejected = []string{firstSegment + ".partial"}
	require.NoError(t, a.takeover.tracker.markReady(a.rejected[0]))
	a.runRounds(2)
	require.Equal(t, map[string]string{secondSegment: secondSegment}, a.archived)
}

func TestOnlyEqualContentInTheArchiveConfirmsARejectedFile(t *testing.T) {
	a := newFakeArchiver(t, map[string]string{firstSegment: firstSegment, secondSegment: "truncated"}, firstSegment, secondSegment)
	a.runRounds(300)
	require.Equal(t, []string{secondSegment}, slices.Collect(maps.Keys(a.takeover.inherited)))
}

func TestAPlaceholderDoesNotReplaceAnArchivedHistory(t *testing.T) {
	a := newFakeArchiver(t, map[string]string{historyName: "restored"}, historyName, "00000003.history", "00000004.history")
	require.NoError(t, a.takeover.loadFiles(t.Context(), pgdata.History{{Timeline: 1, LSN: 1 << 20}}))
	require.Equal(t, []string{"00000003.history"}, slices.Collect(maps.Keys(a.takeover.inherited)))
}

func TestADetachOffersAWithdrawnHistoryAgain(t *testing.T) {
	tracker := newFakeArchiver(t, nil, historyName).takeover.tracker
	_, err := tracker.MergePosition(domain.Position{Timeline: 1, LSN: 1 << 24})
	require.NoError(t, errors.Join(err, os.WriteFile(pgdata.GetHistoryPath(tracker.WALDirectory, 3), []byte("1\t0/1000100\n"), 0o600)))
	_, err = tracker.ReleaseArchiver()
	require.NoError(t, err)
	require.FileExists(t, tracker.getStatusPath(historyName+readySuffix))
}
