package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// Output is the result of one Step. Lease, Gate, Goal, Task and Tunnel describe a desired state,
// and are repeated until they change.
type Output struct {
	// Adoption must be durable before the rest is carried out.
	Adoption Adoption
	Lease    Lease
	Gate     GateGoal
	Goal     Goal
	Task     Task
	Tunnel   TunnelPolicy
	// TrackPosition asks for ReplicaState.Position to be refreshed as often as possible.
	TrackPosition bool
	// ExpectsRelease is set while the other site may hold writes for a handoff to this one.
	ExpectsRelease bool
	// PeerTails asks a frozen replica for DataState.Comparison.
	PeerTails PeerTails
	Messages  []Message
	// Transition is to be submitted to the site store and answered through ObserveTransition.
	Transition *Transition
	// StepInterval is the longest time until the next Step.
	StepInterval time.Duration
	// Phase names the phase of the running handoff, for logging.
	Phase string
	// Result ends the handoff that StartHandoff began.
	Result *HandoffResult
	// CanExit is set once a node that is leaving has drained its gate or passed on its duties.
	CanExit bool
	// CanResume allows the next run of the agent to continue Goal.Incarnation, provided that this is the
	// last Output of this run and that the server's process keeps running.
	CanResume bool
}

// Lease allows the gate to reply in Epoch until the node's monotonic clock reaches Expiry. Epoch is
// 0 unless the node is the owner's primary.
type Lease struct {
	Epoch  domain.Epoch
	Expiry time.Duration
}

// GateMode says what the gate does with new transactions.
type GateMode string

// The gate modes.
const (
	GateRedirect GateMode = "redirect"
	GateHold     GateMode = "hold"
	GateOpen     GateMode = "open"
)

// GateGoal is the desired state of the gate.
type GateGoal struct {
	Mode GateMode
	// Route is the destination of a redirect. In the other modes it names this node.
	Route domain.Route
	// DrainID, unless 0, asks for a call of ObserveDrained once no transaction is open.
	DrainID uint64
	// NoticeTimeout is how long the gate may stay open for the proxies' pinned calls before it holds. It
	// asks for a call of ObserveHolding.
	NoticeTimeout time.Duration
	// Terminate closes the sessions whose transactions are open.
	Terminate bool
	// Detach announces that the server's connections are about to end.
	Detach bool
}

// Mode is what a replica's server does.
type Mode string

// The modes.
const (
	// ModeIdle leaves the server stopped.
	ModeIdle Mode = "idle"
	// ModeStop stops the server of a closed site, and keeps its files.
	ModeStop Mode = "stop"
	// ModeSetAside stops the server, moves its files to where nothing erases them, and stores Epoch as
	// ReplicaState.SetAsideEpoch. The replica then begins a new incarnation.
	ModeSetAside Mode = "set_aside"
	// ModeFollow runs a standby that replicates from Upstream, if there is one.
	ModeFollow Mode = "follow"
	// ModeFreeze ends replication in both directions and all writes, then measures the log.
	ModeFreeze Mode = "freeze"
	// ModeAttach serves the site's standbys from a primary that was running before the adoption, and
	// never stops it. It is reached when commits wait for a majority, and a marker is on one.
	ModeAttach Mode = "attach"
	// ModeLead makes the server the primary of Epoch. It is reached when the epoch marker is on a
	// majority.
	ModeLead Mode = "lead"
	// ModeSeal ends the primary's log and measures it, while replication continues.
	ModeSeal Mode = "seal"
)

// Goal is the desired state of the server. A supervisor ignores a goal for another incarnation.
type Goal struct {
	// ID changes with every other field.
	ID          uint64
	Incarnation Incarnation
	Mode        Mode
	// Epoch is 0 in ModeFollow, so that a stream outlives a handoff.
	Epoch    domain.Epoch
	Upstream string
	// Lossless is set when the server holds every write of the previous epoch, so that a cache may
	// keep its contents.
	Lossless bool
	// MinPosition must be part of the log after a promotion. In ModeFreeze, a shorter log is first extended to it from Upstream, if possible.
	MinPosition domain.Position
}

// TunnelPolicy holds the epochs that replication connections must carry.
type TunnelPolicy struct {
	// DialEpoch is presented to the upstream.
	DialEpoch domain.Epoch
	// Accepts is set if this node is an upstream, for connections that present AcceptEpoch.
	Accepts     bool
	AcceptEpoch domain.Epoch
	// SealedPosition is Record.SealedPosition.
	SealedPosition domain.Position
	// RemotePrimary is the agent at the other end of the stream between the sites.
	RemotePrimary string
	// OwnerPrimary is the agent that writes, at either site, as far as the node knows.
	OwnerPrimary string
	// IsFinalized is set once no connection of the other site is to be served, and IsSourceSiteClosed if that holds for every resource.
	IsFinalized, IsSourceSiteClosed bool
	// Takeovers must be stored on the agent's host. No connection of the other site is served while it IsOtherSiteDeposed.
	Takeovers Takeovers
	// WaitsForBothSites is set while the owner's primary must confirm no write before two replicas of the other site have flushed it.
	WaitsForBothSites bool
	// IsDryRun is set while the other site's handoff is a dry run, which must not end a standby's readers.
	IsDryRun bool
	// IsMarkerOverdue is set while the site takes no write because its new primary waits for a standby.
	IsMarkerOverdue bool
	// IsUpstreamCatchingUp is set at a follower whose primary has not reached the owner's position since it was appointed, restarted or copied.
	IsUpstreamCatchingUp bool
	// CanRestart answers RestartRequested.
	CanRestart bool
	Rebuild    RebuildDecision
	// IsStalled is set on a standby that has not advanced for ReplayStallTimeout, although its upstream has.
	IsStalled bool
	// PeerPositions are those of the other site and of the local peers.
	PeerPositions [3]PeerPosition
}

// ReplicaState is the supervisor's report on the server.
type ReplicaState struct {
	Incarnation Incarnation
	// ReachedGoalID is the ID of the goal that the server has reached, or 0.
	ReachedGoalID uint64
	// PromotedGoalID is the ID of the last goal of ModeLead for which only the marker was missing.
	PromotedGoalID uint64
	// AbandonedGoalID is the ID of the last goal of ModeLead whose promotion has stalled.
	AbandonedGoalID uint64
	// Position is the end of the log in ModeFreeze and ModeSeal, and the replay position in ModeFollow.
	Position domain.Position
	// MajorityLSN is the highest LSN that a standby of this site has acknowledged to this server.
	MajorityLSN domain.LSN
	// CaughtUp is set once this incarnation has reached a position that its upstream sampled after
	// the incarnation began, or has been promoted.
	CaughtUp bool
	// CaughtUpLocally is set if the last upstream that the standby has caught up with is at its own site. At a
	// follower, that upstream can be any distance behind the owner.
	CaughtUpLocally bool
	// Disconnected is set in ModeFollow while the last attempt to connect to the upstream has failed.
	Disconnected bool
	// SavedRank is set in ModeFollow with domain.RankByMarker. It is a position of ModeFreeze that the replica
	// holds, and that the owner has saved.
	SavedRank domain.Position
	// Damaged is set while the replica has a damaged page.
	Damaged bool
	// DiskFull is set in ModeFollow and ModeFreeze while the replica lacks the space to take writes.
	DiskFull bool
	// MajorityPosition is the end of the log that a standby of this site has flushed. Unlike Position, it is current at each Step.
	MajorityPosition domain.Position
	// ExpectsWait is the inventory's wait_for_both_sites. IsWaiting is set if the gate has applied TunnelPolicy.WaitsForBothSites
	// before MajorityPosition was read.
	ExpectsWait, IsWaiting bool
	// SetAsideEpoch is that of the last goal of ModeSetAside that this disk has reached.
	SetAsideEpoch domain.Epoch
	// Empty is set while the replica holds no usable data.
	Empty   bool
	Restart RestartPhase
	Rebuild Rebuild
	DataState
}

// DataState qualifies the position that a replica measures in ModeFreeze.
type DataState struct {
	// SystemID identifies the database system that has written the log. It is 0 if that is unknown.
	SystemID uint64 `json:"system_id,omitempty"`
	// DiscardedPosition is set while the replica is empty because it is being rewound or copied. Every
	// saved write that it has acknowledged lies at or before that position.
	DiscardedPosition domain.Position `json:"discarded_position,omitzero"`
	// HasIntactLog is set if the replica counts as empty only because its server cannot replay its log, which ends at DiscardedPosition.
	HasIntactLog bool `json:"-"`
	// Incomplete is set if the log is intact, but a part of the other files is missing.
	Incomplete bool `json:"incomplete,omitempty"`
	// TailChecksum is that of the domain.LogTail at the position. It is 0 if that is unknown, as in release cc449ca.
	TailChecksum uint32        `json:"tail_checksum,omitempty"`
	Comparison   LogComparison `json:"comparison,omitzero"`
	// ConfigurationVersion orders the replicas of a cache, whose winner passes its users and settings to all.
	ConfigurationVersion uint64        `json:"configuration_version,omitempty"`
	MarkerHistory        MarkerHistory `json:"marker_history,omitempty"`
}
