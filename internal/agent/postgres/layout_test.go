package postgres

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
)

func writeLayoutFile(t *testing.T, content string, pathElements ...string) string {
	path := filepath.Join(pathElements...)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func newLayoutEngine(root string) *Engine {
	return &Engine{dataDirectory: filepath.Join(root, "data"), walDirectory: filepath.Join(root, "data", "pg_wal")}
}

func TestClearingAReplicaKeepsItsLinksAndTheFilesOfOtherVersions(t *testing.T) {
	root := t.TempDir()
	e := newLayoutEngine(root)
	removed := []string{
		writeLayoutFile(t, "15\n", root, "data", "PG_VERSION"), writeLayoutFile(t, "", root, "wal", "segment"),
		writeLayoutFile(t, "", root, "space", "PG_15_202209061", "5", "16400"),
	}
	otherVersion := writeLayoutFile(t, "", root, "space", "PG_14_202107181", "5", "16400")
	require.NoError(t, linkDirectory(e.walDirectory, filepath.Join(root, "wal")))
	require.NoError(t, linkDirectory(filepath.Join(root, "data", "pg_tblspc", "16384"), filepath.Join(root, "space")))

	require.NoError(t, e.clearDataDirectory())
	require.NoError(t, e.linkTablespace(16384, filepath.Join(root, "upstream")))

	for _, path := range removed {
		require.NoFileExists(t, path)
	}
	require.FileExists(t, otherVersion)
	require.FileExists(t, filepath.Join(root, "data", "pg_tblspc", "16384", "PG_14_202107181", "5", "16400"))
	writeLayoutFile(t, "", e.walDirectory, "new")
	require.FileExists(t, filepath.Join(root, "wal", "new"))
}

func TestACopyUsesAnOccupiedTablespaceLocationOnlyIfTheInventoryNamesIt(t *testing.T) {
	root := t.TempDir()
	e := newLayoutEngine(root)
	foreign := writeLayoutFile(t, "", root, "upstream", "PG_15_202209061", "file")
	require.ErrorIs(t, e.linkTablespace(16384, filepath.Join(root, "upstream")), engine.ErrNeedsOperator)

	e.Replica.TablespaceDirectory = filepath.Join(root, "spaces")
	stale := writeLayoutFile(t, "", root, "spaces", "16384", "PG_15_202209061", "file")
	require.NoError(t, e.linkTablespace(16384, filepath.Join(root, "upstream")))
	require.FileExists(t, foreign)
	require.NoFileExists(t, stale)
}

func TestARepeatedClearingKeepsTheTablespaceOfAnotherVersion(t *testing.T) {
	root := t.TempDir()
	e := newLayoutEngine(root)
	writeLayoutFile(t, "15\n", root, "data", "PG_VERSION")
	otherVersion := writeLayoutFile(t, "", root, "space", "PG_14_202107181", "5", "16400")
	require.NoError(t, linkDirectory(filepath.Join(root, "data", "pg_tblspc", "16384"), filepath.Join(root, "space")))
	require.NoError(t, e.clearDataDirectory())
	require.NoError(t, e.clearDataDirectory())
	require.FileExists(t, otherVersion)
}

func TestACopyUsesAnOccupiedWALDirectoryOnlyIfItHoldsTheResourcesWAL(t *testing.T) {
	database := startTestDatabase(t)
	control, err := readControlFile(database.dataDirectory)
	require.NoError(t, err)
	e := newLayoutEngine(t.TempDir())
	e.Replica.WALDirectory, e.upstreamSystemID = database.walDirectory, control.SystemID+1
	require.ErrorIs(t, e.clearDataDirectory(), engine.ErrNeedsOperator)
	require.DirExists(t, filepath.Join(database.walDirectory, "archive_status"))
	e.upstreamSystemID = control.SystemID
	require.NoError(t, e.checkWALDirectory())
}
