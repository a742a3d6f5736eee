package api

import (
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// Procedures that agents serve.
var (
	// Handoff hands a resource from the called agent, which must be its primary, to the other site.
	// It returns within 2 minutes. A call during a running handoff waits for that handoff's result. The
	// handoff continues if the caller disconnects.
	Handoff = NewUnary[HandoffRequest, ownership.HandoffResult]("/siteshift.v1.Agent/Handoff", Control)
	// ListReplicas reports the replicas on the called agent.
	ListReplicas = NewUnary[Empty, ReplicaList]("/siteshift.v1.Agent/ListReplicas", Viewer, Control)
	// ExportRecord returns the called agent's signed record, with its open release or latest verdict.
	ExportRecord = NewUnary[ExportRecordRequest, SignedRecord]("/siteshift.v1.Agent/ExportRecord", Operator)
	// ImportRecord delivers a record that an agent of the other site exported.
	ImportRecord = NewUnary[SignedRecord, Empty]("/siteshift.v1.Agent/ImportRecord", Operator)
)

// HandoffRequest is the request of Handoff.
type HandoffRequest struct {
	Resource string                 `json:"resource"`
	Order    ownership.HandoffOrder `json:"order"`
}

// ReplicaList is the response of ListReplicas.
type ReplicaList struct {
	Replicas []ReplicaStatus `json:"replicas"`
	Link     LinkLoad        `json:"link"`
}

// ReplicaStatus describes one replica.
type ReplicaStatus struct {
	Resource   string          `json:"resource"`
	Agent      string          `json:"agent"`
	Site       domain.Site     `json:"site"`
	Management ManagementState `json:"management"`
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
	// Replication is set on the owner's primary only.
	Replication *ReplicationStatus `json:"replication,omitempty"`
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
