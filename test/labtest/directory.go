package labtest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// CreateSharedDirectory returns a directory that the lab's account can use too. It ends with the test.
func CreateSharedDirectory(t testing.TB) string {
	t.Helper()
	directory, err := os.MkdirTemp("", "siteshift-shared-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, os.Chmod(directory, 0o777))
	return directory
}
