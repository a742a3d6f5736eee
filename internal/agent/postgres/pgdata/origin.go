package pgdata

import (
	"bytes"
	"path/filepath"
	"regexp"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

const (
	// markerPayload is the prefix and the content of the logical message that an agent writes after each promotion.
	markerPayload = "siteshift\x00marker"
	maxMarkerSize = 256
	// maxMarkerDistance limits what direct clients and held transactions may write between a promotion and its marker.
	maxMarkerDistance = 64 << 20
)

var backupLabelPattern = regexp.MustCompile(`(?s)^START WAL LOCATION: (\S+).*\nSTART TIMELINE: (\d+)`)

// HasEpochMarker reports whether the log still shows that an agent has opened timeline.
func (l Log) HasEpochMarker(timeline domain.Timeline) (bool, error) {
	reader, err := l.newHistoryReader(timeline)
	if err != nil {
		return false, err
	}
	defer reader.Close()
	fork := reader.ancestors.GetStart()
	for record := range reader.ReadRecords(fork, fork+maxMarkerDistance) {
		if reader.isMarker(record) {
			return true, nil
		}
	}
	return false, reader.err
}

// HasOnlyMarkers reports whether the timeline of end is readable from its fork to end, and commits nothing there but the agent's markers.
func (l Log) HasOnlyMarkers(end domain.Position) bool {
	reader, err := l.newHistoryReader(end.Timeline)
	if err != nil {
		return false
	}
	defer reader.Close()
	readLSN, isMarker := reader.ancestors.GetStart(), map[uint32]bool{}
	for record := range reader.readChain(readLSN) {
		if record.IsTwoPhaseRecord() || record.IsCommit() && !isMarker[record.TransactionID] {
			return false
		}
		if readLSN = record.End; reader.isMarker(record) {
			isMarker[record.TransactionID] = true
		}
	}
	return readLSN >= end.LSN
}

func (r *Reader) isMarker(record Record) bool {
	if record.resourceManager != resourceManagerMessage || record.size > maxMarkerSize {
		return false
	}
	var content []byte
	r.readBytes(record.start, int(record.size), func(chunk []byte) { content = append(content, chunk...) })
	return bytes.HasSuffix(content, []byte(markerPayload))
}

// IsUnrecoveredBackup reports whether dataDirectory is a base backup that no server has started. Its control file describes the backup's source.
func IsUnrecoveredBackup(dataDirectory string) bool {
	return files.IsPresent(filepath.Join(dataDirectory, "backup_label"))
}

// ReadRecoveredBackupStart returns the start of the base backup that dataDirectory was last recovered from, or zero.
func ReadRecoveredBackupStart(dataDirectory string) (start domain.Position, err error) {
	label, err := files.ReadIfPresent(filepath.Join(dataDirectory, "backup_label.old"))
	if fields := backupLabelPattern.FindStringSubmatch(label); fields != nil {
		start, _ = ParsePosition(fields[2] + " " + fields[1])
	}
	return start, err
}
