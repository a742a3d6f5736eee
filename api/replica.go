package api

import (
	"siteshift.example/siteshift/internal/domain"
)

// ProfileRequest is the request of ReadProfile.
type ProfileRequest struct {
	Resource  string `json:"resource"`
	WithUsage bool   `json:"with_usage,omitempty"`
	// PrecedesHandoff makes a standby end the readers that delay its replay.
	PrecedesHandoff bool `json:"precedes_handoff,omitempty"`
	// PrecedesSwitchover makes a standby end optional work for which it is stopped.
	PrecedesSwitchover bool `json:"precedes_switchover,omitempty"`
	// BurstSize is the log, in bytes, that is expected right after that handoff.
	BurstSize uint64 `json:"burst_size,omitempty"`
	// CatalogPosition, if set, asks only for what the catalogs need of a host once a standby has replayed that position.
	// DatabaseOIDs selects the databases, and nil all of them. An agent of 8fd8432b returns no usage.
	CatalogPosition domain.Position `json:"catalog_position,omitzero"`
	DatabaseOIDs    []uint32        `json:"database_oids,omitempty"`
}

// CheckpointRequest is the request of RunCheckpoint.
type CheckpointRequest struct {
	Resource string `json:"resource"`
	// MinLSN is the position that a standby must have replayed first.
	MinLSN uint64 `json:"min_lsn,omitempty"`
}

// PromotionCount is the response of ReadPromotionCount.
type PromotionCount struct {
	// Count is the number of promotions since the replica's last complete checkpoint.
	Count int `json:"count"`
}

// SessionRequest is the request of PrepareSession.
type SessionRequest struct {
	Resource string `json:"resource"`
	// PreparationID is the same for all the sessions of one handoff.
	PreparationID uint64 `json:"preparation_id"`
	// State contains the session's credential.
	State []byte `json:"state"`
	// EndedIDs, in place of State, identifies sessions whose connections are no longer needed.
	EndedIDs [][]byte `json:"ended_ids,omitempty"`
	// IsUrgent exempts the work from the host's budget.
	IsUrgent bool `json:"is_urgent,omitempty"`
	// ListsPrepared, in place of State, requests SessionResult.PreparedIDs.
	ListsPrepared bool `json:"lists_prepared,omitempty"`
}

// SessionResult is the result of PrepareSession.
type SessionResult struct {
	// HasFailed concerns only this session.
	HasFailed bool `json:"has_failed,omitempty"`
	// PreparedIDs identifies the sessions that have a live connection.
	PreparedIDs [][]byte `json:"prepared_ids,omitempty"`
}

// Reservations is the request of ReserveSessions. It replaces all earlier ones.
type Reservations struct {
	Resource string `json:"resource"`
	// Epoch is that of the drained primary. Sequence orders the requests of one epoch.
	Epoch    domain.Epoch `json:"epoch"`
	Sequence int64        `json:"sequence"`
	// Sessions are those with locks or subscriptions.
	Sessions []ReservedSession `json:"sessions,omitempty"`
	// StateDigests are the SHA-256 digests of the states of sessions that have logged in.
	StateDigests [][]byte `json:"state_digests,omitempty"`
	// Slots are the connections that all sessions will need.
	Slots []SessionSlot `json:"slots,omitempty"`
	// MessageMark is set if a session listens. It is the server's position among its notifications before their capture.
	MessageMark string `json:"message_mark,omitempty"`
}

// SessionSlot is the connection of one session.
type SessionSlot struct {
	// IDDigest is the SHA-256 digest of the session's ID.
	IDDigest []byte `json:"id_digest"`
	// Key identifies the connection limits that apply to the session.
	Key []byte `json:"key"`
}

// ReservedSession is a session in Reservations.
type ReservedSession struct {
	// State contains the session's credential.
	State []byte `json:"state"`
	// ClaimDigest is the SHA-256 digest of the state that the session's proxy holds, which may be older.
	ClaimDigest []byte `json:"claim_digest"`
	// AwaitsSuccessor is set if that proxy has stopped. A successor claims the session at once, and may not exist.
	AwaitsSuccessor bool `json:"awaits_successor,omitempty"`
}

// WarmRequest is the request of WarmBuffers.
type WarmRequest struct {
	Resource  string        `json:"resource"`
	Relations []HotRelation `json:"relations"`
	// IsUrgent exempts the reads from the host's budget.
	IsUrgent bool `json:"is_urgent,omitempty"`
}

// WarmResponse is the response of WarmBuffers.
type WarmResponse struct {
	// ServerPID changes when the server restarts, and so loses its buffers.
	ServerPID int `json:"server_pid,omitempty"`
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
	// AdoptedTimeline is the last timeline whose history file the archive had at the adoption.
	AdoptedTimeline domain.Timeline `json:"adopted_timeline,omitempty"`
	// UnconfirmedFiles precede Position, but the archive has rejected them and may lack them.
	UnconfirmedFiles []string `json:"unconfirmed_files,omitempty"`
}

// SegmentRequest is the request of ReadSegmentChunk.
type SegmentRequest struct {
	Resource string     `json:"resource"`
	Name     string     `json:"name"`
	Offset   domain.LSN `json:"offset"`
	// AllowsIncomplete asks for the file as it is, even if the log ends in it.
	AllowsIncomplete bool `json:"allows_incomplete,omitempty"`
}

// SegmentChunk has no content if the replica does not have the complete segment.
type SegmentChunk struct {
	Content []byte `json:"content,omitempty"`
}
