package relay

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/rawsocket"
)

const (
	closePollInterval = 20 * time.Millisecond
	// maxFlushDuration is how long the gate may take no input before the request counts as delayed.
	maxFlushDuration = 100 * time.Millisecond
	// continuationTimeout is the longest pause between two reads of input that has waited in the client's socket.
	continuationTimeout = 100 * time.Millisecond
	// minContinuedSize is the least size of a read after which more such input is expected.
	minContinuedSize = 16 << 10
	// minBacklogSize is the unread input from which a client's close may be unable to arrive. It exceeds a TLS record.
	minBacklogSize = 32 << 10
	// maxClientBufferSize exceeds the send buffer of a client's socket: 4 MiB by default, and often 16 MiB on a tuned host.
	maxClientBufferSize = 17 << 20
	// maxSpoolSize limits the input that repeated calls of readBacklog buffer.
	maxSpoolSize = 64 << 20
	// maxCheckDuration limits checkUploads, so that the gate does not take the proxy for silent.
	maxCheckDuration = gatewire.SilenceTimeout / 2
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

// readBacklog spools a backlog in s.input, so that a close behind it arrives. A client that sends more than the sockets
// can have buffered was still connected at the call. It waits for at most continuationTimeout.
func (s *session) readBacklog() { s.pollBacklog(time.Sleep) }

// pollBacklog implements readBacklog. The input arrives one receive window at a time, so a wait that ends with a
// backlog is charged only backlogPollInterval, however late this process was scheduled.
func (s *session) pollBacklog(sleep func(time.Duration)) {
	client := eventloop.Unwrap(s.client)
	if !hasBacklog(client) {
		return
	}
	remaining, sizeLimit := continuationTimeout, min(s.input.Buffered()+getUnreadSize(client)+maxClientBufferSize, maxSpoolSize)
	chargeWait := func(duration time.Duration) {
		if hasBacklog(client) {
			duration = backlogPollInterval
		}
		remaining -= min(duration, maxBacklogStep)
	}
	for remaining > 0 && s.input.Buffered() < sizeLimit && !client.HasInputEnded() {
		if !hasBacklog(client) {
			startedAt := time.Now()
			sleep(backlogPollInterval)
			chargeWait(time.Since(startedAt))
		}
		// Even a small rest can keep the window closed. The deadline is for an incomplete TLS record.
		if getUnreadSize(client) > 0 {
			_ = s.client.SetReadDeadline(time.Now().Add(maxBacklogStep))
			if _, err := s.input.Peek(s.input.Buffered() + 1); err != nil {
				chargeWait(maxBacklogStep)
			}
			_ = s.client.SetReadDeadline(time.Time{})
		}
	}
}

// uploadMonitor finds a client that has left while a hold or an interruption kept its request in the proxy. The gate cannot, since
// the close would follow the request, and heartbeats overtake both.
type uploadMonitor struct {
	client      *eventloop.Conn
	shared      *sharedConnection
	readBacklog func()
	// consumedCount is that of the gate's last frame.
	consumedCount *atomic.Uint64
	// isRegistered is set once the upload is large enough to be among sharedConnection.uploads.
	isRegistered bool
	// needsCheck is set by checkUploads, until a close of the client would have arrived.
	needsCheck, isFlushing atomic.Bool
	// delayedUntil is when further input no longer counts as the rest of a delayed request. It may be zero.
	delayedUntil time.Time
}

func (s *session) newUploadMonitor(shared *sharedConnection, consumedCount *atomic.Uint64) *uploadMonitor {
	monitor := &uploadMonitor{client: eventloop.Unwrap(s.client), shared: shared, readBacklog: s.readBacklog, consumedCount: consumedCount}
	if s.unsent.Len() > 0 && time.Since(s.heldSince) > gatewire.AbandonAge {
		monitor.expectContinuation()
	}
	return monitor
}

func (m *uploadMonitor) register() {
	if !m.isRegistered {
		m.isRegistered = true
		m.shared.uploads.Store(m, nil)
	}
}

func (m *uploadMonitor) unregister() { m.shared.uploads.Delete(m) }

func (m *uploadMonitor) expectContinuation() { m.delayedUntil = time.Now().Add(continuationTimeout) }

func (m *uploadMonitor) isDelayed() bool {
	return !m.delayedUntil.IsZero() && time.Now().Before(m.delayedUntil)
}

// isAbandoned precedes the forwarding of size bytes.
func (m *uploadMonitor) isAbandoned(size int) bool {
	if size >= minContinuedSize {
		m.register()
	}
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
	m.register()
	m.isFlushing.Store(true)
	defer m.isFlushing.Store(false)
	result, startedAt := make(chan error, 1), time.Now()
	go func() { result <- gate.Flush() }()
	for isDelayed := m.isDelayed(); ; isDelayed = isDelayed || time.Since(startedAt) > maxFlushDuration {
		isChecking := isDelayed && m.needsCheck.Load()
		if isChecking {
			m.readBacklog()
		}
		if isDelayed && m.client.HasInputEnded() {
			_ = gate.Close() // This precedes the echo that waits for the check.
			return errAbandoned
		}
		if isChecking {
			m.needsCheck.Store(false)
		}
		select {
		case err := <-result:
			if isDelayed {
				m.expectContinuation()
			}
			return err
		case <-time.After(closePollInterval):
		}
	}
}

// checkUploads precedes the echo of an urgent heartbeat. It returns once each upload that waits for the gate has either found
// its client connected or closed its stream.
func (c *sharedConnection) checkUploads() {
	consumedCounts := map[*uploadMonitor]uint64{}
	for key := range c.uploads.Range {
		upload := key.(*uploadMonitor)
		consumedCounts[upload] = upload.consumedCount.Load()
		upload.needsCheck.Store(true)
	}
	for deadline := time.Now().Add(maxCheckDuration); len(consumedCounts) > 0; time.Sleep(backlogPollInterval) {
		for upload, initialCount := range consumedCounts {
			_, isRunning := c.uploads.Load(upload)
			isWaiting := upload.consumedCount.Load() == initialCount && (upload.isFlushing.Load() || hasBacklog(upload.client))
			if !isRunning || !isWaiting || !upload.needsCheck.Load() || time.Now().After(deadline) {
				upload.needsCheck.Store(false)
				delete(consumedCounts, upload)
			}
		}
	}
}
