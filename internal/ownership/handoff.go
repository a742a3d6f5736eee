package ownership

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// preparationTimeout covers the phases from phasePreflight to phaseCheckpoint. ObserveProgress restarts it.
	preparationTimeout = 20 * time.Second
	// maxLag is the longest time that the target may take to confirm a sample for writes to be held.
	maxLag = 250 * time.Millisecond
	// responseTimeout is how long the preparation waits for the other site or for a site store.
	responseTimeout = 2 * time.Second
	// orderTimeout is the age after which an order starts no further attempt.
	orderTimeout = 25 * time.Second

	// firstDrainTimeout doubles with each attempt but the last, which takes what the budget allows.
	firstDrainTimeout = 150 * time.Millisecond
	maxAttemptCount   = 3
	minRetryDelay     = 200 * time.Millisecond
	// reopenAllowance is the part of the stall budget that is kept for restarting a sealed primary.
	reopenAllowance = 500 * time.Millisecond
	// releaseAllowance is the part of an arm's timeout that is kept for delivering the release.
	releaseAllowance = 250 * time.Millisecond
	// sealAllowance is the least time that must be left for the seal and the confirmation. A seal that
	// is aborted costs a restart, and a hold that is released costs nothing more.
	sealAllowance = 300 * time.Millisecond
	minArmTimeout = firstDrainTimeout + sealAllowance + releaseAllowance
	// minRetryArmTimeout gives a retry a longer drain than the first attempt has.
	minRetryArmTimeout = 2 * minArmTimeout
)

type phase string

// The phases, in order. Writes flow before phaseHold, and in phaseBackOff.
const (
	phasePreflight    phase = "preflight"
	phaseTransactions phase = "transactions"
	phaseWarm         phase = "warm"
	phaseAdmit        phase = "admit"
	phaseCheckpoint   phase = "checkpoint"
	phaseRendezvous   phase = "rendezvous"
	phaseGap          phase = "gap"
	phaseCatchUp      phase = "catch_up"
	phaseArm          phase = "arm"
	phaseHold         phase = "hold"
	phaseBackOff      phase = "back_off"
	phaseSeal         phase = "seal"
	phaseConfirm      phase = "confirm"
	phaseRelease      phase = "release"
	// phaseRevoke competes with a requested release for the record.
	phaseRevoke  phase = "revoke"
	phaseVerdict phase = "verdict"
	phasePromote phase = "promote"
	phaseReopen  phase = "reopen"
)

// handoff is the source primary's progress on one order.
type handoff struct {
	order HandoffOrder
	basis Record
	// startedAt is the start of the timeouts. It is later than orderedAt after a long preparation.
	orderedAt, startedAt time.Duration
	phase                phase
	phaseAt              time.Duration
	result               HandoffResult
	hasPassedRendezvous  bool

	attemptCount int
	attemptID    uint64
	task         Task
	taskResult   TaskResult
	// attemptAt is the start of the attempt, and answeredAt the time of taskResult.
	attemptAt, answeredAt time.Duration
	captureDuration       time.Duration
	sampledAt             time.Duration
	lag                   lagSample
	request               HandoffRequest
	readTicket            uint64
	arm                   EpochReservation
	release               Release
	heldAt                time.Duration
	// noticeTimeout is the attempt's GateGoal.NoticeTimeout. noticeDuration equals it until the gate holds.
	noticeTimeout, noticeDuration time.Duration
	drained                       bool
	terminate                     bool
	retryAt                       time.Duration
}

func (h *handoff) isSealed() bool {
	return slices.Contains([]phase{phaseSeal, phaseConfirm, phaseRelease, phaseRevoke, phaseVerdict, phasePromote}, h.phase)
}

func (h *handoff) isHoldingWrites() bool {
	return h.phase == phaseHold || h.phase == phaseReopen || h.isSealed()
}

// getConfirmationTimeout grows with the time that the target took for the last sample and the arm. In a large batch, a
// confirmation waits for the other members' store writes, and an earlier abort would only cause a second hold.
func (h *handoff) getConfirmationTimeout() time.Duration {
	const minTimeout, marginFactor = 500 * time.Millisecond, 5
	return max(minTimeout, marginFactor*(h.heldAt-h.sampledAt))
}

// StartHandoff begins to carry out order, or joins the running handoff if order repeats its own. If it returns true, the next
// Output.Result answers order. Otherwise that Result belongs to another order, and the caller repeats the call after it.
func (n *Node) StartHandoff(now time.Duration, order HandoffOrder) (isAccepted bool) {
	n.now = now
	if h := n.handoff; h != nil || n.result != nil {
		return h != nil && h.order.Generation == order.Generation && h.order.DryRun == order.DryRun
	}
	if order.StallBudget <= 0 {
		order.StallBudget = StallLimit / 2
	}
	order.StallBudget = min(order.StallBudget, StallLimit)
	order.TotalBudget = max(cmp.Or(order.TotalBudget, StallLimit), order.StallBudget)
	n.handoff = &handoff{order: order, basis: n.record, orderedAt: now, startedAt: now, phase: phasePreflight, phaseAt: now}
	n.chargeLostOrders(n.handoff)
	order = n.handoff.order
	n.handoff.task = Task{HandoffID: n.generateID(), ID: n.generateID(), Order: order}
	n.handoff.startTask(TaskCheck)
	switch {
	case n.record.Role == RoleReleased:
		n.finishHandoff(OutcomeUnsettled, n.GetBlocker())
	case !n.isOpen() || n.isLeavingOrSwitchingOver():
		n.finishHandoff(OutcomeDeclined, fmt.Sprintf("agent %s is not the writable primary", n.config.Agent))
	case order.StallBudget < MinStallBudget && n.handoff.result.UnchargedDuration > 0:
		n.finishHandoff(OutcomeDeclined, fmt.Sprintf("a failover or an earlier attempt has stopped writes for %s, which has used the stall budget; repeat the command",
			n.interruption.duration.Round(100*time.Millisecond)))
	case order.StallBudget < MinStallBudget:
		n.finishHandoff(OutcomeDeclined, fmt.Sprintf("the stall budget is %s, expected at least %s", order.StallBudget, MinStallBudget))
	default:
		n.startAttempt()
	}
	return true
}

// ObserveTask passes the answer to Output.Task.
func (n *Node) ObserveTask(now time.Duration, result TaskResult) {
	h := n.handoff
	if h == nil || result.ID != h.task.ID || result.ID == h.taskResult.ID {
		return
	}
	h.taskResult, h.answeredAt = result, now
	if h.task.Kind == TaskSample {
		h.sampledAt, h.request.Position, h.captureDuration = now, result.Position, result.CaptureDuration
	}
}

// ObserveHolding reports that the gate has ended the notice of drainID, and holds new transactions.
func (n *Node) ObserveHolding(now time.Duration, drainID uint64) {
	if h := n.handoff; h != nil && h.attemptID == drainID && h.phase == phaseHold {
		h.noticeDuration = min(now-h.phaseAt, h.noticeTimeout)
	}
}

// ObserveDrained reports that the gate, holding under drainID, has no open transaction.
func (n *Node) ObserveDrained(drainID uint64) {
	if h := n.handoff; h != nil && h.attemptID == drainID {
		h.drained = true
	}
	if n.drain.id == drainID {
		n.drain.isComplete = true
	}
}

func (n *Node) startAttempt() {
	h := n.handoff
	h.attemptCount++
	h.attemptAt = n.now
	h.attemptID, h.drained, h.terminate = n.generateID(), false, false
	h.request = HandoffRequest{AttemptID: h.attemptID, DryRun: h.order.DryRun}
}

func (n *Node) generateID() uint64 { return n.random.Uint64() | 1 }

func (n *Node) enterPhase(next phase) {
	h := n.handoff
	elapsed := n.now - h.phaseAt
	if h.isHoldingWrites() {
		h.result.HoldDuration += elapsed
	}
	h.result.Phases = append(h.result.Phases, PhaseDuration{Phase: string(h.phase), Duration: elapsed})
	h.phase, h.phaseAt = next, n.now
}

func (n *Node) finishHandoff(outcome Outcome, reason string) {
	n.enterPhase("")
	result := n.handoff.result
	if outcome == OutcomeDeclined && result.HoldDuration > 0 {
		outcome = OutcomeAborted
	}
	result.Outcome, result.Reason, result.Route = outcome, reason, n.getBestRoute()
	result.HasLongTransaction, result.IsOverloaded = n.handoff.taskResult.HasLongTransaction, n.handoff.taskResult.IsOverloaded
	if result.HoldDuration > 0 || result.DeferralDuration > 0 {
		n.interruption.duration, n.interruption.endedAt = result.HoldDuration+result.DeferralDuration, n.now
	}
	n.handoff, n.result = nil, &result
}

// abortHandoff ends an attempt that is known not to have released the resource.
func (n *Node) abortHandoff(reason string) {
	if !n.handoff.isHoldingWrites() {
		n.finishHandoff(OutcomeDeclined, reason)
		return
	}
	n.handoff.result.Reason, n.handoff.request = reason, HandoffRequest{}
	n.handoff.task = Task{}
	n.enterPhase(phaseReopen)
}

// advanceHandoff runs the phases until one has to wait.
func (n *Node) advanceHandoff() {
	if n.handoff != nil {
		n.restartForNewTarget(n.handoff)
	}
	for previous := phase(""); n.handoff != nil && n.handoff.phase != previous; {
		previous = n.handoff.phase
		// The goal must reflect the phase before the phase asks whether the goal is reached.
		n.updateGoal()
		n.chargeDeferral(n.handoff)
		if reason := n.findAbortReason(); reason != "" {
			n.abortHandoff(reason)
		} else {
			phaseFunctions[previous](n, n.handoff)
		}
	}
}

// findAbortReason applies until the release is requested. From then on only the records decide.
func (n *Node) findAbortReason() string {
	h := n.handoff
	switch {
	case slices.Contains([]phase{phaseRelease, phaseRevoke, phaseVerdict, phasePromote, phaseReopen}, h.phase):
		return ""
	case !n.isOwnerPrimary() || !n.record.hasSamePrimary(h.basis) || n.leaving:
		return fmt.Sprintf("agent %s is no longer the primary of epoch %d", n.config.Agent, h.basis.Epoch)
	case n.record.Detached:
		return errDetached.Error()
	case n.record.IsFinal():
		return finalizedReason
	case h.order.Generation < n.record.Generation:
		return fmt.Sprintf("the handoff was ordered in generation %d, but the generation is now %d", h.order.Generation, n.record.Generation)
	case h.isHoldingWrites() && n.isReleaseOverdue():
		return fmt.Sprintf("phase %s did not finish within the stall budget", h.phase)
	}
	return h.taskResult.Blocker
}

func (n *Node) isReleaseOverdue() bool {
	h := n.handoff
	return n.now-h.heldAt >= h.arm.Timeout-releaseAllowance || n.remoteRecord.Decision.Epoch >= h.arm.Epoch
}

// isConfirmed reports whether the other site's primary has confirmed position.
func (n *Node) isConfirmed(position domain.Position) bool {
	return position != domain.Position{} && n.peers[n.remoteRecord.Primary].Confirmed == position
}

func (n *Node) chooseHandoffTransition() *Transition {
	switch h := n.handoff; h.phase {
	case phaseRelease:
		return &Transition{Kind: ReleaseOwnership, Generation: h.order.Generation, Release: h.release}
	case phaseRevoke:
		return &Transition{Kind: AbortRelease, Epoch: h.arm.Epoch}
	default:
		return nil
	}
}
