package adoption

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
)

func TestWalkthroughLosesNoWrite(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("../../docs/walkthrough.md")
	require.NoError(t, err)
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(page, -1) {
		script.Write(block[1])
	}
	executable := labtest.GetExecutable(t)
	labtest.AcquireSlot(t)
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	loopback, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	defer claim.Close()
	directory, err := os.MkdirTemp("", "siteshift-walk-")
	require.NoError(t, err)
	account, err := toolchain.SelectAccount(directory, executable, filepath.Join(binDirectory, "postgres"))
	require.NoError(t, err)
	require.NoError(t, account.GrantOwnership(directory))
	t.Cleanup(func() {
		killProcessesIn(account, directory)
		if t.Failed() {
			t.Logf("the nodes' logs are in %s", directory)
		} else {
			require.NoError(t, os.RemoveAll(directory))
		}
	})

	ctx, cancel := context.WithTimeout(t.Context(), labtest.Timeout)
	defer cancel()
	outputFile, err := os.Create(filepath.Join(directory, "output.txt"))
	require.NoError(t, err)
	defer outputFile.Close()
	command := exec.CommandContext(ctx, "bash", "-euxc", "set -o pipefail\n"+script.String())
	command.Dir, command.Stdout, command.Stderr = directory, outputFile, outputFile
	command.Env = []string{"PATH=" + filepath.Dir(executable) + ":" + binDirectory + ":" + os.Getenv("PATH"), "HOME=" + directory, "NET=" + string(loopback)}
	account.PrepareCommand(command)
	err = command.Run()
	output, _ := os.ReadFile(outputFile.Name())
	require.NoError(t, err, "%s", output)
	summary := regexp.MustCompile(`(?m)^all [1-9]\d+ confirmed transactions are present$`).Find(output)
	require.NotEmpty(t, summary, "%s", output)
	t.Logf("%s", summary)
}

// killProcessesIn ends what a failed walk-through has left running in its own temporary directory.
func killProcessesIn(account toolchain.Account, directory string) {
	processes, _ := procfs.AllProcs()
	account.RunWithFileAccess(func() {
		for _, process := range processes {
			if workingDirectory, _ := process.Cwd(); strings.HasPrefix(workingDirectory+"/", directory+"/") {
				_ = syscall.Kill(process.PID, syscall.SIGKILL)
			}
		}
	})
}
