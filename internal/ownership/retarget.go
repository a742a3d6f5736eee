package ownership

import (
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// targetTimeout is the duration of a phase after which the source compares its target with that site's other replicas.
	targetTimeout = 500 * time.Millisecond
	// targetChangeInterval is how long neither the balancer nor a further order replaces the successor of a TargetChange. It
	// exceeds the longest preparation of sessions, which the next order continues.
	targetChangeInterval = 2 * time.Minute
)

// TargetChange asks the follower to make Successor its primary in place of SlowTarget. The choice does not affect safety.
type TargetChange struct {
	SlowTarget string `json:"slow_target"`
	Successor  string `json:"successor"`
}

// targetChangeState is the last TargetChange that a follower's node has received.
type targetChangeState struct {
	TargetChange
	receivedAt time.Duration
	// minPosition is where SlowTarget was when the request first arrived.
	minPosition domain.Position
}

// FindOverdueTarget returns the follower's primary if others wait for the running handoff, and that may be waiting for its target.
// The target stays once the handoff has delayed a client.
func (n *Node) FindOverdueTarget() string {
	h := n.handoff
	if h == nil || !n.config.IsHandoffExpensive || !h.order.IsAwaited() || h.order.DryRun || n.hasChangedTarget() || h.attemptCount > 1 || h.result.DeferralDuration > 0 ||
		!slices.Contains([]phase{phasePreflight, phaseWarm, phaseCatchUp}, h.phase) || n.now-h.phaseAt < targetTimeout {
		return ""
	}
	return n.remoteRecord.Primary
}

func (n *Node) hasChangedTarget() bool {
	return n.placement.targetChangeEpoch == n.record.Epoch && n.now-n.placement.targetChangedAt < targetChangeInterval
}

// RequestTargetChange has no effect unless change.SlowTarget is still overdue. The handoff goes on with that target until the other site has complied.
func (n *Node) RequestTargetChange(change TargetChange) {
	if target := n.FindOverdueTarget(); target != "" && target == change.SlowTarget {
		n.handoff.request.TargetChange = change
	}
}

// restartForNewTarget repeats the preparation, since the checks, the buffers and the sessions were those of the former target.
func (n *Node) restartForNewTarget(h *handoff) {
	if slowTarget := h.request.TargetChange.SlowTarget; slowTarget == "" || slowTarget == n.remoteRecord.Primary || h.isHoldingWrites() {
		return
	}
	n.placement.targetChangeEpoch, n.placement.targetChangedAt = n.record.Epoch, n.now
	h.startedAt, h.hasPassedRendezvous, h.taskResult.Blocker = n.now, false, ""
	h.attemptCount--
	n.startAttempt()
	h.startTask(TaskCheck)
	n.enterPhase(phasePreflight)
}

// chooseTargetChange runs at every node of the follower. The successor appoints itself, so that nothing waits for the slow host.
func (n *Node) chooseTargetChange() *Transition {
	request, state := n.findOwnerRequest(), &n.placement.targetChange
	if request.TargetChange.SlowTarget == "" || request.TargetChange.SlowTarget != n.record.Primary {
		return nil
	}
	if state.TargetChange != request.TargetChange || n.now-state.receivedAt >= requestMaxAge {
		state.TargetChange, state.minPosition = request.TargetChange, n.peers[n.record.Primary].Position
	}
	state.receivedAt = n.now
	isHealthy := n.hasReplayed(state.minPosition) && n.replica.CaughtUp && !n.replica.DiskFull && !n.replica.Damaged && n.replica.Restart == "" && !n.leaving
	if state.Successor != n.config.Agent || !isHealthy || request.ArmEpoch != 0 || n.record.Reservation != (EpochReservation{}) || n.hasBeenDisconnected(state.Successor) {
		return nil
	}
	return &Transition{Kind: Appoint, Agent: n.config.Agent, Incarnation: n.replica.Incarnation}
}

func (n *Node) hasBeenSlowTarget(agent string) bool {
	state := n.placement.targetChange
	return state.SlowTarget == agent && n.now-state.receivedAt < targetChangeInterval
}
