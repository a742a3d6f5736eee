package overload

import (
	"cmp"
	"time"
)

const (
	// TickInterval is the resolution of the queue's timeouts.
	TickInterval = 20 * time.Millisecond
	// MaxQueueLength limits the queued calls of one service in any mode.
	MaxQueueLength = 4096

	// minStreakLength is the number of windows in a row that must show a symptom.
	minStreakLength   = 3
	minCollapseLength = 2
	// A limit starts if calls arrive at overloadFactor times the rate of the answers and of their peak. Clients' timeouts reveal a smaller excess.
	overloadFactor = 1.4
	// The latency must also have grown by minGrowth. After a step to a slower service, its lower quartile grows by less.
	minGrowth = 1.7
	// minOverloadCallCount is the fewest open calls that count as a queue.
	minOverloadCallCount = 16
	// Calls whose clients keep waiting are shed only from a full queue, or after maxBurstWait.
	maxBurstWait = 10 * time.Second
	// criticalGracePeriod lets critical calls outlast the backlog from before the limit.
	criticalGracePeriod = 2 * time.Second

	// Shedding ends sheddingMemory after the last shed call, and queueing queueingMemory after the last queued one.
	sheddingMemory = time.Second
	queueingMemory = 5 * time.Second
	// A limit that has brought no answer for maxSilence has no queue to drain.
	maxSilence = 15 * time.Second
)

// Mode says what a Limiter does with excess calls.
type Mode uint8

// The modes.
const (
	Unlimited Mode = iota
	Queueing
	Shedding
)

// Limiter admits the calls of one proxy to one service. Its zero value is ready for use.
type Limiter struct {
	mode Mode
	// controller is nil in mode Unlimited.
	controller *controller
	// trial is nil unless the limit has yet to prove itself. The limit then falls only in a collapse.
	trial      *trial
	operations map[string]*operation
	// open omits the calls that have lasted too long to be in the service's queue.
	open, queue, criticalQueue ticketList

	window     window
	throughput throughputMeter
	// earlyLatency is that of the second window of symptoms in mode Unlimited. The first may hold calls from before a change.
	// It outlasts an interruption of the rise for as long as the deficit does.
	lastLatency, earlyLatency time.Duration
	// symptoms are windows with rising latency in mode Unlimited, and otherwise windows at the target latency.
	symptoms, collapses streak
	// areClientsLeaving is set from when clients give up until the queue is empty. The newest call then starts first.
	areClientsLeaving                                    bool
	lastRiseAt, lastQueuedAt, lastShedAt, lastAnsweredAt time.Time
}

// Status is a Limiter's state, for metrics.
type Status struct {
	Mode Mode
	// Limit is that of ordinary calls, or 0 in mode Unlimited.
	Limit       int
	QueuedCount int
}

// GetStatus returns the state after the last call of another method.
func (l *Limiter) GetStatus() Status {
	status := Status{Mode: l.mode, QueuedCount: l.queue.length + l.criticalQueue.length}
	if l.controller != nil {
		status.Limit = int(l.controller.getLimit(false))
	}
	return status
}

// Admit sets the state of t, a call of the named operation.
func (l *Limiter) Admit(t *Ticket, operationName []byte, now time.Time) {
	l.Advance(now)
	t.operation, t.arrivedAt, t.probe = l.findOperation(operationName, now), now, nil
	t.class = t.operation.getClass()
	if t.class == classLong {
		t.State, t.startedAt = Admitted, now
		return
	}
	l.window.arrivalCount++
	if t.isExempt = l.mode != Unlimited && t.operation.isExempt(l.controller); t.isExempt {
		t.State, t.startedAt = Admitted, now
		return
	}
	if l.mode == Unlimited || l.hasRoom(t.IsCritical) {
		l.startCall(t, now)
		return
	}
	if l.queue.length+l.criticalQueue.length >= MaxQueueLength {
		if l.queue.length == 0 {
			t.State, l.lastShedAt = Shed, now
			return
		}
		l.shedCall(l.queue.oldest, now)
	}
	t.State, l.lastQueuedAt = Queued, now
	if t.IsCritical {
		l.criticalQueue.pushTicket(t)
	} else {
		l.queue.pushTicket(t)
	}
}

func (l *Limiter) findOperation(name []byte, now time.Time) *operation {
	if l.operations == nil {
		l.operations = map[string]*operation{"": {}}
		l.window.startedAt, l.throughput.countedSince = now, now
	}
	found := l.operations[string(name)]
	switch {
	case found != nil:
		return found
	case len(l.operations) > maxOperationCount:
		return l.operations[""]
	}
	found = &operation{}
	l.operations[string(name)] = found
	return found
}

func (l *Limiter) hasRoom(isCritical bool) bool {
	return float64(l.open.length+1) <= l.controller.getLimit(isCritical)
}

func (l *Limiter) startCall(t *Ticket, now time.Time) {
	l.open.pushTicket(t)
	t.State, t.startedAt, t.concurrency = Admitted, now, l.open.length
	if l.controller != nil {
		l.controller.recordStart(t, now)
	}
}

func (l *Limiter) shedCall(t *Ticket, now time.Time) {
	t.unlink()
	t.State, l.lastShedAt = Shed, now
	t.OnDecision()
}

// Finish ends an admitted or queued call.
func (l *Limiter) Finish(t *Ticket, result Result, now time.Time) {
	t.unlink()
	if t.State == Queued {
		l.window.leftQueueCount++
		l.window.leftCount++
	} else if result != Failed {
		l.recordCall(t, result, now)
	}
	t.State = Idle
	l.reviewWindow(now)
	l.Advance(now)
}

// mayHaveQueue keeps the start of an overload out of the operations' profiles.
func (l *Limiter) mayHaveQueue(now time.Time) bool {
	return l.mode != Unlimited || l.symptoms.windowCount >= minStreakLength-1 || now.Sub(l.lastRiseAt) < queueingMemory ||
		l.window.abandonedCount+l.collapses.windowCount > 0 && l.exceedsPeak(now)
}

// exceedsPeak reports whether the calls of the open window are an overload by their rate.
func (l *Limiter) exceedsPeak(now time.Time) bool {
	return float64(l.window.arrivalCount) > overloadFactor*l.throughput.getPeak()*now.Sub(l.window.startedAt).Seconds()
}

func (l *Limiter) recordCall(t *Ticket, result Result, now time.Time) {
	latency := now.Sub(t.startedAt)
	t.operation.recordSpeed(latency, result)
	if t.probe == nil {
		t.operation.recordPromptness(latency, result, l.controller)
	}
	if !l.mayHaveQueue(now) || t.class == classLong {
		t.operation.recordProfile(latency, result, now)
	}
	switch {
	case t.class == classLong, t.isExempt && result == Abandoned:
	case result == Abandoned && t.class != classIrregular && latency > computeTarget(t.operation.baseline):
		l.window.abandonedCount++
		l.window.lastAbandonedAge = latency
	case result == Abandoned:
		l.window.leftCount++
	default:
		l.window.answerCount++
		l.throughput.recordAnswer(now)
		if t.probe != nil && l.controller != nil {
			l.controller.recordProbe(t, latency)
		} else if !t.isExempt && (t.class != classFast || latency >= fastLatency) {
			l.window.addSample(t, latency)
			l.lastAnsweredAt = now
		}
	}
}

func (l *Limiter) reviewWindow(now time.Time) {
	latency := l.lastLatency
	if l.mode != Unlimited {
		latency = min(latency, l.controller.target)
	}
	if now.Sub(l.window.startedAt) < max(minWindowAge, latency/4) {
		return
	}
	l.areClientsLeaving = l.areClientsLeaving || l.mode != Unlimited && l.window.areClientsLeaving()
	// Calls that time out in the queue are lost in any case, and each costs the proxy a new connection.
	if l.mode == Queueing && l.window.isQueueTimingOut() {
		l.mode, l.lastShedAt = Shedding, now
	}
	if count := l.window.countEndedCalls(); count >= minWindowCallCount {
		l.closeWindow(now)
	} else if count == 0 && l.mode == Unlimited {
		l.symptoms, l.collapses, l.lastLatency, l.earlyLatency = streak{}, streak{}, 0, 0
		l.window.reset(now)
	}
}

func (l *Limiter) closeWindow(now time.Time) {
	w := &l.window
	defer w.reset(now)
	l.collapses.addWindow(w, w.isCollapsed(), now)
	if l.trial != nil && len(w.latencies) > 0 {
		isConfirmed, isRefuted := l.trial.judgeWindow(findLowerQuartile(w.latencies), now)
		if isRefuted {
			l.stopQueueing()
			return
		} else if isConfirmed {
			l.trial = nil
		}
	}
	if w.isCollapsed() {
		l.symptoms = streak{}
		if l.mode != Unlimited {
			l.controller.recordCollapse(l.trial != nil)
		} else if l.collapses.windowCount >= minCollapseLength && l.isCollapseCausedByLoad(now) {
			l.startQueueing(l.findBaseline(), minLimit, w.lastAbandonedAge, now)
			l.areClientsLeaving = true
		}
		return
	}
	latency, concurrency := findLowerQuartile(w.latencies), float64(w.concurrencySum)/float64(len(w.latencies))
	if l.mode == Unlimited {
		l.detectQueue(latency, concurrency, now)
		return
	}
	o := observation{latency: latency, concurrency: concurrency, isStarved: float64(w.answerCount) < l.throughput.getPeak()/2*now.Sub(w.startedAt).Seconds()}
	if w.abandonedCount > len(w.latencies)/8 {
		o.clientTimeout = w.lastAbandonedAge
	}
	l.lastLatency = latency
	if l.trial != nil {
		return
	}
	l.controller.recordWindow(o)
	l.symptoms.addWindow(w, latency > l.controller.target*3/4 && l.lastQueuedAt.After(w.startedAt), now)
	if l.mode == Queueing && l.symptoms.hasDeficit(1) && (l.areClientsLeaving || l.exceedsBurst(now)) {
		l.mode, l.lastShedAt = Shedding, now
	}
}

// isCollapseCausedByLoad excludes a hold and a dependency that hangs, in which answers stop at once under the usual load.
func (l *Limiter) isCollapseCausedByLoad(now time.Time) bool {
	return now.Sub(l.lastRiseAt) < queueingMemory+l.window.lastAbandonedAge || l.collapses.exceedsRate(overloadFactor*l.throughput.getPeak(), now)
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

// areCallsInOrder reports whether few open calls have been overtaken by those with latency. That holds in a queue, but not
// among long polls, whose events end them in any order.
func (l *Limiter) areCallsInOrder(latency time.Duration, now time.Time) bool {
	var youngerCount, overtakenCount int
	for t := l.open.newest; t != nil && now.Sub(t.startedAt) < 4*latency; t = t.previous {
		if age := now.Sub(t.startedAt); age < latency {
			youngerCount++
		} else if age > latency*3/2 {
			overtakenCount++
		}
	}
	return 4*overtakenCount < youngerCount
}

// detectQueue takes a window of mode Unlimited.
func (l *Limiter) detectQueue(latency time.Duration, concurrency float64, now time.Time) {
	l.symptoms.addWindow(&l.window, latency > l.lastLatency+l.lastLatency/50 && l.areCallsInOrder(latency, now), now)
	l.lastLatency = latency
	if l.symptoms.windowCount == 0 && float64(l.window.arrivalCount) < overloadFactor*float64(l.window.answerCount) {
		l.earlyLatency = 0
	} else if l.symptoms.windowCount == 2 && l.earlyLatency == 0 {
		l.earlyLatency = latency
	}
	if !l.symptoms.hasDeficit(1) || l.open.length < minOverloadCallCount {
		return
	}
	baseline := l.findBaseline()
	target := computeTarget(baseline)
	if latency < 2*target {
		return
	}
	l.lastRiseAt = now
	if latency > scaleDuration(l.earlyLatency, minGrowth) && l.symptoms.hasDeficit(overloadFactor) && l.symptoms.exceedsRate(overloadFactor*l.throughput.getPeak(), now) && l.symptoms.isPlateau {
		l.startQueueing(baseline, concurrency*float64(target)/float64(latency)+minLimit, latency, now)
	}
}

func (l *Limiter) startQueueing(baseline time.Duration, limit float64, latency time.Duration, now time.Time) {
	l.mode, l.controller, l.trial = Queueing, newController(baseline, limit, now), newTrial(latency, computeTarget(baseline), now)
	l.symptoms, l.lastQueuedAt, l.lastAnsweredAt = streak{}, now, now
}

// stopQueueing leaves the queued calls to Advance.
func (l *Limiter) stopQueueing() {
	l.mode, l.controller, l.trial, l.symptoms, l.collapses = Unlimited, nil, nil, streak{}, streak{}
	l.areClientsLeaving, l.lastRiseAt, l.earlyLatency = false, time.Time{}, 0
}

// exceedsBurst is false while the service has recently answered as many calls as now arrive: its slowness should pass.
func (l *Limiter) exceedsBurst(now time.Time) bool {
	oldest := cmp.Or(l.queue.oldest, l.criticalQueue.oldest)
	if oldest == nil || !l.symptoms.exceedsRate(l.throughput.getPeak(), now) {
		return false
	}
	return now.Sub(l.lastShedAt) < sheddingMemory || now.Sub(oldest.arrivedAt) > maxBurstWait
}

// Advance admits and sheds the queued calls that are due.
func (l *Limiter) Advance(now time.Time) {
	if l.mode != Unlimited {
		l.applyTimeouts(now)
	}
	l.startQueuedCalls(&l.criticalQueue, true, now)
	l.startQueuedCalls(&l.queue, false, now)
}

func (l *Limiter) applyTimeouts(now time.Time) {
	l.controller.advance(now, l.trial == nil)
	target := l.controller.target
	for t := l.open.oldest; t != nil && now.Sub(t.startedAt) > computeLongLatency(target); t = l.open.oldest {
		t.unlink()
	}
	if l.mode == Shedding {
		l.shedExpiredCalls(&l.queue, l.getQueueTimeout(false), now)
		l.shedExpiredCalls(&l.criticalQueue, criticalGracePeriod+l.getQueueTimeout(true), now)
		if now.Sub(l.lastShedAt) > max(sheddingMemory, 2*target) {
			l.mode, l.symptoms, l.areClientsLeaving = Queueing, streak{}, false
		}
	}
	isIdle := l.GetStatus().QueuedCount == 0
	if isIdle && now.Sub(l.lastQueuedAt) > sheddingMemory {
		l.areClientsLeaving = false
	}
	if isIdle && now.Sub(l.lastQueuedAt) > queueingMemory || now.Sub(l.lastAnsweredAt) > maxSilence+target {
		l.stopQueueing()
	}
}

// getQueueTimeout returns the wait after which newer calls overtake a call. That of a critical call outlasts a probe.
func (l *Limiter) getQueueTimeout(isCritical bool) time.Duration {
	if isCritical {
		return 2 * criticalFactor * l.controller.target
	}
	return l.controller.target / 2
}

func (l *Limiter) shedExpiredCalls(queue *ticketList, timeout time.Duration, now time.Time) {
	for t := queue.oldest; t != nil && now.Sub(t.arrivedAt) > timeout; t = queue.oldest {
		l.shedCall(t, now)
	}
}

func (l *Limiter) startQueuedCalls(queue *ticketList, isCritical bool, now time.Time) {
	for queue.length > 0 && (l.mode == Unlimited || l.hasRoom(isCritical)) {
		t := queue.oldest
		if (l.areClientsLeaving || l.mode == Shedding) && now.Sub(t.arrivedAt) > l.getQueueTimeout(isCritical) {
			t = queue.newest
		}
		t.unlink()
		l.startCall(t, now)
		t.OnDecision()
	}
}
