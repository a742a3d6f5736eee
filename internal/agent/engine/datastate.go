package engine

import (
	"context"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// Inspector is an engine that checks its data when it measures the log.
type Inspector interface {
	// GetDataState returns what the last Freeze has found. With a defect, the replica promises as an empty one.
	GetDataState() (state ownership.DataState, defect error)
}

// LogMatcher is an engine whose log can fork if its server runs without the agent.
type LogMatcher interface {
	// CompareLog follows a Freeze that has found an ownership.DataState.TailChecksum.
	CompareLog(ctx context.Context, tails ownership.PeerTails) (ownership.LogComparison, error)
}

// LogSource is an Upstream that can tell whether its log contains tail.
type LogSource interface {
	CompareLogs(ctx context.Context, tail domain.LogTail) (*api.LogComparison, error)
}

// Lineage tells a PostgreSQL data directory that the agent has produced from any other. A zero field is unknown.
type Lineage struct {
	SystemID uint64 `json:"system_id,omitempty"`
	// StandbyTimeline is a timeline that the server has had as a standby. It is 0 once the agent has promoted it.
	StandbyTimeline domain.Timeline `json:"standby_timeline,omitempty"`
	// Promotion is the timeline of the agent's last promotion, and the lowest LSN at which that may begin.
	Promotion domain.Position `json:"promotion,omitzero"`
	// ConfirmedStart is the newest timeline that the agent has begun or an upstream has supplied, with the LSN of its fork if that is known.
	ConfirmedStart domain.Position `json:"confirmed_start,omitzero"`
	// BackupStart is where the backup began that the directory had last been recovered from at Promotion, or zero if there was none.
	BackupStart *domain.Position `json:"backup_start,omitempty"`
}

// GetHighestTimeline returns the highest timeline that any field names.
func (l Lineage) GetHighestTimeline() domain.Timeline {
	return max(l.StandbyTimeline, l.Promotion.Timeline, l.ConfirmedStart.Timeline)
}
