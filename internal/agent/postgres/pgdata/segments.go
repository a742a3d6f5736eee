package pgdata

import (
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	segmentFileNameLength = 24
	// temporarySegmentName has the prefix of the files that PostgreSQL removes after a crash.
	temporarySegmentName = "xlogtemp.siteshift"
	spareSegmentPrefix   = "xlogtemp.siteshift-spare"
)

// Segment identifies a WAL segment file.
type Segment struct {
	Timeline domain.Timeline
	Start    domain.LSN
}

// ParseSegmentName is the inverse of FormatName.
func ParseSegmentName(name string, segmentSize domain.LSN) (segment Segment, isSegment bool) {
	fields, err := hex.DecodeString(name)
	if err != nil || len(name) != segmentFileNameLength {
		return segment, false
	}
	high, low := domain.LSN(binary.BigEndian.Uint32(fields[4:])), domain.LSN(binary.BigEndian.Uint32(fields[8:]))
	return Segment{domain.Timeline(binary.BigEndian.Uint32(fields)), high<<32 + low*segmentSize}, true
}

// GetPosition returns the position of the segment's first byte.
func (s Segment) GetPosition() domain.Position {
	return domain.Position{Timeline: s.Timeline, LSN: s.Start}
}

// FormatName returns the name of the segment's file.
func (s Segment) FormatName(segmentSize domain.LSN) string {
	return fmt.Sprintf("%08X%08X%08X", uint64(s.Timeline), uint64(s.Start>>32), uint64((s.Start&0xFFFFFFFF)/segmentSize))
}

// EndsBefore reports whether the segment holds nothing at or after position.
func (s Segment) EndsBefore(position domain.Position, segmentSize domain.LSN) bool {
	return s.Timeline < position.Timeline || s.Start+segmentSize <= position.LSN
}

// GetPath returns the path of the file of segment.
func (l Log) GetPath(segment Segment) string {
	return filepath.Join(l.Directory, segment.FormatName(l.SegmentSize))
}

// ListSegments returns the segment files, recycled ones included, in ascending order.
func (l Log) ListSegments() (segments []Segment, err error) {
	entries, err := os.ReadDir(l.Directory)
	for _, entry := range entries {
		if segment, isSegment := ParseSegmentName(entry.Name(), l.SegmentSize); isSegment {
			segments = append(segments, segment)
		}
	}
	return segments, err
}

// ReadSegmentSystemID returns the identifier of the server that has written the segment at path, or 0 for any other
// file, and for a damaged one. It returns only a transient error.
func ReadSegmentSystemID(path string) (uint64, error) {
	if _, isSegment := ParseSegmentName(filepath.Base(path), minSegmentSize); !isSegment {
		return 0, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, SelectTransient(err)
	}
	defer file.Close()
	var header [firstPageHeaderSize]byte
	size, _ := io.ReadFull(file, header[:])
	return ParseSegmentSystemID(header[:size]), nil
}

// ParseSegmentSystemID is ReadSegmentSystemID for the first bytes of a file.
func ParseSegmentSystemID(header []byte) uint64 {
	// The header ends with the page size, which a damaged one lacks.
	if len(header) < firstPageHeaderSize || binary.NativeEndian.Uint32(header[firstPageHeaderSize-4:]) != PageSize {
		return 0
	}
	return binary.NativeEndian.Uint64(header[pageHeaderSize:])
}

// HasSegment reports whether the file of segment exists, and begins with that segment's first page or cannot be read.
func (l Log) HasSegment(segment Segment) bool { return l.isInUse(segment) }

// ReadSegmentChunk returns the next bytes at offset of the segment called name, or none if the log does not have the complete segment.
func (l Log) ReadSegmentChunk(name string, offset domain.LSN) ([]byte, error) {
	segments, err := l.ListSegments()
	segment, isSegment := ParseSegmentName(name, l.SegmentSize)
	if err != nil || !isSegment || !slices.Contains(segments, segment) {
		return nil, err
	}
	// The file may be recycled or partly received, unless the log goes on past it.
	if offset == 0 {
		end, findError := l.FindEnd()
		ancestors, err := ReadHistory(l.Directory, end.Timeline)
		segmentEnd := domain.Position{Timeline: segment.Timeline, LSN: segment.Start + l.SegmentSize}
		if err := errors.Join(findError, err); err != nil || !append(ancestors, end).ContainsPosition(segmentEnd) {
			return nil, err
		}
	}
	return l.ReadFileChunk(segment, offset)
}

// ReadFileChunk is ReadSegmentChunk for a segment that may be incomplete.
func (l Log) ReadFileChunk(segment Segment, offset domain.LSN) ([]byte, error) {
	reader := l.NewReader(segment.Timeline)
	defer reader.Close()
	if !reader.loadPage(segment.Start) {
		return nil, SelectTransient(reader.err)
	}
	chunk := make([]byte, minSegmentSize)
	// PostgreSQL renames a segment before it overwrites it.
	if _, err := reader.file.ReadAt(chunk, int64(offset)); err != nil || !files.IsPresent(reader.file.Name()) {
		return nil, err
	}
	return chunk, nil
}
