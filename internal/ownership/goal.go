package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

func (n *Node) updateGoal() {
	goal := n.chooseGoal()
	n.trackPromotion(goal)
	goal.ID, goal.Incarnation = n.goal.ID, n.replica.Incarnation
	if goal != n.goal {
		goal.ID++
		n.goal = goal
	}
}

func (n *Node) chooseGoal() Goal {
	record := n.record
	switch {
	case n.needsSetAside():
		return Goal{Mode: ModeSetAside, Epoch: n.takeovers.Lost.Epoch}
	case record.isVerified() && n.isDeposed() && !n.needsSurvey():
		return n.chooseDeposedGoal()
	case n.config.IsReadReplica:
		return n.chooseReadReplicaGoal()
	case n.isAttaching():
		return n.chooseAttachGoal()
	case n.needsSurvey():
		return Goal{Mode: ModeFreeze}
	case !record.isVerified():
		return Goal{Mode: ModeIdle}
	case n.isClosed():
		return Goal{Mode: ModeStop}
	case record.IsElecting():
		return n.chooseElectionGoal()
	case record.Primary != n.config.Agent:
		return Goal{Mode: ModeFollow, Upstream: record.Primary}
	case record.Role == RoleFollower && n.isDemotionDeferred():
		return n.goal
	case record.Role == RoleFollower:
		return Goal{Mode: ModeFollow, Upstream: n.remoteRecord.GetRoute(n.config.RemoteSite).Agent}
	case !n.isOwnerPrimary():
		// The primary has restarted, perhaps on an old disk, and waits for an election or a decision.
		return Goal{Mode: ModeFreeze}
	case n.isSealed():
		return Goal{Mode: ModeSeal, Epoch: record.Epoch}
	default:
		lossless := record.Decision == ReleaseDecision{Epoch: record.Epoch, Accepted: true} || record.Incarnation == record.SealedIncarnation
		return Goal{Mode: ModeLead, Epoch: record.Epoch, Lossless: lossless, MinPosition: record.MinPosition}
	}
}

// isDemotionDeferred keeps the restart of the old primary from competing with the redirects for its host.
func (n *Node) isDemotionDeferred() bool {
	const maxDelay = 250 * time.Millisecond
	return n.hasReached(ModeSeal) && n.handoff != nil && n.now-n.handoff.phaseAt < maxDelay
}

// isSealed reports whether the primary's log must have ended.
func (n *Node) isSealed() bool {
	return n.record.Role == RoleReleased || n.switchover.isChecked || n.handoff != nil && n.handoff.isSealed()
}

func (n *Node) chooseGateGoal() GateGoal {
	route := n.getBestRoute()
	if !n.isOwnerPrimary() || route.Site != n.config.Site {
		if route.Agent == n.config.Agent {
			route.Agent = ""
		}
		return GateGoal{Mode: GateRedirect, Route: route}
	}
	goal := GateGoal{Mode: GateHold, Route: route, Detach: n.isSealed()}
	switch {
	case goal.Detach:
	case n.drain.id != 0:
		goal.DrainID, goal.Terminate = n.drain.id, (n.leaving || n.switchover.terminatesSessions) && n.now-n.drain.startedAt >= leaveDrainTimeout
	case n.handoff != nil && n.handoff.phase == phaseHold:
		goal.DrainID, goal.Terminate, goal.NoticeTimeout = n.handoff.attemptID, n.handoff.terminate, n.handoff.noticeTimeout
	case n.hasReached(ModeLead) || n.isOpeningEarly():
		goal.Mode = GateOpen
	}
	return goal
}

// isOpeningEarly reports whether the transactions that a handoff has held may run while the standbys change
// their timeline. The gate gets no lease, and so sends no reply, until the epoch marker is on a majority.
func (n *Node) isOpeningEarly() bool {
	return n.goal.Mode == ModeLead && n.replica.PromotedGoalID == n.goal.ID && !n.hasReached(ModeLead) &&
		n.record.Decision == ReleaseDecision{Epoch: n.record.Epoch, Accepted: true} && n.handoff == nil
}

func (n *Node) isOpen() bool { return n.hasReached(ModeLead) && n.chooseGateGoal().Mode == GateOpen }

func (n *Node) getBestRoute() domain.Route {
	route := n.record.GetRoute(n.config.Site)
	if remoteRoute := n.remoteRecord.GetRoute(n.config.RemoteSite); remoteRoute.Supersedes(route) {
		return remoteRoute
	}
	return route
}

func (n *Node) chooseTunnelPolicy() TunnelPolicy {
	policy := TunnelPolicy{DialEpoch: n.record.Epoch}
	if n.record.Primary == n.config.Agent || n.goal.Mode == ModeAttach {
		policy = TunnelPolicy{DialEpoch: n.remoteRecord.Epoch, Accepts: true, AcceptEpoch: n.record.Epoch}
	}
	// A peer that has set its own data aside must not copy this replica's.
	policy.Accepts = policy.Accepts && !n.isDeposed() && !n.needsSetAside()
	policy.IsDryRun, policy.IsMarkerOverdue = n.findOwnerRequest().DryRun, n.isMarkerOverdue()
	policy.SealedPosition, policy.CanRestart = n.record.SealedPosition, n.canRestart()
	policy.RemotePrimary, policy.IsFinalized, policy.IsSourceSiteClosed = n.remoteRecord.Primary, n.isFinalized(), n.isSourceSiteClosed()
	policy.Takeovers, policy.WaitsForBothSites = n.takeovers, n.record.WaitsForBothSites && !n.record.Detached
	policy.OwnerPrimary = n.getBestRoute().Agent
	policy.Rebuild, policy.IsStalled, policy.PeerPositions = n.decideRebuild(), n.stall.isStalled, n.listPeerPositions()
	policy.IsUpstreamCatchingUp = n.record.Role == RoleFollower && n.peers[n.record.Primary].CatchingUp
	return policy
}
