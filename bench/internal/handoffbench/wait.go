package handoffbench

import (
	"context"
	"fmt"
	"time"
)

const (
	// fastPollInterval is used while writes are held.
	fastPollInterval   = 250 * time.Microsecond
	slowPollInterval   = 50 * time.Millisecond
	statusPollInterval = 250 * time.Millisecond
)

// waitUntil calls check until it returns nil, for at most stepTimeout.
func waitUntil(ctx context.Context, interval time.Duration, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for {
		// One check follows the end of ctx, since the condition may have become true just before that.
		hasEnded := ctx.Err() != nil
		if err := check(ctx); err == nil {
			return nil
		} else if hasEnded {
			return fmt.Errorf("%w: %w", context.Cause(ctx), err)
		}
		time.Sleep(interval)
	}
}
