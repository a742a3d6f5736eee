package seeding

import (
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

// request opens each of the two connections.
type request struct {
	// Redo is the start of the copy's WAL. It is 0 in the first request for the files.
	Redo   domain.LSN   `json:"redo,omitempty"`
	Reason string       `json:"reason,omitempty"`
	Files  fileProgress `json:"files,omitzero"`
	// NeedsCheckpoint keeps a new copy from starting before the record that has invalidated the previous one.
	NeedsCheckpoint bool `json:"needs_checkpoint,omitempty"`
	// WAL is the end of the receiver's WAL, with the timeline of the segment file that holds it.
	WAL domain.Position `json:"wal,omitzero"`
	// IsReport is set in a request that only reports WAL as durable, and SendsReports in the others of such a receiver.
	IsReport     bool `json:"report,omitempty"`
	SendsReports bool `json:"sends_reports,omitempty"`
}

// origin is the checkpoint that a copy starts from.
type origin struct {
	Control pgdata.ControlFile `json:"control"`
	Reason  string             `json:"reason"`
	// AddsChecksums is set by the receiver, which then has enabled them in Control.
	AddsChecksums bool `json:"adds_checksums,omitempty"`
	// HasGainedChecksums is Source.HasGainedChecksums.
	HasGainedChecksums bool `json:"has_gained_checksums,omitempty"`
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
	// LacksChecksums is set for the content of a server without data checksums, which may resume the copy of one with them.
	LacksChecksums bool `json:"lacks_checksums,omitempty"`
	// LinkTarget is the location of the tablespace whose link is Path.
	LinkTarget string `json:"link_target,omitempty"`

	Origin   *origin       `json:"origin,omitempty"`
	Progress *fileProgress `json:"progress,omitempty"`
	// Error ends the connection. If IsWALRemoved is set, the copy cannot be resumed.
	Error        string `json:"error,omitempty"`
	IsWALRemoved bool   `json:"wal_removed,omitempty"`
}
