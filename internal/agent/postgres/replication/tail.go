package replication

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/jackc/pgx/v5/pgproto3"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// maxDiscardedPaddingSize is about the padding that a WAL sender has sent by the time that it could be restarted.
const maxDiscardedPaddingSize = 512 << 10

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
	if err := s.writeWALLocked(ctx, start, s.tail.records); err != nil {
		return err
	}
	if err := s.writeWALLocked(ctx, s.tail.end-pgdata.RecordAlignment, make([]byte, pgdata.RecordAlignment)); err != nil {
		return err
	}
	return s.writer.Flush()
}

// paddingSkip restarts a WAL sender at the end of a tail, on the same connection and unseen by the downstream. Reading
// the padding would take it about 30 ms of CPU time for each 16 MiB, and it notices a promotion only afterwards.
type paddingSkip struct {
	// end is that of the last tail that has been skipped.
	end          domain.LSN
	isRestarting bool
}

// skipPadding follows each message that has been forwarded.
func (s *outboundStream) skipPadding(message pgproto3.BackendMessage) error {
	data, isData := message.(*pgproto3.CopyData)
	if !isData || !isWALData(data.Data) || s.skip.isRestarting {
		return nil
	}
	s.mutex.Lock()
	tail := s.tail
	s.mutex.Unlock()
	readLSN, flushedLSN := getWALStart(data.Data)+domain.LSN(len(data.Data)-walHeaderSize), domain.LSN(binary.BigEndian.Uint64(data.Data[9:]))
	isOmitted := s.timeline.Load() == uint64(tail.timeline) && s.sentLSN.Load() == uint64(tail.end) && readLSN+maxDiscardedPaddingSize < tail.end
	// Only a sealed primary has records, and it is about to be suspended.
	if !isOmitted || tail.records != nil || flushedLSN < tail.end || s.skip.end == tail.end {
		return nil
	}
	s.skip = paddingSkip{end: tail.end, isRestarting: true}
	// A start at the very end would begin no stream once the server has a new timeline.
	query := fmt.Sprintf(startReplicationFormat, tail.end-pgdata.RecordAlignment, tail.timeline)
	return s.toServer.writeMessages(&pgproto3.CopyDone{}, &pgproto3.Query{String: query})
}

// consumeReply reports whether message belongs to the restart, and must not reach the downstream.
func (p *paddingSkip) consumeReply(message pgproto3.BackendMessage) bool {
	wasRestarting := p.isRestarting
	switch message.(type) {
	case *pgproto3.CopyBothResponse:
		p.isRestarting = false
		return wasRestarting
	case *pgproto3.CopyDone, *pgproto3.RowDescription, *pgproto3.DataRow, *pgproto3.CommandComplete, *pgproto3.ReadyForQuery:
		return wasRestarting
	}
	return false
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
