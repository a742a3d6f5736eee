package gate

import (
	"cmp"
	"errors"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

const (
	// confirmationPollInterval separates the checks of a session that waits for a heartbeat.
	confirmationPollInterval = 20 * time.Millisecond
	// maxConfirmationAge is exceeded after an interruption of two intervals. The usual age is one to two.
	maxConfirmationAge = 3 * gatewire.HeartbeatInterval
	// checkValidity is how long a request may wait after a close check without needing another.
	checkValidity = 20 * time.Millisecond
)

var errAbandoned = errors.New("the client closed its connection while its request was waiting")

// proxyConnection bounds the age of the input on a shared connection, without a common clock. After a cut
// link or a paused proxy, TCP delivers requests whose clients have long given up.
type proxyConnection struct {
	site        domain.Site
	multiplexer *eventloop.Multiplexer
	// confirmedAt is when the gate sent the last heartbeat that has come back. Whatever the proxy wrote before
	// then has arrived. It is nil once the heartbeats have ended.
	confirmedAt atomic.Pointer[time.Time]
	// ageAllowance is a time.Duration that tests add to maxConfirmationAge.
	ageAllowance atomic.Int64
}

// isStale reports whether the input may be so old that the close of its client is still on its way. The
// receiver may be nil.
func (c *proxyConnection) isStale() bool {
	if c == nil {
		return false
	}
	confirmedAt := c.confirmedAt.Load()
	return confirmedAt != nil && time.Since(*confirmedAt) > maxConfirmationAge+time.Duration(c.ageAllowance.Load())
}

func (c *proxyConnection) getConfirmationTime() time.Time {
	return *cmp.Or(c.confirmedAt.Load(), new(time.Now()))
}

// isConfirmedAfter reports whether all that the proxy wrote before start has arrived.
func (c *proxyConnection) isConfirmedAfter(start time.Time) bool {
	confirmedAt := c.confirmedAt.Load()
	return confirmedAt == nil || confirmedAt.After(start)
}

// confirmationStage is what the next request waits for, to learn whether its client is still connected.
type confirmationStage int

const (
	confirmationNone confirmationStage = iota
	// confirmationHeartbeat ends once all that the proxy has written before it has arrived.
	confirmationHeartbeat
	// confirmationCheck ends with the answer to a gatewire.CloseCheck.
	confirmationCheck
)

type confirmation struct {
	stage confirmationStage
	// startedAt is the start of confirmationHeartbeat, and interruptedAt that of the interruption which has caused it.
	startedAt, interruptedAt time.Time
	// checkID is that of the last check, which was answered at checkedAt.
	checkID   uint16
	checkedAt time.Time
}

// awaitsConfirmation reports whether the buffered requests have to wait for their proxy. It rejects requests
// that have been delayed if their client has left, since they could overwrite its later writes.
func (s *session) awaitsConfirmation() bool {
	c, proxy := &s.confirmation, eventloop.Unwrap(s.proxy)
	if c.stage == confirmationNone && s.connection.isStale() {
		c.stage, c.startedAt, c.interruptedAt, s.wasHeld = confirmationHeartbeat, time.Now(), s.connection.getConfirmationTime(), true
	}
	if !s.wasHeld && (s.heldSince.IsZero() || time.Since(s.heldSince) <= gatewire.AbandonAge) {
		return false
	}
	// The report is read first, since the announcement of a close precedes it.
	report := gatewire.DecodeCloseReport(proxy.GetSignal())
	switch {
	case proxy.HasInputEnded():
		c.stage = confirmationNone
		if !s.isTerminating() {
			s.requestErr = errAbandoned
		}
	case c.stage == confirmationHeartbeat && s.connection.isStale() && !s.connection.isConfirmedAfter(c.startedAt):
		// A connection with a long round trip is always stale.
	case c.stage == confirmationCheck:
		if report.CheckID == c.checkID {
			c.stage, c.checkedAt = confirmationNone, time.Now()
		}
	default:
		s.beginCloseCheck()
	}
	return c.stage != confirmationNone
}

// beginCloseCheck ends the confirmation unless a close may be hidden behind input that the proxy has not read.
func (s *session) beginCloseCheck() {
	c, proxy, now := &s.confirmation, eventloop.Unwrap(s.proxy), time.Now()
	delay := now.Sub(cmp.Or(s.heldSince, now))
	if c.stage == confirmationHeartbeat {
		delay = max(delay, now.Sub(c.interruptedAt))
	}
	c.stage = confirmationNone
	if gatewire.DecodeCloseReport(proxy.GetSignal()).HasBacklog && now.Sub(c.checkedAt) >= checkValidity {
		c.stage, c.checkID = confirmationCheck, c.checkID+1
		proxy.ObserveSignals(s.signalWakeup)
		proxy.SendSignal(gatewire.CloseCheck{ID: c.checkID, Delay: min(delay, now.Sub(c.checkedAt))}.EncodeSignal())
	}
}

// isTerminating reports whether the client has only announced its close. A driver may still read then, and
// would pass an error on to its application.
func (s *session) isTerminating() bool {
	input, _ := s.input.Peek(s.input.Buffered())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	terminator := s.protocol.Terminator
	return terminator != nil && terminator.IsTermination(input)
}
