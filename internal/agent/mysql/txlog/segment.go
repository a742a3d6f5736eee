package txlog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/durable"
)

const (
	formatVersion  = 1
	segmentSuffix  = ".log"
	readBufferSize = 256 << 10
)

// segment is one file. Its first line holds a version, a checksum and the State at its start, and whole entries follow.
type segment struct {
	path       string
	start      domain.LSN
	headerSize int64
}

func (s segment) getOffset(lsn domain.LSN) int64 { return s.headerSize + int64(lsn-s.start) }

func createSegment(directory string, state State) (segment, error) {
	encoded, err := json.Marshal(state)
	if err != nil {
		return segment{}, err
	}
	header := fmt.Appendf(nil, "%d %08x %s\n", formatVersion, crc32.Checksum(encoded, checksumTable), encoded)
	created := segment{filepath.Join(directory, fmt.Sprintf("%016x%s", uint64(state.LSN), segmentSuffix)), state.LSN, int64(len(header))}
	return created, durable.WriteFile(created.path, header)
}

func readSegment(path string) (found segment, state State, err error) {
	file, err := os.Open(path)
	if err != nil {
		return found, state, err
	}
	defer file.Close()
	header, err := bufio.NewReader(file).ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return found, state, err
	}
	fields := bytes.SplitN(bytes.TrimSpace(header), []byte(" "), 3)
	if len(fields) < 3 || string(fields[1]) != fmt.Sprintf("%08x", crc32.Checksum(fields[2], checksumTable)) {
		return found, state, fmt.Errorf("the header of %s: %w", path, ErrDamaged)
	}
	if string(fields[0]) != fmt.Sprint(formatVersion) {
		return found, state, fmt.Errorf("%s has format version %s, but this build reads version %d", path, fields[0], formatVersion)
	}
	err = json.Unmarshal(fields[2], &state)
	return segment{path, state.LSN, int64(len(header))}, state.clone(), err
}

// scanEntries returns the state after the last intact entry that ends at or before limit.
func (s segment) scanEntries(limit domain.LSN) (State, error) {
	_, state, err := readSegment(s.path)
	if err != nil {
		return state, err
	}
	file, err := os.Open(s.path)
	if err != nil {
		return state, err
	}
	defer file.Close()
	scanner := Scanner{Source: bufio.NewReaderSize(io.NewSectionReader(file, s.headerSize, int64(limit-s.start)), readBufferSize), Checksum: state.Checksum}
	for current := (entry{end: state.LSN}); ; {
		record, err := scanner.ReadRecord()
		if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, ErrDamaged) {
			return state, nil
		}
		if err == nil {
			err = current.observeRecord(record)
		}
		if err != nil {
			return state, err
		}
		if record.IsLast() {
			state.addEntry(current)
			current = entry{end: state.LSN}
		}
	}
}
