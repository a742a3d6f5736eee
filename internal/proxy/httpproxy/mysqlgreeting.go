package httpproxy

import (
	"io"
	"net"
	"time"

	"siteshift.example/siteshift/internal/proxy/http1"
)

// greetingTimeout limits the wait for a server that neither greets nor closes.
const greetingTimeout = probeTimeout / 4

// hasMySQLGreeting ends the output of a probe's socket, and reports whether the server answers with the first packet of MySQL or MariaDB.
// Those count a connection without a login as an error, and block its host after max_connect_errors in a row. Such an instance
// is therefore probed only while it is ejected, which a failed dial for a client causes.
func hasMySQLGreeting(socket net.Conn) bool {
	const protocolVersion, errorMarker = 10, 0xff
	var start [5]byte
	// The read reports a failed socket.
	_, _ = http1.CloseWrite(socket), socket.SetReadDeadline(time.Now().Add(greetingTimeout))
	if _, err := io.ReadFull(socket, start[:]); err != nil {
		return false
	}
	// The packet has a length of three bytes, least significant first, and sequence number 0.
	return start[2] == 0 && start[3] == 0 && (start[4] == protocolVersion || start[4] == errorMarker)
}
