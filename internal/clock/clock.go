// Package clock waits for time to pass, unless a context ends first.
package clock

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// timerResolution is what an idle Go runtime rounds shorter timers up to.
const timerResolution = time.Millisecond

// Sleep returns nil after duration, or the reason that ctx has ended earlier.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 && duration < timerResolution {
		for remaining := unix.NsecToTimespec(int64(duration)); errors.Is(unix.Nanosleep(&remaining, &remaining), unix.EINTR); {
			continue
		}
		return context.Cause(ctx)
	}
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
