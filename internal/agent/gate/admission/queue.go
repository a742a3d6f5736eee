package admission

import (
	"slices"
	"sort"
	"time"
)

const (
	// TickInterval is the resolution of the deadlines and of Policy.SlowDuration.
	TickInterval = 10 * time.Millisecond
	// window is the period over which overload is judged. The queue stops ticking after one without a full server.
	window = 500 * time.Millisecond
	// harmlessLatency raises the limit to the transactions that the server starts in that time.
	harmlessLatency = 20 * time.Millisecond
	// minIdleShare is the share of idle processor time from which more requests can get more work done.
	minIdleShare = 0.25
	// maxRecoveryDuration ends a recovery whose backlog does not drain.
	maxRecoveryDuration = time.Minute
	// A request counts as costRatio times its session's mean duration younger, up to maxCostDelay, so that cheap ones pass costly ones.
	costRatio    = 4
	maxCostDelay = 500 * time.Millisecond
	// For coldCacheDuration after BeginRecovery, a request that computes for long says nothing about its session.
	coldCacheDuration = 5 * time.Second
	// A client's queue is served without interruption if its interval is minExhaustiveRatio times a round trip.
	minExhaustiveRatio = 5
	// maxFollowUpCredit limits how far a Request with a FollowUpInterval overtakes others.
	maxFollowUpCredit = 3 * time.Second
)

// Policy has the constants of one kind of server.
type Policy struct {
	// BaseLimit is the number of running requests that a server without idle cores gets.
	BaseLimit int
	// SlowDuration is the age from which a request is taken to be long by itself, or to wait for a lock.
	SlowDuration time.Duration
	// IsParallel is set if more running requests can get more work done.
	IsParallel bool
	// RefusesExpensive lets a transaction expire that waits for expensive requests. Such a wait is ordinary for a batch job.
	RefusesExpensive bool
}

// Decision is the state of a request.
type Decision int

// The decisions.
const (
	// Start lets the request run.
	Start Decision = iota
	// Wait is followed by a call of Ticket.Notify once the decision has changed.
	Wait
	// Expired asks the caller to refuse the request, and to call Remove. One that cannot be refused keeps its position.
	Expired
)

// Request describes the start of a transaction.
type Request struct {
	// ArrivedAt orders the queue. Work of low priority has a time in the future.
	ArrivedAt time.Time
	// Deadline may be zero.
	Deadline time.Time
	// FollowUpInterval is the session's usual interval if the request has probably waited inside the client, and otherwise zero.
	// It matters only while the queue IsRecovering.
	FollowUpInterval time.Duration
}

type ticketState int

const (
	stateIdle ticketState = iota
	stateWaiting
	stateExpired
	stateRunning
	// stateSlow is running, but does not count.
	stateSlow
)

// Ticket is one session's entry, which it reuses for each request.
type Ticket struct {
	// Notify must not block or call the Queue.
	Notify func()
	// Owner is for the caller of Queue.TakeSuspects.
	Owner any

	state   ticketState
	request Request
	// dueAt is the estimated time since which the client has been waiting.
	dueAt             time.Time
	startedAt         time.Time
	startsTransaction bool
	// meanDuration is the moving average of about eight requests.
	meanDuration time.Duration
	// hasComputed is set if a request of the latest transaction has been expensive. The others mean membership in expensiveRequests.
	hasComputed, isCounted, isDeferred bool
	// runningIndex is the position in Queue.running.
	runningIndex int
}

// computeCredit returns how much older than its arrival a follow-up counts. Its client would otherwise wait through the whole backlog
// once for each request that is due. One that needs many round trips to catch up takes turns. See journal/cutover-at-peak.md.
func (t *Ticket) computeCredit(request Request) time.Duration {
	credit := request.ArrivedAt.Sub(t.dueAt)
	if request.FollowUpInterval < minExhaustiveRatio*request.ArrivedAt.Sub(t.startedAt) {
		credit -= request.FollowUpInterval / 2
	}
	return min(max(0, credit), maxFollowUpCredit)
}

// Queue is the admission queue of one server.
type Queue struct {
	policy  Policy
	running []*Ticket
	// waiting is sorted by dueAt.
	waiting   []*Ticket
	limit     concurrencyLimit
	expensive expensiveRequests

	// tickedAt is zero while no ticks are needed. fullAt is when the server last had its base limit, or a request waited.
	tickedAt, fullAt time.Time
	// recoveringSince is zero except after BeginRecovery.
	recoveringSince time.Time
	overload        overloadDetector
}

// NewQueue returns an empty queue.
func NewQueue(policy Policy) *Queue {
	return &Queue{policy: policy, limit: concurrencyLimit{base: policy.BaseLimit}}
}

// Admit decides on request. It may be repeated until Finish or Remove, and then ignores request.
func (q *Queue) Admit(t *Ticket, request Request, now time.Time) Decision {
	if t.state == stateIdle {
		var credit time.Duration
		if !q.IsRecovering() {
			credit = -min(costRatio*t.meanDuration, maxCostDelay)
		} else if request.FollowUpInterval > 0 && !t.startedAt.IsZero() {
			credit = t.computeCredit(request)
		}
		t.request, t.dueAt = request, request.ArrivedAt.Add(-credit)
		q.overload.current.arrivalCount++
		if t.hasComputed && q.expensive.countFreeSlots(q.policy.BaseLimit) <= 0 {
			q.expensive.deferRequest(t, now)
			q.observeFullServer(now)
		} else {
			q.expensive.setCounted(t, t.hasComputed)
			q.startOrEnqueue(t, now)
		}
	}
	switch t.state {
	case stateWaiting:
		return Wait
	case stateExpired:
		return Expired
	default:
		return Start
	}
}

func (q *Queue) startOrEnqueue(t *Ticket, now time.Time) {
	if len(q.waiting) == 0 && len(q.running) < q.getLimit() {
		q.startTransaction(t, now)
		return
	}
	t.state = stateWaiting
	aheadCount := q.insertWaiting(t)
	q.observeFullServer(now)
	// A refusal at once costs less, and leaves its client the time to do something else.
	if q.isExpired(t, now.Add(q.overload.predictWait(aheadCount))) {
		t.state = stateExpired
	}
}

func (q *Queue) insertWaiting(t *Ticket) (index int) {
	index = sort.Search(len(q.waiting), func(index int) bool { return q.waiting[index].dueAt.After(t.dueAt) })
	q.waiting = slices.Insert(q.waiting, index, t)
	return index
}

// getLimit returns the number of requests that may run and are not slow.
func (q *Queue) getLimit() int {
	if len(q.expensive.counted) > 0 {
		if excessCount := q.expensive.countExcess(q.policy.BaseLimit); excessCount > 0 {
			return max(1, q.policy.BaseLimit/minLimitRatio, min(q.limit.getValue(), q.policy.BaseLimit-excessCount), int(q.limit.quickCount))
		}
	}
	return q.limit.getValue()
}

// Track counts a request inside a transaction as running, unless the session already has one.
func (q *Queue) Track(t *Ticket, now time.Time) {
	if t.state == stateIdle {
		t.startsTransaction = false
		q.addRunning(t, now)
	}
}

// Finish follows a reply from the server. It leaves a request that still waits in the queue.
func (q *Queue) Finish(t *Ticket, now time.Time) {
	if t.state == stateRunning {
		q.overload.current.replyCount++
	}
	if t.state == stateRunning && t.startsTransaction {
		q.limit.observeReply()
	}
	if t.state == stateRunning || t.state == stateSlow {
		t.meanDuration += (min(now.Sub(t.startedAt), maxCostDelay) - t.meanDuration) / 8
		q.limit.probe.sample.observeReply(t, now)
		q.Remove(t, now)
	}
}

// Remove withdraws the request of t, if it has one.
func (q *Queue) Remove(t *Ticket, now time.Time) {
	switch {
	case t.isDeferred:
		q.expensive.deferred, t.isDeferred = removeTicket(q.expensive.deferred, t), false
	case t.state == stateWaiting, t.state == stateExpired:
		index := sort.Search(len(q.waiting), func(index int) bool { return !q.waiting[index].dueAt.Before(t.dueAt) })
		index += slices.Index(q.waiting[index:], t)
		q.waiting = slices.Delete(q.waiting, index, index+1)
	case t.state == stateRunning:
		q.removeRunning(t)
	}
	q.expensive.setCounted(t, false)
	t.state = stateIdle
	q.startWaiting(now)
}

// BeginRecovery precedes the release of the requests that a hold has collected. The limit then starts low, since no commit
// can finish before a standby has attached, and grows with each reply.
func (q *Queue) BeginRecovery(now time.Time) {
	q.recoveringSince, q.overload = now, overloadDetector{startedAt: now}
	q.limit = concurrencyLimit{base: q.policy.BaseLimit, deficit: q.policy.BaseLimit * 3 / 4}
	q.observeFullServer(now)
}

// IsRecovering is true from BeginRecovery until the backlog has drained.
func (q *Queue) IsRecovering() bool { return !q.recoveringSince.IsZero() }

// NeedsTicks is false while the server has had room for a while.
func (q *Queue) NeedsTicks() bool { return !q.tickedAt.IsZero() }

// ObserveIdleShare takes the share of the server's cores that were idle since the last call.
func (q *Queue) ObserveIdleShare(share float64, now time.Time) {
	q.expensive.hasIdleCores = share >= minIdleShare
	q.releaseDeferred()
	switch {
	case share < minIdleShare:
		q.limit.shrink()
	case len(q.waiting) > 0:
		q.limit.grow(len(q.running) + len(q.waiting))
		q.overload.current.growthCount++
	}
	q.startWaiting(now)
}

// Tick advances the time.
func (q *Queue) Tick(now time.Time) {
	q.limit.observeInterval(now.Sub(q.tickedAt))
	q.tickedAt = now
	q.expensive.advanceTime(now, q.policy.SlowDuration)
	if len(q.waiting) > 0 || len(q.running) >= q.policy.BaseLimit || q.expensive.countFreeSlots(q.policy.BaseLimit) <= 0 {
		q.fullAt = now
	}
	slowDuration := q.getSlowDuration()
	for _, t := range slices.Backward(q.running) {
		if now.Sub(t.startedAt) >= slowDuration {
			q.removeRunning(t)
			t.state = stateSlow
			if now.Sub(q.recoveringSince) >= coldCacheDuration {
				// It counts as expensive until ObserveComputing, so that a burst of such requests is not followed by a second one.
				q.expensive.suspects = append(q.expensive.suspects, t)
				q.expensive.setCounted(t, true)
			}
			q.overload.current.slowCount++
		}
	}
	if q.IsRecovering() || q.limit.isComputeBound {
		// Cold caches and a standby that attaches would make any limit look harmless. Requests that compute need no probe.
		q.limit.probe = latencyProbe{sample: latencySample{startedAt: now}}
	} else if q.policy.IsParallel {
		q.limit.probe.advanceTime(now, q.limit.getValue(), len(q.waiting))
	}
	q.startWaiting(now)
	q.sampleRunning(now)
	q.overload.advanceTime(now, len(q.waiting) > 0, q.hasBottleneck(now))
	q.expireRequests(q.waiting, now)
	q.expireRequests(q.expensive.deferred, now)
	if now.Sub(q.recoveringSince) >= maxRecoveryDuration {
		q.recoveringSince = time.Time{}
	}
	if now.Sub(q.fullAt) >= window {
		q.expensive.hasIdleCores = false
		q.tickedAt, q.recoveringSince, q.limit, q.overload = time.Time{}, time.Time{}, concurrencyLimit{base: q.policy.BaseLimit}, overloadDetector{}
	}
}

// hasBottleneck reports whether more running requests would get no more work done, and refusals are allowed for that.
func (q *Queue) hasBottleneck(now time.Time) bool {
	areCheap := int(q.limit.quickCount) >= q.policy.BaseLimit/expensiveRatio
	return !q.policy.IsParallel || q.limit.probe.hasFoundBottleneck(now) || q.limit.isComputeBound && (areCheap || q.policy.RefusesExpensive)
}

// Status is a snapshot of a Queue.
type Status struct {
	Limit, RunningCount, WaitingCount int
	// Delay is the wait so far of the first request in the queue.
	Delay        time.Duration
	IsOverloaded bool
}

// GetStatus returns the current Status.
func (q *Queue) GetStatus(now time.Time) Status {
	status := Status{
		Limit: q.getLimit(), RunningCount: len(q.running), WaitingCount: len(q.waiting) + len(q.expensive.deferred),
		IsOverloaded: q.overload.isOverloaded || q.expensive.isOverloaded(now),
	}
	for _, tickets := range [][]*Ticket{q.waiting, q.expensive.deferred} {
		if len(tickets) > 0 {
			status.Delay = max(status.Delay, now.Sub(tickets[0].request.ArrivedAt))
		}
	}
	return status
}

func (q *Queue) expireRequests(tickets []*Ticket, now time.Time) {
	for _, t := range tickets {
		if t.state == stateWaiting && q.isExpired(t, now) {
			t.state = stateExpired
			t.Notify()
		}
	}
}

func (q *Queue) isExpired(t *Ticket, startAt time.Time) bool {
	isOverloaded := q.overload.isOverloaded
	if t.hasComputed {
		isOverloaded = q.policy.RefusesExpensive && (isOverloaded || q.expensive.isOverloaded(startAt))
	}
	return isOverloaded && !t.request.Deadline.IsZero() && !startAt.Before(t.request.Deadline)
}

func (q *Queue) observeFullServer(now time.Time) {
	q.fullAt = now
	if q.tickedAt.IsZero() {
		q.tickedAt, q.overload, q.limit.replyCount = now, overloadDetector{startedAt: now}, 0
		q.limit.probe.sample = latencySample{startedAt: now}
	}
}

func (q *Queue) startWaiting(now time.Time) {
	q.releaseDeferred()
	for len(q.waiting) > 0 && len(q.running) < q.getLimit() {
		t := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.startTransaction(t, now)
		t.Notify()
	}
}

func (q *Queue) startTransaction(t *Ticket, now time.Time) {
	t.startsTransaction, t.hasComputed = true, false
	q.overload.current.startCount++
	q.addRunning(t, now)
}

func (q *Queue) addRunning(t *Ticket, now time.Time) {
	t.state, t.startedAt, t.runningIndex = stateRunning, now, len(q.running)
	q.running = append(q.running, t)
}

func (q *Queue) removeRunning(t *Ticket) {
	lastIndex := len(q.running) - 1
	last := q.running[lastIndex]
	q.running[t.runningIndex], last.runningIndex = last, t.runningIndex
	q.running[lastIndex], q.running = nil, q.running[:lastIndex]
}
