package replication

import (
	"context"
	"errors"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// maxDiscardedPaddingSize is the padding that a WAL sender reads in about the time of a new connection.
const maxDiscardedPaddingSize = 16 << 20

var errLongPadding = errors.New("a new stream skips the padding of the segment")

// segmentTail is the end of a segment that a switch record has closed. The streams omit the padding
// after that record, except for its last bytes: a WAL receiver writes each message at the LSN that the
// message names, and its agent zeroes the rest.
type segmentTail struct {
	timeline domain.Timeline
	// records holds the log up to paddingStart, as far as it may be sent ahead of the WAL sender.
	records           []byte
	paddingStart, end domain.LSN
}

// ExpectSwitch holds the WAL of every stream until release is called, so that no WAL sender is ahead of AnnounceSwitch. A standby
// that replays the switch record lets its own WAL senders read the padding from its file, which only a gap makes its agent clear.
func (s *Streams) ExpectSwitch() (release func()) {
	s.switchMutex.Lock()
	return s.switchMutex.Unlock
}

// AnnounceSwitch sends records, which end with the switch record, ahead of the server's WAL senders.
func (s *Streams) AnnounceSwitch(timeline domain.Timeline, record pgdata.Record, records []byte) {
	s.announceTail(segmentTail{timeline: timeline, records: records, paddingStart: record.PaddingStart, end: record.End})
}

// announceTail lets every stream skip to the end of tail.
func (s *Streams) announceTail(tail segmentTail) {
	for stream := range s.outbound.Range {
		outbound := stream.(*outboundStream)
		outbound.announcedTail.Store(&tail)
		select {
		case outbound.tailAnnounced <- struct{}{}:
		default:
		}
	}
}

func (s *outboundStream) sendTails(ctx context.Context) {
	for {
		select {
		case <-s.tailAnnounced:
			s.mutex.Lock()
			s.takeTailLocked()
			// The next message of the server meets the same error.
			_ = s.sendTailLocked(ctx)
			s.mutex.Unlock()
		case <-ctx.Done():
			return
		}
	}
}

// isSwitchExpected reports whether ExpectSwitch holds the stream.
func (s *outboundStream) isSwitchExpected() bool {
	if s.switchMutex == nil {
		return false
	}
	isFree := s.switchMutex.TryRLock()
	if isFree {
		s.switchMutex.RUnlock()
	}
	return !isFree
}

// awaitSwitch returns once ExpectSwitch no longer holds the stream.
func (s *outboundStream) awaitSwitch() {
	if s.switchMutex != nil {
		s.switchMutex.RLock()
		defer s.switchMutex.RUnlock()
	}
}

// takeTailLocked precedes each message, so that none which follows an announcement misses its tail.
func (s *outboundStream) takeTailLocked() {
	if s.announcedTail.Load() != nil {
		s.tail = *s.announcedTail.Swap(nil)
	}
}

func (s *outboundStream) hasUnsentTailLocked() bool {
	return s.isStreaming.Load() && s.timeline.Load() == uint64(s.tail.timeline) && s.sentLSN.Load() < uint64(s.tail.end)
}

// forwardWALLocked passes on a message of the server, without the padding of the tail.
func (s *outboundStream) forwardWALLocked(ctx context.Context, start domain.LSN, data []byte) error {
	if s.hasUnsentTailLocked() && start < s.tail.paddingStart {
		if err := s.writeWALLocked(ctx, start, data[:min(domain.LSN(len(data)), s.tail.paddingStart-start)]); err != nil {
			return err
		}
	}
	if err := s.sendTailLocked(ctx); err != nil {
		return err
	}
	return s.writeWALLocked(ctx, start, data)
}

// sendTailLocked sends the tail, if the stream has reached it.
func (s *outboundStream) sendTailLocked(ctx context.Context) error {
	start := s.tail.paddingStart - domain.LSN(len(s.tail.records))
	if !s.hasUnsentTailLocked() || s.sentLSN.Load() < uint64(start) {
		return nil
	}
	// Only a sealed primary has records, and it accepts no new stream.
	if s.tail.records == nil && s.tail.end-s.tail.paddingStart > maxDiscardedPaddingSize {
		s.finalLSN.Store(uint64(s.tail.end))
	}
	if err := s.writeWALLocked(ctx, start, s.tail.records); err != nil {
		return err
	}
	if err := s.writeWALLocked(ctx, s.tail.end-pgdata.RecordAlignment, make([]byte, pgdata.RecordAlignment)); err != nil {
		return err
	}
	return s.writer.Flush()
}

// gapDetector finds the padding that the upstream has omitted from one stream.
type gapDetector struct {
	// nextLSN is 0 before the first message.
	nextLSN domain.LSN
}

// findTail takes each message of the upstream, and returns the tail that ends with it, without its timeline.
func (d *gapDetector) findTail(messageType byte, prefix []byte, bodySize int) (tail segmentTail, found bool) {
	if messageType == 'W' {
		d.nextLSN = 0
	}
	if messageType != 'd' || !isWALData(prefix) {
		return tail, false
	}
	start := getWALStart(prefix)
	tail = segmentTail{paddingStart: d.nextLSN, end: start + domain.LSN(bodySize-walHeaderSize)}
	d.nextLSN = tail.end
	return tail, tail.paddingStart != 0 && start > tail.paddingStart && tail.end-start == pgdata.RecordAlignment
}

// admitContiguousMessage is a direction.inspectSteadily that leaves each gap to findTail.
func (d *gapDetector) admitContiguousMessage(messageType byte, body []byte) error {
	if messageType != 'd' || isWALData(body) && getWALStart(body) != d.nextLSN {
		return errNotSteady
	}
	d.findTail(messageType, body, len(body))
	return nil
}
