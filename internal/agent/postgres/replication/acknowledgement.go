package replication

import (
	"fmt"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// fileCheckInterval is the time after which an acknowledgement is checked against the files again, which also finds a removed segment.
const fileCheckInterval = time.Second

// memoryCheck lets the event loop verify an acknowledgement against the WAL that it has forwarded. A check of the
// files needs a goroutine, whose wake-up every commit would wait for.
type memoryCheck struct {
	mutex    sync.Mutex
	received *pgdata.ReceivedWAL
	// fileCheckDueAt belongs to the receiver's direction.
	fileCheckDueAt time.Time
}

func (c *memoryCheck) appendWAL(start domain.LSN, data []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.received.Append(start, data)
}

// clearWAL must precede each message of the upstream that the loop does not forward, since that may change the timeline.
func (c *memoryCheck) clearWAL() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.received != nil {
		c.received.Clear()
	}
}

func (c *memoryCheck) isValid(start, end domain.LSN) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Now().Before(c.fileCheckDueAt) && c.received.IsValid(start, end)
}

// admitSteadyReply is the direction.inspectSteadily of the upstream's messages.
func (s *inboundStream) admitSteadyReply(messageType byte, body []byte) error {
	err := s.gaps.admitContiguousMessage(messageType, body)
	if err == nil && isWALData(body) {
		s.memoryCheck.appendWAL(getWALStart(body), body[walHeaderSize:])
	}
	return err
}

// admitSteadyFeedback is the direction.inspectSteadily of the receiver's messages. It leaves to inspectFeedback
// each acknowledgement that the WAL in memory does not confirm.
func (s *inboundStream) admitSteadyFeedback(messageType byte, body []byte) error {
	if isWriteReport(messageType, body) {
		return errOmitMessage
	}
	if !isFeedback(messageType, body) {
		return errNotSteady
	}
	flushed := s.getFlushedPosition(body)
	if start, isNeeded := s.findUnverifiedStart(body); isNeeded {
		if !s.memoryCheck.isValid(start, flushed.LSN) {
			return errNotSteady
		}
		s.streams.VerifiedLSN.Store(uint64(flushed.LSN))
	}
	s.streams.MessageCount.Add(1)
	s.streams.ReplayLSN.Store(uint64(getReplayLSN(body)))
	s.streams.SwapFlushedPosition(flushed)
	return nil
}

// inspectFeedback precedes an acknowledgement. The upstream sends WAL from its disk unchecked, the receiver acknowledges it before
// the replay reads it, and a commit after a damaged record is not saved on this replica.
func (s *inboundStream) inspectFeedback(feedback []byte) error {
	s.streams.ReplayLSN.Store(uint64(getReplayLSN(feedback)))
	flushed := s.getFlushedPosition(feedback)
	if start, isNeeded := s.findUnverifiedStart(feedback); isNeeded {
		end, err := s.log.CheckReceived(s.ancestors, start, flushed)
		s.streams.VerifiedLSN.Store(uint64(end))
		if err != nil && !pgdata.IsTransient(err) {
			return fmt.Errorf("%w: %w", ErrMissingWAL, err)
		} else if err != nil {
			return err
		}
		s.memoryCheck.fileCheckDueAt = time.Now().Add(fileCheckInterval)
	}
	s.streams.SwapFlushedPosition(flushed)
	return nil
}

func (s *inboundStream) getFlushedPosition(feedback []byte) domain.Position {
	return domain.Position{Timeline: domain.Timeline(s.timeline.Load()), LSN: getFlushLSN(feedback)}
}

// findUnverifiedStart returns the start of the records that feedback acknowledges, and that neither a check nor the replay has read.
func (s *inboundStream) findUnverifiedStart(feedback []byte) (start domain.LSN, isFound bool) {
	start = max(getReplayLSN(feedback), domain.LSN(s.streams.VerifiedLSN.Load()))
	return start, start != 0 && start < getFlushLSN(feedback)
}
