package postgres

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/agent/postgres/repair"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/files"
)

type rebuildUpstream struct{ engine.Upstream }

func (rebuildUpstream) AwaitRebuild(context.Context, engine.RebuildRequest) error { return nil }

func (rebuildUpstream) ReportRebuild() {}

func (rebuildUpstream) IsRemote() bool { return true }

func (rebuildUpstream) DialCopy(context.Context, engine.CopyPart) (net.Conn, engine.Description, error) {
	return nil, engine.Description{}, net.ErrClosed
}

// startEngineWithBacklog returns the engine of server, and a function that completes a segment and returns its name.
func startEngineWithBacklog(t *testing.T, server *testserver.Postgres) (e *Engine, finishSegment func() string) {
	e = newTestEngine(t, server)
	e.Archive.StatePath = filepath.Join(t.TempDir(), "state")
	runSQL := instancetest.OpenSession(t, e.Instance)
	control, err := pgdata.ReadControlFile(e.DataDirectory)
	require.NoError(t, err)
	e.upstreamSystemID = control.SystemID
	return e, func() (name string) {
		require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT pg_walfile_name(pg_logical_emit_message(false, 'test', ''))").Scan(&name))
		runSQL("SELECT pg_switch_wal()", "CHECKPOINT")
		return name
	}
}

func TestARewindOrACopyOfAFormerPrimaryRetainsItsUnarchivedSegments(t *testing.T) {
	t.Parallel()
	e, finishSegment := startEngineWithBacklog(t, testserver.StartPostgres(t, "archive_mode=on", "archive_command=false"))
	name := finishSegment()
	_, err := e.Archive.MergePosition(domain.Position{Timeline: 1, LSN: 1})
	require.NoError(t, errors.Join(err, e.beginRebuild(t.Context(), rebuildUpstream{})))
	require.FileExists(t, filepath.Join(e.WALDirectory, pgdata.BacklogDirectoryName, name))
}

func TestACopyKeepsTheBacklogIfArchiveModeIsAlwaysUnlessASecondPrimaryWroteIt(t *testing.T) {
	t.Parallel()
	for _, hasManualStart := range []bool{false, true} {
		server := testserver.StartPostgres(t, "archive_mode=always", "archive_command=false")
		e, finishSegment := startEngineWithBacklog(t, server)
		saved, copyDirectory := finishSegment(), filepath.Join(server.Directory, "copy")
		copyBaseBackup(t, server, copyDirectory)
		finishSegment()
		unsaved := finishSegment()
		instancetest.AttachProcess(t, e.Instance)
		e.Process.SetOwned(true)
		e.missingWALCount = repair.MaxMissingWALCount
		e.isForked.Store(hasManualStart)

		_, err := e.repairReplica(t.Context(), rebuildUpstream{}, engine.Description{SystemID: e.upstreamSystemID, Position: domain.Position{Timeline: 1}})
		require.ErrorIs(t, err, net.ErrClosed)
		require.NoError(t, errors.Join(e.ClearDataDirectory(e.upstreamSystemID), os.CopyFS(e.DataDirectory, os.DirFS(copyDirectory)), e.finishRebuild()))
		require.NoFileExists(t, filepath.Join(e.WALDirectory, saved))
		e.Process.SetOwned(false)
		require.ErrorContains(t, e.startStandby(), "not adopted", "every step before the process is created has run")
		require.NoError(t, e.streamListener.Close())

		awaitsArchiver := func(name string) bool {
			return files.IsPresent(filepath.Join(e.WALDirectory, name)) && files.IsPresent(filepath.Join(e.WALDirectory, "archive_status", name+".ready"))
		}
		require.Equal(t, !hasManualStart, awaitsArchiver(saved))
		require.False(t, awaitsArchiver(unsaved))
	}
}

func TestAManualStartDiscardsOnlyTheBacklogThatTheAgentHasNotSeen(t *testing.T) {
	t.Parallel()
	e, finishSegment := startEngineWithBacklog(t, testserver.StartPostgres(t, "archive_mode=always", "archive_command=false"))
	instancetest.AttachProcess(t, e.Instance)
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.IsAdopted = true }))
	seen := finishSegment()
	require.NoError(t, runWatched(t.Context(), func(context.Context) error {
		require.Eventually(t, func() bool { return files.IsPresent(pgdata.GetNotePath(e.DataDirectory, "backlog")) }, time.Minute, 10*time.Millisecond)
		return nil
	}, func(ctx context.Context) error { return e.watchTablespaces(ctx, true) }))
	unseen := finishSegment()

	require.NoError(t, e.Archive.DiscardUntrackedBacklog(1))
	require.FileExists(t, filepath.Join(e.WALDirectory, "archive_status", seen+".ready"))
	require.NoFileExists(t, filepath.Join(e.WALDirectory, "archive_status", unseen+".ready"))
}

// guardedUpstream answers a request for a rebuild with decide.
type guardedUpstream struct {
	rebuildUpstream
	decide func(context.Context, engine.RebuildRequest) error
}

func (u guardedUpstream) AwaitRebuild(ctx context.Context, request engine.RebuildRequest) error {
	return u.decide(ctx, request)
}

func TestACopyDiscardsNothingWithoutPermissionAndKeepsItsBackupUntilItIsComplete(t *testing.T) {
	t.Parallel()
	e, finishSegment := startEngineWithBacklog(t, testserver.StartPostgres(t))
	finishSegment()
	instancetest.AttachProcess(t, e.Instance)
	e.Process.SetOwned(true)
	upstream := guardedUpstream{decide: func(context.Context, engine.RebuildRequest) error { return context.Canceled }}
	require.ErrorIs(t, e.copyFromUpstream(t.Context(), upstream, "test"), context.Canceled)
	require.ErrorIs(t, e.replaceDefectiveReplica(t.Context(), upstream, "test"), context.Canceled)
	require.False(t, e.IsEmpty())
	require.NotZero(t, e.Process.GetPID())

	upstream.decide = func(ctx context.Context, request engine.RebuildRequest) error { return request.CreateBackup(ctx) }
	require.ErrorIs(t, e.copyFromUpstream(t.Context(), upstream, "test"), net.ErrClosed)
	expectedEnd, err := e.FindLogEnd()
	require.NoError(t, errors.Join(err, e.ClearDataDirectory(e.upstreamSystemID)))
	log, err := pgdata.OpenLog(e.GetBackupPath())
	require.NoError(t, err)
	end, err := log.FindEnd()
	require.NoError(t, err)
	require.Equal(t, expectedEnd, end)
	require.FileExists(t, filepath.Join(e.GetBackupPath(), "base", "1", "pg_filenode.map"))
	require.NoError(t, e.finishRebuild())
	require.NoDirExists(t, e.GetBackupPath())
}
