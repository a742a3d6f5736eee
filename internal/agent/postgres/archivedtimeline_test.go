package postgres

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestAnArchivedTimelineIsFoundWithoutARestoreCommand(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	e := newTestEngine(t, testserver.StartPostgres(t, "archive_mode=on", "archive_command=cp %p "+directory+"/%f"))
	instancetest.OpenSession(t, e.Instance)
	instancetest.WriteFile(t, "1\t0/3000000\tdrill\n", pgdata.GetHistoryPath(directory, 2))
	timeline, err := e.FindArchivedTimeline(t.Context(), 0)
	require.NoError(t, err)
	require.EqualValues(t, 2, timeline)
}

func TestAnArchiveMustReturnAFileUnlessItsFindingIsWaived(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "archive_mode=on", "archive_command=cp %p ../%f")
	e := newTestEngine(t, server)
	runSQL := instancetest.OpenSession(t, e.Instance)
	require.ErrorContains(t, e.CheckArchiveAccess(t.Context(), true), "has no restore_command")
	runSQL("ALTER SYSTEM SET restore_command = 'cp ../%f %p'")
	require.NoError(t, e.CheckArchiveAccess(t.Context(), true))
	var name string
	runSQL("DO $$ BEGIN WHILE (pg_stat_get_archiver()).archived_count = 0 LOOP PERFORM pg_sleep(0.01), pg_stat_clear_snapshot(); END LOOP; END $$")
	require.NoError(t, runSQL().QueryRow(t.Context(), "SELECT last_archived_wal FROM pg_stat_archiver").Scan(&name))
	require.NoError(t, os.Remove(filepath.Join(server.Directory, name)))
	require.ErrorContains(t, e.CheckArchiveAccess(t.Context(), false), "has not returned the archived file "+name)
	e.Resource.WaivedFindings = []string{"archive_unreadable"}
	require.NoError(t, e.CheckArchiveAccess(t.Context(), false))
}

func TestAnArchiveDirectoryThatLosesFilesNeedsARestoreCommand(t *testing.T) {
	t.Parallel()
	server := testserver.StartPostgres(t, "archive_mode=on")
	e := newTestEngine(t, server)
	runSQL := instancetest.OpenSession(t, e.Instance)
	spool := filepath.Join(server.Directory, "spool")
	runSQL("COPY (SELECT) TO PROGRAM 'mkdir "+spool+"; cat'", "ALTER SYSTEM SET archive_command = 'cp %p "+spool+"/%f'", "SELECT pg_reload_conf()",
		"SELECT pg_create_restore_point('first'), pg_switch_wal()", "SELECT pg_create_restore_point('second'), pg_switch_wal()")
	waitForRow(t, runSQL(), "SELECT FROM pg_stat_archiver WHERE archived_count >= 2 AND current_setting('archive_command') <> ''")
	require.NoError(t, e.CheckArchiveAccess(t.Context(), false))

	entries, err := os.ReadDir(spool)
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(spool, entries[0].Name())))
	require.ErrorContains(t, e.CheckArchiveAccess(t.Context(), false), "keeps only 1 of the 2 files")
	runSQL("ALTER SYSTEM SET restore_command = 'cp " + spool + "/%f %p'")
	require.NoError(t, e.CheckArchiveAccess(t.Context(), false))
}
