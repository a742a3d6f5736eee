package seeding

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"time"

	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/domain"
)

// The layout of ControlFileData in PostgreSQL 15 to 18.
const (
	controlPath                          = "global/pg_control"
	controlFileSize                      = 8192
	minControlVersion, maxControlVersion = 1300, 1800
	versionOffset                        = 8
	stateOffset                          = 16
	redoOffset                           = 40
	fullPageWritesOffset                 = 56
	minRecoveryPointOffset               = 136
	minRecoveryTimelineOffset            = 144
	// The checksum follows the last field, whose offset depends on the version.
	minChecksumOffset, maxChecksumOffset = 256, 508
	stateInArchiveRecovery               = 5
)

var (
	castagnoliTable    = crc32.MakeTable(crc32.Castagnoli)
	errControlChecksum = errors.New("the control file has no valid checksum")
)

// controlFile is the content of global/pg_control, up to and including its checksum.
type controlFile []byte

func parseControlFile(content []byte) (controlFile, error) {
	for offset := minChecksumOffset; offset <= min(maxChecksumOffset, len(content)-4); offset += 4 {
		if crc32.Checksum(content[:offset], castagnoliTable) != binary.NativeEndian.Uint32(content[offset:]) {
			continue
		}
		if version := binary.NativeEndian.Uint32(content[versionOffset:]); version < minControlVersion || version > maxControlVersion {
			return nil, fmt.Errorf("the control file has version %d, expected %d to %d (PostgreSQL 15 to 18)", version, minControlVersion, maxControlVersion)
		}
		return content[:offset+4], nil
	}
	return nil, errControlChecksum
}

// readControlFile repeats a read that a concurrent update has torn.
func readControlFile(ctx context.Context, dataDirectory string) (controlFile, error) {
	const maxAttemptCount = 10
	for attemptCount := 1; ; attemptCount++ {
		content, err := os.ReadFile(filepath.Join(dataDirectory, controlPath))
		if err != nil {
			return nil, err
		}
		control, err := parseControlFile(content)
		if !errors.Is(err, errControlChecksum) || attemptCount == maxAttemptCount || clock.Sleep(ctx, time.Millisecond) != nil {
			return control, err
		}
	}
}

func (c controlFile) getSystemID() uint64 { return binary.NativeEndian.Uint64(c) }

func (c controlFile) getRedo() domain.LSN {
	return domain.LSN(binary.NativeEndian.Uint64(c[redoOffset:]))
}

func (c controlFile) hasFullPageWrites() bool { return c[fullPageWritesOffset] != 0 }

func (c controlFile) getMinRecoveryPoint() domain.LSN {
	return domain.LSN(binary.NativeEndian.Uint64(c[minRecoveryPointOffset:]))
}

// buildStandbyFile returns the control file of a server that is not consistent before end.
func (c controlFile) buildStandbyFile(end domain.Position) []byte {
	content := bytes.Clone(c[:len(c)-4])
	binary.NativeEndian.PutUint32(content[stateOffset:], stateInArchiveRecovery)
	binary.NativeEndian.PutUint64(content[minRecoveryPointOffset:], uint64(end.LSN))
	binary.NativeEndian.PutUint32(content[minRecoveryTimelineOffset:], uint32(end.Timeline))
	content = binary.NativeEndian.AppendUint32(content, crc32.Checksum(content, castagnoliTable))
	return append(content, make([]byte, controlFileSize-len(content))...)
}
