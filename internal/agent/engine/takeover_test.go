package engine

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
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
