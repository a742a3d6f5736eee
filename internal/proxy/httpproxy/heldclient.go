package httpproxy

import (
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/rawsocket"
)

// A close arrives only after the input before it, which may wait in the client's send buffer while at least minHiddenCloseSize bytes are
// unread. The proxy then reads ahead for readAheadDuration, and for as long again as the input has waited while a retransmission is due.
const (
	minHiddenCloseSize = 16 << 10
	readAheadDuration  = 250 * time.Millisecond
	maxReadAheadSize   = 16 << 20
)

// isAbandoned reports whether client has ended its input while that waited, for a hold if wasHeld. Such a request could overwrite one
// that the client has sent since. It is also true if the input exceeds maxReadAheadSize, which may hide the close.
func isAbandoned(client io.ReadWriteCloser, wasHeld bool) bool {
	socket, isSocket := client.(*prefixedSocket)
	if !isSocket {
		return false // The reset of a stream cancels its request.
	}
	hasInputEnded, unreadSize, inputAge := false, minHiddenCloseSize, time.Duration(0)
	// It fails for a connection that hides its descriptor, which is then read.
	_ = rawsocket.Control(socket.Conn, func(descriptor int) {
		hasInputEnded = rawsocket.HasEvent(descriptor, unix.POLLRDHUP)
		if size, err := unix.IoctlGetInt(descriptor, unix.SIOCINQ); err == nil {
			unreadSize = size
		}
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			inputAge = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return (wasHeld || inputAge > gatewire.AbandonAge) && (hasInputEnded || unreadSize >= minHiddenCloseSize && socket.readAhead(inputAge) != nil)
}

// readAhead appends the waiting input to s.prefix, and returns an error unless the connection is still open after that.
func (s *prefixedSocket) readAhead(inputAge time.Duration) error {
	buffer := largeBuffers.Get().(*[largeBufferSize]byte)
	defer largeBuffers.Put(buffer)
	// Only the time in reads that find no input counts, so that a slow process reads as much as a fast one.
	var losses rawsocket.LossMonitor
	for remaining, retransmissionDeadline := readAheadDuration, time.Now().Add(inputAge); remaining > 0; {
		if losses.AwaitsRetransmission(s.Conn) && time.Now().Before(retransmissionDeadline) {
			remaining = readAheadDuration
		}
		startedAt, hadInput := time.Now(), s.hasInput()
		if err := s.SetReadDeadline(startedAt.Add(min(remaining, readAheadDuration/2))); err != nil {
			return err
		}
		size, err := s.Conn.Read(buffer[:])
		if s.prefix = append(s.prefix, buffer[:size]...); len(s.prefix) > maxReadAheadSize {
			return io.ErrShortBuffer
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if !hadInput {
			remaining -= min(time.Since(startedAt), readAheadDuration/2)
		}
	}
	return s.SetReadDeadline(time.Time{})
}

func (s *prefixedSocket) hasInput() (hasInput bool) {
	_ = rawsocket.Control(s.Conn, func(descriptor int) { hasInput = rawsocket.HasEvent(descriptor, unix.POLLIN) }) // As in isAbandoned.
	return hasInput
}
