package gate

import (
	"log/slog"
	"time"

	"siteshift.example/siteshift/internal/transport/eventloop"
)

const (
	// unblockInterval is how long a Redis command may stay unanswered during a drain before it is
	// treated as blocked.
	unblockInterval = 2 * time.Millisecond
	// subscriberDrainTimeout is how long a drain waits for a subscriber to read its messages.
	subscriberDrainTimeout = 250 * time.Millisecond
	// closePollInterval separates the checks whether the client of a queued request has left.
	closePollInterval = 100 * time.Millisecond
)

// unblockCommand ends the wait of a blocking Redis command or for a subscriber, which would otherwise prevent
// the drain. It reports whether the session has such a wait.
func (s *session) unblockCommand() bool {
	unblocker := s.protocol.Unblocker
	if unblocker == nil {
		return false
	}
	s.mutex.Lock()
	unblock := unblocker.PrepareInterruption(s.server.LocalAddr().String())
	s.mutex.Unlock()
	if unblock == nil {
		return s.drainSubscriber()
	}
	select {
	case <-s.wakeup:
		return true
	case <-time.After(unblockInterval):
	}
	// A close could lose an element that the command takes at that moment, so a failure is only retried.
	if err := unblock(); err != nil {
		slog.Debug("cannot unblock a blocking command", "resource", s.gate.config.Resource, "error", err)
	}
	return true
}

// drainSubscriber parks a session that has only messages in flight, or closes it if its client does not keep up
// with them. It reports whether the session was in that state.
func (s *session) drainSubscriber() (hasWaited bool) {
	subscriber := s.protocol.Subscriber
	for startedAt := time.Now(); subscriber != nil && s.ctx.Err() == nil && s.gate.status.Load().mode == modeHolding; hasWaited = true {
		s.mutex.Lock()
		hasOnlyMessages := subscriber.IsReceivingOnlyMessages()
		s.mutex.Unlock()
		if !hasOnlyMessages {
			break
		}
		if s.tryPark() || time.Since(startedAt) > subscriberDrainTimeout && eventloop.Unwrap(s.proxy).IsCongested() && s.abortIfInFlight() {
			return true
		}
		select {
		case <-s.wakeup:
		case <-time.After(unblockInterval):
		}
	}
	return hasWaited
}

// isInterruptible reports whether unblockCommand would end what the session has in flight.
func (s *session) isInterruptible() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unblocker := s.protocol.Unblocker
	subscriber := s.protocol.Subscriber
	return unblocker != nil && unblocker.PrepareInterruption("") != nil || subscriber != nil && subscriber.IsReceivingOnlyMessages()
}

// hasInterruptedRequest needs a parked session or s.mutex.
func (s *session) hasInterruptedRequest() bool {
	unblocker := s.protocol.Unblocker
	return unblocker != nil && unblocker.HasInterruptedRequest()
}

// resumeRequestLocked adds a request that a hold has interrupted to s.output, if current admits it. It drops that
// of a client that has left, which would take an element and lose it.
func (s *session) resumeRequestLocked(current *status) {
	switch {
	case !s.hasInterruptedRequest() || !current.admitsEpoch(s.route.Epoch) || s.isClosing.Load():
	case eventloop.Unwrap(s.proxy).HasInputEnded():
		s.requestErr = errAbandoned
	default:
		s.output = append(s.output, s.protocol.Unblocker.ResumeRequest()...)
	}
}

// refreshInterruptedRequest precedes a redirect, so that the hold counts toward the request's timeout.
func (s *session) refreshInterruptedRequest() (err error) {
	if s.hasInterruptedRequest() {
		s.encodedState, err = s.protocol.Unblocker.RefreshCapture()
	}
	return err
}

// queueRequestLocked reports whether the next request has to wait for the reply to an earlier one. The server learns that a
// client has left only from the end of its input, so such a client's requests pass.
func (s *session) queueRequestLocked() bool {
	unblocker := s.protocol.Unblocker
	isQueued := (s.needsBoundaryLocked() || unblocker != nil && unblocker.DelaysNextRequest()) && !eventloop.Unwrap(s.proxy).HasInputEnded()
	s.awaitsReply = s.awaitsReply || isQueued
	return isQueued
}

func (s *session) awaitBlockedReply() {
	select {
	case <-s.wakeup:
	case <-time.After(closePollInterval):
	}
}
