package adoption

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
	"siteshift.example/siteshift/test/pagetest"
)

func TestWalkthroughLosesNoWrite(t *testing.T) {
	t.Parallel()
	executable := labtest.GetExecutable(t)
	labtest.AcquireSlot(t)
	binDirectory, err := toolchain.FindPostgres()
	require.NoError(t, err)
	loopback, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	defer claim.Close()
	directory, err := os.MkdirTemp(os.Getenv("SITESHIFT_TEST_LAB_ROOT"), "siteshift-walk-")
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

	output := labtest.RunScript(t, account, directory, pagetest.ReadPage(t, "docs/tutorial/walkthrough.md").BuildScript(), "NET="+string(loopback))
	summary := regexp.MustCompile(`(?m)^all [1-9]\d+ confirmed transactions are present$`).FindString(output)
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
