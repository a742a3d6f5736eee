package instance_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func requireContent(t *testing.T, expected, path string) {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestACopyKeepsTheFilesThatAreNotTheServers(t *testing.T) {
	for _, isWALLinked := range []bool{false, true} {
		root := t.TempDir()
		i := instancetest.NewStopped(root)
		if isWALLinked {
			require.NoError(t, instance.LinkDirectory(i.WALDirectory, filepath.Join(root, "wal")))
		}
		names := []string{"backups/dump.sql", "log/own.log", "pg_log/old.log", "pg_wal/base.tar", "pg_wal/000000010000000000000001.gz"}
		for _, name := range append(names, "PG_VERSION", "base/1/2", "log/monday.log", "log/copied.log") {
			instancetest.WriteFile(t, name, i.DataDirectory, name)
		}
		require.NoError(t, i.ClearDataDirectory(1))
		instancetest.WriteFile(t, "the upstream's", i.DataDirectory, "log/monday.log")
		instancetest.WriteFile(t, "log/copied.log has grown", i.DataDirectory, "log/copied.log")
		i.RestoreForeignFiles()

		require.NoDirExists(t, filepath.Join(i.DataDirectory, "base"))
		for _, name := range names {
			requireContent(t, name, filepath.Join(i.DataDirectory, name))
		}
		kept, err := filepath.Glob(i.DataDirectory + ".preserved*/*/*")
		require.NoError(t, err)
		require.Len(t, kept, 1)
		requireContent(t, "log/monday.log", kept[0])
	}
}

func TestALeftoverRebuildFlagDoesNotClaimOtherFiles(t *testing.T) {
	i := instancetest.NewStopped(t.TempDir())
	instancetest.WriteFile(t, "", i.GetRebuildFlagPath())
	instancetest.WriteFile(t, "", i.DataDirectory, "base", "1", "2")
	require.False(t, i.HasForeignFiles(), "a directory that is partly cleared")
	require.NoError(t, os.RemoveAll(i.DataDirectory))
	require.False(t, i.HasForeignFiles())
	instancetest.WriteFile(t, "", i.DataDirectory, "dumps", "orders.sql")
	require.True(t, i.HasForeignFiles())
}

func TestNeitherAWALArchiveNorAnotherSystemsFilesAreReplaced(t *testing.T) {
	const segmentName = "000000010000000000000001"
	server := testserver.StartPostgres(t)
	control, err := pgdata.ReadControlFile(server.GetDataDirectory())
	require.NoError(t, err)
	running := instancetest.NewStopped(server.Directory)
	require.NoError(t, running.CheckReplaceable(control.SystemID))
	require.ErrorIs(t, running.CheckReplaceable(control.SystemID+1), engine.ErrNeedsOperator)
	require.NoError(t, running.PreserveForeignFiles(true))
	require.NoDirExists(t, running.DataDirectory+".preserved", "a new server has no foreign file")

	segment, err := os.ReadFile(filepath.Join(running.WALDirectory, segmentName))
	require.NoError(t, err)
	withoutControlFile := instancetest.NewStopped(t.TempDir())
	instancetest.WriteFile(t, string(segment), withoutControlFile.WALDirectory, segmentName)
	require.ErrorIs(t, withoutControlFile.ClearDataDirectory(control.SystemID+1), engine.ErrNeedsOperator)

	besideArchive := instancetest.NewStopped(t.TempDir())
	besideArchive.Replica.WALDirectory = withoutControlFile.WALDirectory
	require.ErrorIs(t, besideArchive.ClearDataDirectory(control.SystemID), engine.ErrNeedsOperator)
}

func TestForeignFilesBesideRelationsSurviveARewindAndACopy(t *testing.T) {
	const versionDirectory = "pg_tblspc/7/PG_15_202209061"
	serverNames := []string{"base/1/2_fsm", "base/1/2.1", "base/1/pg_filenode.map", "global/1260", versionDirectory + "/5/9"}
	foreignNames := []string{"base/dump.sql", "base/2027", "base/1/2.bak", "global/roles.sql", "pg_tblspc/7/dumps/1", "pg_tblspc/7/2027", versionDirectory + "/5/notes"}
	for _, isRewind := range []bool{false, true} {
		i := instancetest.NewStopped(t.TempDir())
		require.NoError(t, instance.LinkDirectory(filepath.Join(i.DataDirectory, "pg_tblspc/7"), t.TempDir()))
		instancetest.WriteFile(t, "15\n", i.DataDirectory, "PG_VERSION")
		for _, name := range slices.Concat(serverNames, foreignNames, []string{"base/3/dropped.sql"}) {
			instancetest.WriteFile(t, name, i.DataDirectory, name)
		}
		if isRewind {
			require.NoError(t, i.PreserveFilesFromRewind())
			for _, name := range append(foreignNames, "base/3") {
				require.NoError(t, os.RemoveAll(filepath.Join(i.DataDirectory, name)))
			}
			for _, name := range serverNames {
				require.FileExists(t, filepath.Join(i.DataDirectory, name))
			}
		} else {
			require.NoError(t, i.ClearDataDirectory(1))
		}
		for _, name := range append(serverNames, "PG_VERSION") {
			instancetest.WriteFile(t, "15\n", i.DataDirectory, name)
		}
		i.RestoreForeignFiles()

		for _, name := range foreignNames {
			requireContent(t, name, filepath.Join(i.DataDirectory, name))
		}
		kept, err := filepath.Glob(i.DataDirectory + ".preserved*/*/*/*")
		require.NoError(t, err)
		require.Len(t, kept, 1)
		requireContent(t, "base/3/dropped.sql", kept[0])
		instancetest.WriteFile(t, "", i.DataDirectory, "pg_tblspc/7/PG_14_202107181/5/9")
		require.ErrorContains(t, i.PreserveFilesFromRewind(), "needs a copy")
	}
}
