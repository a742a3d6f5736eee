package processors

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadProcessTime returns the CPU time of process pid, or 0 if there is none. It reads the clock of clock_getcpuclockid(3), which costs
// a fraction of a read in /proc.
func ReadProcessTime(pid int) time.Duration {
	const schedulerClock = 2
	var reading unix.Timespec
	if pid > 0 {
		_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &reading)
	}
	return time.Duration(reading.Nano())
}

// ReadThreadTime returns the CPU time of the calling thread.
func ReadThreadTime() time.Duration {
	var reading unix.Timespec
	// A raw call does not wake the runtime's monitor thread. It fails only for an unknown clock.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&reading)), 0)
	return time.Duration(reading.Nano())
}
