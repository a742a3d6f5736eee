package supervision

import (
	"time"

	"siteshift.example/siteshift/internal/agent/liveness"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// Progress is the position of a running server.
type Progress struct {
	IsStandby bool
	// RefusesConnections is set by a standby that replicates and can be promoted, but answers no query.
	RefusesConnections bool
	// RefusalReason explains RefusesConnections.
	RefusalReason string
	// Position is a standby's replay position or a primary's flush position.
	Position domain.Position
	// PartialLSN is the end of what a standby has received, if it has replayed every complete record of that.
	PartialLSN domain.LSN
	// MajorityLSN is the highest LSN that needs no further replica of this site to be safe.
	MajorityLSN domain.LSN
	// IsSynchronized is set while the replication link is up, by a standby without domain.Capabilities.HasOrderedLog.
	IsSynchronized bool
	// SavedRank is set with domain.RankByMarker. It is a rank in an election that a standby's data shows to be saved at the owner.
	SavedRank domain.Position
	// KeyCount is the number of keys in a key-value store.
	KeyCount uint64
}

// StandbyPoll is the input of Standby.Step.
type StandbyPoll struct {
	// Progress is zero if the server has not answered.
	Progress   Progress
	HasFailed  bool
	IsDiskFull bool
	// IsUpstreamLocal is set if the upstream is at this site.
	IsUpstreamLocal bool
	// IsTracked is set while a handoff or a switchover waits for the position.
	IsTracked bool
	// IsReplaySuspended and DiskWait are needed only if NeedsDiagnosis.
	IsReplaySuspended bool
	DiskWait          liveness.Activity
}

// PollRate says when the next poll is due.
type PollRate int

// The poll rates.
const (
	PollStarting PollRate = iota
	PollTracking
	PollIdle
)

// Standby judges a server during one goal of ownership.ModeFollow. All times are readings of one monotonic clock.
type Standby struct {
	Capabilities domain.Capabilities
	GoalID       uint64

	position domain.Position
	// healthyAt is the time of the last advance of position, or of the last diagnosis without a finding.
	healthyAt time.Duration
	// diskWait has been the same since diskWaitAt.
	diskWait    liveness.Activity
	diskWaitAt  time.Duration
	wasDiskHung bool
}

// NeedsDiagnosis reports whether the replay has stood still for long. The agent itself suspends a recovery for moments, to pace it.
func (s *Standby) NeedsDiagnosis(now time.Duration, progress Progress) bool {
	return progress.IsStandby && progress.Position == s.position && now-s.healthyAt >= liveness.FrozenTimeout
}

// Step updates report. The goal counts as reached while the standby answers.
func (s *Standby) Step(now time.Duration, poll StandbyPoll, report *Report) PollRate {
	progress := poll.Progress
	isDiagnosed := s.NeedsDiagnosis(now, progress)
	// A diagnosis reads the state of each of the server's processes, which was a fifth of an idle agent's work.
	if progress.Position != s.position || isDiagnosed && !poll.IsReplaySuspended && !poll.DiskWait.IsWaitingForDisk {
		s.position, s.healthyAt = progress.Position, now
	}
	isDiskHung := isDiagnosed && s.isDiskHung(now, poll.DiskWait)
	report.ReachedGoalID, report.KeyCount, report.PartialLSN = 0, progress.KeyCount, progress.PartialLSN
	report.DiskFull, report.SavedRank = progress.IsStandby && poll.IsDiskFull, progress.SavedRank
	// Such a standby still answers, but another must take the stream from the other site.
	if isDiskHung || s.wasDiskHung {
		report.Disconnected, s.wasDiskHung = isDiskHung, isDiskHung
	}
	if poll.HasFailed || !progress.IsStandby || report.NeedsOperator {
		return PollStarting
	}
	report.ReachedGoalID, report.Position, report.MajorityLSN = s.GoalID, progress.Position, progress.MajorityLSN
	s.checkCatchUp(poll, report)
	rate := PollStarting
	if poll.IsTracked && !progress.RefusesConnections {
		rate = PollTracking
	} else if report.IsStreaming || report.StreamTarget == (domain.Position{}) {
		rate = PollIdle
	}
	// Such a standby votes, but a handoff should go to one that can prepare the sessions.
	if progress.RefusesConnections {
		report.ReachedGoalID, report.Blocker = 0, progress.RefusalReason
	}
	if isDiagnosed && poll.IsReplaySuspended {
		report.IsStreaming, report.Blocker = false, "its startup process is suspended"
	}
	if isDiskHung {
		report.ReachedGoalID, report.IsStreaming, report.Blocker = 0, false, "its replication waits for a disk that does not answer"
	}
	return rate
}

// checkCatchUp lets the replica vote once it has what its upstream had at the start of the stream.
func (s *Standby) checkCatchUp(poll StandbyPoll, report *Report) {
	hasTarget := poll.Progress.IsSynchronized || s.Capabilities.HasOrderedLog() && poll.Progress.Position.Compare(report.StreamTarget) >= 0
	if report.StreamTarget == (domain.Position{}) || !hasTarget {
		return
	}
	if !report.IsStreaming && report.Restart == ownership.RestartRunning {
		report.Restart = ""
	}
	report.CaughtUp, report.IsStreaming, report.Blocker, report.Rebuild = true, true, "", ownership.Rebuild{}
	report.CaughtUpLocally = !s.Capabilities.IsCache() && poll.IsUpstreamLocal
}

// isDiskHung times a process that waits for the disk and does no work.
func (s *Standby) isDiskHung(now time.Duration, activity liveness.Activity) bool {
	if activity != s.diskWait {
		s.diskWait, s.diskWaitAt = activity, now
	}
	return activity.IsWaitingForDisk && now-s.diskWaitAt >= liveness.FlushTimeout
}
