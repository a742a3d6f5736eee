package session

import (
	"io"

	"siteshift.example/siteshift/internal/protocol/pgwire"
)

const listChannelQuery = `SELECT FROM pg_catalog.pg_listening_channels() LIMIT 1`

// listenerState follows a session's channels between two captures.
type listenerState struct {
	// hasListened is set by LISTEN, and hasNoChannel overrides the channels of the last capture.
	hasListened, hasNoChannel bool
	// needsCheck is set by UNLISTEN, whose command tag names no channel, and which may be rolled back.
	needsCheck bool
}

// IsListening implements driver.Listener.
func (s *Session) IsListening() bool {
	return s.listener.hasListened || len(s.state.Channels) > 0 && !s.listener.hasNoChannel
}

// TakeListenerCheck implements driver.Listener.
func (s *Session) TakeListenerCheck() func(io.ReadWriter) error {
	if !s.listener.needsCheck || !s.IsIdle() {
		return nil
	}
	s.listener.needsCheck = false
	return s.checkChannels
}

// checkChannels leaves the session listening if the server rejects the query.
func (s *Session) checkChannels(server io.ReadWriter) error {
	if err := s.readSurplusReplies(server); err != nil {
		return err
	}
	var requests batch
	requests.closeInternalStatement()
	requests.addQuery(listChannelQuery)
	result, err := s.runTransaction(server, &requests)
	if err == nil {
		s.listener = listenerState{hasListened: len(result.rows) > 0, hasNoChannel: true}
	} else if result.err == nil {
		return err
	}
	return nil
}

// observeChannelCommand takes each complete reply.
func (s *Session) observeChannelCommand(kind byte, body []byte) {
	switch {
	case kind != pgwire.ReplyCommandComplete:
	case string(body) == "LISTEN\x00":
		s.listener.hasListened = true
	case string(body) == "UNLISTEN\x00":
		s.listener.needsCheck = s.IsListening()
	case string(body) == "DISCARD ALL\x00":
		s.listener = listenerState{hasNoChannel: true}
	case s.hasNestedListen:
		s.listener.needsCheck = true
	}
}
