package pgdata

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// ControlFilePath is relative to the data directory.
const ControlFilePath = "global/pg_control"

const (
	controlFileSize = 8192
	// The checksum follows the last field, whose offset depends on the version.
	minChecksumOffset, maxChecksumOffset = 256, 508
	stateOffset                          = 16
	minRecoveryPointOffset               = 136
	minRecoveryTimelineOffset            = 144
	checksumVersionOffset                = 252
	stateShutDown                        = 1
	stateShuttingDown                    = 3
	stateInArchiveRecovery               = 5
	walLevelLogical                      = 2
	stateInProduction                    = 6
	minSegmentSize, maxSegmentSize       = 1 << 20, 1 << 30
)

var errControlChecksum = errors.New("the control file has no valid checksum")

// Limits are the primary's max_connections, max_worker_processes, max_wal_senders,
// max_prepared_transactions and max_locks_per_transaction.
type Limits [5]int32

// controlFields is the start of ControlFileData, which is the same in every supported version.
type controlFields struct {
	SystemID          uint64
	Version           uint32
	_                 uint32
	State             uint32
	_                 [12]byte
	CheckpointLSN     domain.LSN
	RedoLSN           domain.LSN
	Timeline          uint32
	_                 uint32
	HasFullPageWrites bool
	_                 [19]byte
	// NextMultixactID and NextMemberOffset follow the entries of pg_multixact at the last checkpoint.
	NextMultixactID, NextMemberOffset uint32
	// OldestTransactionID is the first whose status the last checkpoint needs.
	OldestTransactionID uint32
	_                   [32]byte
	// OldestActiveTransactionID is 0 in a shutdown checkpoint.
	OldestActiveTransactionID uint32
	_                         [12]byte
	MinRecoveryLSN            domain.LSN
	_                         [28]byte
	WALLevel                  int32
	_                         [4]byte
	Limits                    Limits
	_                         [16]byte
	BlockSize                 uint32
	FileBlockCount            uint32
	WALPageSize               uint32
	SegmentSize               uint32
	_                         [20]byte
	ChecksumVersion           uint32
}

// ControlFile is a pg_control with a valid checksum.
type ControlFile struct {
	controlFields
	// content ends with the checksum.
	content []byte
}

func parseControlFile(content []byte) (ControlFile, error) {
	for offset := minChecksumOffset; offset <= min(maxChecksumOffset, len(content)-4); offset += 4 {
		if crc32.Checksum(content[:offset], castagnoliTable) != binary.NativeEndian.Uint32(content[offset:]) {
			continue
		}
		control := ControlFile{content: content[:offset+4]}
		if _, err := binary.Decode(content, binary.NativeEndian, &control.controlFields); err != nil {
			return ControlFile{}, err
		}
		return control, control.checkFormat()
	}
	return ControlFile{}, errControlChecksum
}

func (c ControlFile) checkFormat() error {
	switch {
	case !slices.ContainsFunc(slices.Collect(maps.Values(versionFormats)), func(format versionFormat) bool { return format.controlVersion == c.Version }):
		return fmt.Errorf("%w: the control file has version %d", ErrUnsupported, c.Version)
	case c.BlockSize != PageSize || c.WALPageSize != PageSize:
		return fmt.Errorf("%w: block_size is %d and wal_block_size is %d, expected %d", ErrUnsupported, c.BlockSize, c.WALPageSize, PageSize)
	case c.SegmentSize < minSegmentSize || c.SegmentSize > maxSegmentSize:
		return fmt.Errorf("%w: wal_segment_size is %d bytes, expected 1 MiB to 1 GiB", ErrUnsupported, c.SegmentSize)
	}
	return nil
}

// ReadControlFile repeats a read that a concurrent update has torn.
func ReadControlFile(dataDirectory string) (ControlFile, error) {
	const maxAttemptCount = 10
	path := filepath.Join(dataDirectory, ControlFilePath)
	for attemptCount := 1; ; attemptCount++ {
		content, err := os.ReadFile(path)
		if err != nil {
			return ControlFile{}, err
		}
		control, err := parseControlFile(content)
		if err == nil {
			return control, nil
		}
		if !errors.Is(err, errControlChecksum) || attemptCount == maxAttemptCount {
			return ControlFile{}, fmt.Errorf("%s: %w", path, err)
		}
		time.Sleep(time.Millisecond)
	}
}

// MarshalJSON encodes the file up to and including its checksum.
func (c ControlFile) MarshalJSON() ([]byte, error) { return json.Marshal(c.content) }

// UnmarshalJSON checks the checksum and the format.
func (c *ControlFile) UnmarshalJSON(encoded []byte) (err error) {
	var content []byte
	if err := json.Unmarshal(encoded, &content); err != nil {
		return err
	}
	*c, err = parseControlFile(content)
	return err
}

// IsShutDown reports whether the server last ran as a primary and has written its shutdown checkpoint.
func (c ControlFile) IsShutDown() bool { return c.State == stateShutDown }

// IsLogical reports whether the server, or a standby's primary, has wal_level=logical.
func (c ControlFile) IsLogical() bool { return c.WALLevel == walLevelLogical }

// IsPrimary reports whether the server runs, or last ran, as a primary.
func (c ControlFile) IsPrimary() bool {
	return c.IsShutDown() || c.State == stateShuttingDown || c.State == stateInProduction
}

// BuildStandbyFile returns the control file of a server that is not consistent before end.
func (c ControlFile) BuildStandbyFile(end domain.Position) []byte {
	content := bytes.Clone(c.content[:len(c.content)-4])
	binary.NativeEndian.PutUint32(content[stateOffset:], stateInArchiveRecovery)
	binary.NativeEndian.PutUint64(content[minRecoveryPointOffset:], uint64(end.LSN))
	binary.NativeEndian.PutUint32(content[minRecoveryTimelineOffset:], uint32(end.Timeline))
	return ControlFile{content: appendChecksum(content)}.BuildFile()
}

// BuildFile returns the content of pg_control.
func (c ControlFile) BuildFile() []byte {
	return slices.Concat(c.content, make([]byte, controlFileSize-len(c.content)))
}

// HasChecksums reports whether the server writes and verifies the checksums of its pages.
func (c ControlFile) HasChecksums() bool { return c.ChecksumVersion != 0 }

// WithChecksums returns c with another result of HasChecksums.
func (c ControlFile) WithChecksums(isEnabled bool) ControlFile {
	c.ChecksumVersion = 0
	if isEnabled {
		c.ChecksumVersion = 1
	}
	content := bytes.Clone(c.content[:len(c.content)-4])
	binary.NativeEndian.PutUint32(content[checksumVersionOffset:], c.ChecksumVersion)
	c.content = appendChecksum(content)
	return c
}

func appendChecksum(content []byte) []byte {
	return binary.NativeEndian.AppendUint32(content, crc32.Checksum(content, castagnoliTable))
}

// FindShutdownPosition returns the end of the shutdown checkpoint, once the primary has written it.
// That happens well before the server exits.
func (l Log) FindShutdownPosition() (position domain.Position, found bool, err error) {
	control, err := l.readControlFile()
	if err != nil || !control.IsShutDown() {
		return position, false, err
	}
	reader := l.NewReader(domain.Timeline(control.Timeline))
	defer reader.Close()
	record, ok := reader.readRecord(control.CheckpointLSN)
	found = ok && record.resourceManager == resourceManagerXLOG && record.info == recordInfoShutdown
	return domain.Position{Timeline: reader.timeline, LSN: record.End}, found, nil
}
