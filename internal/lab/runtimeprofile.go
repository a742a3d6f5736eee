package lab

import (
	"fmt"
	"os/exec"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// relaxedTimerSlack lengthens the sleeps of the Go runtime's monitor thread, which otherwise wakes every 70 µs
// while any goroutine runs. That thread causes most context switches of a lightly loaded process; see journal/ci-time.md.
const relaxedTimerSlack = time.Millisecond

// runtimeProfile keeps a process from scheduling as if it had the whole host.
type runtimeProfile struct {
	environment []string
	// timerSlack is how late the kernel may end a sleep, or 0 for the caller's value. It does not apply to the link emulator's timerfd.
	timerSlack time.Duration
}

// getRuntimeProfile leaves the agents and the proxies as in production.
func getRuntimeProfile(role Role) runtimeProfile {
	switch role {
	case RoleService:
		return runtimeProfile{[]string{"GOGC=400"}, relaxedTimerSlack}
	case RoleControl, RoleLink:
		return runtimeProfile{[]string{fmt.Sprint("GOMAXPROCS=", min(4, runtime.GOMAXPROCS(0)))}, relaxedTimerSlack}
	default:
		return runtimeProfile{}
	}
}

// startWithTimerSlack starts command. Its threads inherit timerSlack from the thread that forks.
func startWithTimerSlack(command *exec.Cmd, timerSlack time.Duration) error {
	if timerSlack == 0 {
		return command.Start()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// A failure costs only CPU time. A value of 0 restores the thread's default.
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	defer func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) }()
	return command.Start()
}
