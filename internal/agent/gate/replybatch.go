package gate

import (
	"slices"
	"time"
)

const (
	// nextReplyTimeout is how long a batch waits for a command that may really block.
	nextReplyTimeout = 2 * time.Millisecond
	// These limit the delay of a batch's first reply, and its size in bytes.
	maxReplyBatchDuration = 20 * time.Millisecond
	maxReplyBatchSize     = 1 << 20
)

// releaseQueuedRequest reports whether a Redis request has waited for a reply, and has it evaluated again.
func (s *session) releaseQueuedRequest() (wasQueued bool) {
	if s.protocol.Unblocker == nil {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if wasQueued, s.awaitsReply = s.awaitsReply, false; wasQueued {
		s.signalWakeup()
	}
	return wasQueued
}

// extendReply adds the replies to the queued requests to the withheld one, so that a pipeline of blocking commands shares a barrier.
func (f *replyForwarder) extendReply() {
	reader, batch := f.server.reader, slices.Clone(f.withheld)
	reader.Discard(f.readSize)
	f.readSize, f.isBatching = 0, false
	for startedAt, isQueued := time.Now(), true; isQueued && time.Since(startedAt) < maxReplyBatchDuration && len(batch) < maxReplyBatchSize; {
		_ = f.server.SetReadDeadline(time.Now().Add(nextReplyTimeout))
		if _, err := reader.Peek(1); err != nil {
			break
		}
		size := reader.Buffered()
		reply, _ := f.observeInput(reader.Bytes())
		if f.err != nil {
			break
		}
		batch = append(batch, reply...)
		reader.Discard(size)
		isQueued = f.session.releaseQueuedRequest()
	}
	_ = f.server.SetReadDeadline(time.Time{})
	f.withholdReply(batch, true)
}
