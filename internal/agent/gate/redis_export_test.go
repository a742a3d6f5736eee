package gate

import (
	"slices"

	"siteshift.example/siteshift/internal/transport/eventloop"
)

// HasSessionWithEndedInput reports whether the close of a client has arrived.
func (g *Gate) HasSessionWithEndedInput() bool {
	return slices.ContainsFunc(g.listSessions(), func(s *session) bool { return eventloop.Unwrap(s.proxy).HasInputEnded() })
}
