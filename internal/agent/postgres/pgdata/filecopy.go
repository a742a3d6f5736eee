package pgdata

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"os"

	"siteshift.example/siteshift/internal/domain"
)

// The layout of XLOG_DBASE_CREATE_FILE_COPY: a record header, a short data header and four OIDs.
const (
	resourceManagerDatabase = 4
	recordInfoFileCopy      = 0x00
	fileCopyRecordSize      = recordHeaderSize + 2 + 4*4
	// recordInfoDropDatabase marks XLOG_DBASE_DROP, which holds a database's OID, a count, and that many OIDs of tablespaces.
	recordInfoDropDatabase = 0x20
)

// databaseDirectory holds the OIDs that name the directory of a database in a tablespace.
type databaseDirectory struct{ database, tablespace uint32 }

// readWords returns the main data of a record that has no other part, or nothing.
func (r *Reader) readWords(record Record) (words []uint32) {
	var data []byte
	_, ok := r.readBytes(record.start, int(record.size), func(chunk []byte) { data = append(data, chunk...) })
	if !ok || len(data) <= recordHeaderSize || mainDataHeaderSizes[data[recordHeaderSize]] == 0 {
		return nil
	}
	for offset := recordHeaderSize + mainDataHeaderSizes[data[recordHeaderSize]]; offset+4 <= len(data); offset += 4 {
		words = append(words, binary.NativeEndian.Uint32(data[offset:]))
	}
	return words
}

// readCopiedDirectory returns the target of a record with recordInfoFileCopy, or zero.
func (r *Reader) readCopiedDirectory(record Record) databaseDirectory {
	if words := r.readWords(record); len(words) >= 2 {
		return databaseDirectory{words[0], words[1]}
	}
	return databaseDirectory{}
}

// readDroppedDirectories takes a record with recordInfoDropDatabase.
func (r *Reader) readDroppedDirectories(record Record) (directories []databaseDirectory) {
	words := r.readWords(record)
	for _, tablespace := range words[min(2, len(words)):] {
		directories = append(directories, databaseDirectory{words[0], tablespace})
	}
	return directories
}

// HasDatabaseFileCopy reports whether the log between start and end has a record of CREATE DATABASE with STRATEGY FILE_COPY, or of
// ALTER DATABASE SET TABLESPACE. It tests every aligned position for the record's size and checksum, so neither a fork nor an
// abandoned record ends the search. The directory must hold no segment outside the history of end. pace precedes each read.
func (l Log) HasDatabaseFileCopy(start, end domain.LSN, pace func(byteCount int) error) (bool, error) {
	segments, err := l.ListSegments()
	if err != nil {
		return false, err
	}
	// The file of the newest timeline that begins in a segment holds the whole segment.
	timelines := map[domain.LSN]domain.Timeline{}
	for _, segment := range segments {
		timelines[segment.Start] = segment.Timeline
	}
	chunk := make([]byte, minSegmentSize)
	var records []byte
	for chunkStart := start - start%minSegmentSize; chunkStart < end; chunkStart += minSegmentSize {
		segmentStart := chunkStart - chunkStart%l.SegmentSize
		file, err := os.Open(l.GetPath(Segment{timelines[segmentStart], segmentStart}))
		if err != nil {
			return false, err
		}
		if err = pace(len(chunk)); err == nil {
			_, err = file.ReadAt(chunk, int64(chunkStart-segmentStart))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return false, err
		}
		for page := chunkStart; page < chunkStart+minSegmentSize; page += PageSize {
			if first, last := max(start, page+l.getPageHeaderSize(page)), min(end, page+PageSize); first < last {
				records = append(records, chunk[first-chunkStart:last-chunkStart]...)
			}
		}
		rest := records
		for ; len(rest) >= fileCopyRecordSize; rest = rest[RecordAlignment:] {
			if isFileCopyRecord(rest[:fileCopyRecordSize]) {
				return true, nil
			}
		}
		records = append(records[:0], rest...)
	}
	return false, nil
}

func isFileCopyRecord(record []byte) bool {
	if binary.NativeEndian.Uint32(record) != fileCopyRecordSize || record[16]&recordInfoMask != recordInfoFileCopy || record[17] != resourceManagerDatabase {
		return false
	}
	checksum := crc32.Update(crc32.Checksum(record[recordHeaderSize:], castagnoliTable), castagnoliTable, record[:recordChecksumOffset])
	return checksum == binary.NativeEndian.Uint32(record[recordChecksumOffset:])
}
