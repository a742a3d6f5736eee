package api

import "siteshift.example/siteshift/internal/domain"

// MemberStateRequest is the request of ReadMemberState.
type MemberStateRequest struct {
	Resource string `json:"resource"`
}

// MemberState describes a PostgreSQL for Patroni's health checks. The zero value is a server that must get no client.
type MemberState struct {
	// HasReplicationHistory is set on an unmanaged primary that has a standby, or was promoted from one.
	HasReplicationHistory bool `json:"has_replication_history,omitempty"`
	// IsUnused is set on a server with neither data nor replicas, such as the Redis that a package starts.
	IsUnused  bool `json:"unused,omitempty"`
	IsPrimary bool `json:"is_primary,omitempty"`
	IsStandby bool `json:"is_standby,omitempty"`
	// IsInQuorum is set on a standby whose acknowledgements count toward a commit.
	IsInQuorum bool `json:"is_in_quorum,omitempty"`
	// LSN is a primary's saved position or a standby's replay position.
	LSN domain.LSN `json:"lsn,omitempty"`
	// Timeline is that of an unmanaged PostgreSQL primary. LogID names the log of an unmanaged Redis, and ParentLogID the one that it followed before.
	Timeline    domain.Timeline `json:"timeline,omitempty"`
	LogID       string          `json:"log_id,omitempty"`
	ParentLogID string          `json:"parent_log_id,omitempty"`
}

// Succeeds reports whether the server was promoted from a standby of other.
func (s MemberState) Succeeds(other MemberState) bool {
	return other.Timeline > 0 && s.Timeline > other.Timeline || s.ParentLogID != "" && s.ParentLogID == other.LogID
}

// PatroniStep is a step of taking a member over from Patroni, or of handing it back. Each is idempotent.
type PatroniStep string

// The steps. An adoption runs the first two, and a detach the others.
const (
	// PatroniPause returns once the member has stored the pause of its cluster.
	PatroniPause PatroniStep = "pause"
	// PatroniStop ends the paused member's process, which leaves the server running, and deletes its state file.
	PatroniStop PatroniStep = "stop"
	// PatroniStart starts the member of a running server. On a primary it returns once that member is the leader.
	PatroniStart PatroniStep = "start"
	// PatroniResume ends the pause.
	PatroniResume PatroniStep = "resume"
)

// PatroniStepRequest is the request of RunPatroniStep.
type PatroniStepRequest struct {
	Resource string      `json:"resource"`
	Step     PatroniStep `json:"step"`
}
