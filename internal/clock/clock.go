// Package clock waits for time to pass, unless a context ends first.
package clock

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// SleepPrecisely blocks its thread for duration, where an idle Go runtime would round a timer up to a
// millisecond. It returns the reason that ctx has ended, if it has.
func SleepPrecisely(ctx context.Context, duration time.Duration) error {
	// A signal may end it early.
	_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(duration))), nil)
	return context.Cause(ctx)
}

// Sleep returns nil after duration, or the reason that ctx has ended earlier.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
