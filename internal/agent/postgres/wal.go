package postgres

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"iter"
	"os"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// The WAL layout of PostgreSQL 15 to 18.
const (
	pageSize             = 8192
	pageHeaderSize       = 24
	firstPageHeaderSize  = 40
	recordHeaderSize     = 24
	recordChecksumOffset = 20
	recordAlignment      = 8
	pageFlagContinuation = 0x0001
	pageFlagOverwrite    = 0x0008
	resourceManagerXLOG  = 0
	recordInfoMask       = 0xF0
	recordInfoShutdown   = 0x00
	recordInfoSwitch     = 0x40
)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// walReader reads the records of one timeline from the files of pg_wal. It needs no running server,
// so a crashed, paused or lagging replica reports its position as fast as a healthy one.
type walReader struct {
	directory   string
	timeline    domain.Timeline
	segmentSize domain.LSN

	file        *os.File
	fileSegment domain.LSN
	page        [pageSize]byte
	pageLSN     domain.LSN
}

type walRecord struct {
	start, end, previous domain.LSN
	// paddingStart equals end, except in a switch record.
	paddingStart    domain.LSN
	transactionID   uint32
	resourceManager byte
	info            byte
}

func (r walRecord) isSwitch() bool {
	return r.resourceManager == resourceManagerXLOG && r.info == recordInfoSwitch
}

// findLogEnd returns the end of the last complete record on the newest timeline that has one.
func findLogEnd(directory string) (domain.Position, error) {
	segments, segmentSize, err := listSegments(directory)
	if err != nil {
		return domain.Position{}, err
	}
	for _, segment := range slices.Backward(segments) {
		history, err := readHistory(directory, segment.timeline)
		if err != nil {
			return domain.Position{}, err
		}
		reader := walReader{directory: directory, timeline: segment.timeline, segmentSize: segmentSize}
		end := reader.scanSegment(segment.start, history.getStart())
		reader.closeFile()
		// The first segment of a timeline starts with a copy of its parent's records.
		if end > history.getStart() {
			return domain.Position{Timeline: segment.timeline, LSN: end}, nil
		}
	}
	return domain.Position{}, fmt.Errorf("%s holds no valid WAL record", directory)
}

// scanSegment returns the end of the chain of records that begins in the segment at start, or 0 if
// the file is recycled or no complete record begins in it.
func (r *walReader) scanSegment(start, timelineStart domain.LSN) domain.LSN {
	if !r.loadPage(start) || start > timelineStart && domain.Timeline(binary.NativeEndian.Uint32(r.page[4:])) != r.timeline {
		return 0
	}
	continuationLength := int(binary.NativeEndian.Uint32(r.page[16:]))
	next, ok := r.readBytes(start+firstPageHeaderSize, continuationLength, func([]byte) {})
	var last walRecord
	for ok {
		var record walRecord
		record, ok = r.readRecord(alignLSN(next, recordAlignment))
		switch {
		case ok && (last.start == 0 || record.previous == last.start):
			last, next = record, record.end
		case !ok && r.pageLSN > next && r.getPageFlags()&pageFlagOverwrite != 0:
			// Crash recovery has abandoned the record, and the log goes on at this page.
			next, ok = r.pageLSN, true
		default:
			ok = false
		}
	}
	return last.end
}

// readRecords yields the complete records from start on.
func (r *walReader) readRecords(start domain.LSN) iter.Seq[walRecord] {
	return func(yield func(walRecord) bool) {
		// The page that was read last may have grown since.
		r.pageLSN = 0
		for record, ok := r.readRecord(start); ok && yield(record); {
			record, ok = r.readRecord(record.end)
		}
	}
}

// skipRecords returns the end of the last complete record that follows start, or start.
func (r *walReader) skipRecords(start domain.LSN) domain.LSN {
	for record := range r.readRecords(start) {
		start = record.end
	}
	return start
}

// readRecord returns the record at lsn, if it is complete and its checksum matches.
func (r *walReader) readRecord(lsn domain.LSN) (record walRecord, ok bool) {
	if lsn%pageSize == 0 {
		lsn += r.getPageHeaderSize(lsn)
	}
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
	record = walRecord{
		start: lsn, end: alignLSN(next, recordAlignment), previous: domain.LSN(binary.NativeEndian.Uint64(header[8:])),
		transactionID: binary.NativeEndian.Uint32(header[4:]), info: header[16] & recordInfoMask, resourceManager: header[17],
	}
	if record.paddingStart = record.end; record.isSwitch() {
		record.end = alignLSN(next, r.segmentSize)
	}
	return record, ok && checksum == binary.NativeEndian.Uint32(header[recordChecksumOffset:])
}

// readBytes passes length bytes of one record to consume, without the page headers between them,
// and returns the LSN after them.
func (r *walReader) readBytes(lsn domain.LSN, length int, consume func([]byte)) (next domain.LSN, ok bool) {
	for length > 0 {
		if !r.loadPage(lsn - lsn%pageSize) {
			return 0, false
		}
		if lsn%pageSize == 0 {
			if r.getPageFlags()&pageFlagContinuation == 0 {
				return 0, false
			}
			lsn += r.getPageHeaderSize(lsn)
		}
		chunk := r.page[lsn%pageSize:]
		chunk = chunk[:min(length, len(chunk))]
		consume(chunk)
		lsn, length = lsn+domain.LSN(len(chunk)), length-len(chunk)
	}
	return lsn, true
}

// loadPage reads the page at lsn, and reports whether its header carries that address.
func (r *walReader) loadPage(lsn domain.LSN) bool {
	if r.pageLSN == lsn {
		return true
	}
	r.pageLSN = 0
	if segment := lsn - lsn%r.segmentSize; r.file == nil || r.fileSegment != segment {
		r.closeFile()
		file, err := os.Open(filepath.Join(r.directory, segmentFile{r.timeline, segment}.formatName(r.segmentSize)))
		if err != nil {
			return false
		}
		r.file, r.fileSegment = file, segment
	}
	if _, err := r.file.ReadAt(r.page[:], int64(lsn-r.fileSegment)); err != nil || domain.LSN(binary.NativeEndian.Uint64(r.page[8:])) != lsn {
		return false
	}
	r.pageLSN = lsn
	return true
}

func (r *walReader) getPageFlags() uint16 { return binary.NativeEndian.Uint16(r.page[2:]) }

func (r *walReader) getPageHeaderSize(lsn domain.LSN) domain.LSN {
	if lsn%r.segmentSize == 0 {
		return firstPageHeaderSize
	}
	return pageHeaderSize
}

func (r *walReader) closeFile() {
	if r.file != nil {
		_ = r.file.Close()
		r.file = nil
	}
}

func alignLSN(lsn, alignment domain.LSN) domain.LSN {
	return (lsn + alignment - 1) / alignment * alignment
}
