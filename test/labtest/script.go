package labtest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
)

// RunScript runs script in bash, with siteshift and PostgreSQL on PATH, and returns its output. Any
// failed command fails the test.
func RunScript(t testing.TB, account toolchain.Account, directory, script string, environment ...string) string {
	t.Helper()
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	// A pipe would stay open for as long as a background process of a failed script runs.
	outputFile, err := os.Create(filepath.Join(t.TempDir(), "output.txt"))
	require.NoError(t, err)
	defer outputFile.Close()
	path := filepath.Dir(GetExecutable(t)) + ":" + binDirectory + ":" + os.Getenv("PATH")
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euxc", "set -o pipefail\n"+script)
	command.Dir, command.Stdout, command.Stderr = directory, outputFile, outputFile
	command.Env = slices.Concat([]string{"PATH=" + path, "HOME=" + directory}, ListServerVariables(t), environment)
	account.PrepareCommand(command)
	err = command.Run()
	output, _ := os.ReadFile(outputFile.Name())
	require.NoError(t, err, "%s", output)
	return string(output)
}
