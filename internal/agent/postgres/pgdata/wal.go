package pgdata

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"iter"
	"os"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// PageSize is the size of a WAL page and of a relation's block.
	PageSize = 8192
	// RecordAlignment divides the start and the end of every record.
	RecordAlignment = 8
	// NoLimit is an LSN beyond every record.
	NoLimit = ^domain.LSN(0)
)

// The layout of XLogPageHeaderData and XLogRecord.
const (
	pageHeaderSize       = 24
	firstPageHeaderSize  = 40
	recordHeaderSize     = 24
	recordChecksumOffset = 20
	pageFlagContinuation = 0x0001
	pageFlagOverwrite    = 0x0008
	resourceManagerXLOG  = 0
	recordInfoMask       = 0xF0
	recordInfoShutdown   = 0x00
	recordInfoSwitch     = 0x40
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// Reader reads the records of one timeline from the files of pg_wal. It needs no running server,
// so a crashed, paused or lagging replica reports its position as fast as a healthy one.
type Reader struct {
	log      Log
	timeline domain.Timeline
	// ancestors, if set, lets the reader take the segments before the timeline's first from their files.
	ancestors History
	// err is the last failure to read a file that exists. It does not mark the end of the log.
	err error
	// SetSources sets these two.
	memory       *SharedMemory
	isMemoryOnly bool
	// received, if set, is the only source.
	received *ReceivedWAL

	file        *os.File
	fileSegment domain.LSN
	page        [PageSize]byte
	pageLSN     domain.LSN
}

// NewReader returns a Reader of timeline, which the caller must close.
func (l Log) NewReader(timeline domain.Timeline) *Reader { return &Reader{log: l, timeline: timeline} }

// Record describes one WAL record.
type Record struct {
	start, previous domain.LSN
	// End is where the next record begins.
	End domain.LSN
	// PaddingStart equals End, except in a switch record.
	PaddingStart  domain.LSN
	TransactionID uint32
	// size excludes page headers and alignment.
	size            uint32
	resourceManager byte
	info            byte
}

// IsSwitch reports whether the record closes its segment.
func (r Record) IsSwitch() bool {
	return r.resourceManager == resourceManagerXLOG && r.info == recordInfoSwitch
}

// FindFirstRecord skips the part of an earlier record with which the page at start begins.
func (r *Reader) FindFirstRecord(start domain.LSN) (first domain.LSN, found bool) {
	if start == 0 || !r.loadPage(start) {
		return 0, false
	}
	first, found = r.readBytes(start+r.log.getPageHeaderSize(start), r.getContinuationLength(), func([]byte) {})
	return alignLSN(first, RecordAlignment), found
}

// ReadRecords yields the complete records from start on that end at or before limit.
func (r *Reader) ReadRecords(start, limit domain.LSN) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		// The page that was read last may have grown since.
		r.pageLSN = 0
		for next := start; next < limit; {
			record, ok := r.readRecord(next)
			if !ok || record.End > limit || !yield(record) {
				return
			}
			next = record.End
		}
	}
}

// SkipRecords returns the end of the last complete record that follows start, or start.
func (r *Reader) SkipRecords(start domain.LSN) domain.LSN {
	for record := range r.ReadRecords(start, NoLimit) {
		start = record.End
	}
	return start
}

// readRecord returns the record at lsn, if it is complete and its checksum matches.
func (r *Reader) readRecord(lsn domain.LSN) (record Record, ok bool) {
	lsn = r.log.skipPageHeader(lsn)
	header := make([]byte, 0, recordHeaderSize)
	next, ok := r.readBytes(lsn, recordHeaderSize, func(chunk []byte) { header = append(header, chunk...) })
	if !ok || binary.NativeEndian.Uint32(header) < recordHeaderSize {
		return record, false
	}
	var checksum uint32
	next, ok = r.readBytes(next, int(binary.NativeEndian.Uint32(header))-recordHeaderSize, func(chunk []byte) {
		checksum = crc32.Update(checksum, castagnoliTable, chunk)
	})
	checksum = crc32.Update(checksum, castagnoliTable, header[:recordChecksumOffset])
	record = Record{
		start: lsn, End: alignLSN(next, RecordAlignment), previous: domain.LSN(binary.NativeEndian.Uint64(header[8:])),
		TransactionID: binary.NativeEndian.Uint32(header[4:]), info: header[16] & recordInfoMask, resourceManager: header[17],
	}
	record.PaddingStart, record.size = record.End, binary.NativeEndian.Uint32(header)
	if record.IsSwitch() {
		record.End = alignLSN(next, r.log.SegmentSize)
	}
	return record, ok && checksum == binary.NativeEndian.Uint32(header[recordChecksumOffset:])
}

// readBytes passes length bytes of one record to consume, without the page headers between them,
// and returns the LSN after them.
func (r *Reader) readBytes(lsn domain.LSN, length int, consume func([]byte)) (next domain.LSN, ok bool) {
	for length > 0 {
		if !r.loadPage(lsn - lsn%PageSize) {
			return 0, false
		}
		if lsn%PageSize == 0 {
			if r.getPageFlags()&pageFlagContinuation == 0 {
				return 0, false
			}
			lsn += r.log.getPageHeaderSize(lsn)
		}
		chunk := r.page[lsn%PageSize:]
		chunk = chunk[:min(length, len(chunk))]
		consume(chunk)
		lsn, length = lsn+domain.LSN(len(chunk)), length-len(chunk)
	}
	return lsn, true
}

// loadPage reads the page at lsn, and reports whether its header carries that address and the version's magic.
func (r *Reader) loadPage(lsn domain.LSN) bool {
	if r.pageLSN == lsn {
		return lsn != 0
	}
	r.pageLSN = 0
	if !r.received.readPage(lsn, &r.page) && !r.memory.readPage(lsn, &r.page) && (r.isMemoryOnly || !r.readFilePage(lsn)) {
		return false
	}
	if binary.NativeEndian.Uint16(r.page[:]) != r.log.pageMagic || domain.LSN(binary.NativeEndian.Uint64(r.page[8:])) != lsn {
		return false
	}
	r.pageLSN = lsn
	return true
}

func (r *Reader) readFilePage(lsn domain.LSN) bool {
	if segment := lsn - lsn%r.log.SegmentSize; r.file == nil || r.fileSegment != segment {
		r.Close()
		timeline := r.ancestors.FindPosition(r.timeline, segment+r.log.SegmentSize).Timeline
		file, err := os.Open(r.log.GetPath(Segment{timeline, segment}))
		if err != nil {
			r.recordError(err)
			return false
		}
		r.file, r.fileSegment = file, segment
	}
	_, err := r.file.ReadAt(r.page[:], int64(lsn-r.fileSegment))
	r.recordError(err)
	return err == nil
}

func (r *Reader) recordError(err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, io.EOF) {
		r.err = err
		r.log.recordTransientError(err)
	}
}

// skipPageHeader returns the start of the record that follows one which ends at lsn.
func (l Log) skipPageHeader(lsn domain.LSN) domain.LSN {
	if lsn%PageSize == 0 {
		return lsn + l.getPageHeaderSize(lsn)
	}
	return lsn
}

func (r *Reader) getPageFlags() uint16 { return binary.NativeEndian.Uint16(r.page[2:]) }

// getContinuationLength returns how many bytes are left of the record that the loaded page continues.
func (r *Reader) getContinuationLength() int { return int(binary.NativeEndian.Uint32(r.page[16:])) }

func (l Log) getPageHeaderSize(lsn domain.LSN) domain.LSN {
	if lsn%l.SegmentSize == 0 {
		return firstPageHeaderSize
	}
	return pageHeaderSize
}

// Close closes the open segment file. r may be nil.
func (r *Reader) Close() {
	if r != nil && r.file != nil {
		_ = r.file.Close()
		r.file = nil
	}
}

func alignLSN(lsn, alignment domain.LSN) domain.LSN {
	return (lsn + alignment - 1) / alignment * alignment
}

// ReadTail returns up to maxSize bytes that precede the padding of the switch record that was read
// last. They begin at minLSN or later.
func (r *Reader) ReadTail(record Record, minLSN, maxSize domain.LSN) ([]byte, error) {
	size := min(record.PaddingStart-max(minLSN, r.fileSegment), maxSize)
	tail := make([]byte, size)
	_, err := r.file.ReadAt(tail, int64(record.PaddingStart-size-r.fileSegment))
	return tail, err
}
