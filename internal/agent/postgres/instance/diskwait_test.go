package instance

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
)

const uninterruptibleWaitArgument = "--wait-uninterruptibly"

// The parent of a vfork has the state of a process that waits for a disk. /proc shows the main thread's state, and init runs on that thread.
func init() {
	if !slices.Contains(os.Args, uninterruptibleWaitArgument) {
		return
	}
	if pid, _, _ := syscall.RawSyscall(syscall.SYS_CLONE, syscall.CLONE_VFORK|uintptr(syscall.SIGCHLD), 0, 0); pid == 0 {
		for {
			_, _, _ = syscall.RawSyscall6(syscall.SYS_PPOLL, 0, 0, 0, 0, 0, 0)
		}
	}
	os.Exit(0)
}

func TestOnlyTheReceiverAndTheStartupProcessCountAsADiskWait(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	for title, expected := range map[string]bool{"walreceiver": true, "startup recovering": true, "checkpointer": false} {
		t.Run(title, func(t *testing.T) {
			directory := t.TempDir()
			i := &Instance{}
			i.Process = engine.NewProcess(directory, filepath.Join(directory, "server.log"), func() {})
			i.Process.SetOwned(true)
			require.NoError(t, i.Process.Start("bash", []string{"-c", `(exec -a "$0" "$@") & wait`, "postgres: " + title, executable, uninterruptibleWaitArgument}))
			defer i.Process.Kill()
			var grandchildren []int
			require.Eventually(t, func() bool {
				children, _ := engine.ListChildren(i.Process.GetPID())
				return slices.ContainsFunc(children, func(pid int) bool {
					grandchildren, _ = engine.ListChildren(pid)
					return len(grandchildren) == 1 && engine.ReadActivity(i.Process.GetPID()).IsWaitingForDisk
				})
			}, time.Minute, 10*time.Millisecond)
			defer func() { _ = syscall.Kill(grandchildren[0], syscall.SIGKILL) }()
			require.Equal(t, expected, i.SampleDiskWait().IsWaitingForDisk)
		})
	}
}
