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
