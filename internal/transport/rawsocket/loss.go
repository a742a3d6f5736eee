package rawsocket

import (
	"net"
	"unsafe"

	"golang.org/x/sys/unix"
)

// LossMonitor tells a TCP peer that has sent everything from one that waits for its retransmission timer. After a long time with a
// full receive buffer, that timer can take as long again, although the window has opened. The zero value is ready for use.
type LossMonitor struct {
	// receivedSize is the socket's count of bytes at the last change of dropCount.
	dropCount    uint32
	receivedSize uint64
}

// AwaitsRetransmission reports whether connection has received no data since a call found that it had dropped a segment.
// The first call must precede the reads that open the window.
func (m *LossMonitor) AwaitsRetransmission(connection net.Conn) (isAwaiting bool) {
	_ = Control(connection, func(descriptor int) { // A closed connection awaits nothing.
		var counters [unix.SK_MEMINFO_VARS]uint32
		size := uint32(unsafe.Sizeof(counters))
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_MEMINFO,
			uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&size)), 0)
		info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		if errno != 0 || err != nil {
			return
		}
		if dropCount := counters[unix.SK_MEMINFO_DROPS]; dropCount != m.dropCount {
			m.dropCount, m.receivedSize = dropCount, info.Bytes_received
		}
		isAwaiting = m.dropCount != 0 && m.receivedSize == info.Bytes_received
	})
	return isAwaiting
}
