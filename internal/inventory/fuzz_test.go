package inventory

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func FuzzAcceptedInventorySurvivesEncoding(f *testing.F) {
	example, err := os.ReadFile("../../docs/examples/inventory.yaml")
	require.NoError(f, err)
	f.Add(string(example))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, content string) {
		accepted, err := LoadDeployment(writeDeployment(t, directory, content))
		if err != nil {
			require.NotEqual(t, string(example), content, err)
			require.ErrorContains(t, err, directory)
			return
		}
		expected, err := yaml.Marshal(accepted)
		require.NoError(t, err)
		reloaded, err := LoadDeployment(writeDeployment(t, directory, string(expected)))
		require.NoError(t, err)
		actual, err := yaml.Marshal(reloaded)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(actual))
	})
}
