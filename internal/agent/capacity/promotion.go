package capacity

import (
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/ownership"
)

const (
	// promotionFlushCount is the number of fsyncs outside the log's directory that the agent and the server run in sequence in a promotion.
	promotionFlushCount = 6
	// dataFlushTimeout lets the target answer within peers.OptionalCallTimeout.
	dataFlushTimeout = 300 * time.Millisecond
	// MaxDataFlushLatency makes a promotion alone exceed the stall limit.
	MaxDataFlushLatency = ownership.StallLimit / promotionFlushCount
)

// MeasureDataFlush returns the duration of an fsync in directory, or 0 if it cannot write there. It waits for up to dataFlushTimeout, or
// MaxDataFlushLatency if isReturn is set. Its file has no name, so no copy or backup sees it.
func MeasureDataFlush(directory string, isReturn bool) time.Duration {
	timeout := dataFlushTimeout
	if isReturn {
		timeout = MaxDataFlushLatency
	}
	latencies := make(chan time.Duration, 1)
	go func() {
		defer close(latencies)
		file, err := os.OpenFile(directory, unix.O_TMPFILE|os.O_WRONLY, 0o600)
		if err != nil {
			return
		}
		defer file.Close()
		startedAt := time.Now()
		if _, err := file.Write([]byte{0}); err == nil && file.Sync() == nil {
			latencies <- time.Since(startedAt)
		}
	}()
	select {
	case latency := <-latencies:
		return min(latency, timeout)
	case <-time.After(timeout):
		return timeout
	}
}

// predictPromotion returns what a slow data disk adds to a promotion. A flush that has timed out may take any time.
func predictPromotion(dataFlushLatency time.Duration) (delay time.Duration, cause string) {
	const format = "a promotion needs %d flushes in the target's data directory, where one takes %s"
	switch {
	case dataFlushLatency >= dataFlushTimeout:
		return ownership.StallLimit, fmt.Sprintf(format, promotionFlushCount, "over "+dataFlushLatency.Round(time.Millisecond).String())
	case dataFlushLatency >= minFlushDelay:
		return promotionFlushCount * dataFlushLatency, fmt.Sprintf(format, promotionFlushCount, dataFlushLatency.Round(time.Millisecond))
	}
	return 0, ""
}
