package gate

import (
	"errors"
	"net"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

const (
	// confirmationPollInterval separates the checks of a session that waits for a heartbeat.
	confirmationPollInterval = 20 * time.Millisecond
	// maxConfirmationAge is exceeded after an interruption of two intervals. The usual age is one to two.
	maxConfirmationAge = 3 * gatewire.HeartbeatInterval
	// minBulkSize is the size of a delayed input from which its proxy may have stopped reading the rest, and so not see a close.
	minBulkSize = 256 << 10
)

var errAbandoned = errors.New("the client closed its connection while its request was waiting")

// proxyConnection bounds the age of the input on a shared connection, without a common clock. After a cut
// link or a paused proxy, TCP delivers requests whose clients have long given up.
type proxyConnection struct {
	// confirmedAt is when the gate sent the last heartbeat that has come back. Whatever the proxy wrote before
	// then has arrived. It is nil once the heartbeats have ended.
	confirmedAt atomic.Pointer[time.Time]
	// ageAllowance is a time.Duration that tests add to maxConfirmationAge.
	ageAllowance         atomic.Int64
	needsUrgentHeartbeat atomic.Bool
	// heartbeatStream is nil unless the proxy accepts prompts.
	heartbeatStream atomic.Pointer[net.Conn]
}

// requestUrgentHeartbeat makes the next heartbeat urgent, and early. One that is sent after requestedAt is that one, or follows it.
func (c *proxyConnection) requestUrgentHeartbeat() (requestedAt time.Time) {
	wasRequested := c.needsUrgentHeartbeat.Swap(true)
	requestedAt = time.Now()
	if stream := c.heartbeatStream.Load(); !wasRequested && stream != nil {
		_, _ = (*stream).Write([]byte{gatewire.HeartbeatPrompt}) // serveHeartbeats handles a failure.
	}
	return requestedAt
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

// isConfirmedAfter reports whether all that the proxy wrote before start has arrived.
func (c *proxyConnection) isConfirmedAfter(start time.Time) bool {
	confirmedAt := c.confirmedAt.Load()
	return confirmedAt == nil || confirmedAt.After(start)
}

// awaitsConfirmation reports whether the buffered requests have to wait for a heartbeat. It rejects requests
// that have been delayed if their client has left, since they could overwrite its later writes.
func (s *session) awaitsConfirmation() bool {
	isDelayed := s.wasHeld || !s.heldSince.IsZero() && time.Since(s.heldSince) > gatewire.AbandonAge
	isBulk := isDelayed && s.connection != nil && !s.heldSince.IsZero() && s.input.Buffered()+eventloop.Unwrap(s.proxy).GetUnreadSize() >= minBulkSize
	switch {
	case s.isUnconfirmed:
		// A connection with a long round trip is always stale.
		s.isUnconfirmed = (isBulk || s.connection.isStale()) && !s.connection.isConfirmedAfter(s.unconfirmedAt)
		if !s.isUnconfirmed {
			s.unconfirmedAt = time.Now()
		}
	case s.connection.isStale() || isBulk && time.Since(s.unconfirmedAt) > gatewire.AbandonAge:
		s.isUnconfirmed, s.wasHeld, s.unconfirmedAt, isDelayed = true, true, s.connection.requestUrgentHeartbeat(), true
	}
	if isDelayed && eventloop.Unwrap(s.proxy).HasInputEnded() && !s.isTerminating() {
		s.requestErr = errAbandoned
	}
	return s.isUnconfirmed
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
