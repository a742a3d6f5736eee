package session

import "siteshift.example/siteshift/internal/protocol/pgwire"

// IsListening implements driver.Listener. A command tag names no channel, so until the next capture it takes UNLISTEN * for
// the end of one channel, and misses a LISTEN inside stored code.
func (s *Session) IsListening() bool { return len(s.state.Channels)+s.addedChannelCount > 0 }

// countChannels takes each complete reply.
func (s *Session) countChannels(kind byte, body []byte) {
	switch {
	case kind != pgwire.ReplyCommandComplete:
	case string(body) == "LISTEN\x00":
		s.addedChannelCount++
	case string(body) == "UNLISTEN\x00" && s.IsListening():
		s.addedChannelCount--
	case string(body) == "DISCARD ALL\x00":
		s.addedChannelCount = -len(s.state.Channels)
	}
}
