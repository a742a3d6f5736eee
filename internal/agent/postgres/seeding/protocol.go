// Package seeding copies a running PostgreSQL 15 to 18, primary or standby, into an empty data
// directory, and resumes after any interruption. It uses no backup session. The copy is the state of a
// standby that has crashed: the control file of a checkpoint that precedes every read, files of any
// later age, all WAL since that checkpoint, and a minimum recovery point that follows every read.
// Replay repairs each page that changed, from its full-page image. Files and WAL use one connection
// each, so that WAL keeps flowing while the files are paused.
package seeding

import (
	"fmt"

	"siteshift.example/siteshift/internal/domain"
)

// request opens each of the two connections.
type request struct {
	// Redo is the start of the copy's WAL. It is 0 in the first request for the files.
	Redo   domain.LSN   `json:"redo,omitempty"`
	Reason string       `json:"reason,omitempty"`
	Files  fileProgress `json:"files,omitzero"`
	// WAL is the end of the receiver's WAL, with the timeline of the segment file that holds it.
	WAL domain.Position `json:"wal,omitzero"`
}

// origin is the checkpoint that a copy starts from.
type origin struct {
	Control     controlFile `json:"control"`
	SegmentSize domain.LSN  `json:"segment_size"`
	Reason      string      `json:"reason"`
}

// fileProgress states that the receiver has everything that sorts before Offset in Path.
type fileProgress struct {
	Path   string `json:"path,omitempty"`
	Offset int64  `json:"offset,omitempty"`
	// ByteCount is the size of those files.
	ByteCount uint64 `json:"byte_count,omitempty"`
	// Bound is a position that no change in those files lies beyond.
	Bound domain.Position `json:"bound,omitzero"`
	// IsComplete is set after the last file. Bound is then the end of a record.
	IsComplete bool `json:"complete,omitempty"`
}

// header describes a chunk. It has a Path, or one of the fields that follow LinkTarget, or nothing.
type header struct {
	// Path is relative to the data directory, or to pg_wal on the connection for the WAL.
	Path        string `json:"path,omitempty"`
	Offset      int64  `json:"offset,omitempty"`
	IsDirectory bool   `json:"directory,omitempty"`
	// LinkTarget is the location of the tablespace whose link is Path.
	LinkTarget string `json:"link_target,omitempty"`

	Origin   *origin       `json:"origin,omitempty"`
	Progress *fileProgress `json:"progress,omitempty"`
	// Error ends the connection. If IsWALRemoved is set, the copy cannot be resumed.
	Error        string `json:"error,omitempty"`
	IsWALRemoved bool   `json:"wal_removed,omitempty"`
}

const segmentNameFormat = "%08X%08X%08X"

// formatSegmentName returns the name of the file that holds position.
func formatSegmentName(position domain.Position, segmentSize domain.LSN) string {
	return fmt.Sprintf(segmentNameFormat, uint64(position.Timeline), uint64(position.LSN>>32), uint64((position.LSN&0xFFFFFFFF)/segmentSize))
}

// parseSegmentName returns the start of the segment file called name.
func parseSegmentName(name string, segmentSize domain.LSN) (start domain.Position, isSegment bool) {
	var timeline, high, low uint32
	_, err := fmt.Sscanf(name, segmentNameFormat, &timeline, &high, &low)
	start = domain.Position{Timeline: domain.Timeline(timeline), LSN: domain.LSN(high)<<32 + domain.LSN(low)*segmentSize}
	return start, err == nil && name == formatSegmentName(start, segmentSize)
}
