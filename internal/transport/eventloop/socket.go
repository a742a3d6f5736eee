package eventloop

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/transport/rawsocket"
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
	s := &socket{}
	var err error
	controlErr := rawsocket.Control(connection, func(descriptor int) { s.descriptor, err = unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0) })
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
	if _, isSocket := c.transport.(*socket); !isSocket {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setAffinityLocked(affinity{})
	return c.setLoopLocked(loop)
}

func (c *Conn) setLoopLocked(loop *Loop) error {
	if c.isClosed || c.loop.Load() == loop {
		return nil
	}
	previous := c.loop.Swap(loop)
	s, isSocket := c.transport.(*socket)
	if !isSocket {
		return nil
	}
	if previous != nil {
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

func (s *socket) read(buffer []byte) (int, error) {
	if s.isDrained && !s.hasPeerClosed {
		return 0, rawsocket.ErrWouldBlock
	}
	size, err := rawsocket.Receive(s.descriptor, buffer)
	s.isDrained = size < len(buffer) && (err == nil || errors.Is(err, rawsocket.ErrWouldBlock))
	return size, err
}

func (s *socket) write(data []byte) (int, error) {
	sentCount, err := rawsocket.Send(s.descriptor, data)
	if errors.Is(err, rawsocket.ErrWouldBlock) {
		return sentCount, nil
	}
	return sentCount, err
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
		return socketControl{s}, nil
	}
	return nil, errors.ErrUnsupported
}

type socketControl struct{ socket *socket }

func (r socketControl) Control(use func(descriptor uintptr)) error {
	r.socket.conn.mutex.Lock()
	defer r.socket.conn.mutex.Unlock()
	if r.socket.conn.isClosed {
		return net.ErrClosed
	}
	use(uintptr(r.socket.descriptor))
	return nil
}

func (socketControl) Read(func(uintptr) bool) error { return errors.ErrUnsupported }

func (socketControl) Write(func(uintptr) bool) error { return errors.ErrUnsupported }
