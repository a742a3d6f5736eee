package session

import (
	"strings"

	"siteshift.example/siteshift/internal/protocol/resp"
)

// recordClientID takes the reply to CLIENT ID or HELLO.
func (s *Session) recordClientID(reply resp.Value) {
	fields := reply.ListElements()
	for index := 1; index < len(fields); index += 2 {
		if fields[index-1].GetText() == "id" {
			reply = fields[index]
		}
	}
	s.forgetClientID()
	id := reply.GetText()
	s.clientID.Store(&id)
	s.driver.sessionsByClientID.Store(id, s)
	if s.ctx.Err() != nil {
		s.forgetClientID()
	}
}

func (s *Session) forgetClientID() {
	if id := s.clientID.Load(); id != nil {
		s.driver.sessionsByClientID.CompareAndDelete(*id, s)
	}
}

// markReceiver makes the target of a CLIENT TRACKING with arguments immovable, since another server gives it another ID.
func (d *Driver) markReceiver(arguments []string) {
	for index := 1; index < len(arguments); index++ {
		if receiver, isKnown := d.sessionsByClientID.Load(arguments[index]); isKnown && strings.EqualFold(arguments[index-1], "REDIRECT") {
			receiver.(*Session).receivesInvalidations.Store(true)
		}
	}
}
