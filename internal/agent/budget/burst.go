package budget

import (
	"context"
	"sync"
	"time"
)

const (
	// burstsPerCore leaves room for the bursts that wait for another process.
	burstsPerCore = 2
	// A burst counts for at most maxBurstDuration, since it may wait for something other than a processor.
	maxBurstDuration = time.Second
)

// BeginBurst admits some milliseconds of work that a deadline waits for, such as a session's login. It leaves no processor
// idle, and only keeps the handoffs of many resources from starving the host's agent. It returns at once when ctx has ended.
func (b *Budget) BeginBurst(ctx context.Context) (end func()) {
	if b == nil || b.bursts.Acquire(ctx, 1) != nil {
		return func() {}
	}
	release := sync.OnceFunc(func() { b.bursts.Release(1) })
	timer := time.AfterFunc(maxBurstDuration, release)
	return func() {
		timer.Stop()
		release()
	}
}
