package link

import (
	"context"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// FindSourceAddress returns the source address of a connection to destination, or the zero value. It sends no packet.
func FindSourceAddress(destination string) netip.Addr {
	probe, err := net.Dial("udp", destination)
	if err != nil {
		return netip.Addr{}
	}
	defer probe.Close()
	return probe.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap()
}

// DialFrom opens a TCP connection from source, an address of this host. The kernel selects
// the address if source is the zero value, or of another family than destination.
func DialFrom(ctx context.Context, source netip.Addr, destination string) (net.Conn, error) {
	var dialer net.Dialer
	if parsed, err := netip.ParseAddrPort(destination); err == nil && parsed.Addr().BitLen() == source.BitLen() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
		dialer.Control = func(_, _ string, socket syscall.RawConn) error {
			return socket.Control(func(descriptor uintptr) {
				// Without the option, each connection in TIME_WAIT keeps its port from every other destination.
				_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			})
		}
	}
	return dialer.DialContext(ctx, "tcp", destination)
}
