package gate

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/agent/demand"
	"siteshift.example/siteshift/internal/agent/gate/admission"
	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// admissionState decides when a request of an admitted session starts, and measures its wait.
type admissionState struct {
	refill atomic.Pointer[refill]
	queue  requestQueue
	// durations is set from PrepareHandoff until the handoff ends.
	durations atomic.Pointer[durationTracker]
	meter     demand.Meter
}

// pendingRequest is the input of a session that has not reached the server. Only the session's loop uses it.
type pendingRequest struct {
	input  *eventloop.Reader
	output []byte
	// requestErr is why the protocol has rejected the next request.
	requestErr error
	// heldSince is when the next request began to wait, or zero.
	heldSince time.Time
	// queueWait is the part of that wait which it has spent in admission queues, and which does not count toward Config.HoldTimeout.
	queueWait time.Duration
	// wasHeld is set once the next request has waited for more than a connection or a reply.
	wasHeld bool
	// exemptStatus is the hold that does not apply to the next request.
	exemptStatus *status
	confirmation confirmation
	// ticket is guarded by the mutex of the gate's queue.
	ticket admission.Ticket
	// refusalCause is set from the expiry or cancellation of ticket until a request of that transaction has been refused.
	refusalCause driver.RefusalCause
	refill       refillWait
}

// admitRequests moves buffered requests to s.output. It reads the status under s.mutex, so a
// concurrent abortIfInFlight either finds the request in flight or precedes a check that holds it.
func (s *session) admitRequests() (consumedCount int, reason waitReason) {
	input, _ := s.input.Peek(min(s.input.Buffered(), resp.MaxInspectedSize))
	s.output = s.output[:0]
	if len(input) > 0 && s.awaitsConfirmation() {
		return 0, waitConfirmation
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := s.gate.status.Load()
	s.resumeRequestLocked(current)
	var refusal []byte
	for consumedCount < len(input) && s.requestErr == nil {
		if reason = s.findWaitReasonLocked(current, input[consumedCount:], s.consumedCount.Load()+uint64(consumedCount)); reason != waitNone {
			break
		}
		s.observeRequestLocked(input[consumedCount:])
		if isRefused, reply := s.refuseRequestLocked(input[consumedCount:]); isRefused {
			consumedCount, refusal = len(input), reply
			break
		}
		size, output, err := s.protocol.ScanRequest(input[consumedCount:])
		s.ignoreBlockingCommandLocked()
		s.output, consumedCount = append(s.output, output...), consumedCount+size
		if errors.Is(err, driver.ErrReplyPending) {
			reason, s.awaitsReply, err = waitPendingReply, true, nil
		}
		s.requestErr = err
		if size == 0 {
			break
		}
	}
	s.input.Discard(consumedCount)
	s.consumedCount.Add(uint64(consumedCount))
	if reason != waitQueue && len(input) > 0 {
		s.updateTicketLocked()
	}
	if refusal != nil {
		_ = s.writeReply(refusal) // The next read reports a failure.
		s.observeReplyLocked()
	}
	return consumedCount, reason
}

// findWaitReasonLocked decides on the request at the start of input, which is at offset in the session's stream.
func (s *session) findWaitReasonLocked(current *status, input []byte, offset uint64) waitReason {
	limit, isAdmitted, isClosing := s.gate.refill.Load(), current.admitsEpoch(s.route.Epoch), s.isClosing.Load()
	if limit == nil || !isAdmitted || isClosing {
		limit, s.refill.hasTicket = nil, false
	}
	if s.queueRequestLocked() {
		return waitEarlierReply
	}
	isExempt := s.exemptStatus == current || current.mode == modeHolding && s.protocol.NeedsRequest()
	s.exemptStatus = nil
	switch {
	case !isAdmitted && !isExempt, isClosing && !s.protocol.NeedsRequest():
		s.wasHeld = true
		return waitAdmission
	case isAdmitted && s.isQueuedLocked(input):
		s.wasHeld = true
		return waitQueue
	case s.refusalCause != driver.CauseNone:
	case s.defersTransactionLocked(input):
		s.wasHeld = true
		return waitAdmission
	case limit != nil && s.isDelayedLocked(limit, input, offset):
		return waitRefill
	}
	return waitNone
}

// awaitRelease returns once the next request, which waits for reason, has to be evaluated again.
func (s *session) awaitRelease(reason waitReason) {
	switch reason {
	case waitEarlierReply:
		s.awaitBlockedReply()
	case waitRefill:
		s.wasHeld = true
		s.awaitTicket()
	case waitConfirmation:
		s.beginHeldWait()
		s.awaitWakeup(time.After(confirmationPollInterval))
	case waitQueue:
		s.beginHeldWait()
		queuedAt := time.Now()
		s.awaitWakeup(nil)
		s.queueWait = min(s.queueWait+time.Since(queuedAt), computeDeadlineExtension(time.Since(s.heldSince), s.gate.queue.timeout, s.gate.config.HoldTimeout))
	default:
		s.beginHeldWait()
		s.awaitWakeup(nil)
	}
}

func (s *session) beginHeldWait() {
	if s.heldSince.IsZero() {
		s.heldSince = time.Now()
	}
}

// computeDeadlineExtension returns how much later than holdTimeout after its arrival a request may be failed that leaves the queue after wait.
// A request that the queue has kept for long keeps the time of one cutover's hold, which would otherwise close its session at once.
func computeDeadlineExtension(wait, queueTimeout, holdTimeout time.Duration) time.Duration {
	return max(0, min(wait, queueTimeout-holdTimeout), wait+ownership.StallLimit/2-holdTimeout)
}

// getHoldDeadline returns when the next request fails for want of a primary.
func (s *session) getHoldDeadline() time.Time {
	return cmp.Or(s.heldSince, time.Now()).Add(s.queueWait + s.gate.config.HoldTimeout)
}
