package eventloop

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket is the transport of a stream socket whose events are edge-triggered.
type socket struct {
	conn       *Conn
	descriptor int
	// isDrained is set by a short read, which proves that another would block until the next event.
	// That does not hold for the end of the input, which hasPeerClosed announces.
	isDrained, hasPeerClosed bool
}

// Attach moves the socket of connection from Go's poller to l. It closes connection, also if it fails.
func (l *Loop) Attach(connection net.Conn) (*Conn, error) {
	defer connection.Close()
	original, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return nil, fmt.Errorf("connection is a %T, expected a socket", connection)
	}
	raw, err := original.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{}
	controlErr := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	s.conn = newConn(s, connection)
	if err := s.conn.MoveToLoop(l); err != nil {
		return nil, errors.Join(err, s.conn.Close())
	}
	return s.conn, nil
}

// MoveToLoop passes a socket to loop. A stream stays on the loop of its Multiplexer.
func (c *Conn) MoveToLoop(loop *Loop) error {
	s, isSocket := c.transport.(*socket)
	if !isSocket {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || c.loop.Load() == loop {
		return nil
	}
	if previous := c.loop.Swap(loop); previous != nil {
		previous.removeSocket(s)
	}
	return loop.addSocket(s)
}

// AttachListener returns a listener whose connections are on l.
func (l *Loop) AttachListener(listener net.Listener) net.Listener {
	return attachingListener{listener, l}
}

type attachingListener struct {
	net.Listener
	loop *Loop
}

func (l attachingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.loop.Attach(connection)
}

// handleEvents tolerates the events of an earlier socket with the same descriptor.
func (s *socket) handleEvents(events uint32) {
	const endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	s.conn.mutex.Lock()
	defer s.conn.mutex.Unlock()
	if events&(unix.EPOLLOUT|endEvents) != 0 {
		s.conn.sendUnsentLocked()
	}
	if events&(unix.EPOLLIN|endEvents) != 0 {
		s.isDrained, s.hasPeerClosed = false, s.hasPeerClosed || events&endEvents != 0
		s.conn.notifyInputLocked()
	}
}

// transferBytes makes a system call that cannot block, so the scheduler need not know of it.
func (s *socket) transferBytes(call uintptr, data []byte) (int, syscall.Errno) {
	size, _, errno := unix.RawSyscall6(call, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	return int(size), errno
}

func (s *socket) read(buffer []byte) (int, error) {
	if s.isDrained && !s.hasPeerClosed {
		return 0, errWouldBlock
	}
	size, errno := s.transferBytes(unix.SYS_RECVFROM, buffer)
	switch {
	case errno == unix.EAGAIN:
		s.isDrained = true
		return 0, errWouldBlock
	case errno != 0:
		return 0, s.conn.wrapError("read", errno)
	case size == 0:
		return 0, io.EOF
	}
	s.isDrained = size < len(buffer)
	return size, nil
}

func (s *socket) write(data []byte) (sentCount int, err error) {
	// Only EAGAIN guarantees an event once there is room again.
	for sentCount < len(data) {
		size, errno := s.transferBytes(unix.SYS_SENDTO, data[sentCount:])
		if errno == unix.EAGAIN {
			break
		} else if errno != 0 {
			return sentCount, s.conn.wrapError("write", errno)
		}
		sentCount += size
	}
	return sentCount, nil
}

func (c *Conn) wrapError(operation string, errno syscall.Errno) error {
	return &net.OpError{Op: operation, Net: c.localAddress.Network(), Source: c.localAddress, Addr: c.remoteAddress, Err: errno}
}

func (s *socket) closeWrite() { _ = unix.Shutdown(s.descriptor, unix.SHUT_WR) }

func (s *socket) close() {
	if loop := s.conn.loop.Load(); loop != nil {
		loop.removeSocket(s)
	}
	_ = unix.Close(s.descriptor)
}

// SyscallConn gives access to the descriptor of a socket. Only Control is supported.
func (c *Conn) SyscallConn() (syscall.RawConn, error) {
	if s, isSocket := c.transport.(*socket); isSocket {
		return rawSocket{s}, nil
	}
	return nil, errors.ErrUnsupported
}

type rawSocket struct{ socket *socket }

func (r rawSocket) Control(use func(descriptor uintptr)) error {
	r.socket.conn.mutex.Lock()
	defer r.socket.conn.mutex.Unlock()
	if r.socket.conn.isClosed {
		return net.ErrClosed
	}
	use(uintptr(r.socket.descriptor))
	return nil
}

func (rawSocket) Read(func(uintptr) bool) error { return errors.ErrUnsupported }

func (rawSocket) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

// hasInputEnded reports whether a socket is closed, or the kernel knows that its peer has closed it.
func (c *Conn) hasInputEnded() (hasEnded bool) {
	err := rawSocket{c.transport.(*socket)}.Control(func(descriptor uintptr) {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
		hasEnded = readyCount > 0
	})
	return hasEnded || err != nil
}
