package eventloop

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// shortTimeSlice is the least that Linux accepts.
const shortTimeSlice = 100 * time.Microsecond

// shortenTimeSlice keeps the processes that the calling goroutine wakes from preempting it, which would delay all its other
// connections. Its share of the CPU stays the same, and no privilege is needed. Linux ignores it before 6.12.
func shortenTimeSlice() (restore func()) {
	runtime.LockOSThread()
	previous, err := unix.SchedGetAttr(0, 0)
	if err != nil || previous.Policy != unix.SCHED_NORMAL {
		return runtime.UnlockOSThread
	}
	setTimeSlice := func(slice time.Duration) {
		// The thread works with any time slice.
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Nice: previous.Nice, Flags: previous.Flags, Runtime: uint64(slice)}, 0)
	}
	setTimeSlice(shortTimeSlice)
	return func() {
		setTimeSlice(0)
		runtime.UnlockOSThread()
	}
}
