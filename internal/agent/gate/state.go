package gate

import (
	"fmt"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// sessionState says who may use a session's protocol and server connection. In any state, the end of session.ctx ends the session.
type sessionState int

const (
	// stateParked is between two transactions, with or without a server connection. The session's loop has the exclusive use of both.
	stateParked sessionState = iota
	// stateActive has a replyForwarder. Both it and the session's loop need session.mutex.
	stateActive
	// stateStreaming relays a change stream without parsing it, outside every hold and drain.
	stateStreaming
)

type sessionEvent int

const (
	// eventServerReady follows a login, a restore or a check of the server connection.
	eventServerReady sessionEvent = iota
	// eventIdle follows the check that nothing is in flight.
	eventIdle
	// eventStreamAccepted follows the login of a change stream.
	eventStreamAccepted
)

// applyEvent is the transition function of a session.
func applyEvent(state sessionState, event sessionEvent) (next sessionState, isValid bool) {
	switch {
	case state == stateParked && event == eventServerReady:
		return stateActive, true
	case state == stateParked && event == eventStreamAccepted:
		return stateStreaming, true
	case state != stateStreaming && event == eventIdle:
		return stateParked, true
	}
	return state, false
}

// changeStateLocked runs only on the session's loop, which may therefore read session.state without the mutex.
func (s *session) changeStateLocked(event sessionEvent) {
	next, isValid := applyEvent(s.state, event)
	if !isValid {
		s.stop(fmt.Errorf("event %d is invalid in session state %d", event, s.state))
	}
	s.state = next
}

// tryPark stops the reply goroutine unless the session is in flight. Whatever the server sends
// afterwards, such as a shutdown notice, stays unread.
func (s *session) tryPark() bool {
	s.mutex.Lock()
	wasActive, isInFlight := s.state == stateActive, s.isInFlightLocked()
	if !isInFlight {
		s.changeStateLocked(eventIdle)
		s.queueState = queueNone
		s.leaveQueue()
	}
	s.mutex.Unlock()
	if wasActive && !isInFlight {
		_ = s.server.SetReadDeadline(gatewire.ExpiredDeadline)
		<-s.repliesDone
	}
	return !isInFlight
}

func (s *session) isInFlightLocked() bool {
	return s.state == stateActive && (s.isReplying || !s.protocol.IsIdle())
}

// sessionDemands is what the other goroutines ask of a session. Whoever changes one calls session.wakeUp.
type sessionDemands struct {
	isClosing, hasTask bool
	// isAdmitted is set if the gate is open in the session's epoch.
	isAdmitted bool
}

func (d sessionDemands) needsParking() bool { return d.isClosing || d.hasTask || !d.isAdmitted }

// sessionStep is one iteration of a session's loop.
type sessionStep int

const (
	stepForward sessionStep = iota
	stepReturnToProxy
	stepRunTask
	stepServeParked
	stepActivate
)

// selectStep lets an active session finish its transaction before any demand is served.
func selectStep(state sessionState, demands sessionDemands) sessionStep {
	switch {
	case state == stateActive:
		return stepForward
	case demands.isClosing:
		return stepReturnToProxy
	case demands.hasTask:
		return stepRunTask
	case !demands.isAdmitted:
		return stepServeParked
	}
	return stepActivate
}

// waitReason is why the next request of an active session has not been sent to the server.
type waitReason int

const (
	waitNone waitReason = iota
	// waitConfirmation lasts until the proxy has confirmed that the client is still connected.
	waitConfirmation
	// waitEarlierReply is a wait behind a request of the same session, as it would be in the server.
	waitEarlierReply
	// waitPendingReply follows driver.ErrReplyPending.
	waitPendingReply
	// waitAdmission is for a hold, a stopping proxy, or a long transaction that a handoff defers.
	waitAdmission
	// waitQueue is for room in the server.
	waitQueue
	waitRefill
)
