package admission

import (
	"slices"
	"time"
)

const (
	// One in expensiveRatio of Policy.BaseLimit requests may be expensive, which keeps every core busy.
	expensiveRatio = 4
	// Further expensive requests lower the limit, to no less than one in minLimitRatio of Policy.BaseLimit.
	minLimitRatio = 8
	// An expensive request of longRunDuration only lowers the number that may run beside it, so that no report blocks the others.
	longRunDuration = 5 * time.Second
	// From congestionRatio times Policy.BaseLimit expensive requests, the others count for congestedSlowRatio times Policy.SlowDuration.
	// The least limit would otherwise start more than the server finishes, until the agent had too little processor time for its leases.
	congestionRatio    = 0.5
	congestedSlowRatio = 8
)

// expensiveRequests limits the requests that still need a processor after Policy.SlowDuration. A request is known to be one only
// then, so its session's next transaction is expected to be another, and waits here for its turn.
type expensiveRequests struct {
	// counted has the requests that compute, and the expected ones that have passed deferred. longRunCount is part of them.
	counted      []*Ticket
	longRunCount int
	// deferred is in the order of arrival, and has not been empty since deferringSince.
	deferred       []*Ticket
	deferringSince time.Time
	// suspects is the next result of Queue.TakeSuspects, which includes counted again one Policy.SlowDuration after sampledAt.
	suspects     []*Ticket
	sampledAt    time.Time
	hasIdleCores bool
	// sampleCount is that of sampleRunning.
	sampleCount int
}

// countFreeSlots is negative if too many expensive requests run.
func (e *expensiveRequests) countFreeSlots(baseLimit int) int {
	limit := max(1, baseLimit/expensiveRatio)
	if e.hasIdleCores {
		return limit
	}
	return max(1, limit*limit/(limit+e.longRunCount)) - max(0, len(e.counted)-e.longRunCount)
}

// countExcess returns by how much the expensive requests lower baseLimit. Long ones do so once they exceed it themselves.
func (e *expensiveRequests) countExcess(baseLimit int) int {
	if e.hasIdleCores {
		return 0
	}
	return max(-e.countFreeSlots(baseLimit), len(e.counted)-baseLimit)
}

// getSlowDuration returns the age at which a running request stops counting.
func (q *Queue) getSlowDuration() time.Duration {
	if !q.expensive.hasIdleCores && float64(len(q.expensive.counted)) >= congestionRatio*float64(q.policy.BaseLimit) {
		return congestedSlowRatio * q.policy.SlowDuration
	}
	return q.policy.SlowDuration
}

func (e *expensiveRequests) setCounted(t *Ticket, isCounted bool) {
	switch {
	case isCounted && !t.isCounted:
		e.counted = append(e.counted, t)
	case !isCounted && t.isCounted:
		e.counted = removeTicket(e.counted, t)
	}
	t.isCounted = isCounted
}

func (e *expensiveRequests) deferRequest(t *Ticket, now time.Time) {
	if len(e.deferred) == 0 {
		e.deferringSince = now
	}
	t.state, t.isDeferred, e.deferred = stateWaiting, true, append(e.deferred, t)
}

// isOverloaded is false for a burst.
func (e *expensiveRequests) isOverloaded(now time.Time) bool {
	return len(e.deferred) > 0 && now.Sub(e.deferringSince) >= 2*window
}

func (e *expensiveRequests) advanceTime(now time.Time, slowDuration time.Duration) {
	isSampleDue := now.Sub(e.sampledAt) >= slowDuration
	e.longRunCount = 0
	for _, t := range e.counted {
		if t.state == stateSlow && now.Sub(t.startedAt) >= longRunDuration {
			e.longRunCount++
		}
		if t.state == stateSlow && isSampleDue {
			e.suspects = append(e.suspects, t)
		}
	}
	if isSampleDue {
		e.sampledAt = now
	}
}

func removeTicket(tickets []*Ticket, t *Ticket) []*Ticket {
	index := slices.Index(tickets, t)
	return slices.Delete(tickets, index, index+1)
}

// TakeSuspects follows each Tick. The caller finds out whether each of these requests runs on a processor or waits for one,
// and calls ObserveComputing.
func (q *Queue) TakeSuspects() (suspects []*Ticket) {
	suspects, q.expensive.suspects = q.expensive.suspects, nil
	return suspects
}

// ObserveComputing ignores a request that has been answered meanwhile.
func (q *Queue) ObserveComputing(t *Ticket, isComputing bool, now time.Time) {
	if t.state == stateRunning {
		q.limit.observeSample(isComputing)
	}
	if t.state == stateSlow {
		t.hasComputed = t.hasComputed || isComputing
		q.expensive.setCounted(t, isComputing)
		q.startWaiting(now)
	}
}

// sampleRunning picks one running request in turn, while others wait.
func (q *Queue) sampleRunning(now time.Time) {
	if !q.policy.IsParallel || len(q.waiting) == 0 || len(q.running) == 0 || now.Sub(q.recoveringSince) < coldCacheDuration {
		return
	}
	q.expensive.sampleCount++
	if t := q.running[q.expensive.sampleCount%len(q.running)]; now.Sub(t.startedAt) >= minComputingAge {
		q.expensive.suspects = append(q.expensive.suspects, t)
	} else {
		q.limit.observeSample(false)
	}
}

// releaseDeferred moves requests to the ordinary queue.
func (q *Queue) releaseDeferred() {
	for e := &q.expensive; len(e.deferred) > 0 && e.countFreeSlots(q.policy.BaseLimit) > 0; {
		t := e.deferred[0]
		e.deferred[0], e.deferred, t.isDeferred = nil, e.deferred[1:], false
		e.setCounted(t, true)
		q.insertWaiting(t)
	}
}
