package overload

import "time"

const (
	// maxOperationCount limits the profiles of one service. Further operations share one.
	maxOperationCount = 128

	// An operation is fast after fastCallCount calls in a row within fastLatency.
	fastLatency   = 20 * time.Millisecond
	fastCallCount = 8

	// An operation is prompt while minPromptShare of its last calls, of which a quarter should, take about its baseline.
	minPromptShare    = 0.15
	maxPromptShare    = 0.4
	queuedPromptShare = 0.03
	promptMemory      = 16

	// A profile takes its first minProfileCount calls, and then one in each profileInterval, so that its memory of
	// maxProfileCount calls outlasts a hold at any rate.
	profileInterval = 50 * time.Millisecond
	minProfileCount = 10
	maxProfileCount = 600
	// A call is long if it is abandoned, or lasts for longFactor times the usual latency, within these bounds.
	longFactor     = 4
	minLongLatency = time.Second
	maxLongLatency = 20 * time.Second
	// These shares of long calls separate the classes.
	maxRegularShare   = 0.1
	maxIrregularShare = 0.25
	// baselineStep moves the baseline up, and three times as much moves it down, so it settles at the lower quartile.
	baselineStep = 0.02

	// A body is the result of work if it follows its headers after longer than those took, and within these bounds. Later ones are events.
	minBodyWait = time.Millisecond
	maxBodyWait = 4 * time.Second
	// An operation is measured until its body once the share of such calls exceeds maxLateBodyShare, and until that falls below minLateBodyShare.
	minLateBodyShare = 0.3
	maxLateBodyShare = 0.6
	lateBodyMemory   = 32
)

// operationClass says what the calls of an operation reveal about the service's queue.
type operationClass uint8

const (
	// The latency of a classIrregular call counts, but not that its client gives up. New operations have this class.
	classIrregular operationClass = iota
	classRegular
	// classFast calls wait in no queue.
	classFast
	// classLong calls wait for events.
	classLong
)

// operation is the profile of one method and path.
type operation struct {
	baseline     time.Duration
	longShare    float64
	profileCount int
	profiledAt   time.Time
	fastCount    int
	promptShare  float64
	// queuedUnder is the controller under which the operation has been in the queue. A good limit makes it prompt again.
	queuedUnder   *controller
	lateBodyShare float64
	// worksAfterHead is set if the service usually sends the response headers before it does the work.
	worksAfterHead bool
}

func (o *operation) getClass() operationClass {
	switch {
	case o.profileCount >= minProfileCount && o.longShare > maxIrregularShare:
		return classLong
	case o.fastCount >= fastCallCount:
		return classFast
	case o.profileCount >= minProfileCount && o.longShare <= maxRegularShare:
		return classRegular
	default:
		return classIrregular
	}
}

// isExempt reports whether the operation evidently does not wait in the queue that current controls.
func (o *operation) isExempt(current *controller) bool {
	return o.fastCount >= fastCallCount || o.promptShare > minPromptShare && o.queuedUnder != current
}

func (o *operation) recordPromptness(latency time.Duration, result Result, current *controller) {
	if o.promptShare < queuedPromptShare {
		o.queuedUnder = current
	}
	switch {
	case latency >= 2*computeTarget(o.baseline):
		// A proxy with few calls would otherwise exempt the operation for long after its queue has been detected.
		o.promptShare /= 3
	case latency > o.baseline+o.baseline/10+fastLatency/2:
		o.promptShare -= o.promptShare / promptMemory
	case result == Answered:
		o.promptShare = min(maxPromptShare, o.promptShare+(1-o.promptShare)/promptMemory)
	}
}

func (o *operation) recordSpeed(latency time.Duration, result Result) {
	if latency >= fastLatency {
		o.fastCount = 0
	} else if result == Answered {
		o.fastCount = min(o.fastCount+1, fastCallCount)
	}
}

// recordProfile takes a call that has ended while the service had no known queue.
func (o *operation) recordProfile(latency time.Duration, result Result, now time.Time) {
	if o.profileCount >= minProfileCount && now.Sub(o.profiledAt) < max(profileInterval, o.baseline/8) {
		return
	}
	o.profiledAt, o.profileCount = now, min(o.profileCount+1, maxProfileCount)
	switch {
	case result != Answered:
	case o.baseline == 0:
		o.baseline = latency
	case latency > o.baseline:
		o.baseline = scaleDuration(o.baseline, 1+baselineStep)
	default:
		o.baseline = scaleDuration(o.baseline, 1-3*baselineStep)
	}
	weight := 1 / float64(o.profileCount)
	o.longShare *= 1 - weight
	if result != Answered || latency > computeLongLatency(o.baseline) {
		o.longShare += weight
	}
}

// recordBodyWait takes a call that has ended while the service had no known queue.
func (o *operation) recordBodyWait(t *Ticket, result Result, now time.Time) {
	o.lateBodyShare -= o.lateBodyShare / lateBodyMemory
	if result == Answered && !t.headAt.IsZero() {
		if wait := now.Sub(t.headAt); wait > max(t.headAt.Sub(t.startedAt), minBodyWait) && wait < maxBodyWait {
			o.lateBodyShare += 1.0 / lateBodyMemory
		}
	}
	if o.lateBodyShare < minLateBodyShare {
		o.worksAfterHead = false
	} else if o.lateBodyShare > maxLateBodyShare && !o.worksAfterHead {
		// The profile describes the latency of the headers.
		*o = operation{lateBodyShare: o.lateBodyShare, worksAfterHead: true}
	}
}

func computeLongLatency(usual time.Duration) time.Duration {
	return min(max(longFactor*usual, minLongLatency), maxLongLatency)
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
