package pgdata

import (
	"cmp"
	"context"
	"hash/crc32"
	"iter"

	"siteshift.example/siteshift/internal/domain"
)

// readSegmentRecords yields the records that begin in the segment at start.
func (r *Reader) readSegmentRecords(start domain.LSN) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		first, found := r.FindFirstRecord(start)
		if !found {
			if first, found = r.findOverwritePage(start); !found {
				return
			}
		}
		for record := range r.readChain(first) {
			if record.start >= start+r.log.SegmentSize || !yield(record) {
				return
			}
		}
	}
}

// listSegmentsBackward yields the start of the segment with the last byte before end, and of each that precedes it without a gap.
func (r *Reader) listSegmentsBackward(end domain.LSN) iter.Seq[domain.LSN] {
	return func(yield func(domain.LSN) bool) {
		start := (end - 1) / r.log.SegmentSize * r.log.SegmentSize
		for r.loadPage(start) && yield(start) {
			start -= r.log.SegmentSize
		}
	}
}

// ComputeTailChecksum returns a checksum of the headers of the records up to end in the history of timeline, from the last segment in which
// one of them begins. Each header holds its record's checksum. isKnown is false if those records are removed or damaged.
func (l Log) ComputeTailChecksum(timeline domain.Timeline, end domain.LSN) (checksum uint32, isKnown bool) {
	reader, err := l.newHistoryReader(timeline)
	if err != nil {
		return 0, false
	}
	defer reader.Close()
	hasReachedEnd := false
	for start := range reader.listSegmentsBackward(end) {
		for record := range reader.readSegmentRecords(start) {
			if record.End <= end {
				reader.readBytes(record.start, recordHeaderSize, func(chunk []byte) { checksum = crc32.Update(checksum, crc32.IEEETable, chunk) })
				isKnown = true
			}
			if record.End >= end {
				hasReachedEnd = true
				break
			}
		}
		if isKnown {
			break
		}
	}
	if !hasReachedEnd {
		return 0, false
	}
	return checksum, isKnown
}

// HasRestart reports whether a server has started as a primary on the timeline of end, at minLSN or later. Each such start follows or
// writes a shutdown checkpoint, which otherwise is the last record of its timeline. It reads only the segments that the log still has.
func (l Log) HasRestart(ctx context.Context, minLSN domain.LSN, end domain.Position) (bool, error) {
	reader, err := l.newHistoryReader(end.Timeline)
	if err != nil || minLSN >= end.LSN {
		return false, err
	}
	defer reader.Close()
	minLSN = max(minLSN, reader.ancestors.GetStart()+1)
	for start := range reader.listSegmentsBackward(end.LSN) {
		// A checkpoint record is shorter than a page.
		if start+l.SegmentSize+PageSize < minLSN || ctx.Err() != nil {
			break
		}
		for record := range reader.readSegmentRecords(start) {
			if record.resourceManager == resourceManagerXLOG && record.info == recordInfoShutdown && minLSN <= record.End && record.End < end.LSN {
				return true, nil
			}
		}
	}
	return false, cmp.Or(ctx.Err(), reader.err)
}

// HasRecord reports whether a valid record begins at lsn in the history of timeline.
func (l Log) HasRecord(timeline domain.Timeline, lsn domain.LSN) bool {
	reader, err := l.newHistoryReader(timeline)
	if err != nil {
		return false
	}
	defer reader.Close()
	_, isValid := reader.readRecord(lsn)
	return isValid
}
