package api

import "siteshift.example/siteshift/internal/domain"

// MemberStateRequest is the request of ReadMemberState.
type MemberStateRequest struct {
	Resource string `json:"resource"`
}

// MemberState describes a PostgreSQL for Patroni's health checks. The zero value is a server that must get no client.
type MemberState struct {
	IsPrimary bool `json:"is_primary,omitempty"`
	IsStandby bool `json:"is_standby,omitempty"`
	// IsInQuorum is set on a standby whose acknowledgements count toward a commit.
	IsInQuorum bool `json:"is_in_quorum,omitempty"`
	// LSN is a primary's saved position or a standby's replay position.
	LSN domain.LSN `json:"lsn,omitempty"`
}
