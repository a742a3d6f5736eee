package overload

import (
	"math"
	"time"
)

const (
	// A backlog starts a limit once it takes backlogFactor times the usual latency to answer, within these bounds. A service
	// that slows down as its load grows shows a smaller one; see journal/bugs/H120-http-overload.md.
	backlogFactor = 20
	minBacklog    = 500 * time.Millisecond
	maxBacklog    = 10 * time.Second
	// For a peakPeriod after a refuted trial, it must also take refutedFactor times the latency of that trial.
	refutedFactor = 8
	// Without evidence that the throughput has been kept, the latency itself must reach this share of the backlog.
	slowdownLatencyShare = 0.8
	// minOverloadCallCount is the fewest open calls that count as a backlog.
	minOverloadCallCount = 16
	// Calls must also arrive at overloadFactor times both the current and the usual throughput. Clients' timeouts reveal a smaller excess.
	overloadFactor = 1.4
)

// backlog describes the open calls as if they were in a queue.
type backlog struct {
	// latency is that of the last calls to end, and duration the predicted time to answer all open ones.
	latency, duration time.Duration
	// callCount is 0 if clients have given up, since the service may still work on their calls.
	callCount int
}

// findBaseline returns the usual latency of the open calls.
func (l *Limiter) findBaseline() time.Duration {
	baselines := l.window.baselines
	for t := l.open.newest; t != nil && len(baselines) < maxWindowSampleCount; t = t.previous {
		baselines = append(baselines, t.operation.baseline)
	}
	if len(baselines) == 0 {
		return 0
	}
	return findLowerQuartile(baselines)
}

// countWaitingCalls returns the number of open calls that are younger than latency, and whether few others have been overtaken by
// calls with that latency. That holds in a queue, but not among long polls, whose events end them in any order.
func (l *Limiter) countWaitingCalls(latency time.Duration, now time.Time) (youngerCount int, areInOrder bool) {
	var overtakenCount int
	for t := l.open.newest; t != nil && now.Sub(t.startedAt) < 4*latency; t = t.previous {
		if age := now.Sub(t.startedAt); age < latency {
			youngerCount++
		} else if age > latency*3/2 {
			overtakenCount++
		}
	}
	return youngerCount, 4*overtakenCount < youngerCount
}

// detectQueue takes a window of mode Unlimited. In a queue, the calls that were open at the start of a call are answered during its
// latency, and those that are open at its end have arrived during it. That gives both rates from few calls.
func (l *Limiter) detectQueue(concurrency float64, now time.Time) {
	w := &l.window
	latency, baseline, age := w.latencies[len(w.latencies)/2], findLowerQuartile(w.baselines), now.Sub(w.startedAt)
	target, hadDisorder, wasGrowing := computeTarget(baseline), l.hadDisorder, l.isBacklogGrowing
	l.lastLatency, l.isBacklogGrowing, l.hadDisorder = latency, false, false
	if latency < baseline+baseline/4+fastLatency {
		return
	}
	answeredAge := age + findLowerQuartile(w.startOffsets)
	waitingCount, areInOrder := l.countWaitingCalls(answeredAge, now)
	arrivalRate, throughput := float64(waitingCount)/answeredAge.Seconds(), concurrency/latency.Seconds()
	l.isBacklogGrowing = areInOrder && arrivalRate > throughput
	l.hadDisorder = !areInOrder && latency >= minTarget
	if hadDisorder || latency < 2*target || !l.isBacklogGrowing || waitingCount < minOverloadCallCount {
		return
	}
	if wasGrowing {
		l.lastRiseAt = now
	}
	// A queue that load has caused lowers no throughput. Otherwise only a far higher latency is evidence of one.
	hasKeptThroughput := throughput*(1-1/math.Sqrt(concurrency)) >= l.throughput.usual
	// After a step to a slower service, the answers catch up with the arrivals.
	answerCount := float64(w.sampledCount)
	throughput = max(throughput, (answerCount-math.Sqrt(answerCount))/age.Seconds())
	b := backlog{latency: latency, duration: scaleDuration(time.Second, float64(waitingCount)/throughput), callCount: waitingCount}
	threshold := min(backlogFactor*baseline, maxBacklog)
	if now.Sub(l.refutedAt) < peakPeriod {
		threshold = max(threshold, refutedFactor*l.refutedLatency)
	}
	isLong := b.duration >= max(threshold, minBacklog) && (hasKeptThroughput || latency >= scaleDuration(threshold, slowdownLatencyShare))
	if isLong && arrivalRate > overloadFactor*max(throughput, l.throughput.usual) {
		l.startQueueing(baseline, throughput*target.Seconds()+minLimit, b, now)
	}
}

// estimateAbandonedBacklog follows windows in which nearly all clients have given up.
func (l *Limiter) estimateAbandonedBacklog(now time.Time) backlog {
	const maxGrowth = 8
	latency := l.window.lastAbandonedAge
	growth := float64(l.collapses.arrivalCount) / now.Sub(l.collapses.startedAt).Seconds() / l.throughput.usual
	return backlog{latency: latency, duration: scaleDuration(latency, min(max(growth, 1), maxGrowth))}
}
