package api

import (
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/preflight"
)

// Procedures between the agents of one PostgreSQL resource.
var (
	// ReadProfile describes the called replica for the preflight checks.
	ReadProfile = NewUnary[ProfileRequest, preflight.Profile]("/siteshift.v1.Agent/ReadProfile", Agent)
	// WarmBuffers makes the called standby read blocks. It goes on if the caller disconnects.
	WarmBuffers = NewUnary[WarmRequest, Empty]("/siteshift.v1.Agent/WarmBuffers", Agent)
	// RunCheckpoint completes a checkpoint on the called replica.
	RunCheckpoint = NewUnary[CheckpointRequest, Empty]("/siteshift.v1.Agent/RunCheckpoint", Agent)
	// PrepareSession makes the called standby open a server connection for a session of its primary.
	PrepareSession = NewUnary[SessionRequest, Empty]("/siteshift.v1.Agent/PrepareSession", Agent)
	// ExchangeArchivedPosition returns the higher of the caller's position and the called replica's.
	ExchangeArchivedPosition = NewUnary[ArchivedPosition, ArchivedPosition]("/siteshift.v1.Agent/ExchangeArchivedPosition", Agent)
	// ReadSegmentChunk returns a part of a WAL segment, for a primary that must archive it and lacks it.
	ReadSegmentChunk = NewUnary[SegmentRequest, SegmentChunk]("/siteshift.v1.Agent/ReadSegmentChunk", Agent)
)

// ProfileRequest is the request of ReadProfile.
type ProfileRequest struct {
	Resource  string `json:"resource"`
	WithUsage bool   `json:"with_usage,omitempty"`
	// PrecedesHandoff makes a standby end the readers that delay its replay.
	PrecedesHandoff bool `json:"precedes_handoff,omitempty"`
}

// CheckpointRequest is the request of RunCheckpoint.
type CheckpointRequest struct {
	Resource string `json:"resource"`
}

// SessionRequest is the request of PrepareSession.
type SessionRequest struct {
	Resource string `json:"resource"`
	// PreparationID is the same for all the sessions of one handoff.
	PreparationID uint64 `json:"preparation_id"`
	// State contains the session's credential.
	State []byte `json:"state"`
	// IsDormant marks a session that has sent no request since the previous handoff.
	IsDormant bool `json:"is_dormant,omitempty"`
}

// WarmRequest is the request of WarmBuffers.
type WarmRequest struct {
	Resource  string        `json:"resource"`
	Relations []HotRelation `json:"relations"`
}

// HotRelation lists the ranges of one relation's blocks that are in the primary's buffers.
type HotRelation struct {
	Database    uint32  `json:"database"`
	Tablespace  uint32  `json:"tablespace"`
	FileNode    uint32  `json:"file_node"`
	FirstBlocks []int64 `json:"first_blocks"`
	Lengths     []int64 `json:"lengths"`
}

// ArchivedPosition states that all of a resource's WAL before Position is archived.
type ArchivedPosition struct {
	Resource string          `json:"resource"`
	Position domain.Position `json:"position"`
}

// SegmentRequest is the request of ReadSegmentChunk.
type SegmentRequest struct {
	Resource string     `json:"resource"`
	Name     string     `json:"name"`
	Offset   domain.LSN `json:"offset"`
}

// SegmentChunk has no content if the replica does not have the complete segment.
type SegmentChunk struct {
	Content []byte `json:"content,omitempty"`
}
