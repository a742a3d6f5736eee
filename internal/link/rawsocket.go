package link

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// RawSocket is a TCP or Unix connection whose reads and writes do not announce their system calls to the Go
// scheduler. They never block, and the announcement would wake the runtime's monitor thread for each
// message of a lightly loaded process. Unlike a net.TCPConn, it allows only one Read and one Write at a time.
type RawSocket struct {
	streamSocket
	// TCPConn is nil for a Unix connection.
	TCPConn     *net.TCPConn
	raw         syscall.RawConn
	read, write transfer
}

type streamSocket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// transfer is the state of a running Read or Write.
type transfer struct {
	buffer []byte
	size   int
	errno  syscall.Errno
	// attempt is allocated once for each connection.
	attempt func(descriptor uintptr) (isDone bool)
}

// NewRawSocket returns a *RawSocket if connection is a *net.TCPConn or a *net.UnixConn, and otherwise connection.
func NewRawSocket(connection net.Conn) net.Conn {
	var s *RawSocket
	switch socket := connection.(type) {
	case *net.TCPConn:
		s = &RawSocket{streamSocket: socket, TCPConn: socket}
	case *net.UnixConn:
		s = &RawSocket{streamSocket: socket}
	default:
		return connection
	}
	s.raw, _ = s.SyscallConn() // It fails only for a nil connection.
	s.read.attempt = func(descriptor uintptr) bool { return s.read.runSystemCall(unix.SYS_RECVFROM, descriptor, 0) }
	s.write.attempt = func(descriptor uintptr) bool {
		return s.write.runSystemCall(unix.SYS_SENDTO, descriptor, unix.MSG_NOSIGNAL)
	}
	return s
}

func (t *transfer) runSystemCall(number, descriptor, flags uintptr) (isDone bool) {
	for {
		size, _, errno := syscall.RawSyscall6(number, descriptor, uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(len(t.buffer)), flags, 0, 0)
		if t.size, t.errno = int(size), errno; errno != unix.EINTR {
			return errno != unix.EAGAIN
		}
	}
}

func (t *transfer) takeResult(operation string, waitError error) (int, error) {
	if t.buffer = nil; waitError != nil {
		return 0, waitError
	}
	if t.errno != 0 {
		return 0, &net.OpError{Op: operation, Net: "tcp", Err: os.NewSyscallError(operation, t.errno)}
	}
	return t.size, nil
}

func (s *RawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	s.read.buffer = buffer
	size, err := s.read.takeResult("read", s.raw.Read(s.read.attempt))
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return size, err
}

func (s *RawSocket) Write(data []byte) (writtenSize int, err error) {
	var size int
	for ; writtenSize < len(data) && err == nil; writtenSize += size {
		s.write.buffer = data[writtenSize:]
		size, err = s.write.takeResult("write", s.raw.Write(s.write.attempt))
	}
	return writtenSize, err
}
