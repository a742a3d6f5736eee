package api

import (
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// HandoffRequest is the request of Handoff.
type HandoffRequest struct {
	Resource string                 `json:"resource"`
	Order    ownership.HandoffOrder `json:"order"`
}

// ReplicaList is the response of ListReplicas.
type ReplicaList struct {
	// CanTakeOver is set by every release after cc449ca.
	CanTakeOver bool            `json:"can_take_over,omitempty"`
	Replicas    []ReplicaStatus `json:"replicas"`
	Link        LinkLoad        `json:"link"`
}

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Resource   string          `json:"resource"`
	Agent      string          `json:"agent"`
	Site       domain.Site     `json:"site"`
	Management ManagementState `json:"management"`
	// UnmanagedPrimary is the agent of the writable server, on a replica in ManagementAdopting or ManagementDetached.
	UnmanagedPrimary string `json:"unmanaged_primary,omitempty"`
	// IsStoreUnreachable is set while the agent hears no control node of its site, and so can take no part in a handoff.
	IsStoreUnreachable bool `json:"store_unreachable,omitempty"`
	// SlowHost is set while the agent's host is clearly slower than a peer's.
	SlowHost *SlowHost `json:"slow_host,omitempty"`
	// HasBlockingClient is set while a DirectClient blocks a handoff from this replica.
	HasBlockingClient bool `json:"blocking_client,omitempty"`
	// IsDiskFull is set while a disk of the server is read-only, or has almost no space or inodes left.
	IsDiskFull bool `json:"disk_full,omitempty"`
	// IsFinalized is set on a detached replica that was managed after a finalize.
	IsFinalized bool `json:"finalized,omitempty"`
	// IsReadReplica is set on a replica that neither votes nor becomes a primary.
	IsReadReplica bool `json:"read_replica,omitempty"`
	// PID is the server's process id, or 0 if it is not running.
	PID int `json:"pid"`
	// Writable is set on the one replica whose gate is open.
	Writable bool `json:"writable"`
	// Healthy is set on a writable replica, and on one that has caught up and is streaming.
	Healthy  bool            `json:"healthy"`
	Position domain.Position `json:"position"`
	// KeyCount is the number of keys in a Redis, at most about 0.5 s ago.
	KeyCount uint64 `json:"key_count,omitempty"`
	// Blocker says what the replica is waiting for.
	Blocker string `json:"blocker,omitempty"`
	// Copies are those that the replica sends.
	Copies []CopyStatus `json:"copies,omitempty"`
	// Findings holds the latest preflight results of the owner's primary.
	Findings []domain.Finding `json:"findings,omitempty"`
	// AwaitsPreflight is set on a writable PostgreSQL that has no such results yet.
	AwaitsPreflight bool `json:"awaits_preflight,omitempty"`
	// Replication is set on the owner's primary only.
	Replication *ReplicationStatus `json:"replication,omitempty"`
	// Load is set on the writable replica only.
	Load    *ResourceLoad `json:"load,omitempty"`
	Arrival *Arrival      `json:"arrival,omitempty"`
	// WALRetention is set on a running PostgreSQL that votes.
	WALRetention *WALRetention `json:"wal_retention,omitempty"`
}

// ExportRecordRequest is the request of ExportRecord.
type ExportRecordRequest struct {
	Resource string `json:"resource"`
}

// SignedRecord is a site's record of a resource in the form of a status datagram.
type SignedRecord struct {
	Resource string      `json:"resource"`
	Site     domain.Site `json:"site"`
	Datagram []byte      `json:"datagram"`
}
