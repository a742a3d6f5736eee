package postgres

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"

	"siteshift.example/siteshift/internal/domain"
)

const controlStateShutDown = 1

// controlFile is the start of global/pg_control, which is the same in PostgreSQL 15 to 18.
type controlFile struct {
	SystemID      uint64
	_             [2]uint32
	State         uint32
	_             [3]uint32
	CheckpointLSN domain.LSN
	_             uint64
	Timeline      uint32
	_             [128]byte
	Limits        serverLimits
}

func readControlFile(dataDirectory string) (control controlFile, err error) {
	path := filepath.Join(dataDirectory, "global", "pg_control")
	content, err := os.ReadFile(path)
	if err != nil {
		return control, err
	}
	if _, err := binary.Decode(content, binary.NativeEndian, &control); err != nil {
		return control, fmt.Errorf("%s: %w", path, err)
	}
	return control, nil
}

// findShutdownPosition returns the end of the shutdown checkpoint, once the primary has written it.
// That happens well before the server exits. The record's checksum guards against a torn read of
// the control file.
func findShutdownPosition(dataDirectory string) (position domain.Position, found bool, err error) {
	control, err := readControlFile(dataDirectory)
	if err != nil || control.State != controlStateShutDown {
		return position, false, err
	}
	reader := walReader{directory: filepath.Join(dataDirectory, "pg_wal"), timeline: domain.Timeline(control.Timeline)}
	if _, reader.segmentSize, err = listSegments(reader.directory); err != nil || reader.segmentSize == 0 {
		return position, false, err
	}
	defer reader.closeFile()
	record, ok := reader.readRecord(control.CheckpointLSN)
	found = ok && record.resourceManager == resourceManagerXLOG && record.info == recordInfoShutdown
	return domain.Position{Timeline: reader.timeline, LSN: record.end}, found, nil
}
