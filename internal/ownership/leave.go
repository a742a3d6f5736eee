package ownership

import (
	"slices"
	"time"
)

// stepDownDrainTimeout is how long a primary that is leaving waits for open transactions.
const stepDownDrainTimeout = time.Second

// stepDown is the progress of a primary that is leaving. It drains and seals as in a handoff, so
// that its sessions survive, and then starts an election.
type stepDown struct {
	drainID                    uint64
	terminate, drained, sealed bool
}

// Leave makes the node pass on its duties before its agent exits. A later Output has CanExit.
func (n *Node) Leave(now time.Duration) {
	if !n.leaving {
		n.leaving, n.leavingAt = true, now
	}
}

func (n *Node) advanceStepDown() {
	if !n.leaving || n.handoff != nil || n.record.Role != RoleOwner || !n.isOwnerPrimary() {
		n.stepDown = stepDown{}
		return
	}
	if n.stepDown.drainID == 0 && n.hasReached(ModeLead) {
		n.stepDown.drainID = n.generateID()
	}
	n.stepDown.terminate = n.now-n.leavingAt >= stepDownDrainTimeout
	n.stepDown.sealed = n.stepDown.drained && n.hasReached(ModeSeal)
}

// canExit reports whether another replica has taken over, or none is left that could.
func (n *Node) canExit() bool {
	if !n.leaving {
		return false
	}
	hasDuties := n.handoff != nil || n.record.Primary == n.config.Agent || n.record.IsElecting()
	hasSuccessor := slices.ContainsFunc(n.listLocalStatuses(), func(status Status) bool { return !status.Leaving })
	return !hasDuties || !hasSuccessor || n.now-n.leavingAt >= leaveTimeout
}
