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
	// minBacklogSize is the unread input from which a client's close may be unable to arrive. It exceeds a TLS record.
	minBacklogSize = 32 << 10
	// maxBacklogSize covers a stream's window and the default socket buffers of both ends, and is below maxReplaySize.
	maxBacklogSize = 14 << 20
	// backlogPollInterval separates the checks of readBacklog for more input.
	backlogPollInterval = time.Millisecond
	// maxBacklogStep is the most that one wait takes from continuationTimeout, so that a pause of this process does not use it up.
	maxBacklogStep = continuationTimeout / 10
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

// hasBacklog reports whether a close may be waiting in the client's kernel, behind input that the socket has no room for.
func hasBacklog(client *eventloop.Conn) bool { return getUnreadSize(client) >= minBacklogSize }

func getUnreadSize(client *eventloop.Conn) (size int) {
	_ = rawsocket.Control(client, func(descriptor int) { size, _ = unix.IoctlGetInt(descriptor, unix.SIOCINQ) })
	return size
}

// readBacklog moves a backlog to s.unsent, so that a close behind it arrives. It waits for at most continuationTimeout.
func (s *session) readBacklog() { s.pollBacklog(time.Sleep) }

// pollBacklog implements readBacklog. The input arrives one receive window at a time, so a wait that ends with a
// backlog is charged only backlogPollInterval, however late this process was scheduled.
func (s *session) pollBacklog(sleep func(time.Duration)) {
	client := eventloop.Unwrap(s.client)
	if !hasBacklog(client) {
		return
	}
	remaining := continuationTimeout
	chargeWait := func(duration time.Duration) {
		if hasBacklog(client) {
			duration = backlogPollInterval
		}
		remaining -= min(duration, maxBacklogStep)
	}
	for remaining > 0 && s.unsent.Len() < maxBacklogSize && !client.HasInputEnded() {
		if !hasBacklog(client) {
			startedAt := time.Now()
			sleep(backlogPollInterval)
			chargeWait(time.Since(startedAt))
		}
		// Even a small rest can keep the window closed. The deadline is for an incomplete TLS record.
		if getUnreadSize(client) > 0 {
			_ = s.client.SetReadDeadline(time.Now().Add(maxBacklogStep))
			if _, err := s.input.Peek(1); err != nil {
				chargeWait(maxBacklogStep)
			}
			_ = s.client.SetReadDeadline(time.Time{})
			s.takeRequests()
		}
	}
}

// uploadMonitor finds a client that has left while a hold or an interruption kept its request in the proxy. The gate cannot, since
// the close would follow the request, and heartbeats overtake both.
type uploadMonitor struct {
	client *eventloop.Conn
	shared *sharedConnection
	// silenceTimeout is the silence of the gate after which an upload with a backlog counts as abandoned.
	silenceTimeout time.Duration
	// delayedUntil is when further input no longer counts as the rest of a delayed request. It may be zero.
	delayedUntil time.Time
}

func (s *session) newUploadMonitor(shared *sharedConnection) *uploadMonitor {
	monitor := &uploadMonitor{client: eventloop.Unwrap(s.client), shared: shared, silenceTimeout: gatewire.SilenceTimeout + s.LatencyAllowance}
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
	heardAt := *m.shared.heardAt.Load()
	// By the same limits the gate ends an upload that it has started.
	hasTimedOut := func() bool {
		// A heartbeat that ends the silence must not hide it from a late check.
		previousHeardAt := heardAt
		heardAt = *m.shared.heardAt.Load()
		return time.Since(startedAt) > gatewire.HeartbeatInterval && time.Since(previousHeardAt) > m.silenceTimeout && hasBacklog(m.client)
	}
	for isDelayed := m.isDelayed(); !isDelayed || !m.client.HasInputEnded(); isDelayed = isDelayed || time.Since(startedAt) > maxFlushDuration {
		select {
		case err := <-result:
			// After a pause of this process, the result can precede the poll.
			if err == nil && hasTimedOut() {
				return errAbandoned
			}
			if isDelayed {
				m.expectContinuation()
			}
			return err
		case <-time.After(closePollInterval):
		}
		if hasTimedOut() {
			break
		}
	}
	return errAbandoned
}
