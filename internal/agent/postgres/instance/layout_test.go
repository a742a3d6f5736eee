package instance_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/postgres/instance"
	"siteshift.example/siteshift/internal/agent/postgres/instance/instancetest"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestClearingAReplicaKeepsItsLinksAndTheFilesOfOtherVersions(t *testing.T) {
	root := t.TempDir()
	i := instancetest.NewStopped(root)
	removed := []string{
		instancetest.WriteFile(t, "15\n", root, "data", "PG_VERSION"), instancetest.WriteFile(t, "", root, "wal", "000000010000000000000001"),
		instancetest.WriteFile(t, "", root, "space", "PG_15_202209061", "5", "16400"),
	}
	otherVersion := instancetest.WriteFile(t, "", root, "space", "PG_14_202107181", "5", "16400")
	require.NoError(t, instance.LinkDirectory(i.WALDirectory, filepath.Join(root, "wal")))
	require.NoError(t, instance.LinkDirectory(filepath.Join(root, "data", "pg_tblspc", "16384"), filepath.Join(root, "space")))

	require.NoError(t, i.ClearDataDirectory(0))
	require.NoError(t, i.LinkTablespace(16384, filepath.Join(root, "upstream")))

	for _, path := range removed {
		require.NoFileExists(t, path)
	}
	require.FileExists(t, otherVersion)
	require.FileExists(t, filepath.Join(root, "data", "pg_tblspc", "16384", "PG_14_202107181", "5", "16400"))
	instancetest.WriteFile(t, "", i.WALDirectory, "new")
	require.FileExists(t, filepath.Join(root, "wal", "new"))
}

func TestACopyUsesAnOccupiedTablespaceLocationOnlyIfTheInventoryNamesIt(t *testing.T) {
	root := t.TempDir()
	i := instancetest.NewStopped(root)
	foreign := instancetest.WriteFile(t, "", root, "upstream", "PG_15_202209061", "file")
	require.ErrorIs(t, i.LinkTablespace(16384, filepath.Join(root, "upstream")), engine.ErrNeedsOperator)

	i.Replica.TablespaceDirectory = filepath.Join(root, "spaces")
	stale := instancetest.WriteFile(t, "", root, "spaces", "16384", "PG_15_202209061", "file")
	require.NoError(t, i.LinkTablespace(16384, filepath.Join(root, "upstream")))
	require.FileExists(t, foreign)
	require.NoFileExists(t, stale)
}

func TestARepeatedClearingKeepsTheTablespaceOfAnotherVersion(t *testing.T) {
	root := t.TempDir()
	i := instancetest.NewStopped(root)
	instancetest.WriteFile(t, "15\n", root, "data", "PG_VERSION")
	otherVersion := instancetest.WriteFile(t, "", root, "space", "PG_14_202107181", "5", "16400")
	require.NoError(t, instance.LinkDirectory(filepath.Join(root, "data", "pg_tblspc", "16384"), filepath.Join(root, "space")))
	require.NoError(t, i.ClearDataDirectory(0))
	require.NoError(t, i.ClearDataDirectory(0))
	require.FileExists(t, otherVersion)
}

func TestACopyUsesAnOccupiedWALDirectoryOnlyIfItHoldsTheResourcesWAL(t *testing.T) {
	dataDirectory := testserver.StartPostgres(t).GetDataDirectory()
	control, err := pgdata.ReadControlFile(dataDirectory)
	require.NoError(t, err)
	i := instancetest.NewStopped(t.TempDir())
	i.Replica.WALDirectory = filepath.Join(dataDirectory, "pg_wal")
	require.ErrorIs(t, i.ClearDataDirectory(control.SystemID+1), engine.ErrNeedsOperator)
	require.DirExists(t, filepath.Join(i.Replica.WALDirectory, "archive_status"))
	require.NoError(t, instance.CheckWALDirectory(i, control.SystemID))
}

func TestClearingAReplicaLeavesATablespaceThatAnotherReplicaUses(t *testing.T) {
	root := t.TempDir()
	i := instancetest.NewStopped(root)
	i.Resource.Replicas = []inventory.Replica{{DataDirectory: i.DataDirectory}, {DataDirectory: filepath.Join(root, "other")}}
	instancetest.WriteFile(t, "15\n", root, "data", "PG_VERSION")
	shared := instancetest.WriteFile(t, "", root, "shared", "PG_15_202209061", "5", "16400")
	own := instancetest.WriteFile(t, "", root, "own", "PG_15_202209061", "5", "16401")
	for _, directory := range []string{"data", "other"} {
		require.NoError(t, instance.LinkDirectory(filepath.Join(root, directory, "pg_tblspc", "16384"), filepath.Join(root, "shared")))
	}
	require.NoError(t, instance.LinkDirectory(filepath.Join(root, "data", "pg_tblspc", "16385"), filepath.Join(root, "own")))

	require.NoError(t, i.ClearDataDirectory(0))
	require.FileExists(t, shared)
	require.NoFileExists(t, own)
	require.NoFileExists(t, filepath.Join(root, "data", "pg_tblspc", "16384"))
}
