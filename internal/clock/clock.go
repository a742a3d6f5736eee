// Package clock waits for time to pass, unless a context ends first.
package clock

import (
	"context"
	"time"
)

// Sleep returns nil after duration, or the reason that ctx has ended earlier.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// UntilTick returns the time, at most interval, until the wall clock next reads a multiple of interval.
// Periodic tasks that wait for it run together, which saves most of an idle process's wakeups.
func UntilTick(interval time.Duration) time.Duration {
	now := time.Now()
	return interval - now.Sub(now.Truncate(interval))
}
