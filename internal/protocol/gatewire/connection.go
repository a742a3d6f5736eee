package gatewire

import (
	"net"
	"time"
)

// ExpiredDeadline is a deadline in the past. Setting it interrupts a blocked read or write.
var ExpiredDeadline = time.Unix(1, 0)

// CloseWrite passes the end of the input on to the peer and keeps the other direction open.
func CloseWrite(connection net.Conn) {
	if halfCloser, isSupported := connection.(interface{ CloseWrite() error }); isSupported {
		_ = halfCloser.CloseWrite()
	} else {
		_ = connection.Close()
	}
}
