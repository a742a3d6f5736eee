package ownership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// disconnectionTimeout is how long a follower's primary may fail to connect to a reachable owner.
const disconnectionTimeout = 5 * time.Second

// copyResumeTimeout is how long a site without data waits for the agent that was receiving the copy.
const copyResumeTimeout = 5 * time.Minute

// suspectedWinnerDelay is how long an election that only the suspected primary could win waits for the last promise. That needs the end of a grant.
const suspectedWinnerDelay = LeaseDuration + maxGrantDelay

// hasPrimaryFailed reports whether the owner needs an election.
func (n *Node) hasPrimaryFailed() bool {
	if n.record.Primary == n.config.Agent {
		return n.record.Incarnation != n.replica.Incarnation || n.hasAbandonedPromotion()
	}
	return n.isPrimarySuspected()
}

// chooseElectionResult appoints the winner, once the promises prove that it holds every saved write.
func (n *Node) chooseElectionResult() *Transition {
	winner, blocker := n.findElectionWinner()
	if blocker != "" {
		return nil
	}
	if timeline := winner.Promise.Position.Timeline; n.record.Epoch.IsReachedBy(timeline) {
		return &Transition{Kind: StartElection, Epoch: n.record.Epoch.WithTimeline(timeline) + 1}
	}
	return &Transition{Kind: Appoint, Agent: winner.Agent, Incarnation: winner.Incarnation, Position: winner.Promise.Position}
}

// findElectionWinner passes over a suspected primary if the others suffice, as if its promise had not arrived. Its log is usually
// the longest, but only by unsaved writes.
func (n *Node) findElectionWinner() (winner Status, blocker string) {
	promises := n.listPromises(n.record.Epoch)
	isSuspected := func(status Status) bool {
		return status.Incarnation != 0 && slices.ContainsFunc(promises, func(other Status) bool { return other.Promise.SuspectedIncarnation == status.Incarnation })
	}
	if winner, blocker = n.findWinnerAmong(promises); blocker != "" || winner.Agent != n.record.LastPrimary || !isSuspected(winner) {
		return winner, blocker
	}
	if len(promises) < n.getReplicaCount() && n.now-n.lease.primarySeenAt < suspectedWinnerDelay {
		return winner, fmt.Sprintf("the election of epoch %d waits for another winner than the suspected %s", n.record.Epoch, winner.Agent)
	}
	others := filterStatuses(promises, func(status Status) bool { return status.Agent != winner.Agent })
	if next, blocker := n.findWinnerAmong(others); blocker == "" && !next.Leaving && !next.DiskFull && next.Promise.FailedPromotionCount == 0 {
		return next, ""
	}
	return winner, ""
}

// findWinnerAmong returns the most advanced replica of a set that intersects every majority that
// may have saved a write: a majority that has caught up since its last restart, or all replicas.
func (n *Node) findWinnerAmong(promises []Status) (winner Status, blocker string) {
	if n.opensEmpty(promises) {
		return slices.MinFunc(promises, func(a, b Status) int { return cmp.Compare(a.Agent, b.Agent) }), ""
	}
	if n.isAwaitingThirdPromise(promises) {
		return winner, n.describeMissingPromises("the takeover", n.record.Epoch)
	}
	voters := filterStatuses(promises, func(status Status) bool { return status.Promise.CaughtUp })
	hasMinPosition := slices.ContainsFunc(voters, func(status Status) bool { return n.hasMinPosition(status.Promise.Position) })
	needsAllReplicas := len(voters) < n.getMajorityCount() || !hasMinPosition
	if needsAllReplicas {
		if len(promises) < n.getReplicaCount() {
			return winner, n.describeMissingPromises(fmt.Sprintf("the election of epoch %d", n.record.Epoch), n.record.Epoch)
		}
		voters = promises
	}
	// A replica under repair cannot win, but it knows how far the winner must have got.
	underRepair := filterStatuses(voters, Status.isUnderRepair)
	voters = filterStatuses(voters, func(status Status) bool { return !status.Promise.Empty })
	// One replica suffices while the others are being copied from it, or before it is first promoted.
	isOnlyCopy := len(voters) == 1 && cmp.Or(n.record.LastPrimary, voters[0].Agent) == voters[0].Agent && len(promises) == n.getReplicaCount()
	if len(voters) == 0 || len(voters)+len(underRepair)+n.countCoveredIncompleteLogs(voters) < n.getMajorityCount() && !isOnlyCopy {
		return winner, fmt.Sprintf("the election of epoch %d needs the data of %v", n.record.Epoch, n.listMissingAgents(voters))
	}
	// The sealed primary of a cache is the one replica that need not be emptied, so it is worth a wait. So is
	// the successor in a switchover, without which the old primary could win.
	isPreferred := func(status Status) bool {
		isCache := voters[0].Promise.Position == domain.Position{}
		return (isCache || status.Agent != n.record.LastPrimary) && status.Incarnation == n.record.SealedIncarnation
	}
	if !slices.ContainsFunc(voters, isPreferred) && slices.ContainsFunc(n.listLocalStatuses(), isPreferred) && n.now-n.lease.primarySeenAt < LeaseDuration {
		return winner, fmt.Sprintf("the election of epoch %d waits for the replica that has the whole log of %s", n.record.Epoch, n.record.LastPrimary)
	}
	compareVoters := func(a, b Status) int {
		return cmp.Or(a.Promise.Position.Compare(b.Promise.Position), compareBools(!a.Leaving, !b.Leaving),
			cmp.Compare(b.Promise.FailedPromotionCount, a.Promise.FailedPromotionCount), compareBools(isPreferred(a), isPreferred(b)),
			cmp.Compare(a.Promise.ConfigurationVersion, b.Promise.ConfigurationVersion),
			compareBools(!a.DiskFull, !b.DiskFull), compareHostLoads(b, a), cmp.Compare(b.Agent, a.Agent))
	}
	winner = chooseWinner(voters, compareVoters, func(position domain.Position) bool {
		return n.hasMinPosition(position) && n.compareWithDiscardedLogs(position, underRepair) == ""
	})
	if !n.hasMinPosition(winner.Promise.Position) {
		return winner, fmt.Sprintf("the election of epoch %d needs a replica that has reached %s", n.record.Epoch, n.record.MinPosition)
	}
	if blocker := n.compareWithDiscardedLogs(winner.Promise.Position, underRepair); blocker != "" {
		return winner, blocker
	}
	if blocker := n.checkMarkerHistory(winner, voters); blocker != "" {
		return winner, blocker
	}
	if needsAllReplicas {
		return winner, n.compareWithOtherSite(winner, promises)
	}
	return winner, ""
}

// hasMinPosition reports whether a promised log holds what the site accepted in the last handoff. The
// promise of a cache carries no position, and a rank by marker is not comparable with one.
func (n *Node) hasMinPosition(position domain.Position) bool {
	return position == domain.Position{} || n.config.Ranking == domain.RankByMarker || position.Compare(n.record.MinPosition) >= 0
}

func (n *Node) listMissingAgents(present []Status) []string {
	return slices.DeleteFunc(append([]string{n.config.Agent}, n.config.LocalPeers...), func(agent string) bool {
		return slices.ContainsFunc(present, func(status Status) bool { return status.Agent == agent })
	})
}

// checkUpstreamConnection times how long the follower's primary has failed to connect to an owner
// that this node hears. While the whole link is cut, another replica would do no better.
func (n *Node) checkUpstreamConnection() {
	owner := n.peers[n.remoteRecord.Primary]
	isOwnerHeard := owner.Writable && !owner.Record.IsFinal() && n.now-owner.receivedAt < 2*remoteHeartbeatInterval
	if !isOwnerHeard || !n.peers[n.record.Primary].Disconnected {
		n.upstreamCheckedAt = n.now
	} else if n.now-n.upstreamCheckedAt >= disconnectionTimeout/2 {
		n.placement.disconnectedAt[n.record.Primary] = n.now
	}
}

// chooseFollowerPrimary replaces the replica that takes the stream from the other site. The choice
// does not affect safety. It rotates within a timeline, because the longest log there may be a former
// primary's unsaved one, which the other site's history lacks.
func (n *Node) chooseFollowerPrimary() *Transition {
	statuses := filterStatuses(n.listLocalStatuses(), func(status Status) bool { return status.Record.hasSamePrimary(n.record) })
	primaryIndex := slices.IndexFunc(statuses, func(status Status) bool { return status.Agent == n.record.Primary })
	if !n.isPrimarySuspected() && n.now-n.upstreamCheckedAt < disconnectionTimeout && (primaryIndex < 0 || !statuses[primaryIndex].Leaving) {
		return n.chooseYield()
	}
	if first, found := n.findFirstPrimary(); found {
		return &Transition{Kind: Appoint, Agent: first.Agent, Incarnation: first.Incarnation}
	}
	best := slices.MaxFunc(statuses, func(a, b Status) int {
		return cmp.Or(compareBools(!a.Leaving, !b.Leaving), compareBools(a.Ready, b.Ready), cmp.Compare(a.Position.Timeline, b.Position.Timeline),
			compareBools(a.Agent > n.record.Primary, b.Agent > n.record.Primary), cmp.Compare(b.Agent, a.Agent))
	})
	if best.Agent == n.record.Primary || best.Leaving || primaryIndex >= 0 && !best.Ready {
		return nil
	}
	// The primary may hold most of a copy, which a replica without data would take across the link again.
	if !best.Ready && best.Position == (domain.Position{}) && len(n.listRecentStatuses([]string{n.record.Primary}, copyResumeTimeout)) > 0 {
		return nil
	}
	return &Transition{Kind: Appoint, Agent: best.Agent, Incarnation: best.Incarnation}
}

// findFirstPrimary returns Config.FirstAgent for a site without a primary and without data. A choice by
// name would put the primaries of all resources on the same few hosts.
func (n *Node) findFirstPrimary() (first Status, found bool) {
	statuses := n.listLocalStatuses()
	index := slices.IndexFunc(statuses, func(status Status) bool { return status.Agent == n.config.FirstAgent && !status.Leaving })
	if index < 0 || n.record.Primary != "" || slices.ContainsFunc(statuses, func(status Status) bool { return status.Position != domain.Position{} }) {
		return first, false
	}
	return statuses[index], true
}

func compareBools(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// GetBlocker says what keeps the resource from having a writable primary, as far as this node knows.
func (n *Node) GetBlocker() string {
	switch {
	case n.unverified != Record{}:
		_, blocker := n.reconstructRecord()
		return blocker
	case !n.record.isVerified():
		return "the site store has not answered"
	case n.record.Detached:
		return "the detach is incomplete; run it again"
	case n.isDeposed():
		return n.describeDeposition()
	case n.record.IsElecting():
		_, blocker := n.findElectionWinner()
		return blocker
	case n.record.Role == RoleReleased:
		return fmt.Sprintf("epoch %d is released, and site %s has not sent its verdict", n.record.Release.Epoch, n.config.RemoteSite)
	case n.isClosed():
		return fmt.Sprintf("the resource is finalized at site %s, so this replica is stopped", n.config.RemoteSite)
	case n.isOwnerPrimary() && !n.hasLease():
		return fmt.Sprintf("the primary needs a lease from one of %v", n.config.LocalPeers)
	}
	return ""
}
