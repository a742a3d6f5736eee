package overload

import (
	"math"
	"time"
)

const (
	// A call that starts under the limit is faster if it takes confirmingRatio of the backlog's latency, or nearly the target.
	confirmingRatio = 0.6
	// The faster calls must outnumber the others by the limit, within these bounds. The first to end are the fastest.
	minConfirmingCount, maxConfirmingCount = 4, 64
	// A change of the latency by progressRatio shows that a backlog still grows or drains.
	progressRatio = 1.25
	// The backlog has drained once drainedShare of its calls are answered.
	drainedShare = 0.75
	// A grace period lets the backlog of other proxies drain. A proxy with few calls may be one of many, which start their limits later.
	minGracePeriod, maxGracePeriod = 2 * time.Second, 5 * time.Second
)

// trial tests the two predictions of a queue under a new limit: the backlog takes its duration to drain, and later calls are
// faster. If either fails, the service is slow and has no queue.
type trial struct {
	backlog
	startedAt, expiresAt                             time.Time
	confirmingLatency, highestLatency, lowestLatency time.Duration
	answeredCount, surplus, confirmingCount          int
}

func newTrial(b backlog, target time.Duration, limit float64, now time.Time) *trial {
	t := &trial{backlog: b, startedAt: now, confirmingLatency: max(scaleDuration(b.latency, confirmingRatio), target+target/2)}
	t.confirmingCount = min(max(int(limit), minConfirmingCount), maxConfirmingCount)
	t.expiresAt, t.highestLatency, t.lowestLatency = now.Add(b.duration+t.getGracePeriod()), b.latency, b.latency
	return t
}

// getSampleCount returns the number of calls from which the backlog's duration was predicted.
func (t *trial) getSampleCount() float64 {
	return float64(t.callCount) * float64(t.latency) / float64(t.duration)
}

func (t *trial) getGracePeriod() time.Duration {
	if t.getSampleCount() < maxConfirmingCount {
		return max(maxGracePeriod, t.latency+t.latency/2)
	}
	return max(minGracePeriod, t.latency+t.latency/2)
}

// recordWindow extends the trial while the latency reaches a new maximum or a new minimum after that, or is unknown because clients give up.
func (t *trial) recordWindow(w *window, now time.Time) {
	if w.isCollapsed() {
		t.extendUntil(now.Add(t.getGracePeriod()))
		return
	}
	switch latency := findLowerQuartile(w.latencies); {
	case latency > scaleDuration(t.highestLatency, progressRatio):
		t.highestLatency, t.lowestLatency, t.confirmingLatency = latency, latency, max(t.confirmingLatency, latency/2)
		t.extendUntil(now.Add(latency + t.getGracePeriod()))
	case scaleDuration(latency, progressRatio) < t.lowestLatency:
		t.lowestLatency = latency
		t.extendUntil(now.Add(latency + t.getGracePeriod()))
	}
}

func (t *trial) extendUntil(expiresAt time.Time) {
	if expiresAt.After(t.expiresAt) {
		t.expiresAt = expiresAt
	}
}

// recordAnswer refutes the trial by moving expiresAt.
func (t *trial) recordAnswer(startedAt, now time.Time) (isConfirmed bool) {
	switch {
	case startedAt.Before(t.startedAt):
		if t.answeredCount++; t.answeredCount == int(drainedShare*float64(t.callCount)) {
			t.recordDrain(now)
		}
	case now.Sub(startedAt) <= t.confirmingLatency:
		t.surplus++
	default:
		t.surplus = max(t.surplus-1, 0)
	}
	return t.surplus >= t.confirmingCount
}

// recordDrain allows for the error of the predicted duration, which falls with the number of calls behind it. With few calls, other
// proxies may also have started their limits much earlier.
func (t *trial) recordDrain(now time.Time) {
	if now.Sub(t.startedAt) < scaleDuration(t.duration, drainedShare*(0.9-3/math.Sqrt(t.getSampleCount()))) {
		t.expiresAt = now
	}
}
