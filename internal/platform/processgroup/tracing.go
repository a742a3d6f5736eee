package processgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// traceOptions make the kernel trace every descendant, and kill them all when the tracer ends.
const traceOptions = unix.PTRACE_O_EXITKILL | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE | unix.PTRACE_O_TRACEEXEC

// seizeProcess traces the child pid, which has called PTRACE_TRACEME and has not run since its exec. It attaches
// again, because only PTRACE_SEIZE lets a stop signal keep its effect.
func seizeProcess(pid int) error {
	if err := waitForStop(pid); err != nil {
		return err
	}
	if err := errors.Join(callPtrace(unix.PTRACE_DETACH, pid, uintptr(syscall.SIGSTOP)), waitForStop(pid)); err != nil {
		return err
	}
	if err := callPtrace(unix.PTRACE_SEIZE, pid, traceOptions); err != nil {
		return err
	}
	return os.NewSyscallError("kill", syscall.Kill(pid, syscall.SIGCONT))
}

func waitForStop(pid int) error {
	for {
		if _, err := syscall.Wait4(pid, nil, syscall.WUNTRACED, nil); !errors.Is(err, syscall.EINTR) {
			return os.NewSyscallError("wait4", err)
		}
	}
}

// resumeThread lets a traced thread that has stopped with status do what it would do without a tracer.
func resumeThread(threadID int, status syscall.WaitStatus) {
	request, signal := unix.PTRACE_CONT, syscall.Signal(0)
	switch event := int(status >> 16); {
	case event == 0:
		signal = status.StopSignal()
	case event == unix.PTRACE_EVENT_STOP && status.StopSignal() != syscall.SIGTRAP:
		request = unix.PTRACE_LISTEN
	case event == unix.PTRACE_EVENT_EXEC && os.Geteuid() != 0:
		reportIgnoredPrivileges(threadID)
	}
	_ = callPtrace(request, threadID, uintptr(signal)) // This fails only if the thread has been killed.
}

// reportIgnoredPrivileges explains the coming failure of a program that needs its set-user-ID or set-group-ID bit.
func reportIgnoredPrivileges(pid int) {
	path, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid))
	if info, err := os.Stat(path); err == nil && info.Mode()&(fs.ModeSetuid|fs.ModeSetgid) != 0 {
		fmt.Fprintf(os.Stderr, "%s: %s is traced, so it runs without the privileges of its owner; see --untraced\n", supervisorName, path)
	}
}

func callPtrace(request, threadID int, data uintptr) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(threadID), 0, data, 0, 0); errno != 0 {
		return os.NewSyscallError("ptrace", errno)
	}
	return nil
}
