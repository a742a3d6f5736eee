package engine

import (
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// Inspector is an engine that checks its data when it measures the log.
type Inspector interface {
	// GetDataState returns what the last Freeze has found. With a defect, the replica promises as an empty one.
	GetDataState() (state ownership.DataState, defect error)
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
	// SignalChangeTime is the ctime of standby.signal, in Unix nanoseconds, when the agent last started or checked the standby.
	SignalChangeTime int64 `json:"signal_change_time,omitempty"`
	// ManualStartTime is the mtime, in Unix nanoseconds, of an accepted postmaster.opts without an agent's command line, or 0 if there was none.
	ManualStartTime *int64 `json:"manual_start_time,omitempty"`
	// HasStartGuard is set once the agent has enabled the start guard of the data directory.
	HasStartGuard bool `json:"has_start_guard,omitempty"`
}

// GetHighestTimeline returns the highest timeline that any field names.
func (l Lineage) GetHighestTimeline() domain.Timeline {
	return max(l.StandbyTimeline, l.Promotion.Timeline, l.ConfirmedStart.Timeline)
}
