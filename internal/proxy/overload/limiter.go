package overload

import (
	"cmp"
	"time"
)

const (
	// TickInterval is the resolution of the queue's timeouts.
	TickInterval = 20 * time.Millisecond
	// MaxQueueLength limits the queued calls of one service, and the ordinary ones of all services together. It leaves
	// other calls over a third of a listener's open requests.
	MaxQueueLength = 10240

	// minStreakLength is the number of windows in a row that must show a symptom.
	minStreakLength   = 3
	minCollapseLength = 2
	// Calls whose clients keep waiting are shed only from a full queue, or if it still grows after a wait of maxBurstWait.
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

	window      window
	throughput  throughputMeter
	lastLatency time.Duration
	// isBacklogGrowing and hadDisorder describe the last window of mode Unlimited.
	isBacklogGrowing, hadDisorder bool
	// refutedLatency is that of the last backlog that was no queue.
	refutedLatency time.Duration
	refutedAt      time.Time
	// saturation counts the windows of a limit that are at the target latency.
	saturation, collapses streak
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

// CountOpenCalls returns the number of admitted calls that count against a limit.
func (l *Limiter) CountOpenCalls() int { return l.open.length }

// Admit sets the state of t, a call of the named operation.
func (l *Limiter) Admit(t *Ticket, operationName []byte, now time.Time) {
	l.Advance(now)
	t.operation, t.arrivedAt, t.headAt, t.probe = l.findOperation(operationName, now), now, time.Time{}, nil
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
	if l.queue.length+l.criticalQueue.length >= MaxQueueLength || !t.IsCritical && t.TotalQueuedCount >= MaxQueueLength {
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

// RecordHead takes an admitted call whose response headers have arrived without the body. That answers the call, unless its
// operation usually does the work afterwards. Finish must follow in either case.
func (l *Limiter) RecordHead(t *Ticket, now time.Time) {
	if t.headAt = now; !t.operation.worksAfterHead {
		l.endCall(t, Answered, now)
	}
}

// Finish ends an admitted or queued call.
func (l *Limiter) Finish(t *Ticket, result Result, now time.Time) {
	hasResponse := result == Answered && t.State != Queued || result == Abandoned && !t.headAt.IsZero()
	if t.State != Idle {
		l.endCall(t, result, now)
	}
	if hasResponse && !l.mayHaveQueue(now) {
		t.operation.recordBodyWait(t, result, now)
	}
}

func (l *Limiter) endCall(t *Ticket, result Result, now time.Time) {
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
	return l.mode != Unlimited || l.isBacklogGrowing || now.Sub(l.lastRiseAt) < queueingMemory ||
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
	// The client of a call that has waited for the end of a limit may give up on a healthy service.
	wasReleased := l.mode == Unlimited && t.startedAt.After(t.arrivedAt)
	// The prompt headers of a watch say nothing about the queue in which the other calls of its operation wait.
	endsAtHead := now.Equal(t.headAt)
	switch {
	case t.class == classLong, t.isExempt && result == Abandoned:
	case result == Abandoned && t.class != classIrregular && !wasReleased && latency > computeTarget(t.operation.baseline):
		l.window.abandonedCount++
		l.window.lastAbandonedAge = now.Sub(t.arrivedAt)
	case result == Abandoned:
		l.window.leftCount++
	default:
		l.window.answerCount++
		l.throughput.recordAnswer(now)
		if t.probe != nil && l.controller != nil {
			l.controller.recordProbe(t, latency)
		} else if !t.isExempt && (t.class != classFast && !endsAtHead || latency >= fastLatency) {
			l.window.addSample(t, latency)
			l.lastAnsweredAt = now
			if l.trial != nil && l.trial.recordAnswer(t.startedAt, now) {
				l.trial = nil
			}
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
	if count := l.window.countEndedCalls(); count >= minWindowCallCount || l.mode == Unlimited && l.window.abandonedCount == 0 && count >= minDetectionCallCount {
		l.closeWindow(now)
	} else if count == 0 && l.mode == Unlimited {
		l.collapses, l.lastLatency, l.isBacklogGrowing = streak{}, 0, false
		l.window.reset(now)
	}
}

func (l *Limiter) closeWindow(now time.Time) {
	w := &l.window
	defer w.reset(now)
	l.collapses.addWindow(w, w.isCollapsed())
	if l.trial != nil {
		l.trial.recordWindow(w, now)
	}
	if w.isCollapsed() {
		l.saturation = streak{}
		if l.mode != Unlimited {
			l.controller.recordCollapse(l.trial != nil)
		} else if l.collapses.windowCount >= minCollapseLength && l.isCollapseCausedByLoad(now) {
			l.startQueueing(l.findBaseline(), minLimit, l.estimateAbandonedBacklog(now), now)
			l.areClientsLeaving = true
		}
		return
	}
	latency, concurrency := findLowerQuartile(w.latencies), float64(w.concurrencySum)/float64(len(w.latencies))
	if l.mode == Unlimited {
		l.detectQueue(concurrency, now)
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
	l.saturation.addWindow(w, latency > l.controller.target*3/4 && l.lastQueuedAt.After(w.startedAt))
	if l.mode == Queueing && l.saturation.hasDeficit(1) && (l.areClientsLeaving || l.exceedsBurst(now)) {
		l.mode, l.lastShedAt = Shedding, now
	}
}

// isCollapseCausedByLoad excludes a hold and a dependency that hangs, in which answers stop at once under the usual load.
func (l *Limiter) isCollapseCausedByLoad(now time.Time) bool {
	return now.Sub(l.lastRiseAt) < queueingMemory+l.window.lastAbandonedAge || l.collapses.exceedsRate(overloadFactor*l.throughput.getPeak(), now)
}

func (l *Limiter) startQueueing(baseline time.Duration, limit float64, b backlog, now time.Time) {
	l.mode, l.controller, l.trial = Queueing, newController(baseline, limit, now), newTrial(b, computeTarget(baseline), limit, now)
	l.saturation, l.lastQueuedAt, l.lastAnsweredAt = streak{}, now, now
}

// stopQueueing leaves the queued calls to Advance.
func (l *Limiter) stopQueueing() {
	l.mode, l.controller, l.trial, l.saturation, l.collapses = Unlimited, nil, nil, streak{}, streak{}
	l.areClientsLeaving, l.lastRiseAt = false, time.Time{}
}

// exceedsBurst is false while the service has recently answered as many calls as now arrive: its slowness should pass.
func (l *Limiter) exceedsBurst(now time.Time) bool {
	oldest := cmp.Or(l.queue.oldest, l.criticalQueue.oldest)
	if oldest == nil || !l.saturation.exceedsRate(l.throughput.getPeak(), now) {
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
	if l.trial != nil && !now.Before(l.trial.expiresAt) {
		l.refutedLatency, l.refutedAt = l.trial.latency, now
		l.stopQueueing()
		return
	}
	l.controller.advance(now, l.trial == nil)
	target := l.controller.target
	for t := l.open.oldest; t != nil && now.Sub(t.startedAt) > computeLongLatency(target); t = l.open.oldest {
		t.unlink()
	}
	if l.mode == Shedding {
		l.shedExpiredCalls(&l.queue, l.getQueueTimeout(false), now)
		l.shedExpiredCalls(&l.criticalQueue, criticalGracePeriod+l.getQueueTimeout(true), now)
		if now.Sub(l.lastShedAt) > max(sheddingMemory, 2*target) {
			l.mode, l.saturation, l.areClientsLeaving = Queueing, streak{}, false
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
