package engine

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func TestSetAsideDirectoryCompletesAnInterruptedCallAndErasesNothing(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	destination := directory + ".diverged"
	for _, name := range []string{"data/schema/table", "data/options", "data/lost+found/file", "data.diverged.partial/stale"} {
		path := filepath.Join(filepath.Dir(directory), name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte(name), 0o600))
	}
	for range 2 {
		require.NoError(t, SetAsideDirectory(t.Context(), directory, destination, "options"))
		content, err := os.ReadFile(filepath.Join(destination, "schema", "table"))
		require.NoError(t, err)
		require.Equal(t, "data/schema/table", string(content))
		require.NoFileExists(t, filepath.Join(destination, "stale"))
		require.NoDirExists(t, filepath.Join(directory, "schema"))
		require.FileExists(t, filepath.Join(directory, "options"))
		require.FileExists(t, filepath.Join(directory, "lost+found", "file"))
	}
}

func TestDataIsNeverSetAsideIntoTheDirectoryOfAnEarlierCopy(t *testing.T) {
	replica := inventory.Replica{DataDirectory: filepath.Join(t.TempDir(), "data")}
	path := domain.KindPostgres.GetSetAsidePath(replica.DataDirectory, 9)
	for _, expectedPath := range []string{path, path + ".2", path + ".3"} {
		require.NoError(t, os.MkdirAll(replica.DataDirectory, 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(replica.DataDirectory, "table"), []byte(expectedPath), 0o600))
		// The second call follows a restart of the agent.
		for _, isLast := range []bool{false, true} {
			file, err := OpenManagementFile(domain.KindPostgres, replica)
			require.NoError(t, err)
			destination, err := file.ReserveSetAsidePath(path)
			require.NoError(t, err)
			require.NoError(t, SetAsideDirectory(t.Context(), replica.DataDirectory, destination))
			if isLast {
				require.NoError(t, file.Update(func(m *Management) { m.SetAsidePath = "" }))
			}
		}
		content, err := os.ReadFile(filepath.Join(expectedPath, "table"))
		require.NoError(t, err)
		require.Equal(t, expectedPath, string(content))
	}
}
