package linkemulator

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd. The runtime's own timers wait in epoll_wait, whose timeout is
// in whole milliseconds; see journal/link-emulator.md.
type preciseTimer struct {
	file *os.File
}

// newPreciseTimer returns a timer that is closed when ctx ends.
func newPreciseTimer(ctx context.Context) (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	context.AfterFunc(ctx, func() { _ = file.Close() })
	return &preciseTimer{file: file}, nil
}

func (t *preciseTimer) sleepUntil(deadline time.Time) error {
	raw, err := t.file.SyscallConn()
	if err != nil {
		return err
	}
	var armError error
	// The callback runs at once, and again each time the descriptor becomes readable.
	if err := raw.Read(func(descriptor uintptr) bool {
		remaining := time.Until(deadline)
		if remaining <= 0 {
			return true
		}
		armError = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(remaining))}, nil)
		return armError != nil
	}); err != nil {
		return err
	}
	return armError
}
