package pgdata

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// ErrDamaged reports a log whose records a recovery could not replay to their end.
var ErrDamaged = errors.New("the WAL is damaged")

// ErrUnrepeatable reports a record that would be replayed against files from a later time, and needs those of its own.
var ErrUnrepeatable = errors.New("the replay would copy a database by file from a template that may have changed since")

// newHistoryReader returns a Reader of timeline and its ancestors, which the caller must close.
func (l Log) newHistoryReader(timeline domain.Timeline) (*Reader, error) {
	ancestors, err := ReadHistory(l.Directory, timeline)
	l.recordTransientError(err)
	return &Reader{log: l, timeline: timeline, ancestors: ancestors}, err
}

func (l Log) readControlFile() (ControlFile, error) {
	return ReadControlFile(filepath.Dir(l.Directory))
}

// FindEnd returns the end of the last complete record on the newest timeline that has one. It reads
// only the last segments; CheckReplayable covers the others.
func (l Log) FindEnd() (domain.Position, error) {
	// isLinked reports a damaged control file if it depends on it.
	control, controlErr := l.readControlFile()
	for !IsTransient(controlErr) {
		end, err := l.scanForEnd(control)
		// A checkpoint can write behind the backward scan, and then remove the segments ahead of it.
		previousLSN := control.CheckpointLSN
		if control, controlErr = l.readControlFile(); control.CheckpointLSN == previousLSN && !IsTransient(controlErr) {
			return end, err
		}
	}
	return domain.Position{}, controlErr
}

func (l Log) scanForEnd(control ControlFile) (domain.Position, error) {
	segments, err := l.ListSegments()
	if err != nil {
		return domain.Position{}, err
	}
	for _, segment := range slices.Backward(segments) {
		reader, err := l.newHistoryReader(segment.Timeline)
		if err != nil {
			return domain.Position{}, err
		}
		timelineStart := reader.ancestors.GetStart()
		first, end := reader.scanSegment(segment.Start, timelineStart)
		// Without its history, the file of a later timeline than the checkpoint's holds only a copy of its parent's records.
		isUnreached := len(reader.ancestors) == 0 && segment.Timeline > max(1, domain.Timeline(control.Timeline))
		if redo := control.RedoLSN; end < redo && redo-redo%l.SegmentSize == segment.Start && !isUnreached {
			// No recovery reads a damaged record before the checkpoint.
			if redoRecord, redoEnd := reader.scanChain(redo); redoEnd != 0 {
				first, end = redoRecord, redoEnd
			}
		}
		// The first segment of a timeline starts with a copy of its parent's records.
		isEnd := end > timelineStart && reader.isLinked(first)
		reader.Close()
		if reader.err != nil {
			return domain.Position{}, reader.err
		}
		if isEnd {
			return domain.Position{Timeline: segment.Timeline, LSN: end}, nil
		}
	}
	return domain.Position{}, fmt.Errorf("%w: %s holds no valid WAL record with page magic %#X", ErrDamaged, l.Directory, l.pageMagic)
}

// scanSegment returns the first record that begins in the segment at start, and the end of its chain. That
// is 0 if the file is recycled or no complete record begins in it.
func (r *Reader) scanSegment(start, timelineStart domain.LSN) (first Record, end domain.LSN) {
	if !r.loadPage(start) || start > timelineStart && domain.Timeline(binary.NativeEndian.Uint32(r.page[4:])) != r.timeline {
		return first, 0
	}
	next, found := r.FindFirstRecord(start)
	if !found {
		if next, found = r.findOverwritePage(start); !found {
			return first, 0
		}
	}
	return r.scanChain(next)
}

// scanChain returns the record at start and the end of its chain, or 0.
func (r *Reader) scanChain(start domain.LSN) (first Record, end domain.LSN) {
	for record := range r.readChain(start) {
		if end == 0 {
			first = record
		}
		end = record.End
	}
	return first, end
}

// isLinked tells a record of this log from an old one in a recycled file, whose checksum is valid too. A WAL
// receiver writes parts of pages, so such a record can directly follow the last one received.
func (r *Reader) isLinked(record Record) bool {
	page := record.start - record.start%PageSize
	if record.start == r.log.skipPageHeader(page) && r.loadPage(page) && r.getPageFlags()&pageFlagOverwrite != 0 {
		return true
	}
	if previous, ok := r.readRecord(record.previous); ok {
		return r.log.skipPageHeader(previous.End) == record.start
	}
	// The predecessor is damaged or removed. Only the segments before a checkpoint are removed or recycled.
	control, err := r.log.readControlFile()
	r.recordError(err)
	return record.start <= control.CheckpointLSN || control.CheckpointLSN <= record.previous && record.previous < record.start
}

// readChain yields the record at start and each that names its predecessor, as a recovery reads them.
func (r *Reader) readChain(start domain.LSN) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		var previous domain.LSN
		for next, hasNext := start, true; hasNext; {
			record, ok := r.readRecord(next)
			switch {
			case !ok:
				next, hasNext = r.findOverwritePage(next)
			case previous != 0 && record.previous != previous || !yield(record):
				return
			default:
				previous, next = record.start, record.End
			}
		}
	}
}

// findOverwritePage follows a failed read of the record at start. It returns the page at which the log
// goes on if a crash recovery has abandoned that record.
func (r *Reader) findOverwritePage(start domain.LSN) (page domain.LSN, found bool) {
	return r.pageLSN, r.pageLSN > start && r.getPageFlags()&pageFlagOverwrite != 0
}

// CheckReplayable returns ErrDamaged unless a server that has replayed up to replayedLSN would reach end, and be
// consistent there. replayedLSN is 0 for a stopped server.
func (l Log) CheckReplayable(ctx context.Context, replayedLSN domain.LSN, end domain.Position) error {
	reader, err := l.newHistoryReader(end.Timeline)
	if err != nil {
		return err
	}
	defer reader.Close()
	for isScanned := false; ; isScanned = true {
		control, err := l.readControlFile()
		switch {
		case err != nil:
			return err
		case end.LSN <= control.CheckpointLSN || end.LSN < control.MinRecoveryLSN:
			return fmt.Errorf("%w: it ends at %s, but the data files need it beyond %s", ErrDamaged, end, max(control.CheckpointLSN, control.MinRecoveryLSN))
		case isScanned && control.RedoLSN <= replayedLSN:
			// Otherwise a restartpoint has removed the segment during the scan.
			return fmt.Errorf("%w: it goes on to %s, but has no valid record at %s", ErrDamaged, end, replayedLSN)
		}
		replayedLSN = max(replayedLSN, control.RedoLSN)
		for record := range reader.readChain(replayedLSN) {
			if replayedLSN = record.End; ctx.Err() != nil {
				return ctx.Err()
			}
		}
		if replayedLSN >= end.LSN || reader.err != nil {
			return reader.err
		}
	}
}

// CheckRepeatable returns ErrUnrepeatable unless the history of timeline can be replayed from start on data files that are as new as filesLSN.
// The content of a copy does not matter if the replay drops it again.
func (l Log) CheckRepeatable(timeline domain.Timeline, start, filesLSN domain.LSN) error {
	return l.CheckRepeatablePaced(timeline, start, filesLSN, func(uint64) error { return nil })
}

// CheckRepeatablePaced is CheckRepeatable with a call of pace after each record, which gets the size read so far and may end the check.
func (l Log) CheckRepeatablePaced(timeline domain.Timeline, start, filesLSN domain.LSN, pace func(readSize uint64) error) error {
	reader, err := l.newHistoryReader(timeline)
	if err != nil {
		return err
	}
	defer reader.Close()
	copies := map[databaseDirectory]domain.LSN{}
	for record := range reader.readChain(start) {
		if record.End >= filesLSN {
			break
		}
		if err := pace(uint64(record.End - start)); err != nil {
			return err
		}
		switch {
		case record.resourceManager != resourceManagerDatabase:
		case record.info == recordInfoFileCopy:
			copies[reader.readCopiedDirectory(record)] = record.start
		case record.info == recordInfoDropDatabase:
			for _, directory := range reader.readDroppedDirectories(record) {
				delete(copies, directory)
			}
		}
	}
	if len(copies) > 0 {
		return fmt.Errorf("%w, at %s", ErrUnrepeatable, slices.Min(slices.Collect(maps.Values(copies))))
	}
	return reader.err
}

// CheckFlushed returns ErrDamaged unless the log holds every complete record that the server has flushed. end is the result of FindEnd.
func (l Log) CheckFlushed(flushed, end domain.Position) error {
	start := l.skipPageHeader(end.LSN)
	if flushed.Timeline < end.Timeline || flushed.LSN <= start {
		return nil
	}
	reader := l.NewReader(flushed.Timeline)
	defer reader.Close()
	if reader.isPartlyFlushed(start, flushed.LSN) {
		return nil
	}
	return errors.Join(fmt.Errorf("%w: it ends at %s, but the server has flushed it up to %s", ErrDamaged, end, flushed), reader.err)
}

// isPartlyFlushed reports whether the record at start goes on beyond flushed. Its checksum cannot confirm its length field yet,
// so its surroundings must.
func (r *Reader) isPartlyFlushed(start, flushed domain.LSN) bool {
	// A server flushes and sends a part of a record only up to a page boundary.
	if flushed%PageSize > r.log.getPageHeaderSize(flushed-flushed%PageSize) || !r.loadPage(start-start%PageSize) {
		return false
	}
	nextPage := r.pageLSN + PageSize
	end := start + domain.LSN(binary.NativeEndian.Uint32(r.page[start%PageSize:]))
	if flushed <= r.log.skipPageHeader(nextPage) {
		previous, hasLink := r.readLink(start)
		return end > nextPage && (!hasLink || previous < start) && !r.hasRecordInPage(nextPage-PageSize, start)
	}
	if !r.loadPage(nextPage) || nextPage+domain.LSN(r.getContinuationLength()) != end {
		return false
	}
	for page := nextPage; page < flushed; page += PageSize {
		end += r.log.getPageHeaderSize(page)
	}
	return end > flushed
}

// CheckReceived returns the end of the last complete record between start and flushed, with the result of CheckFlushed for it.
// ancestors is the history of flushed.Timeline.
func (l Log) CheckReceived(ancestors History, start domain.LSN, flushed domain.Position) (end domain.LSN, err error) {
	reader := &Reader{log: l, timeline: flushed.Timeline, ancestors: ancestors}
	defer reader.Close()
	// A large record is not read again for each part of it.
	if reader.isPartlyFlushed(l.skipPageHeader(start), flushed.LSN) {
		return start, nil
	}
	end = start
	for record := range reader.readChain(start) {
		if record.PaddingStart > flushed.LSN {
			return end, nil
		}
		if end = record.End; end >= flushed.LSN {
			return end, nil
		}
	}
	return end, errors.Join(l.CheckFlushed(flushed, domain.Position{Timeline: flushed.Timeline, LSN: end}), reader.err)
}

// HasRecordsAfterGap reports whether valid records follow an invalid one at end, the result of FindEnd. A stream would
// fill the gap, and the replay would then go on into those records, even if they lie beyond a fork.
func (l Log) HasRecordsAfterGap(end domain.Position) bool {
	const maxGapSize = 1 << 20
	reader := l.NewReader(end.Timeline)
	defer reader.Close()
	for page, limit := end.LSN/PageSize*PageSize, end.LSN+maxGapSize; page < limit; page += PageSize {
		if reader.loadPage(page) {
			limit = page + maxGapSize
		}
		if reader.hasRecordInPage(page, end.LSN) {
			// A WAL receiver writes in order, and may have written the record at end since FindEnd.
			return reader.SkipRecords(end.LSN) == end.LSN
		}
	}
	return false
}

// hasRecordInPage reports whether a valid record begins in page whose predecessor begins at minPrevious or later.
func (r *Reader) hasRecordInPage(page, minPrevious domain.LSN) bool {
	for lsn := max(minPrevious, r.log.skipPageHeader(page)); lsn < page+PageSize; lsn += RecordAlignment {
		previous, hasLink := r.readLink(lsn)
		if !hasLink {
			break
		}
		if previous < minPrevious || previous >= lsn {
			continue
		}
		if _, ok := r.readRecord(lsn); ok {
			return true
		}
	}
	return false
}

// readLink returns the predecessor that a record at lsn would name, if that field lies in the same page.
func (r *Reader) readLink(lsn domain.LSN) (previous domain.LSN, hasLink bool) {
	const previousOffset, previousEnd = 8, 16
	offset := lsn % PageSize
	if offset+previousEnd > PageSize || !r.loadPage(lsn-offset) {
		return 0, false
	}
	return domain.LSN(binary.NativeEndian.Uint64(r.page[offset+previousOffset:])), true
}

// HasCommits reports whether a transaction was committed or prepared on timeline after its fork.
func (l Log) HasCommits(timeline domain.Timeline) (bool, error) {
	reader, err := l.newHistoryReader(timeline)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	isForkReadable := false
	for record := range reader.readChain(reader.ancestors.GetStart()) {
		if record.IsCommit() || record.IsTwoPhaseRecord() {
			return true, nil
		}
		isForkReadable = true
	}
	// A server that has removed the first segment has run for long.
	return !isForkReadable, reader.err
}
