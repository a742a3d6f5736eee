package eventloop

// GetUnreadSize returns the number of bytes that a stream has received and Read has not returned. It is zero for a socket.
func (c *Conn) GetUnreadSize() int {
	s, isStream := c.transport.(*stream)
	if !isStream {
		return 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return s.input.Len()
}
