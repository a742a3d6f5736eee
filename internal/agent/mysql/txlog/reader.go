package txlog

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"

	"siteshift.example/siteshift/internal/domain"
)

// findSegment returns the segment that holds the byte at lsn, and the end of its readable part.
func (l *Log) findSegment(lsn domain.LSN) (found segment, end domain.LSN, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next := sort.Search(len(l.segments), func(index int) bool { return l.segments[index].start > lsn })
	switch {
	case l.err != nil:
		return found, 0, l.err
	case next == 0:
		return found, 0, ErrPurged
	case lsn > l.state.LSN:
		return found, 0, fmt.Errorf("the transaction log ends at %s, expected %s or later", l.state.LSN, lsn)
	case next < len(l.segments):
		return l.segments[next-1], l.segments[next].start, nil
	}
	return l.segments[next-1], l.state.LSN, nil
}

// ReadChecksum returns the checksum of the log up to lsn. The result is arbitrary if no record ends there.
func (l *Log) ReadChecksum(lsn domain.LSN) (uint32, error) {
	found, _, err := l.findSegment(lsn)
	if err != nil {
		return 0, err
	}
	if lsn == found.start {
		_, state, err := readSegment(found.path)
		return state.Checksum, err
	}
	file, err := os.Open(found.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	var checksum [checksumSize]byte
	_, err = file.ReadAt(checksum[:], found.getOffset(lsn)-checksumSize)
	return binary.LittleEndian.Uint32(checksum[:]), err
}

// FindBase returns the state at the start of the last segment that isAccepted accepts, or ErrPurged.
func (l *Log) FindBase(isAccepted func(State) bool) (State, error) {
	l.mutex.Lock()
	segments := slices.Clone(l.segments)
	l.mutex.Unlock()
	for _, candidate := range slices.Backward(segments) {
		if _, state, err := readSegment(candidate.path); err != nil || isAccepted(state) {
			return state, err
		}
	}
	return State{}, ErrPurged
}

// byteReader reads the published bytes. It returns io.EOF at their current end.
type byteReader struct {
	log  *Log
	lsn  domain.LSN
	file *os.File
}

func (r *byteReader) Read(buffer []byte) (int, error) {
	found, end, err := r.log.findSegment(r.lsn)
	if err != nil {
		return 0, err
	}
	if r.lsn == end {
		return 0, io.EOF
	}
	if r.file == nil || r.file.Name() != found.path {
		_ = r.file.Close()
		if r.file, err = os.Open(found.path); err != nil {
			return 0, err
		}
	}
	size, err := r.file.ReadAt(buffer[:min(uint64(len(buffer)), uint64(end-r.lsn))], found.getOffset(r.lsn))
	r.lsn += domain.LSN(size)
	return size, err
}

// Reader returns the verified records of a log in order.
type Reader struct {
	// LSN is the end of the last record that ReadRecord has returned.
	LSN     domain.LSN
	source  byteReader
	scanner Scanner
}

// NewReader begins at lsn, where a record must end.
func (l *Log) NewReader(lsn domain.LSN) (*Reader, error) {
	checksum, err := l.ReadChecksum(lsn)
	r := &Reader{LSN: lsn, source: byteReader{log: l, lsn: lsn}}
	r.scanner = Scanner{Source: bufio.NewReaderSize(&r.source, readBufferSize/4), Checksum: checksum}
	return r, err
}

// ReadRecord needs r.LSN to be below the published end. The record is valid until the next call.
func (r *Reader) ReadRecord() (Record, error) {
	record, err := r.scanner.ReadRecord()
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = ErrDamaged
	}
	if errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("%w, at %s in %s", err, r.LSN, r.source.log.directory)
	}
	r.LSN += domain.LSN(len(record))
	return record, err
}

// Close releases the open segment.
func (r *Reader) Close() { _ = r.source.file.Close() }
