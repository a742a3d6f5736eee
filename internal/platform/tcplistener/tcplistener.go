// Package tcplistener creates listeners whose address is free once Close has returned. A child process has a copy of
// every descriptor from its fork to its exec, so a plain listener accepts connections and occupies its address for
// that long after Close. A listener that another process is meant to inherit must be a plain one.
package tcplistener

import (
	"net"
	"sync/atomic"
	"syscall"
)

type listener struct {
	*net.TCPListener
	isClosed atomic.Bool
}

// Listen is net.Listen for the networks tcp, tcp4 and tcp6.
func Listen(network, address string) (net.Listener, error) {
	socket, err := net.Listen(network, address)
	if err != nil {
		return nil, err
	}
	return &listener{TCPListener: socket.(*net.TCPListener)}, nil
}

// ProbeAddress returns an error unless address can be bound.
func ProbeAddress(address string) error {
	socket, err := Listen("tcp", address)
	if err != nil {
		return err
	}
	return socket.Close()
}

// Accept reports net.ErrClosed in place of the EINVAL of a socket that has been shut down.
func (l *listener) Accept() (net.Conn, error) {
	connection, err := l.TCPListener.Accept()
	if err != nil && l.isClosed.Load() {
		return nil, net.ErrClosed
	}
	return connection, err
}

// Close first shuts the socket down, which affects all of its descriptors.
func (l *listener) Close() error {
	l.isClosed.Store(true)
	if socket, err := l.SyscallConn(); err == nil {
		// Both calls fail only for a listener that is closed, which the last line reports.
		_ = socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) })
	}
	return l.TCPListener.Close()
}
