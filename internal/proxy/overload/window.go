package overload

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A window ends once it has this many ended calls, this age, and a quarter of the last latency.
	minWindowAge       = 50 * time.Millisecond
	minWindowCallCount = 6
	// minDetectionCallCount applies instead to answers in mode Unlimited. Each of many proxies gets few while the backlog grows.
	minDetectionCallCount = 3
	// maxWindowSampleCount limits the answers that a window keeps.
	maxWindowSampleCount = 256

	// The peak throughput is the highest over a ratePeriod within the last one or two peakPeriods.
	ratePeriod      = time.Second
	peakPeriod      = 30 * time.Second
	usualRateMemory = 5 * time.Second
)

// window holds the calls since the last decision about the mode and the limit.
type window struct {
	startedAt time.Time
	// arrivalCount and answerCount include the fast calls, which the other fields omit.
	arrivalCount, answerCount int
	// abandonedCount counts the calls whose clients left after a long wait for the service, and leftCount the others.
	abandonedCount, leftCount int
	// leftQueueCount is the part of leftCount that was queued.
	leftQueueCount       int
	lastAbandonedAge     time.Duration
	latencies, baselines []time.Duration
	// startOffsets are the times by which the calls of latencies started before the window.
	startOffsets []time.Duration
	// concurrencySum adds up Ticket.concurrency for latencies.
	concurrencySum int
	// sampledCount includes the answers beyond maxWindowSampleCount.
	sampledCount int
}

func (w *window) addSample(t *Ticket, latency time.Duration) {
	if w.sampledCount++; w.sampledCount <= maxWindowSampleCount {
		w.latencies, w.baselines = append(w.latencies, latency), append(w.baselines, t.operation.baseline)
		w.startOffsets = append(w.startOffsets, w.startedAt.Sub(t.startedAt))
		w.concurrencySum += t.concurrency
	}
}

func (w *window) countEndedCalls() int { return len(w.latencies) + w.abandonedCount }

// isCollapsed reports whether nearly all the work of the service is wasted.
func (w *window) isCollapsed() bool { return w.abandonedCount >= 3*max(len(w.latencies), 1) }

// areClientsLeaving ignores the few that leave at any latency.
func (w *window) areClientsLeaving() bool {
	return w.abandonedCount+w.leftCount > max(len(w.latencies)/4, minWindowCallCount-1)
}

func (w *window) isQueueTimingOut() bool {
	return w.leftQueueCount > max(w.answerCount, minWindowCallCount)
}

func (w *window) reset(now time.Time) {
	*w = window{startedAt: now, latencies: w.latencies[:0], baselines: w.baselines[:0], startOffsets: w.startOffsets[:0]}
}

// findLowerQuartile sorts durations, which must not be empty.
func findLowerQuartile(durations []time.Duration) time.Duration {
	slices.Sort(durations)
	return durations[len(durations)/4]
}

// throughputMeter remembers the rate of answers that the service has shown itself capable of.
type throughputMeter struct {
	countedSince, peakSince time.Time
	answerCount             int
	peak, previousPeak      float64
	// usual is the mean over about usualRateMemory.
	usual float64
}

func (m *throughputMeter) recordAnswer(now time.Time) {
	m.answerCount++
	elapsed := now.Sub(m.countedSince)
	if elapsed < ratePeriod {
		return
	}
	if age := now.Sub(m.peakSince); age >= 2*peakPeriod {
		m.peakSince, m.peak, m.previousPeak = now, 0, 0
	} else if age >= peakPeriod {
		m.peakSince, m.peak, m.previousPeak = now, 0, m.peak
	}
	rate := float64(m.answerCount) / elapsed.Seconds()
	m.peak, m.usual = max(m.peak, rate), cmp.Or(m.usual, rate)
	m.usual += (rate - m.usual) * min(1, float64(elapsed)/float64(usualRateMemory))
	m.countedSince, m.answerCount = now, 0
}

// getPeak returns calls per second.
func (m *throughputMeter) getPeak() float64 { return max(m.peak, m.previousPeak) }

// streak sums consecutive windows that show the same symptom.
type streak struct {
	startedAt                              time.Time
	windowCount, arrivalCount, answerCount int
}

// addWindow extends the streak by w if hasSymptom, and otherwise ends it.
func (s *streak) addWindow(w *window, hasSymptom bool) {
	if !hasSymptom {
		*s = streak{}
		return
	}
	if s.windowCount == 0 {
		s.startedAt = w.startedAt
	}
	s.windowCount++
	s.arrivalCount += w.arrivalCount
	s.answerCount += w.answerCount
}

// hasDeficit reports whether the streak is long enough to count, and calls have arrived at over factor times the rate of the answers.
func (s *streak) hasDeficit(factor float64) bool {
	return s.windowCount >= minStreakLength && float64(s.arrivalCount) > factor*float64(s.answerCount)
}

// exceedsRate reports whether calls have arrived at more than rate per second.
func (s *streak) exceedsRate(rate float64, now time.Time) bool {
	return float64(s.arrivalCount) > rate*now.Sub(s.startedAt).Seconds()
}
