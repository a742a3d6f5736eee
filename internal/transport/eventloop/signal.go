package eventloop

import "net"

// Signals and the announcement of an end overtake the data of their stream, even if its window is full. Their frames end the
// connection of a peer that does not know them, so the caller must negotiate their use. On a socket they do nothing.

// SendSignal replaces the value that the peer's GetSignal returns.
func (c *Conn) SendSignal(value uint32) { c.sendUrgentFrame(frameSignal, value) }

// AnnounceEnd makes the peer's HasInputEnded true, although more data may precede the end.
func (c *Conn) AnnounceEnd() { c.sendUrgentFrame(frameEndAhead, 0) }

func (c *Conn) sendUrgentFrame(kind frameKind, value uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if s, isStream := c.transport.(*stream); isStream && !c.isClosed && !s.hasPeerClosed {
		s.sendFrame(kind, int(value), nil)
	}
}

// GetSignal returns the peer's last signal, or zero.
func (c *Conn) GetSignal() uint32 { return c.signal.Load() }

// ObserveSignals has notify called after each further signal. It must neither block nor use c.
func (c *Conn) ObserveSignals(notify func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.notifySignal = notify
}

// ReadAvailable is source.Read, but returns rawsocket.ErrWouldBlock instead of waiting. Unwrap must accept source.
func ReadAvailable(source net.Conn, buffer []byte) (size int, readErr error) {
	if err := Unwrap(source).serveInput(func() (isDone bool) {
		size, readErr = source.Read(buffer)
		return true
	}); err != nil {
		return 0, err
	}
	return size, readErr
}
