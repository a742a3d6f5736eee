package ownership

import (
	"slices"
	"time"
)

// Leave prepares the exit of the node's agent. A later Output has CanExit. The owner's primary drains
// its gate and keeps its epoch; a follower's primary passes the stream to another replica.
func (n *Node) Leave(now time.Duration) {
	if !n.leaving {
		n.leaving, n.leavingAt = true, now
	}
}

// canResume reports whether the next run of the agent may continue this incarnation. That run remembers
// nothing, so no release and no election that this one has requested may still take effect.
func (n *Node) canResume() bool {
	return n.leaving && n.record.Role == RoleOwner && n.isOwnerPrimary() && n.goal.Mode == ModeLead &&
		n.replica.PromotedGoalID == n.goal.ID && n.handoff == nil && !n.IsSwitchingOver()
}

// canExit reports whether the gate has drained for a restart, another replica has taken over, or none
// is left that could.
func (n *Node) canExit() bool {
	switch {
	case !n.leaving:
		return false
	case n.now-n.leavingAt >= leaveTimeout:
		return true
	case n.isOwnerPrimary():
		return n.canResume() && n.drain.isComplete
	}
	hasActiveRole := n.handoff != nil || n.record.Primary == n.config.Agent || n.record.IsElecting()
	hasSuccessor := slices.ContainsFunc(n.listLocalStatuses(), func(status Status) bool { return !status.Leaving })
	return !hasActiveRole || !hasSuccessor
}

// drain is the hold of a primary that restarts or switches over.
type drain struct {
	id         uint64
	startedAt  time.Duration
	isComplete bool
}

func (n *Node) advanceDrain() {
	switch {
	case !n.isLeavingOrSwitchingOver() || n.handoff != nil || !n.isOwnerPrimary():
		n.drain = drain{}
	case n.drain.id == 0 && n.hasReached(ModeLead):
		n.drain = drain{id: n.generateID(), startedAt: n.now}
	}
}

func (n *Node) isLeavingOrSwitchingOver() bool { return n.leaving || n.IsSwitchingOver() }

// updateRestartDeadline handles a status of the record's primary. It only delays suspicion, so safety does
// not depend on it. The deadline is set once, until the primary has been writable again.
func (n *Node) updateRestartDeadline(status Status) {
	switch {
	case status.Writable && !status.Leaving:
		n.lease.restartDeadline = 0
	case status.Leaving && status.Renewed && n.record.Role == RoleOwner && n.lease.restartDeadline == 0:
		n.lease.restartDeadline = n.now + RestartTimeout
	}
}
