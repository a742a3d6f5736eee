package link

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// controlSocket calls use with the descriptor of a socket or of a *Connection, unless it is closed.
func controlSocket(connection net.Conn, use func(descriptor uintptr)) {
	if secured, isSecured := connection.(*Connection); isSecured {
		connection = secured.socket
	}
	if socket, isSocket := connection.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(use)
		}
	}
}

// IsIdle reports whether the peer of connection has neither sent to it nor closed it.
func IsIdle(connection net.Conn) (isIdle bool) {
	controlSocket(connection, func(descriptor uintptr) {
		peek := transfer{buffer: make([]byte, 1)}
		isIdle = !peek.runSystemCall(unix.SYS_RECVFROM, descriptor, unix.MSG_PEEK|unix.MSG_DONTWAIT)
	})
	return isIdle
}

// GetTimeSinceLastSegment returns how long ago the peer of connection sent its last segment, such as
// its FIN, to within a kernel tick. It returns 0 if that is unknown.
func GetTimeSinceLastSegment(connection net.Conn) (elapsed time.Duration) {
	controlSocket(connection, func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			elapsed = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
	})
	return elapsed
}
