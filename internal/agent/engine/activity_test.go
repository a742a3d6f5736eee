package engine_test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/engine"
)

func TestActivityCoversChildrenAndOnlyTheMainProcessCountsAsStopped(t *testing.T) {
	server := exec.Command("sh", "-c", "while :; do :; done & wait")
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, server.Start())
	pid := server.Process.Pid
	defer func() {
		_ = syscall.Kill(-pid, syscall.SIGKILL)
		_ = server.Wait()
	}()
	waitForState := func(isStopped, isWorking bool) {
		t.Helper()
		previous := engine.ReadActivity(pid)
		require.Eventually(t, func() bool {
			current := engine.ReadActivity(pid)
			hasAdvanced := current.WorkCount != previous.WorkCount
			previous = current
			return current.IsStopped == isStopped && current.IsWorking == isWorking && hasAdvanced == isWorking
		}, time.Minute, 30*time.Millisecond)
	}
	waitForState(false, true)
	require.NoError(t, syscall.Kill(-pid, syscall.SIGSTOP))
	waitForState(true, false)
	require.NoError(t, syscall.Kill(pid, syscall.SIGCONT))
	waitForState(false, false)
}

const interruptibleFlushArgument = "--flush-interruptibly"

// A system call that a seccomp filter passes to a listener sleeps interruptibly. /proc shows the main thread's state, and init runs on that thread.
func init() {
	if !slices.Contains(os.Args, interruptibleFlushArgument) {
		return
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_ = unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // The next call fails without it.
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_NEW_LISTENER, uintptr(unsafe.Pointer(&program)))
	fmt.Println(int(errno))
	for errno == 0 {
		_ = unix.Fsync(0)
	}
	os.Exit(1)
}

func TestAnInterruptibleFlushIsAWaitForTheDisk(t *testing.T) {
	server := exec.Command(os.Args[0], interruptibleFlushArgument)
	output, err := server.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, server.Start())
	defer func() {
		_ = server.Process.Kill()
		_ = server.Wait()
	}()
	errno, _ := bufio.NewReader(output).ReadString('\n')
	if _, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", server.Process.Pid)); errno != "0\n" || err != nil {
		t.Skipf("the kernel refuses a seccomp listener (errno %q) or the trace of a child (%v)", errno, err)
	}
	process, err := procfs.NewProc(server.Process.Pid)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		status, _ := process.Stat()
		return status.State == "S" && engine.ReadActivity(process.PID).IsWaitingForDisk
	}, time.Minute, 10*time.Millisecond)
}
