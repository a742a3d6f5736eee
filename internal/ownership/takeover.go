package ownership

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// TakeoverTimelineGap skips the timelines of the lost site's last failovers, which a shared WAL archive may hold.
	// It also shows, in the history of a timeline, the forks of takeovers whose marks have been replaced.
	TakeoverTimelineGap = 8
	// takeoverPromiseTimeout is how long the election of a takeover waits for the third replica.
	takeoverPromiseTimeout = 2 * LeaseDuration
)

// LostSitePhase is what the replicas of a lost site do once they have heard of the takeover.
type LostSitePhase int

// The phases, in order.
const (
	// LostSiteStopped keeps the servers stopped, so that no direct client reads their data.
	LostSiteStopped LostSitePhase = iota
	// LostSiteReadable runs each server read-only, without replication.
	LostSiteReadable
	// LostSiteRejoined makes each replica set its data aside, and follow the survivor.
	LostSiteRejoined
)

// TakeoverMark identifies a takeover by the survivor's first epoch.
type TakeoverMark struct {
	Epoch domain.Epoch  `json:"epoch"`
	Phase LostSitePhase `json:"phase,omitempty"`
}

func (m TakeoverMark) merge(other TakeoverMark) TakeoverMark {
	if cmp.Or(cmp.Compare(other.Epoch, m.Epoch), cmp.Compare(other.Phase, m.Phase)) > 0 {
		return other
	}
	return m
}

// Takeovers is a site's history of takeovers of one resource. Every field only increases, also through a detach, an adoption and
// a restore, so any two copies can be merged.
type Takeovers struct {
	// Won is the last takeover by this site, and Lost the last from it.
	Won  TakeoverMark `json:"won,omitzero"`
	Lost TakeoverMark `json:"lost,omitzero"`
	// DeclaredGeneration and RejoinedGeneration are those of the last commands that have declared the other site lost
	// and let it rejoin. They are also set at a site that already owned the resource, which needs no new era.
	DeclaredGeneration domain.Generation `json:"declared_generation,omitempty"`
	RejoinedGeneration domain.Generation `json:"rejoined_generation,omitempty"`
}

func (t Takeovers) merge(other Takeovers) Takeovers {
	return Takeovers{
		Won: t.Won.merge(other.Won), Lost: t.Lost.merge(other.Lost),
		DeclaredGeneration: max(t.DeclaredGeneration, other.DeclaredGeneration), RejoinedGeneration: max(t.RejoinedGeneration, other.RejoinedGeneration),
	}
}

func (t Takeovers) getLastEpoch() domain.Epoch { return max(t.Won.Epoch, t.Lost.Epoch) }

// IsDeposed reports whether the site's data may diverge from the owner's.
func (t Takeovers) IsDeposed() bool {
	return t.Lost.Epoch > t.Won.Epoch && t.Lost.Phase != LostSiteRejoined
}

// IsOtherSiteDeposed reports whether the other site's data may diverge from this site's. It is then sent no log.
func (t Takeovers) IsOtherSiteDeposed() bool {
	return t.Won.Epoch > t.Lost.Epoch && t.Won.Phase != LostSiteRejoined
}

// IsOtherSiteLost reports whether the site keeps the resource without the other site, until that rejoins.
func (t Takeovers) IsOtherSiteLost() bool { return t.DeclaredGeneration > t.RejoinedGeneration }

// withLoss returns t after the other site's takeover of mark.
func (t Takeovers) withLoss(mark TakeoverMark) Takeovers {
	if mark.Epoch > max(t.Won.Epoch, t.Lost.Epoch) {
		t.RejoinedGeneration = max(t.RejoinedGeneration, t.DeclaredGeneration)
	}
	t.Lost = t.Lost.merge(mark)
	return t
}

// FindTakeoverBlocker says why the site of r cannot serve the resource without the other site, or returns "".
func (r Record) FindTakeoverBlocker() string {
	switch {
	case !r.isVerified():
		return "its record is new or restored, and the agents have not verified it"
	case r.Detached:
		return errDetached.Error()
	case r.Closed:
		return "it is finalized at the other site, and this site's copy is no longer updated"
	case r.Takeovers.IsDeposed():
		return "the other site has taken it over, and this site has not rejoined"
	}
	return ""
}

// takeOver begins an ordinary election in a new era. The source site's eras are even and the target site's odd, so
// even two sites that take each other over share no epoch.
func (r *Record) takeOver(t Transition) error {
	if t.Generation <= r.Takeovers.RejoinedGeneration {
		return fmt.Errorf("the takeover was ordered in generation %d, but the other site has rejoined in generation %d", t.Generation, r.Takeovers.RejoinedGeneration)
	}
	if blocker := r.FindTakeoverBlocker(); blocker != "" {
		return errors.New(blocker)
	}
	if r.Role == RoleOwner && t.EmptiesCache && t.Generation > r.Takeovers.DeclaredGeneration {
		r.removePrimary(0)
	}
	r.Generation, r.Takeovers.DeclaredGeneration = max(r.Generation, t.Generation), max(r.Takeovers.DeclaredGeneration, t.Generation)
	r.WaitsForBothSites = false
	if r.Role == RoleOwner {
		return nil
	}
	era := max(r.getNextEpoch(), t.Epoch).GetEra() + 1
	if isEven := era%2 == 0; isEven != t.IsSourceSite {
		era++
	}
	timeline := max(r.getNextEpoch().GetTimeline(), t.Epoch.GetTimeline()) + TakeoverTimelineGap
	r.removePrimary((domain.Epoch(era) * domain.EraSize).WithTimeline(timeline))
	r.Reservation, r.Release, r.Takeovers.Won = EpochReservation{}, Release{}, TakeoverMark{Epoch: r.Epoch}
	return nil
}

// advanceLostSite moves the other site to t.Takeover.Phase.
func (r *Record) advanceLostSite(t Transition) error {
	if t.Generation < r.Takeovers.DeclaredGeneration {
		return fmt.Errorf("the command has generation %d, but the takeover has generation %d", t.Generation, r.Takeovers.DeclaredGeneration)
	}
	if r.Takeovers.IsOtherSiteDeposed() {
		r.Takeovers.Won.Phase = max(r.Takeovers.Won.Phase, t.Takeover.Phase)
	}
	if t.Takeover.Phase == LostSiteRejoined {
		r.Generation, r.Takeovers.RejoinedGeneration = max(r.Generation, t.Generation), max(r.Takeovers.RejoinedGeneration, t.Generation)
	}
	return nil
}

// acceptTakeover makes the lost site a follower. It forgets its handoffs, whose positions belong to the divergent log, and a
// finalization that the other site had not heard of.
func (r *Record) acceptTakeover(t Transition) error {
	r.Takeovers = r.Takeovers.withLoss(t.Takeover)
	if r.Epoch < t.Takeover.Epoch {
		r.Role, r.Epoch = RoleFollower, t.Takeover.Epoch
		r.Reservation, r.Release, r.Decision = EpochReservation{}, Release{}, ReleaseDecision{}
		r.MinPosition, r.SealedPosition = domain.Position{}, domain.Position{}
		r.WaitsForBothSites, r.Finalized, r.FinalizedAlone = false, false, false
	}
	return nil
}

// mergeTakeovers acts on a takeover as soon as any source shows it, without waiting for the site store.
func (n *Node) mergeTakeovers() {
	merged := n.takeovers.merge(n.record.Takeovers).merge(n.unverified.GetTrustedTakeovers())
	if n.unverified != (Record{}) {
		for _, agent := range n.config.LocalPeers {
			merged = merged.merge(n.peers[agent].Recovery.Takeovers)
		}
	}
	if n.record.hasOutlivedTakeovers(merged) {
		merged = n.record.Takeovers
	}
	won := n.remoteRecord.Takeovers.Won
	for _, agent := range n.config.RemotePeers {
		won = won.merge(n.peers[agent].Recovery.Takeovers.Won)
	}
	if won.Epoch == merged.Lost.Epoch || won.Epoch > max(n.record.Epoch, merged.Won.Epoch, n.adoption.MinEpoch) {
		merged = merged.withLoss(won)
	}
	if merged.Won.Epoch != n.takeovers.Won.Epoch || merged.Lost.Epoch != n.takeovers.Lost.Epoch {
		n.remoteLog = RemoteLog{}
	}
	n.takeovers = merged
}

func (n *Node) isDeposed() bool {
	return n.takeovers.IsDeposed() || n.record.isVerified() && n.record.Epoch < n.takeovers.Lost.Epoch
}

// needsSetAside reports whether the replica still holds the data from before a takeover, although its site has rejoined.
// It alone decides that, for every engine. The log of a primary of the current era is current, whatever its host has stored.
func (n *Node) needsSetAside() bool {
	isCurrentPrimary := n.adoption.Primary == n.config.Agent ||
		n.record.Role != RoleFollower && n.record.Primary == n.config.Agent && n.record.Incarnation == n.replica.Incarnation && n.record.Epoch > n.takeovers.Lost.Epoch
	return n.takeovers.Lost.Phase == LostSiteRejoined && n.replica.SetAsideEpoch < n.takeovers.Lost.Epoch && !isCurrentPrimary
}

func (n *Node) chooseDeposedGoal() Goal {
	if n.takeovers.Lost.Phase == LostSiteReadable {
		return Goal{Mode: ModeFollow}
	}
	return Goal{Mode: ModeStop}
}

// predatesTakeover reports whether the sender, at the other site, has not stored this site's last takeover.
func (n *Node) predatesTakeover(status Status) bool {
	return status.Record.Epoch < n.takeovers.Won.Epoch && n.takeovers.Won.Epoch > n.takeovers.Lost.Epoch
}

// isAwaitingThirdPromise delays the election of a takeover. A follower's replica counts as caught up with a local upstream
// that is on an old disk, so only all three together are sure to hold what has arrived.
func (n *Node) isAwaitingThirdPromise(promises []Status) bool {
	return n.record.Epoch == n.takeovers.Won.Epoch && len(promises) < n.getReplicaCount() && n.now-n.lease.primarySeenAt < takeoverPromiseTimeout
}

// GetRemoteSilence returns the agent of the other site that was heard last, and the time since. agent is "" if none was.
func (n *Node) GetRemoteSilence(now time.Duration) (agent string, silence time.Duration) {
	for _, name := range n.config.RemotePeers {
		if peer, found := n.peers[name]; found && (agent == "" || now-peer.receivedAt < silence) {
			agent, silence = name, now-peer.receivedAt
		}
	}
	return agent, silence
}

func (n *Node) describeDeposition() string {
	if n.takeovers.Lost.Phase == LostSiteReadable {
		return fmt.Sprintf("site %s has taken the resource over; this replica is read-only until `siteshift site rejoin`", n.config.RemoteSite)
	}
	return fmt.Sprintf("site %s has taken the resource over; this replica is stopped, and keeps its data for `siteshift site open`", n.config.RemoteSite)
}
