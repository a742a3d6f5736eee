package admission

import "time"

// The base limit falls to that of expensive requests once minComputingShare of the running ones need a processor, and until
// under half as many do. More would only make each step of a commit wait longer for one. Those below minComputingAge count as waiting.
const (
	minComputingShare = 0.6
	minComputingAge   = 5 * time.Millisecond
)

// concurrencyLimit is the greatest of four bounds on the running requests.
type concurrencyLimit struct {
	// deficit is subtracted from base. Each reply lowers it.
	base, deficit int
	// idleLimit has grown while cores were idle.
	idleLimit int
	// quickCount is the mean number of replies in harmlessLatency. replyCount has those since the last tick.
	quickCount float64
	replyCount int
	probe      latencyProbe
	// computingShare is a moving average of samples of the running requests.
	computingShare float64
	isComputeBound bool
}

func (l *concurrencyLimit) getValue() int {
	base := l.base - l.deficit
	if l.isComputeBound {
		base = max(1, l.base/expensiveRatio)
	}
	return max(base, l.idleLimit, int(l.quickCount), l.probe.limit)
}

func (l *concurrencyLimit) observeSample(isComputing bool) {
	const sampleCount = 32
	l.computingShare -= l.computingShare / sampleCount
	if isComputing {
		l.computingShare += 1.0 / sampleCount
	}
	l.isComputeBound = l.computingShare >= minComputingShare || l.isComputeBound && l.computingShare >= minComputingShare/2
}

func (l *concurrencyLimit) observeReply() {
	l.deficit, l.replyCount = max(0, l.deficit-1), l.replyCount+1
}

func (l *concurrencyLimit) observeInterval(elapsed time.Duration) {
	const averagingTime = 50 * time.Millisecond
	l.quickCount = (l.quickCount*averagingTime.Seconds() + float64(l.replyCount)*harmlessLatency.Seconds()) / (averagingTime + elapsed).Seconds()
	l.replyCount = 0
}

// grow never exceeds demand, the number of requests that could run.
func (l *concurrencyLimit) grow(demand int) { l.idleLimit = min(2*l.getValue(), demand) }

func (l *concurrencyLimit) shrink() { l.idleLimit = l.idleLimit * 3 / 4 }

// windowCounts describes one window.
type windowCounts struct {
	// arrivalCount and startCount count transactions. replyCount and slowCount count the requests that have stopped running.
	arrivalCount, startCount, replyCount, slowCount int
	growthCount                                     int
	hasWaited                                       bool
}

// isSaturated is false for a burst that drains, for requests that are long or wait for locks, and for a server with idle cores.
func (c windowCounts) isSaturated() bool {
	return c.hasWaited && 10*c.arrivalCount >= 9*c.startCount && c.replyCount > 4*c.slowCount && c.growthCount == 0
}

// overloadDetector reports overload after two saturated windows in a row. The first may hold nothing but a burst.
type overloadDetector struct {
	startedAt                  time.Time
	current                    windowCounts
	wasSaturated, isOverloaded bool
	// startInterval is the mean time between two starts in the last window.
	startInterval time.Duration
}

func (d *overloadDetector) advanceTime(now time.Time, hasWaiting, hasBottleneck bool) {
	d.current.hasWaited = d.current.hasWaited || hasWaiting
	if now.Sub(d.startedAt) >= window {
		isSaturated := d.current.isSaturated()
		startInterval := now.Sub(d.startedAt) / time.Duration(max(1, d.current.startCount))
		*d = overloadDetector{startedAt: now, startInterval: startInterval, wasSaturated: isSaturated, isOverloaded: isSaturated && d.wasSaturated && hasBottleneck}
	}
}

// predictWait returns the wait of a request with aheadCount others before it.
func (d *overloadDetector) predictWait(aheadCount int) time.Duration {
	return time.Duration(aheadCount) * d.startInterval
}
