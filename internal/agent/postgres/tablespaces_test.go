package postgres

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/files"
)

func TestATablespaceIsLostIfItPredatesTheLastCheckpointOrWasCreatedAgain(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "allow_in_place_tablespaces=on")
	e := newTestEngine(t, server)
	require.NoError(t, e.Management.Update(func(m *engine.Management) { m.IsAdopted = true }))
	runSQL := instancetest.OpenSession(t, e.Instance)
	runSQL("CREATE TABLESPACE archive LOCATION ''", "CREATE TABLE public.archived (id int) TABLESPACE archive")
	directories, err := filepath.Glob(filepath.Join(e.DataDirectory, "pg_tblspc/*/*"))
	require.NoError(t, err)
	directory, oldDisk, currentDisk := directories[0], e.DataDirectory+".old", e.DataDirectory+".current"
	isIncomplete := func() bool {
		_, err := e.Freeze(t.Context())
		require.NoError(t, errors.Join(err, e.defect))
		return e.dataState.Incomplete
	}
	e.stampTablespaces(false)
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(directory)))
	runSQL("INSERT INTO public.archived VALUES (1)", "CHECKPOINT")
	e.stampTablespaces(false)
	require.False(t, isIncomplete())

	require.NoError(t, errors.Join(os.Rename(directory, currentDisk), os.Rename(oldDisk, directory)))
	e.stampTablespaces(true)
	require.True(t, isIncomplete(), "an old disk")
	require.NoError(t, errors.Join(os.RemoveAll(directory), os.Mkdir(directory, 0o700)))
	e.stampTablespaces(false)
	require.True(t, isIncomplete(), "a directory that the replay has created again")
	require.NoError(t, errors.Join(os.Remove(directory), os.Rename(currentDisk, directory)))

	stamps, err := filepath.Glob(filepath.Join(directory, "pgsql_tmp.*"))
	require.NoError(t, errors.Join(err, os.Remove(stamps[0])))
	require.False(t, isIncomplete(), "a primary that crashes just after a failed DROP TABLESPACE")

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	result := make(chan error, 1)
	require.NoError(t, pgdata.RemoveStamps(e.DataDirectory))
	go func() { result <- e.WatchCommits(ctx, time.Hour) }()
	awaitStamp := func() (stamps []string) {
		require.Eventually(t, func() bool {
			stamps, _ = filepath.Glob(filepath.Join(directory, "pgsql_tmp.*"))
			return len(stamps) == 1
		}, time.Minute, 10*time.Millisecond)
		return stamps
	}
	// A DROP TABLESPACE that fails may have removed the stamp first.
	require.NoError(t, os.Remove(awaitStamp()[0]))
	awaitStamp()
	require.Empty(t, result)
	require.NoError(t, os.Rename(directory, currentDisk))
	require.ErrorContains(t, <-result, "are missing")

	require.NoError(t, errors.Join(os.Rename(currentDisk, directory), server.GetAccount().GrantOwnership(directory)))
	runSQL("DROP TABLE public.archived", "DROP TABLESPACE archive")
	require.False(t, isIncomplete())
}

func TestStagedPagesDoNotKeepADroppedTablespaceOnAStandby(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "allow_in_place_tablespaces=on", "wal_keep_size=1GB")
	runSQL := instancetest.OpenSession(t, newTestEngine(t, server).Instance)
	standby := newTestEngine(t, server.StartCopy(t, func(directory string) { copyBaseBackup(t, server, directory, "-R") }, "allow_in_place_tablespaces=on"))
	instancetest.OpenSession(t, standby.Instance)
	var message api.UnloggedPages
	for _, name := range []string{"dropped", "kept"} {
		var path string
		runSQL("CREATE TABLESPACE "+name+" LOCATION ''", "CREATE UNLOGGED TABLE public."+name+" (id int) TABLESPACE "+name)
		require.Eventually(t, func() bool {
			return standby.Pool.QueryRow(t.Context(), "SELECT pg_relation_filepath('public."+name+"')").Scan(&path) == nil
		}, time.Minute, 10*time.Millisecond)
		message.Files = append(message.Files, api.UnloggedFile{Path: path, Pages: s2.Encode(nil, nil)})
	}
	require.NoError(t, standby.Unlogged.StagePages(&message, 1))
	unreplayed := &api.UnloggedPages{Index: 1, Files: []api.UnloggedFile{{Path: "pg_tblspc/1/PG_15_202209061/5/16384"}}}
	require.ErrorContains(t, standby.Unlogged.StagePages(unreplayed, 1), "this standby has no pg_tblspc/1/")
	require.NoError(t, errors.Join(pgdata.StampTablespaces(standby.DataDirectory, false), server.GetAccount().GrantOwnership(filepath.Join(standby.DataDirectory, "pg_tblspc"))))
	runSQL("DROP TABLE public.dropped, public.kept", "DROP TABLESPACE dropped")

	getPath := func(index int, suffix string) string {
		return filepath.Join(standby.DataDirectory, message.Files[index].Path, suffix)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	clock.RunUntil(ctx, func() bool { return !files.IsPresent(getPath(0, "../../..")) }, func(ctx context.Context) {
		for ctx.Err() == nil {
			t.Log(standby.watchTablespaces(ctx, false))
		}
	})
	require.NoDirExists(t, getPath(0, "../../.."))
	require.DirExists(t, getPath(1, "../../pgsql_tmp_siteshift"))
}

func TestAnEmptyLinkIsRemovedOnlyIfItsTablespaceWasDropped(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t)
	e := newTestEngine(t, server)
	location := filepath.Join(server.Directory, "tablespace")
	require.NoError(t, errors.Join(os.Mkdir(location, 0o700), server.GetAccount().GrantOwnership(location)))
	instancetest.OpenSession(t, e.Instance)("CREATE TABLESPACE lost LOCATION '" + location + "'")
	require.NoError(t, errors.Join(os.RemoveAll(location), os.Symlink(t.TempDir(), filepath.Join(e.DataDirectory, "pg_tblspc", "20000"))))
	require.Eventually(t, func() bool {
		e.finishTablespaceDrops(t.Context())
		return !files.IsPresent(filepath.Join(e.DataDirectory, "pg_tblspc", "20000"))
	}, time.Minute, 10*time.Millisecond)
	tablespaces, err := e.readTablespaces()
	require.NoError(t, err)
	require.Equal(t, []string{"pg_tblspc/16384"}, tablespaces.ListMissing())
}

func TestAnOldTablespaceDiskIsCopiedAlthoughTheUpstreamHasDroppedIt(t *testing.T) {
	t.Parallel()
	e := newManagedEngine(t, testserver.StartPostgres(t, "allow_in_place_tablespaces=on", "restart_after_crash=off"))
	description, err := e.Describe(t.Context())
	require.NoError(t, err)
	e.upstreamSystemID = description.SystemID
	instancetest.OpenSession(t, e.Instance)("CREATE TABLESPACE retired LOCATION ''", "CREATE TABLE public.retired () TABLESPACE retired")
	e.KillServer()
	require.NoError(t, errors.Join(pgdata.StampTablespaces(e.DataDirectory, false), os.Symlink(t.TempDir(), filepath.Join(e.DataDirectory, "pg_tblspc", "20000"))))
	isRepaired, err := e.repairReplica(t.Context(), rebuildUpstream{}, description)
	require.NoError(t, err)
	require.False(t, isRepaired, "an intact tablespace, and a link that a copy has left behind")

	stamps, err := filepath.Glob(filepath.Join(e.DataDirectory, "pg_tblspc/*/*/pgsql_tmp.*"))
	require.NoError(t, errors.Join(err, os.Rename(stamps[0], stamps[0][:len(stamps[0])-1])))
	_, err = e.repairReplica(t.Context(), rebuildUpstream{}, description)
	require.ErrorIs(t, err, net.ErrClosed, "the error of DialCopy")
	require.Equal(t, "the files of [pg_tblspc/16384] are missing", e.copyReason)
}

func TestTheReplayOfADropLeavesALaterTablespaceAtItsLocationIntact(t *testing.T) {
	t.Parallel()
	for _, statement := range []string{"SELECT", "CREATE TABLE public.stored () TABLESPACE second"} {
		server := testserver.StartPostgres(t, "checkpoint_timeout=1d")
		e := newTestEngine(t, server)
		location := filepath.Join(server.Directory, "tablespace")
		require.NoError(t, errors.Join(os.Mkdir(location, 0o700), server.GetAccount().GrantOwnership(location)))
		runSQL := instancetest.OpenSession(t, e.Instance)
		runSQL("CREATE TABLESPACE first LOCATION '"+location+"'", "DROP TABLESPACE first", "CREATE TABLESPACE second LOCATION '"+location+"'", statement)
		require.NoError(t, pgdata.StampTablespaces(e.DataDirectory, false))
		require.NoError(t, errors.Join(server.GetAccount().GrantOwnership(location), syscall.Kill(server.PID, syscall.SIGQUIT)))
		require.Eventually(t, func() bool { return !files.IsPresent(filepath.Join(e.DataDirectory, "postmaster.pid")) }, time.Minute, 10*time.Millisecond)
		recovered := server.StartCopy(t, func(directory string) {
			require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", e.DataDirectory, directory).Run())
		})
		tablespaces, err := pgdata.ReadTablespaces(recovered.GetDataDirectory())
		require.NoError(t, err)
		require.Empty(t, tablespaces.ListMissing(), statement)
	}
}
