package gate

import (
	"errors"
	"fmt"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
)

// isSubscribed needs a parked session.
func (s *session) isSubscribed() bool {
	subscriber := s.protocol.Subscriber
	return subscriber != nil && subscriber.IsSubscribed()
}

// restoreSubscriber connects a session that may never send another request.
func (s *session) restoreSubscriber(current *status) error {
	if err := s.connectServer(current, driver.StageActive); err != nil {
		return s.failIdleSession(fmt.Errorf("restore the subscriptions on the new primary: %w", err))
	}
	if s.input.Buffered() == 0 {
		s.heldSince = time.Time{}
	}
	return nil
}

// forwardFinalMessages sends a subscriber the rest of its messages before it is redirected. It fails if the
// subscriber could miss one, since only a closed connection tells a client of that.
func (s *session) forwardFinalMessages() error {
	switch {
	case !s.isSubscribed() || s.server == nil:
		return nil
	case s.server.detachCount == s.gate.status.Load().detachCount:
		return errors.New("subscriptions move only in a handoff")
	}
	_ = s.server.SetDeadline(time.Now().Add(serverTimeout))
	messages, err := s.protocol.Subscriber.ReadFinalMessages(s.server)
	if err != nil {
		return fmt.Errorf("read the last messages of the subscriptions: %w", err)
	}
	return s.writeReply(messages)
}
