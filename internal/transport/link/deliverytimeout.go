package link

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetDeliveryTimeout makes the connection fail once written data has waited for timeout for the peer's TCP to take it.
func (c *Connection) SetDeliveryTimeout(timeout time.Duration) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	socket, hasDescriptor := c.socket.(syscall.Conn)
	if !hasDescriptor {
		return fmt.Errorf("a socket of type %T has no descriptor", c.socket)
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}
