package gate

import (
	"cmp"
	"context"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"siteshift.example/siteshift/internal/agent/gate/admission"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/platform/processors"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

var (
	// processPolicy lets many commits share each flush, but not starve the WAL senders and the agent; see journal/admission-queue.md.
	processPolicy = admission.Policy{BaseLimit: 16 * runtime.NumCPU(), SlowDuration: 250 * time.Millisecond, IsParallel: true}
	// singleThreadPolicy is for a server that runs one request at a time, and whose blocking commands do not count.
	singleThreadPolicy = admission.Policy{BaseLimit: 64, SlowDuration: 2 * time.Second}
	// idleSampleInterval is long enough for a result of processors.IdleMeter.
	idleSampleInterval = max(2*admission.TickInterval, 90*time.Millisecond/time.Duration(runtime.NumCPU()))
)

// requestQueue runs an admission.Queue with the clock and the host's cores. Its mutex follows that of any session.
type requestQueue struct {
	// timeout is the wait after which a request is refused under overload.
	timeout time.Duration
	// newIdleMeter is nil if further cores are of no use to the server.
	newIdleMeter func() idleMeter
	// isUnlimited is set if no request would ever wait.
	isUnlimited  bool
	refusedCount atomic.Uint64
	// isRecovering mirrors the method of core.
	isRecovering atomic.Bool

	mutex     sync.Mutex
	core      *admission.Queue
	isTicking bool
	// openedAt is the end of the last hold.
	openedAt time.Time
}

type idleMeter interface {
	MeasureIdleShare() (share float64, hasResult bool)
}

func (q *requestQueue) configure(traits driver.Traits, timeout time.Duration) {
	policy := singleThreadPolicy
	switch {
	case traits.HasProcessPerSession:
		policy, q.newIdleMeter = processPolicy, func() idleMeter { return new(processors.IdleMeter) }
		policy.RefusesExpensive = timeout > 0
	case timeout == 0:
		// Such a server loses no throughput to concurrency, so a limit serves only to refuse requests.
		policy.BaseLimit, q.isUnlimited = math.MaxInt32, true
	}
	q.timeout, q.core = cmp.Or(timeout, gatewire.HoldTimeout), admission.NewQueue(policy)
}

// unlock starts the ticks that the last call of core has made necessary.
func (q *requestQueue) unlock() {
	if !q.isTicking && q.core.NeedsTicks() {
		q.isTicking = true
		go q.runTicks()
	}
	if isRecovering := q.core.IsRecovering(); isRecovering != q.isRecovering.Load() {
		q.isRecovering.Store(isRecovering)
	}
	q.mutex.Unlock()
}

func (q *requestQueue) runTicks() {
	var meter idleMeter
	if q.newIdleMeter != nil {
		meter = q.newIdleMeter()
	}
	for sampledAt, isTicking := (time.Time{}), true; isTicking; {
		var idleShare float64
		var hasSample bool
		if meter != nil && time.Since(sampledAt) >= idleSampleInterval {
			sampledAt = time.Now()
			idleShare, hasSample = meter.MeasureIdleShare()
		}
		q.mutex.Lock()
		if hasSample {
			q.core.ObserveIdleShare(idleShare, time.Now())
		}
		q.mutex.Unlock()
		time.Sleep(admission.TickInterval)
		q.mutex.Lock()
		q.core.Tick(time.Now())
		isTicking = q.core.NeedsTicks()
		q.isTicking = isTicking
		suspects := q.core.TakeSuspects()
		q.unlock()
		for _, suspect := range suspects {
			s, isSession := suspect.Owner.(*session)
			isComputing := isSession && s.isComputing()
			q.updateTicket(func(core *admission.Queue, ticket *admission.Ticket, now time.Time) {
				core.ObserveComputing(ticket, isComputing, now)
			}, suspect)
		}
	}
}

// isComputing reports whether the session's server process runs or waits for a processor.
func (s *session) isComputing() bool {
	var processID int
	s.mutex.Lock()
	if s.state == stateActive {
		processID = s.describeProtocol().ProcessID
	}
	s.mutex.Unlock()
	process, err := procfs.NewProc(processID)
	if err != nil {
		return false
	}
	status, err := process.Stat()
	return err == nil && status.State == "R"
}

// observeOpening precedes the release of the requests that a hold has collected.
func (q *requestQueue) observeOpening(needsRecovery bool) {
	q.mutex.Lock()
	defer q.unlock()
	q.openedAt = time.Now()
	if needsRecovery {
		q.core.BeginRecovery(q.openedAt)
	}
}

// admitRequest takes a zero heldSince for a request that has just arrived.
func (q *requestQueue) admitRequest(ticket *admission.Ticket, heldSince time.Time, followUpInterval time.Duration) admission.Decision {
	if q.isUnlimited {
		return admission.Start
	}
	now, timeout := time.Now(), q.timeout
	arrivedAt := cmp.Or(heldSince, now)
	q.mutex.Lock()
	defer q.unlock()
	if arrivedAt.Before(q.openedAt) {
		timeout = max(timeout, gatewire.HoldTimeout)
	}
	return q.core.Admit(ticket, admission.Request{ArrivedAt: arrivedAt, Deadline: arrivedAt.Add(timeout), FollowUpInterval: followUpInterval}, now)
}

// updateTicket calls a method of admission.Queue.
func (q *requestQueue) updateTicket(method func(*admission.Queue, *admission.Ticket, time.Time), ticket *admission.Ticket) {
	if q.isUnlimited {
		return
	}
	now := time.Now()
	q.mutex.Lock()
	defer q.unlock()
	method(q.core, ticket, now)
}

// hasBeenFull reports whether the server has lately run as many requests as it may.
func (q *requestQueue) hasBeenFull() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.core.NeedsTicks()
}

// admitBackground returns once the server has room for the gate's own work, which follows every request, or at deadline.
func (q *requestQueue) admitBackground(ctx context.Context, deadline time.Time) error {
	if q.isUnlimited {
		return ctx.Err()
	}
	started := make(chan struct{})
	ticket := &admission.Ticket{Notify: func() { close(started) }}
	q.mutex.Lock()
	decision := q.core.Admit(ticket, admission.Request{ArrivedAt: deadline}, time.Now())
	q.unlock()
	// The work keeps no slot, since it first waits for a transaction that may need one.
	defer q.updateTicket((*admission.Queue).Remove, ticket)
	if decision == admission.Wait {
		select {
		case <-started:
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// QueueStatus describes the admission queue.
type QueueStatus struct {
	admission.Status
	// RefusedCount is the number of requests that overload has failed since the gate was created.
	RefusedCount uint64
}

// GetQueueStatus returns the current QueueStatus.
func (g *Gate) GetQueueStatus() QueueStatus {
	g.queue.mutex.Lock()
	defer g.queue.mutex.Unlock()
	return QueueStatus{g.queue.core.GetStatus(time.Now()), g.queue.refusedCount.Load()}
}

// HasBacklog reports whether the gate holds transactions, or is still working off those of its last hold.
func (g *Gate) HasBacklog() bool {
	return g.status.Load().mode == modeHolding || g.queue.isRecovering.Load()
}

// HasQueuedBacklog reports whether transactions still wait in the queue since the last hold.
func (g *Gate) HasQueuedBacklog() bool {
	return g.queue.isRecovering.Load() && g.GetQueueStatus().WaitingCount > 0
}

// queueState is what a cancel request needs to know of a session's next request.
type queueState int

const (
	queueNone queueState = iota
	queueWaiting
	queueCanceled
	// queueStarted lasts from the admission of a request until updateTicketLocked.
	queueStarted
)

// isQueuedLocked reports whether input starts a transaction that has to wait for its turn. It sets refusalCause for one that is to fail.
func (s *session) isQueuedLocked(input []byte) bool {
	if !s.protocol.IsIdle() {
		return false
	}
	wasCanceled := s.queueState == queueCanceled
	s.queueState, s.refusalCause = queueNone, driver.CauseNone
	if terminator := s.protocol.Terminator; terminator != nil && terminator.IsTermination(input) {
		return false
	}
	var followUpInterval time.Duration
	if s.gate.queue.isRecovering.Load() {
		followUpInterval = s.gate.meter.FindFollowUpInterval(s.pace.session, cmp.Or(s.heldSince, time.Now()), s.pace.pathDelay)
	}
	if s.ticket.Owner == nil {
		s.ticket.Owner = s
	}
	decision, cause := s.gate.queue.admitRequest(&s.ticket, s.heldSince, followUpInterval), driver.CauseOverload
	if wasCanceled {
		cause = driver.CauseCancellation
	}
	if (wasCanceled || decision == admission.Expired) && s.findRefusalLocked(input, cause).Kind != driver.RefusalImpossible {
		s.refusalCause = cause
		s.leaveQueue()
		return false
	}
	s.queueState = queueWaiting
	if decision == admission.Start {
		s.queueState = queueStarted
	}
	return s.queueState == queueWaiting
}

// findRefusalLocked has no effect on an idle session.
func (s *session) findRefusalLocked(input []byte, cause driver.RefusalCause) driver.Refusal {
	isWhole := s.input.Buffered() <= resp.MaxInspectedSize && eventloop.Unwrap(s.proxy).GetUnreadSize() == 0
	if s.protocol.Refuser == nil || !isWhole || s.protocol.IsIdle() && s.isReplying {
		return driver.Refusal{}
	}
	return s.protocol.Refuser.RefuseRequest(input, cause)
}

// refuseRequestLocked reports whether it has consumed input in place of the server. It follows isQueuedLocked.
func (s *session) refuseRequestLocked(input []byte) (isRefused bool, reply []byte) {
	var refusal driver.Refusal
	cause := s.refusalCause
	if cause == driver.CauseCancellation || cause == driver.CauseOverload && s.gate.GetQueueStatus().IsOverloaded {
		refusal = s.findRefusalLocked(input, cause)
	}
	if refusal.Kind != driver.RefusalDeferred {
		s.refusalCause = driver.CauseNone
	}
	if refusal.Kind != driver.RefusalComplete {
		return false, nil
	}
	if cause == driver.CauseOverload {
		s.gate.queue.refusedCount.Add(1)
	}
	s.output = append(s.output, refusal.Output...)
	return true, refusal.Reply
}

// updateTicketLocked follows the scan of some input. A blocking command does not count, since it takes none of the server's time.
func (s *session) updateTicketLocked() {
	if s.refusalCause == driver.CauseCancellation {
		s.refusalCause = driver.CauseNone // It does not outlast its round trip.
	}
	hasStarted := s.queueState == queueStarted
	if hasStarted {
		s.queueState = queueNone
	}
	if unblocker := s.protocol.Unblocker; s.protocol.IsIdle() || unblocker != nil && unblocker.DelaysNextRequest() {
		s.leaveQueue()
	} else if !hasStarted {
		s.gate.queue.updateTicket((*admission.Queue).Track, &s.ticket)
	}
}

func (s *session) leaveQueue() { s.gate.queue.updateTicket((*admission.Queue).Remove, &s.ticket) }
