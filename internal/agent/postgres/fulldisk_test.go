package postgres

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/files"
)

func TestAFullDiskLosesOnlyWALThatNoRecoverySlotOrArchiveNeeds(t *testing.T) {
	t.Parallel()
	const segmentSize = 16 << 20
	e, finishSegment := startEngineWithBacklog(t, testserver.StartPostgres(t, "wal_keep_size=1GB"))
	runSQL := instancetest.OpenSession(t, e.Instance)
	runSQL("SELECT pg_create_physical_replication_slot('reserved', true), pg_create_physical_replication_slot('unused')")
	names := []string{finishSegment(), finishSegment()}
	countRemaining := func(freeSize, retainedSize domain.LSN) (count int) {
		require.NoError(t, e.removeOldestSegments(freeSize, retainedSize))
		for _, name := range names {
			if files.IsPresent(filepath.Join(e.WALDirectory, name)) {
				count++
			}
		}
		return count
	}
	require.Equal(t, 2, countRemaining(0, 0), "a slot")
	runSQL("SELECT pg_drop_replication_slot('reserved')")
	require.Equal(t, 2, countRemaining(promotionSegmentCount*segmentSize, 0), "enough space")
	require.Equal(t, 2, countRemaining(0, minRetainedSize), "a lagging standby")
	for _, name := range []string{"pg_wal/archive_status/" + names[0] + ".ready", "backup_label", "pg_wal/summaries/first.summary"} {
		path := instancetest.WriteFile(t, "", e.DataDirectory, name)
		require.Equal(t, 2, countRemaining(0, 0), name)
		require.NoError(t, files.RemoveIfPresent(path))
	}
	for index, archivedLSN := range []domain.LSN{2 * segmentSize, 9 * segmentSize} {
		_, err := e.Archive.MergePosition(domain.Position{Timeline: 1, LSN: archivedLSN})
		require.NoError(t, err)
		require.Equal(t, 1-index, countRemaining(0, 0))
	}
	end, err := e.FindLogEnd()
	require.NoError(t, err)
	require.NoError(t, e.checkReplayable(t.Context(), end))
}

func TestReleasedWALIsRemovedWithoutAFurtherCheckpoint(t *testing.T) {
	t.Parallel()
	e, finishSegment := startEngineWithBacklog(t, testserver.StartPostgres(t))
	instancetest.OpenSession(t, e.Instance)("SELECT pg_create_physical_replication_slot('siteshift_wal_retention', true)")
	released, retained := finishSegment(), finishSegment()
	count, err := e.removeReleasedSegments(2 * 16 << 20)
	require.NoError(t, err)
	require.Equal(t, 1, count)
	require.NoFileExists(t, filepath.Join(e.WALDirectory, released))
	require.FileExists(t, filepath.Join(e.WALDirectory, retained))
}

func TestTheWinnerOfAnElectionRemovesItsOldestWALFromAFullDisk(t *testing.T) {
	t.Parallel()
	e, finishSegment := startEngineWithBacklog(t, testserver.StartPostgres(t, "wal_keep_size=1GB"))
	oldestPath, nextPath := filepath.Join(e.WALDirectory, finishSegment()), filepath.Join(e.WALDirectory, finishSegment())
	for range minRetainedSize/(16<<20) - 1 {
		finishSegment()
	}
	// This file system has no free block.
	e.WALDirectory = "/proc"
	require.Error(t, e.Promote(t.Context(), ownership.Goal{Epoch: 2}), "the previous server still has the address")
	require.NoFileExists(t, oldestPath)
	require.FileExists(t, nextPath)
}
