package engine

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/internal/transport/rawsocket"
)

const (
	// maxBatchInterval is the longest time that the log waits for its batch.
	maxBatchInterval = 200 * time.Millisecond
	// urgencyCheckInterval is the longest time that the start of a handoff waits for a batch.
	urgencyCheckInterval = 50 * time.Millisecond
	// targetBatchSize shortens the interval of a fast stream, so that batching never limits its rate.
	targetBatchSize = 32 << 10
)

// batchingConnection leaves the output of a replication connection in its socket until a batch is due. No commit waits for
// the other site, where each message would wake three agents and make three servers sync their log.
type batchingConnection struct {
	net.Conn
	raw      syscall.RawConn
	isUrgent func() bool
	// These describe the latest batch, which ends with a read that empties the socket.
	startedAt  time.Time
	period     time.Duration
	size       int
	isComplete bool
}

// ReadInBatches delays the reads of server, a TCP or Unix socket, while isUrgent returns false.
func ReadInBatches(server net.Conn, isUrgent func() bool) net.Conn {
	raw, _ := server.(syscall.Conn).SyscallConn() // It fails only for a nil connection.
	return &batchingConnection{Conn: link.NewRawSocket(server), raw: raw, isUrgent: isUrgent, startedAt: time.Now()}
}

func (c *batchingConnection) Read(buffer []byte) (int, error) {
	if c.isComplete {
		c.awaitNextBatch()
	}
	size, err := c.Conn.Read(buffer)
	c.size += size
	c.isComplete = size < len(buffer)
	return size, err
}

// awaitNextBatch waits for input first, so that an idle stream needs no timer.
func (c *batchingConnection) awaitNextBatch() {
	// The next read reports any error.
	_ = c.raw.Read(func(descriptor uintptr) bool { return rawsocket.HasEvent(int(descriptor), unix.POLLIN) })
	for dueAt := c.startedAt.Add(c.computeInterval()); time.Now().Before(dueAt) && !c.isUrgent(); {
		time.Sleep(min(time.Until(dueAt), clock.UntilTick(urgencyCheckInterval)))
	}
	c.startedAt, c.period, c.size = time.Now(), min(time.Since(c.startedAt), maxBatchInterval), 0
}

// computeInterval returns the time in which targetBatchSize arrives at the rate of the latest batch.
func (c *batchingConnection) computeInterval() time.Duration {
	return min(c.period*targetBatchSize/time.Duration(max(c.size, 1)), maxBatchInterval)
}
