package labtest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// RequireTool skips a test in a subdirectory of test if an optional tool of scripts/install-tools is
// missing. In CI it fails the test instead.
func RequireTool(t testing.TB, name string) {
	t.Helper()
	if exec.Command("../../scripts/install-tools", "--check", name).Run() != nil {
		require.Empty(t, os.Getenv("CI"), "scripts/install-tools has not installed %s", name)
		t.Skipf("run scripts/install-tools %s", name)
	}
}
