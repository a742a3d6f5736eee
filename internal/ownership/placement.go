package ownership

import (
	"math"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// bytesPerSecondPerLoad is the growth of a log that loads a host as much as one more idle primary does.
	bytesPerSecondPerLoad = 1 << 20
	rateSampleInterval    = time.Second
	// rateTimeConstant spans the full-page images of a checkpoint cycle, so that those move no primary.
	rateTimeConstant = 5 * time.Minute
	// minRateDuration keeps one segment switch from dominating a young average.
	minRateDuration = time.Minute
	// disconnectionPenalty is how long a replica that could not connect to the owner is not chosen for its low load.
	disconnectionPenalty = time.Hour
)

// Load is the work of a primary, or of a host's primaries. An idle primary counts 1.
type Load float64

// Placement is what a Balancer needs to know of one replica of its host.
type Placement struct {
	// Load is 0 unless the replica is its site's primary. A follower's primary counts as the owner's that it may become.
	Load Load
	// Candidates maps each agent that could replace the replica now, without a held write, to its host.
	Candidates map[string]Host
	// IsRecovering is set from a handoff until the former primary runs as a standby.
	IsRecovering bool
	// IsInBatch is set by the caller from the first stage of the resource's batch.
	IsInBatch bool
}

type placementState struct {
	host Host
	// isFormerPrimary is set from the seal until the server runs again. A standby at the sealed position has nothing to recover.
	isFormerPrimary bool
	// successor is to replace this replica as the primary that basis names.
	successor string
	basis     Record
	// disconnectedAt holds the last time that a follower's primary had failed for long to connect to the owner.
	disconnectedAt map[string]time.Duration
	targetChange   targetChangeState
	// A handoff of targetChangeEpoch has last changed its target at targetChangedAt.
	targetChangeEpoch domain.Epoch
	targetChangedAt   time.Duration

	// position was sampled at sampledAt, and previousPosition one interval earlier.
	position, previousPosition domain.Position
	sampledAt                  time.Duration
	// byteCount and secondCount are the exponentially decayed sums of the log's growth and of its duration.
	byteCount, secondCount float64
}

// ObserveHost passes the result of Balancer.PlanMoves, which the node's statuses then carry.
func (n *Node) ObserveHost(host Host) { n.placement.host = host }

// YieldPrimary makes a follower's primary appoint successor, unless a handoff begins first.
func (n *Node) YieldPrimary(successor string) {
	n.placement.successor, n.placement.basis = successor, n.record
}

// DescribePlacement returns the input of Balancer.PlanMoves.
func (n *Node) DescribePlacement() (placement Placement) {
	if n.record.Primary != n.config.Agent || n.isClosed() {
		return placement
	}
	p := &n.placement
	placement.Load = 1 + Load(p.byteCount/max(p.secondCount, minRateDuration.Seconds())/bytesPerSecondPerLoad)
	placement.IsRecovering = p.isFormerPrimary && !n.hasReached(ModeFollow) && n.replica.CaughtUp && n.replica.Position == n.record.SealedPosition
	isStreaming := n.hasReached(ModeFollow) && !n.replica.Disconnected && p.previousPosition != domain.Position{}
	if !n.canYieldPrimary() || !placement.IsRecovering && !isStreaming {
		return placement
	}
	minPosition := p.previousPosition
	if placement.IsRecovering {
		minPosition = n.record.SealedPosition
	}
	placement.Candidates = map[string]Host{}
	for _, peer := range n.listRecentStatuses(n.config.LocalPeers, maxGrantDelay) {
		isHealthy := peer.Ready && !peer.Leaving && !peer.DiskFull && !n.hasBeenDisconnected(peer.Agent) && !n.hasBeenSlowTarget(peer.Agent)
		if isHealthy && peer.HostLoad > 0 && peer.Position.Compare(minPosition) >= 0 {
			placement.Candidates[peer.Agent] = peer.getHost()
		}
	}
	return placement
}

func (n *Node) hasBeenDisconnected(agent string) bool {
	disconnectedAt, found := n.placement.disconnectedAt[agent]
	return found && n.now-disconnectedAt < disconnectionPenalty
}

// canYieldPrimary excludes a server whose promotion costs next to nothing. The new primary of a Redis may also need a copy.
func (n *Node) canYieldPrimary() bool {
	return n.config.IsHandoffExpensive && n.record.Role == RoleFollower && n.record.Reservation == EpochReservation{} && n.handoff == nil && n.findOwnerRequest() == HandoffRequest{}
}

func (n *Node) chooseYield() *Transition {
	p := &n.placement
	if p.successor == "" || !n.record.hasSamePrimary(p.basis) || !n.canYieldPrimary() {
		p.successor = ""
		return nil
	}
	return &Transition{Kind: Appoint, Agent: p.successor, Incarnation: n.peers[p.successor].Incarnation}
}

func (n *Node) trackFormerPrimary() {
	isRunning := n.hasReached(ModeFollow) || n.hasReached(ModeLead)
	n.placement.isFormerPrimary = n.goal.Mode == ModeSeal || n.placement.isFormerPrimary && !isRunning
}

// sampleWriteRate ignores a replica that is catching up, whose log grows faster than the owner's.
func (n *Node) sampleWriteRate() {
	p := &n.placement
	elapsed := n.now - p.sampledAt
	if elapsed < rateSampleInterval {
		return
	}
	p.previousPosition, p.position, p.sampledAt = p.position, domain.Position{}, n.now
	if n.replica.CaughtUp {
		p.position = n.replica.Position
	}
	if p.previousPosition.LSN != 0 && p.position.LSN >= p.previousPosition.LSN && p.position.Timeline == p.previousPosition.Timeline {
		decay := math.Exp(-elapsed.Seconds() / rateTimeConstant.Seconds())
		p.byteCount = decay*p.byteCount + float64(p.position.LSN-p.previousPosition.LSN)
		p.secondCount = decay*p.secondCount + elapsed.Seconds()
	}
}

func (s Status) getHost() Host { return Host{Load: s.HostLoad, Capacity: s.HostCapacity} }

// compareHostLoads orders the status first whose host would be less busy with one more idle primary.
func compareHostLoads(a, b Status) int { return compareHosts(a.getHost(), b.getHost(), 1) }
