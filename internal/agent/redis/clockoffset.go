package redis

import (
	"context"
	"fmt"
	"slices"
	"time"
)

const (
	// maxClockOffset is the most by which a change of the primary may move the expiry of a key.
	maxClockOffset    = 500 * time.Millisecond
	clockOffsetWaiver = "redis_clock_offset"
)

// ReadTime returns the wall clock of the server, or that of its host if the server does not answer TIME.
func (e *Engine) ReadTime(ctx context.Context) time.Time {
	if e.Ping(ctx) == nil {
		if now, err := e.client.Time(ctx).Result(); err == nil {
			return now
		}
	}
	return time.Now()
}

// CheckPeerClock returns an error if peerTime proves a clock offset over maxClockOffset. requestedAt is the ReadTime
// from before the request to agent, so that no delay counts as an offset. A planned change of the primary
// avoids the stall of translateExpiryTimes.
func (e *Engine) CheckPeerClock(ctx context.Context, agent string, requestedAt, peerTime time.Time) error {
	if slices.Contains(e.ListWaivers(), clockOffsetWaiver) {
		return e.CheckTranslation(ctx, agent, requestedAt, peerTime)
	}
	if offset := e.describeClockOffset(ctx, agent, requestedAt, peerTime); offset != "" {
		return fmt.Errorf("%s, so keys would expire at the wrong time; synchronize the clocks to within %s, or add %s to waived_findings",
			offset, maxClockOffset, clockOffsetWaiver)
	}
	return nil
}

// CheckTranslation is CheckPeerClock for a change that accepts an offset. It returns an error only if CheckShift does too.
func (e *Engine) CheckTranslation(ctx context.Context, agent string, requestedAt, peerTime time.Time) error {
	offset := e.describeClockOffset(ctx, agent, requestedAt, peerTime)
	if offset == "" {
		return nil
	}
	if err := e.CheckShift(ctx); err != nil {
		return fmt.Errorf("%s: %w", offset, err)
	}
	return nil
}

// describeClockOffset returns "" unless peerTime proves an offset over maxClockOffset.
func (e *Engine) describeClockOffset(ctx context.Context, agent string, requestedAt, peerTime time.Time) string {
	offset, direction := peerTime.Sub(e.ReadTime(ctx)), "ahead of"
	if peerTime.Before(requestedAt) {
		offset, direction = requestedAt.Sub(peerTime), "behind"
	}
	if offset <= maxClockOffset {
		return ""
	}
	return fmt.Sprintf("the wall clock of the Redis on %s is %s %s the primary's", agent, offset.Round(time.Millisecond), direction)
}
