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
