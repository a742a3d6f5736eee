package overload

import "time"

const (
	// A trial confirms a queue if the latency falls to confirmingRatio of its initial value, or nearly to the target.
	confirmingRatio = 0.6
	// It ends without that once the latency has been steady for minTrialDuration, in which other proxies start their limits.
	minTrialDuration = 3 * time.Second
	steadyRatio      = 1.4
)

// trial tests whether a new limit lowers the latency. If it does not, the service is slow and has no queue.
type trial struct {
	confirmingLatency, previousLatency, steadyLatency time.Duration
	steadySince                                       time.Time
	steadyCount                                       int
}

func newTrial(latency, target time.Duration, now time.Time) *trial {
	return &trial{max(scaleDuration(latency, confirmingRatio), target+target/2), latency, latency, now, 0}
}

// judgeWindow needs two latencies in a row for each change, since one window may have few calls.
func (t *trial) judgeWindow(latency time.Duration, now time.Time) (isConfirmed, isRefuted bool) {
	lower, higher := min(latency, t.previousLatency), max(latency, t.previousLatency)
	t.previousLatency = latency
	if lower > scaleDuration(t.steadyLatency, steadyRatio) || scaleDuration(higher, steadyRatio) < t.steadyLatency {
		t.steadyLatency, t.steadySince, t.steadyCount = latency, now, 0
	}
	t.steadyCount++
	isConfirmed = higher <= t.confirmingLatency
	return isConfirmed, !isConfirmed && t.steadyCount > minStreakLength && now.Sub(t.steadySince) > max(minTrialDuration, latency)
}
