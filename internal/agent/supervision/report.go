package supervision

import (
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// Report is what is known of one incarnation of a server.
type Report struct {
	ownership.ReplicaState
	// StreamTarget is the upstream's position at the start of the current stream.
	StreamTarget domain.Position
	// CatchUpTarget is the StreamTarget of the last stream since the replica's data was replaced.
	CatchUpTarget domain.Position
	// IsStreaming is set once the current stream has reached StreamTarget.
	IsStreaming   bool
	NeedsOperator bool
	Blocker       string
	// KeyCount and PartialLSN are those of Progress.
	KeyCount   uint64
	PartialLSN domain.LSN
}

// Measurement is the end of the log of a server that has reached a goal. Only ownership.ModeFreeze has more than Position.
type Measurement struct {
	Position domain.Position
	Data     ownership.DataState
	// With a Defect, the replica promises as an empty one.
	Defect                          error
	IsEmpty, IsDiskFull, IsUnproven bool
}

// ObserveMeasurement marks goal as reached, and decides whether the replica may vote.
func (r *Report) ObserveMeasurement(capabilities domain.Capabilities, goal ownership.Goal, measurement Measurement) {
	r.ReachedGoalID, r.Position, r.Empty, r.Blocker = goal.ID, measurement.Position, measurement.IsEmpty || measurement.Defect != nil, ""
	r.DataState, r.DiskFull = measurement.Data, measurement.IsDiskFull
	if measurement.Defect != nil {
		r.Blocker = "its data counts as lost: " + measurement.Defect.Error()
	}
	// The log may hold what the replay has not reached, or not reported, when the upstream fails.
	hasReceivedTarget := capabilities.HasOrderedLog() && r.CatchUpTarget != domain.Position{} && r.Position.Compare(r.CatchUpTarget) >= 0
	isPrimary := goal.Mode == ownership.ModeLead || goal.Mode == ownership.ModeAttach
	r.CaughtUp = (!r.Empty || r.HasIntactLog) && !measurement.IsUnproven && (r.CaughtUp || hasReceivedTarget || isPrimary)
}

// ObserveStreamStart takes a stream from an upstream that was at position.
func (r *Report) ObserveStreamStart(position domain.Position) {
	r.StreamTarget, r.CatchUpTarget, r.NeedsOperator, r.Blocker = position, position, false, "catching up to "+position.String()
}

// ObserveStreamEnd takes the end of a stream, or of an attempt to open one. blocker is empty unless that has failed.
func (r *Report) ObserveStreamEnd(blocker string, needsOperator bool) {
	r.StreamTarget, r.IsStreaming, r.NeedsOperator = domain.Position{}, false, needsOperator
	if blocker != "" {
		r.Blocker = blocker
		r.Rebuild.RecordFailure()
	}
}

// ObserveRebuild precedes the loss of the replica's data to a rewind or a copy.
func (r *Report) ObserveRebuild(upstream string) {
	r.CaughtUp, r.Position, r.CatchUpTarget, r.Blocker = false, domain.Position{}, domain.Position{}, "being copied from "+upstream
	r.Rebuild = ownership.Rebuild{Phase: ownership.RebuildRunning, FailureCount: r.Rebuild.FailureCount}
}
