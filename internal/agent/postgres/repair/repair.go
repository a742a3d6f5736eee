package repair

import (
	"slices"

	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// MaxFailedStartCount is the number of starts after which a replica counts as damaged.
	MaxFailedStartCount = 8
	// MaxMissingWALCount is the number of refusals after which the WAL counts as removed, and not as
	// being renamed by a promotion.
	MaxMissingWALCount = 3
)

// Replica describes a replica that holds data.
type Replica struct {
	// SystemID and LogEnd are zero if they cannot be read.
	SystemID uint64
	LogEnd   domain.Position
	// TargetTimeline is the timeline that the server recovers toward.
	TargetTimeline domain.Timeline
	IsRunning      bool
	// FailedStartCount counts the starts since the server last answered.
	FailedStartCount int
	// MissingWALCount counts the streams in a row that the upstream has refused for removed WAL.
	MissingWALCount int
	// HasGap is set if further records follow a damaged one at LogEnd.
	HasGap bool
	// IsStray is set if no election has begun TargetTimeline, and HasStrayCommits if a client has written there.
	IsStray, HasStrayCommits bool
	Tablespaces              pgdata.Tablespaces
}

// Upstream describes the replica to follow.
type Upstream struct {
	SystemID    uint64
	Position    domain.Position
	History     pgdata.History
	IsRemote    bool
	Tablespaces pgdata.Tablespaces
	// IsOpening is set until a new primary's epoch marker is on a majority. MajorityLSN is how far that has got.
	IsOpening   bool
	MajorityLSN domain.LSN
}

// Action is the next step of a replica.
type Action int

// The actions from Rewind on discard data.
const (
	// Follow streams from the upstream.
	Follow Action = iota
	// RestartAndFollow makes the server forget the history of a failed promotion.
	RestartAndFollow
	// WaitForUpstream keeps a replica that is on a later timeline than its upstream.
	WaitForUpstream
	// KeepForeignData leaves the data of another database system to the operator.
	KeepForeignData
	// KeepDivergedLog leaves a log to the operator that may hold the last copy of saved writes.
	KeepDivergedLog
	// KeepStrayTimeline does so for a stray timeline.
	KeepStrayTimeline
	// KeepTablespaces keeps files that the upstream has lost.
	KeepTablespaces
	// Rewind discards the unsaved WAL after a fork.
	Rewind
	// CopyForMissingWAL replaces a replica that cannot catch up.
	CopyForMissingWAL
	// CopyForDamage replaces a replica that cannot start, unless the caller finds a cause outside its data.
	CopyForDamage
	// CopyForStrayTimeline replaces a replica that pg_rewind would misjudge, since it compares timelines by number.
	CopyForStrayTimeline
	// CopyForGap replaces a replica that may have diverged after a damaged record.
	CopyForGap
	// CopyForTablespaces replaces a replica that has lost files which the upstream has.
	CopyForTablespaces
)

// ChooseAction tests every reason to keep the data before any reason to discard it.
func ChooseAction(replica Replica, upstream Upstream) Action {
	action := findNeededAction(replica, upstream)
	if action >= Rewind && len(upstream.Tablespaces.ListLost(replica.Tablespaces)) > 0 {
		return KeepTablespaces
	}
	return action
}

func findNeededAction(replica Replica, upstream Upstream) Action {
	timeline := upstream.Position.Timeline
	isReadable := replica.LogEnd != domain.Position{}
	hasDiverged := isReadable && replica.LogEnd.Timeline != timeline && (replica.HasGap || !upstream.History.ContainsPosition(replica.LogEnd))
	targetsAncestor := slices.ContainsFunc(upstream.History, func(end domain.Position) bool { return end.Timeline == replica.TargetTimeline })
	switch {
	case replica.SystemID != 0 && replica.SystemID != upstream.SystemID:
		return KeepForeignData
	case replica.IsStray && (replica.HasStrayCommits || upstream.IsRemote):
		return KeepStrayTimeline
	case replica.IsStray:
		return CopyForStrayTimeline
	case replica.LogEnd.Timeline > timeline:
		return WaitForUpstream
	case hasDiverged && upstream.IsRemote:
		return KeepDivergedLog
	case len(replica.Tablespaces.ListLost(upstream.Tablespaces)) > 0:
		return CopyForTablespaces
	case !isReadable || replica.FailedStartCount >= MaxFailedStartCount && !replica.IsRunning:
		return CopyForDamage
	case hasDiverged && replica.HasGap:
		return CopyForGap
	case hasDiverged:
		return Rewind
	case replica.MissingWALCount >= MaxMissingWALCount:
		return CopyForMissingWAL
	case replica.TargetTimeline < timeline && !targetsAncestor:
		return RestartAndFollow
	default:
		return Follow
	}
}
