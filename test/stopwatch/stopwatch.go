// Package stopwatch measures the time for which the test's process has been able to run. A test that asserts a
// time limit uses it, so that a pause of the process on a saturated host is not charged to the code under test.
package stopwatch

import (
	"sync/atomic"
	"testing"
	"time"
)

const tickInterval = 5 * time.Millisecond

// Start returns a function that reads the time since the call, less the ticks that the process has missed.
// Without a pause it is at most 5 ms behind the clock.
func Start(t testing.TB) (getElapsed func() time.Duration) {
	var tickCount atomic.Int64
	ticker, ctx := time.NewTicker(tickInterval), t.Context()
	go func() {
		defer ticker.Stop()
		for ctx.Err() == nil {
			<-ticker.C
			tickCount.Add(1)
		}
	}()
	return func() time.Duration { return time.Duration(tickCount.Load()) * tickInterval }
}
