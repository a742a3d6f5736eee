package postgres

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
)

// runWithoutDescriptors makes every open of the process fail with EMFILE during run, so its test must not be parallel.
func runWithoutDescriptors(t *testing.T, run func() error) error {
	var limit syscall.Rlimit
	require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit))
	require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1, Max: limit.Max})) // With 0, poll fails too.
	defer func() { require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_NOFILE, &limit)) }()
	return run()
}

type comparingUpstream struct {
	engine.Upstream
	engine.LogSource
}

func getError[Value any](_ Value, err error) error { return err }

func TestALackOfDescriptorsIsAnErrorAndNoFindingAboutTheReplica(t *testing.T) {
	e, finishSegment := startEngineWithBacklog(t, testserver.StartPostgres(t, "archive_mode=always", "archive_command=false"))
	finishSegment()
	instancetest.AttachProcess(t, e.Instance)
	end, err := e.measureLog()
	require.NoError(t, err)
	// This fills the cache of the history, so that the control file's read is the first to fail.
	require.NoError(t, e.checkTimeline())
	log, err := e.OpenLog()
	require.NoError(t, err)
	for name, run := range map[string]func() error{
		"measureLog":        func() error { return getError(e.measureLog()) },
		"checkTimeline":     e.checkTimeline,
		"CheckCompleteness": e.CheckCompleteness,
		"checkFreeSpace":    e.checkFreeSpace,
		"awaitRebuild":      func() error { return e.awaitRebuild(t.Context(), rebuildUpstream{}) },
		"matchUpstreamLog":  func() error { return e.matchUpstreamLog(t.Context(), comparingUpstream{}, engine.Description{}) },
		"compareTails":      func() error { return getError(e.compareTails(t.Context(), end, ownership.PeerTails{{End: end}})) },
		"ReadFileChunk": func() error {
			return getError(log.ReadFileChunk(pgdata.Segment{Timeline: 1, Start: end.LSN - end.LSN%log.SegmentSize}, 0))
		},
		"HasRecordsAfterGap": func() error {
			return e.withLog(func(log pgdata.Log) error {
				log.HasRecordsAfterGap(end)
				return nil
			})
		},
		"RetainBacklog":           e.Archive.RetainBacklog,
		"RetainUntrackedBacklog":  e.Archive.RetainUntrackedBacklog,
		"DiscardUntrackedBacklog": func() error { return e.Archive.DiscardUntrackedBacklog(1) },
		"PrepareInstallation":     func() error { return e.Unlogged.PrepareInstallation(end, 2) },
		"checkRemovedFiles":       func() error { return e.checkRemovedFiles(t.Context()) },
		"AwaitCommands": func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
			defer cancel()
			return e.Process.AwaitCommands(ctx, "pg_wal/")
		},
	} {
		err := runWithoutDescriptors(t, run)
		assert.ErrorIs(t, err, syscall.EMFILE, name)
		assert.NotErrorIs(t, err, engine.ErrDiskChanged, name)
	}
	require.NoError(t, runWithoutDescriptors(t, func() error {
		assert.True(t, log.HasSegment(pgdata.Segment{Timeline: 1, Start: end.LSN - end.LSN%log.SegmentSize}), "an unread segment must not count as recycled")
		assert.True(t, e.HasPreservedWAL("000000010000000000000001"))
		assert.ErrorIs(t, getError(e.FindServer()), syscall.EMFILE)
		return nil
	}))
}

// replaceWithLoop makes every access to path fail with ELOOP, also for root.
func replaceWithLoop(t *testing.T, path string) {
	require.NoError(t, errors.Join(os.RemoveAll(path), os.MkdirAll(filepath.Dir(path), 0o700), os.Symlink(path, path)))
}

func TestAFileThatCannotBeReadIsNotTakenForAnAbsentOne(t *testing.T) {
	t.Parallel()
	e := newTestEngine(t, testserver.StartPostgres(t))

	replaceWithLoop(t, filepath.Join(e.WALDirectory, pgdata.SummaryDirectoryName))
	assert.ErrorIs(t, getError(e.removeSegments(pgdata.NoLimit, 1, 0)), syscall.ELOOP, "the summarizer may need the segments")

	replaceWithLoop(t, filepath.Join(e.DataDirectory, "backup_label.old"))
	assert.ErrorIs(t, e.recordPromotion(domain.Position{Timeline: 1}), syscall.ELOOP, "the primary would later count as a restored backup")

	replaceWithLoop(t, filepath.Join(e.DataDirectory, "pg_tblspc", "16384"))
	assert.ErrorIs(t, getError(pgdata.ListRelationFiles(e.DataDirectory)), syscall.ELOOP, "its files would count as removed, or get no checksums")
	assert.ErrorIs(t, e.PreserveFilesFromRewind(), syscall.ELOOP)

	stopped := t.TempDir()
	instancetest.WriteFile(t, "15\n", filepath.Join(stopped, "PG_VERSION"))
	require.NoError(t, os.MkdirAll(filepath.Join(stopped, "pg_tblspc", "16384", "PG_15_1"), 0o700))
	replaceWithLoop(t, filepath.Join(stopped, "base"))
	assert.ErrorIs(t, getError(pgdata.ReadTablespaces(stopped)), syscall.ELOOP, "without its stamp, an old disk would count as current")
}

func TestAReplicaWithAnEmptyOrTruncatedHistoryFilePromisesNothing(t *testing.T) {
	t.Parallel()
	e, runSQL := startRestoredBackup(t, testserver.StartPostgres(t), engine.Lineage{}, "-R")
	runSQL("SELECT pg_promote()", "CHECKPOINT")
	require.NoError(t, e.recordRunningPrimary())
	path := pgdata.GetHistoryPath(e.WALDirectory, 2)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	position, err := e.Freeze(t.Context())
	require.NoError(t, errors.Join(err, e.defect))
	require.EqualValues(t, 2, position.Timeline)
	for _, size := range []int{0, len("1\t"), len("1\t0/1")} {
		require.NoError(t, os.WriteFile(path, content[:size], 0o600))
		e.forgetLog()
		position, err := e.Freeze(t.Context())
		require.NoError(t, err, "size %d", size)
		require.Zero(t, position, "size %d", size)
		require.Error(t, e.defect, "size %d", size)
	}
}
