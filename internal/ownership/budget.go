package ownership

import "time"

// MaxDeferral limits the total time for which a handoff keeps long transactions from starting.
const MaxDeferral = StallLimit / 2

// getRemainingBudget returns how much longer the handoff may hold writes.
func (h *handoff) getRemainingBudget() time.Duration {
	return min(h.order.StallBudget, h.order.TotalBudget-h.result.DeferralDuration) - h.result.HoldDuration
}

// getArmTimeout returns how long the next attempt may hold writes before the target refuses.
func (h *handoff) getArmTimeout() time.Duration {
	return min(h.getRemainingBudget()-reopenAllowance, maxArmTimeout)
}

// getDeferralLimit leaves enough of the TotalBudget for one attempt. A retry keeps the time for which runHold has ended the previous one.
func (h *handoff) getDeferralLimit() time.Duration {
	reserve := MinStallBudget
	if h.attemptCount > 1 {
		reserve = minRetryArmTimeout + reopenAllowance
	}
	return max(0, min(MaxDeferral, h.order.TotalBudget-h.result.HoldDuration-reserve))
}

// chargeDeferral counts the time since the last task's result, in which a deferral that has begun goes on.
func (n *Node) chargeDeferral(h *handoff) {
	if deferral := h.taskResult.Deferral; deferral > 0 && (h.phase == phaseGap || h.phase == phaseCatchUp || h.phase == phaseArm) {
		h.result.DeferralDuration = max(h.result.DeferralDuration, min(deferral+n.now-max(h.answeredAt, h.attemptAt), h.getDeferralLimit()))
	}
}

// interruptionState is the last handoff or change of the primary that has stopped writes at this node. The leader of the control plane
// sees neither if it has lost the result.
type interruptionState struct {
	duration, endedAt time.Duration
	// primaryWritableAt is when another agent of this site was last writable, or zero once this one has followed it. After the
	// seal of a handoff to this site, it is when that handoff would have begun to stop writes without a pause.
	primaryWritableAt time.Duration
}

func (n *Node) trackInterruption() {
	switch state := &n.interruption; {
	case n.record.Role == RoleFollower:
		if stall := n.findOwnerRequest().StallDuration; stall == 0 {
			state.primaryWritableAt = 0
		} else if state.primaryWritableAt == 0 {
			state.primaryWritableAt = n.now - stall
		}
	case state.primaryWritableAt != 0 && n.isOpen():
		*state = interruptionState{duration: n.now - state.primaryWritableAt, endedAt: n.now}
	}
}

// chargeLostOrders lowers the budgets of h by its UnchargedDuration. A return keeps enough for one attempt.
func (n *Node) chargeLostOrders(h *handoff) {
	n.trackInterruption()
	order, lostAt := &h.order, n.now-h.order.Lost.Age
	h.result.UnchargedDuration = max(0, min(n.interruption.duration, n.interruption.endedAt-lostAt)-order.Lost.Charge)
	var minBudget time.Duration
	if order.IsReturn {
		minBudget = min(order.TotalBudget, MinStallBudget)
	}
	order.TotalBudget = max(order.TotalBudget-h.result.UnchargedDuration, minBudget)
	order.StallBudget = min(order.StallBudget, order.TotalBudget)
}
