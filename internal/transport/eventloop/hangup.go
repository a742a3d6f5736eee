package eventloop

import (
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/transport/rawsocket"
)

// HasInputEnded reports whether the peer has closed its side, even if earlier input is still unread.
func (c *Conn) HasInputEnded() (hasEnded bool) {
	if s, isStream := c.transport.(*stream); isStream {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return s.isInputEnded || s.isEndAnnounced
	}
	err := rawsocket.Control(c, func(descriptor int) { hasEnded = rawsocket.HasEvent(descriptor, unix.POLLRDHUP) })
	return hasEnded || err != nil
}
