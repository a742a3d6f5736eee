package relay

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/rawsocket"
)

const (
	closePollInterval = 50 * time.Millisecond
	// maxFlushDuration is how long the gate may take no input before the request counts as delayed.
	maxFlushDuration = 100 * time.Millisecond
	// continuationTimeout is the longest pause between two reads of input that has waited in the client's socket.
	continuationTimeout = 100 * time.Millisecond
	// minContinuedSize is the least size of a read after which more such input is expected.
	minContinuedSize = 16 << 10
)

var errAbandoned = errors.New("the client closed its connection while its request was waiting")

// getInputAge returns the time since the client's last bytes arrived, which includes a pause of this process.
func (s *session) getInputAge() (age time.Duration) {
	_ = rawsocket.Control(eventloop.Unwrap(s.client), func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}

// uploadMonitor finds a client that has left while a hold or an interruption kept its request in the proxy. The gate cannot, since
// the close would follow the request, and heartbeats overtake both.
type uploadMonitor struct {
	client *eventloop.Conn
	// delayedUntil is when further input no longer counts as the rest of a delayed request. It may be zero.
	delayedUntil time.Time
}

func (s *session) newUploadMonitor() *uploadMonitor {
	monitor := &uploadMonitor{client: eventloop.Unwrap(s.client)}
	if s.unsent.Len() > 0 && time.Since(s.heldSince) > gatewire.AbandonAge {
		monitor.expectContinuation()
	}
	return monitor
}

func (m *uploadMonitor) expectContinuation() { m.delayedUntil = time.Now().Add(continuationTimeout) }

func (m *uploadMonitor) isDelayed() bool {
	return !m.delayedUntil.IsZero() && time.Now().Before(m.delayedUntil)
}

// isAbandoned precedes the forwarding of size bytes.
func (m *uploadMonitor) isAbandoned(size int) bool {
	if !m.isDelayed() {
		return false
	}
	if size >= minContinuedSize {
		m.expectContinuation()
	}
	return m.client.HasInputEnded()
}

// flushRequests is gate.Flush, but can also fail with errAbandoned.
func (m *uploadMonitor) flushRequests(gate *eventloop.Conn) error {
	if !gate.IsCongested() {
		return gate.Flush()
	}
	result, startedAt := make(chan error, 1), time.Now()
	go func() { result <- gate.Flush() }()
	for isDelayed := m.isDelayed(); !isDelayed || !m.client.HasInputEnded(); isDelayed = isDelayed || time.Since(startedAt) > maxFlushDuration {
		select {
		case err := <-result:
			if isDelayed {
				m.expectContinuation()
			}
			return err
		case <-time.After(closePollInterval):
		}
	}
	return errAbandoned
}
