package httpproxy

import (
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
)

// descriptorLevel says how few file descriptors the process has left. Each level above descriptorsPlentiful starts a
// descriptorReserveShare of the limit after the previous one. The last share stays free for database sessions, health
// checks and the state directory.
type descriptorLevel int32

const (
	descriptorsPlentiful descriptorLevel = iota
	// From descriptorsScarce, each HTTP/1 response ends its connection.
	descriptorsScarce
	// From descriptorsForInstances, new clients are disconnected.
	descriptorsForInstances
	// From descriptorsReserved, a call that needs a new connection is shed.
	descriptorsReserved

	descriptorReserveShare = 16
)

var errDescriptorBudget = fmt.Errorf("%w: the proxy is short of file descriptors", errShed)

// areDescriptorsScarce follows the newest socket.
var areDescriptorsScarce atomic.Bool

func computeDescriptorLevel(usedCount, limit uint64) descriptorLevel {
	freeShareCount := (limit - min(usedCount+1, limit)) / max(limit/descriptorReserveShare, 1)
	return descriptorsReserved - descriptorLevel(min(freeShareCount, uint64(descriptorsReserved)))
}

// measureDescriptors counts nothing: the kernel gives a new socket the lowest free number, so all lower ones are in use.
func measureDescriptors(newSocket net.Conn) descriptorLevel {
	socket, hasDescriptor := newSocket.(syscall.Conn)
	var limit syscall.Rlimit
	if !hasDescriptor || syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return descriptorsPlentiful
	}
	level := descriptorsPlentiful
	if raw, err := socket.SyscallConn(); err == nil {
		// It fails only for a closed socket.
		_ = raw.Control(func(descriptor uintptr) { level = computeDescriptorLevel(uint64(descriptor), limit.Cur) })
	}
	areDescriptorsScarce.Store(level >= descriptorsScarce)
	return level
}

// budgetedListener disconnects the clients that exceed the descriptor budget.
type budgetedListener struct{ net.Listener }

func (l budgetedListener) Accept() (net.Conn, error) {
	for {
		socket, err := l.Listener.Accept()
		if err != nil || measureDescriptors(socket) < descriptorsForInstances {
			return socket, err
		}
		logRefusal(socket, "the proxy is short of file descriptors")
		_ = socket.Close()
	}
}
