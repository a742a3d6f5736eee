package ownership

import (
	"math/rand/v2"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// TickInterval is the resolution of the timers during an election or a handoff.
	TickInterval       = 20 * time.Millisecond
	steadyTickInterval = 100 * time.Millisecond

	transitionRetryDelay = 20 * time.Millisecond
)

// Config identifies a node and its peers, which are the agents with a replica of the same resource.
type Config struct {
	domain.Capabilities
	Agent            string
	Site, RemoteSite domain.Site
	// IsSourceSite breaks the tie when neither site has a record or any data.
	IsSourceSite bool
	// IsFinalized and IsFinalizedAlone are set if an earlier run of the agent has seen these marks of the record. A site that
	// loses its store then recovers without the other site.
	IsFinalized, IsFinalizedAlone bool
	// Takeovers is the last TunnelPolicy.Takeovers of an earlier run. It has the same purpose.
	Takeovers Takeovers
	// GetDurableRank, if set, returns the part of a promised position that a restart of the server keeps.
	GetDurableRank func(domain.Position) domain.Position
	// IsReadReplica marks a replica that is no peer of the others. Its LocalPeers are all voters of its site.
	IsReadReplica bool
	// NoticeTimeout limits GateGoal.NoticeTimeout.
	NoticeTimeout time.Duration
	// LocalPeers are the other agents of this site, and RemotePeers the agents of the other site.
	LocalPeers, RemotePeers []string
	// FirstAgent is the first primary of a site that starts as the follower, if it is heard then.
	FirstAgent string
	// Seed must differ between runs of an agent. It yields attempt IDs and jitter.
	Seed uint64
	// StartTime is the wall clock at the agent's start. It only orders reconstructed records.
	StartTime time.Time
	// Adoption is the last Output.Adoption of the previous run, or else the operator's order.
	Adoption Adoption
}

type receivedStatus struct {
	Status
	receivedAt time.Duration
}

// storeState tracks the calls to the site store, of which one is in flight at most. Every answer is
// a linearizable read, and satisfies the reads that were requested before its call was submitted.
type storeState struct {
	isCallInFlight, isChangeInFlight bool
	// basisVersion is the record's version when the call began. A watch may show the change before the answer does.
	basisVersion                                  uint64
	nextCallAt                                    time.Duration
	requestedReads, submittedReads, answeredReads uint64
}

// requestRead returns a ticket for hasRead.
func (s *storeState) requestRead() uint64 {
	s.requestedReads++
	return s.requestedReads
}

func (s *storeState) hasRead(ticket uint64) bool { return s.answeredReads >= ticket }

// Node is the state machine of one replica. Times are readings of one monotonic clock. A Node is
// not safe for concurrent use.
type Node struct {
	config Config
	random *rand.Rand
	now    time.Duration

	// record is zero until a verified record has been read from the store in this run. The store thus
	// keeps the node's promises across restarts, and no local file has to.
	record       Record
	remoteRecord Record
	remoteLog    RemoteLog
	// unverified is the store's record while that is new or restored.
	unverified Record
	recovery   recoveryState
	adoption   Adoption
	// takeovers is ahead of record.Takeovers until the site store has recorded the other site's takeover.
	takeovers Takeovers
	arrival   arrivalState

	store              storeState
	replica            ReplicaState
	goal               Goal
	peers              map[string]receivedStatus
	lease              leaseState
	gossip             gossipState
	armedAt            time.Duration
	lastArmedAttemptID uint64
	handoff            *handoff
	result             *HandoffResult
	leaving            bool
	leavingAt          time.Duration
	drain              drain
	switchover         switchover
	placement          placementState
	promotions         promotionState
	rebuild            rebuildState
	stall              stallState
	interruption       interruptionState
	// upstreamCheckedAt is the last time that nothing spoke against the connection of the follower's primary.
	upstreamCheckedAt time.Duration
	// markerCheckedAt is the last time that the owner's primary was not known to wait for a standby.
	markerCheckedAt time.Duration
	// restartCheckedAt is the last time that the replica requested no restart.
	restartCheckedAt time.Duration
}

// NewNode returns the node of a replica whose agent starts at now.
func NewNode(config Config, now time.Duration) *Node {
	return &Node{
		config: config, adoption: config.Adoption, takeovers: config.Takeovers,
		random: rand.New(rand.NewPCG(config.Seed, 0)),
		now:    now,
		store:  storeState{requestedReads: 1},
		peers:  map[string]receivedStatus{},

		placement: placementState{disconnectedAt: map[string]time.Duration{}},
		// A resumed incarnation must continue above the sequence numbers of the previous run.
		gossip: gossipState{sequence: uint64(now.Microseconds())},
		// The previous run of the agent may have granted a lease just before it ended.
		lease: leaseState{grantExpiry: now + LeaseDuration, inheritedExpiry: now + LeaseDuration},
	}
}

// ObserveReplica passes the supervisor's latest report.
func (n *Node) ObserveReplica(state ReplicaState) { n.replica = state }

// ObserveRecord passes a record from a watch of the site store, which may lag.
func (n *Node) ObserveRecord(now time.Duration, record Record) {
	n.now = now
	if !record.isVerified() || n.unverified != (Record{}) {
		n.store.requestRead()
	}
	n.mergeRecord(record)
}

// ObserveTransition passes the store's answer to Output.Transition, accepted or not. The record is
// zero if the call failed.
func (n *Node) ObserveTransition(now time.Duration, record Record) {
	n.now, n.store.isCallInFlight = now, false
	if record == (Record{}) || record.Version <= n.store.basisVersion && n.store.isChangeInFlight || !record.isVerified() {
		n.store.nextCallAt = now + transitionRetryDelay
	}
	if record == (Record{}) {
		return
	}
	n.store.answeredReads = n.store.submittedReads
	if !record.isVerified() {
		n.beginRecovery(record)
		return
	}
	n.unverified = Record{}
	if record.Version > n.record.Version {
		n.adoptRecord(record)
	}
}

// ObserveStatus passes a message from a peer.
func (n *Node) ObserveStatus(now time.Duration, status Status) {
	n.now = now
	isLocal := slices.Contains(n.config.LocalPeers, status.Agent)
	if !isLocal && !slices.Contains(n.config.RemotePeers, status.Agent) {
		return
	}
	if last, found := n.peers[status.Agent]; found && last.Incarnation == status.Incarnation && last.Sequence >= status.Sequence {
		return
	}
	n.peers[status.Agent] = receivedStatus{Status: status, receivedAt: now}
	if isLocal {
		n.mergeRecord(status.Record)
		n.updateLease(status)
	} else if status.Record.Version > n.remoteRecord.Version {
		n.remoteRecord = status.Record
	}
	if !isLocal {
		n.observeRemoteLog(status)
	}
	n.observeRecovery(status, isLocal)
}

// mergeRecord adopts a newer record that did not come from a linearizable read.
func (n *Node) mergeRecord(record Record) {
	if n.record.isVerified() && record.isVerified() && record.Version > n.record.Version {
		n.adoptRecord(record)
	}
}

func (n *Node) adoptRecord(record Record) {
	if !record.hasSamePrimary(n.record) {
		n.endSuspicion(record)
		n.lease.expiry, n.lease.primarySeenAt, n.upstreamCheckedAt = 0, n.now, n.now
		n.lease.restartDeadline, n.lease.primaryLeasedAt = 0, n.now
		n.updateElectionBackoff(record)
	}
	if record.Reservation != n.record.Reservation {
		n.armedAt = n.now
	}
	if record.Decision != n.record.Decision || record.Role != n.record.Role {
		n.gossip.urgentUntil = n.now + decisionRepeatDuration
	}
	n.record = record
}

// Step advances the node to now and returns what the caller must do.
func (n *Node) Step(now time.Duration) Output {
	n.now = now
	n.mergeTakeovers()
	if n.config.IsReadReplica {
		return n.stepReadReplica()
	}
	n.discountOwnDelay()
	n.advanceAdoption()
	n.advanceHandoff()
	n.advanceSwitchover()
	n.advanceDrain()
	n.checkStall()
	n.checkUpstreamConnection()
	n.checkMarker()
	n.checkRestartRequest()
	n.sampleWriteRate()
	n.updateGoal()
	n.trackFormerPrimary()
	n.trackArrival()
	n.trackInterruption()
	output := Output{
		Adoption:       n.adoption,
		Gate:           n.chooseGateGoal(),
		Goal:           n.goal,
		Tunnel:         n.chooseTunnelPolicy(),
		TrackPosition:  n.needsCurrentPosition() || n.isPrimaryLeaving(),
		ExpectsRelease: n.expectsRelease(),
		PeerTails:      n.choosePeerTails(),
		Result:         n.result,
		CanExit:        n.canExit(),
		CanResume:      n.canResume(),
	}
	n.result = nil
	if n.isOwnerPrimary() {
		output.Lease = Lease{Epoch: n.record.Epoch, Expiry: n.lease.expiry}
		if n.isOpeningEarly() {
			output.Lease.Expiry = 0
		}
	}
	if n.handoff != nil {
		output.Task, output.Phase = n.handoff.task, string(n.handoff.phase)
	}
	if !n.store.isCallInFlight && now >= n.store.nextCallAt {
		output.Transition = n.chooseTransition()
		n.store.isCallInFlight, n.store.submittedReads = output.Transition != nil, n.store.requestedReads
		n.store.basisVersion = n.record.Version
		n.store.isChangeInFlight = output.Transition != nil && output.Transition.Kind != Read
	}
	output.Messages, output.StepInterval = n.collectMessages(), steadyTickInterval
	if n.isRemoteWaiting() || n.record.Primary == "" || n.isLeavingOrSwitchingOver() || now < n.store.nextCallAt {
		output.StepInterval = TickInterval
	}
	return output
}

// GetStatus returns the node's current status, as it would be sent.
func (n *Node) GetStatus() Status {
	n.gossip.sequence++
	status := Status{
		Agent: n.config.Agent, Sequence: n.gossip.sequence, SentAt: n.now, Position: n.replica.Position,
		Grant: n.lease.grant, SavedRank: n.replica.SavedRank, Announcement: n.buildAnnouncement(),
		HostLoad: n.placement.host.Load, HostCapacity: n.placement.host.Capacity,
	}
	if n.record.Primary == n.config.Agent {
		status.MajorityPosition, status.IsWaiting = n.replica.MajorityPosition, n.replica.IsWaiting && n.record.WaitsForBothSites
		status.ExpectsWait, status.GrantReceivedAt = n.replica.ExpectsWait, n.lease.grantReceivedAt
		status.PreviousSentAt = n.gossip.local.sentAt
	}
	if n.config.HasOrderedLog() && n.record.Primary == n.config.Agent {
		status.SitePosition = n.findSitePosition()
	}
	if request := n.findRemoteRequest(); request != (HandoffRequest{}) {
		status.Obstacle = n.describeSaveBlocker(request.Position)
		if n.config.ReplaysLate {
			status.StandbyLSN = n.getStandbyPosition().LSN
		}
	}
	return status
}

func (n *Node) chooseTransition() *Transition {
	var transition *Transition
	switch {
	case n.unverified != Record{}:
		if record, blocker := n.reconstructRecord(); blocker == "" {
			return &Transition{Kind: Verify, Basis: record}
		}
	case !n.record.isVerified():
	case n.record.Detached && n.handoff == nil:
	case n.takeovers.Lost != n.record.Takeovers.Lost:
		transition = &Transition{Kind: AcceptTakeover, Takeover: n.takeovers.Lost}
	case n.record.Role == RoleReleased:
		if decision, decided := n.remoteRecord.findDecision(n.record.Release); decided {
			transition = &Transition{Kind: ApplyReleaseDecision, Decision: decision}
		}
	case n.isClosed():
		if !n.record.Closed {
			transition = &Transition{Kind: Close}
		}
	case n.isDeposed():
	case n.record.Role == RoleFollower:
		transition = n.chooseTargetTransition()
		if transition == nil {
			transition = n.chooseFollowerPrimary()
		}
	case n.record.IsElecting():
		transition = n.chooseElectionResult()
	case n.hasPrimaryFailed():
		transition = &Transition{Kind: StartElection}
	case n.switchover.successor != 0 && n.isOwnerPrimary():
		transition = &Transition{Kind: StartElection, Incarnation: n.switchover.successor}
	case n.handoff != nil:
		transition = n.chooseHandoffTransition()
	}
	if transition == nil && n.unverified == (Record{}) && n.handoff == nil && !n.record.Detached {
		transition = n.chooseWaitTransition()
	}
	if transition != nil {
		transition.Basis = n.record
	} else if !n.store.hasRead(n.store.requestedReads) {
		transition = &Transition{Kind: Read}
	}
	return transition
}

// isOwnerPrimary reports whether the record names this incarnation as the primary that writes, or
// that has written last before a release.
func (n *Node) isOwnerPrimary() bool {
	return n.record.Role != RoleFollower && n.record.Primary == n.config.Agent &&
		n.record.Incarnation == n.replica.Incarnation && !n.needsSurvey() && !n.isDeposed()
}

func (n *Node) hasReached(mode Mode) bool {
	return n.goal.Mode == mode && n.replica.ReachedGoalID == n.goal.ID && n.replica.Incarnation == n.goal.Incarnation
}

// listLocalStatuses returns this node's state and that of each local peer that was heard recently.
func (n *Node) listLocalStatuses() []Status {
	own := Status{
		Agent: n.config.Agent, Position: n.replica.Position, Announcement: n.buildLocalAnnouncement(),
		HostLoad: n.placement.host.Load, HostCapacity: n.placement.host.Capacity,
	}
	return n.appendRecentStatuses(append(make([]Status, 0, n.getReplicaCount()), own), n.config.LocalPeers, LeaseDuration)
}

func (n *Node) listRecentStatuses(agents []string, maxAge time.Duration) []Status {
	return n.appendRecentStatuses(make([]Status, 0, len(agents)), agents, maxAge)
}

func (n *Node) appendRecentStatuses(statuses []Status, agents []string, maxAge time.Duration) []Status {
	for _, agent := range agents {
		if peer, found := n.peers[agent]; found && n.now-peer.receivedAt < maxAge {
			statuses = append(statuses, peer.Status)
		}
	}
	return statuses
}

func (n *Node) getReplicaCount() int { return len(n.config.LocalPeers) + 1 }

func (n *Node) getMajorityCount() int { return n.getReplicaCount()/2 + 1 }

func filterStatuses(statuses []Status, keep func(Status) bool) []Status {
	return slices.DeleteFunc(slices.Clone(statuses), func(status Status) bool { return !keep(status) })
}
