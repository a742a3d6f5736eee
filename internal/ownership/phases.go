package ownership

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// phaseFunctions holds one function for each phase of a handoff at the source. Each either returns
// to wait, or moves the handoff on.
var phaseFunctions = map[phase]func(*Node, *handoff){
	phasePreflight:    (*Node).runPreflight,
	phaseTransactions: (*Node).runTransactions,
	phaseWarm:         (*Node).runWarm,
	phaseAdmit:        (*Node).runAdmit,
	phaseCheckpoint:   (*Node).runCheckpoint,
	phaseRendezvous:   (*Node).runRendezvous,
	phaseGap:          (*Node).runGap,
	phaseCatchUp:      (*Node).runCatchUp,
	phaseArm:          (*Node).runArm,
	phaseHold:         (*Node).runHold,
	phaseBackOff:      (*Node).runBackOff,
	phaseSeal:         (*Node).runSeal,
	phaseConfirm:      (*Node).runConfirm,
	phaseRelease:      (*Node).runRelease,
	phaseRevoke:       (*Node).runRelease,
	phaseVerdict:      (*Node).runVerdict,
	phasePromote:      (*Node).runPromote,
	phaseReopen:       (*Node).runReopen,
}

// runPreflight comes first, so that a handoff that is declined has loaded nothing. A dry run skips the
// phases that would.
func (n *Node) runPreflight(h *handoff) {
	if h.order.DryRun {
		n.runPreparation(h, TaskCheck, phaseCatchUp)
	} else {
		n.runPreparation(h, TaskCheck, phaseTransactions)
	}
}

// runWarm precedes the admission, since it may take seconds and needs little of the link.
func (n *Node) runWarm(h *handoff) { n.runPreparation(h, TaskWarm, phaseAdmit) }

// runAdmit precedes the promotion, whose full-page images raise the rate of the stream.
func (n *Node) runAdmit(h *handoff) { n.runPreparation(h, TaskAdmit, phaseCheckpoint) }

// runCheckpoint writes what the log does not carry, and may raise the lag that runCatchUp waits out.
// A batch waits for that too, so that a slow target or a long predicted stall declines before any write is held.
func (n *Node) runCheckpoint(h *handoff) {
	if h.order.AwaitsBatch() {
		n.runPreparation(h, TaskCheckpoint, phaseCatchUp)
	} else {
		n.runPreparation(h, TaskCheckpoint, phaseRendezvous)
	}
}

func (n *Node) runPreparation(h *handoff, kind TaskKind, next phase) {
	if h.runTask(kind) {
		n.enterPhase(next)
	} else if n.now-h.startedAt >= preparationTimeout {
		n.abortHandoff(fmt.Sprintf("the preparation was still in phase %s after %s", h.phase, preparationTimeout))
	}
}

// runRendezvous follows the phases whose duration differs between resources. Its task ends by itself, and the timeouts of
// the order do not count it.
func (n *Node) runRendezvous(h *handoff) {
	if h.order.Rendezvous.Agent == "" || h.runTask(TaskRendezvous) {
		h.startedAt, h.hasPassedRendezvous = h.startedAt+n.now-h.phaseAt, true
		n.enterPhase(phaseGap)
	}
}

// runCatchUp predicts the stall: it samples positions until the target confirms one soon enough.
func (n *Node) runCatchUp(h *handoff) {
	isSampled := h.runTask(TaskSample)
	isConfirmed := isSampled && n.isConfirmed(h.request.Position)
	if isConfirmed {
		h.result.PredictedStall = n.predictStall(h)
	}
	switch {
	case isConfirmed && n.now-h.sampledAt > n.getAllowedLag(h):
		h.startTask(TaskSample)
	case isConfirmed && h.exceedsBudget():
		n.postponeHold(h)
	case isConfirmed && h.order.DryRun:
		n.finishHandoff(OutcomeReady, "")
	case isConfirmed && !h.hasPassedRendezvous:
		h.request.Position = domain.Position{}
		n.enterPhase(phaseRendezvous)
	case isConfirmed:
		h.request.ArmEpoch, h.request.ArmTimeout = n.record.getNextEpoch(), h.getArmTimeout()
		h.readTicket = n.store.requestRead()
		n.enterPhase(phaseArm)
	case n.now-h.phaseAt >= responseTimeout && len(n.listRecentStatuses(n.config.RemotePeers, responseTimeout)) == 0:
		n.abortHandoff(fmt.Sprintf("site %s has not answered for %s", n.config.RemoteSite, responseTimeout))
	case isSampled || n.now-h.phaseAt >= catchUpWindow:
		if reason := n.findCatchUpFailure(h); reason != "" {
			n.abortHandoff(reason)
		}
	}
}

// runArm precedes the hold so that both site stores have just answered when writes stop, and so
// that the target refuses by itself if the release never arrives.
func (n *Node) runArm(h *handoff) {
	switch {
	case n.remoteRecord.Reservation.AttemptID == h.attemptID && n.store.hasRead(h.readTicket) && n.hasLease():
		h.arm, h.heldAt, h.request.ArmEpoch = n.remoteRecord.Reservation, n.now, 0
		// A deferral has gone on since the request.
		h.arm.Timeout = min(h.arm.Timeout, h.getArmTimeout())
		h.release = Release{Epoch: h.arm.Epoch, TargetVersion: n.remoteRecord.Version}
		// The notice only saves latency, so it takes at most a quarter of the time before the seal.
		h.noticeTimeout = min(n.config.NoticeTimeout, (h.arm.Timeout-releaseAllowance-sealAllowance)/4)
		h.noticeDuration = h.noticeTimeout
		n.enterPhase(phaseHold)
	case n.now-h.phaseAt < responseTimeout:
	case !n.store.hasRead(h.readTicket):
		n.abortHandoff(fmt.Sprintf("the site store of %s has not answered for %s", n.config.Site, responseTimeout))
	default:
		n.abortHandoff(fmt.Sprintf("site %s has not armed an epoch within %s", n.config.RemoteSite, responseTimeout))
	}
}

// runHold waits for open transactions, and checks what they have left. Releasing a slow drain also breaks a wait
// between the transactions of two databases that are both being held.
func (n *Node) runHold(h *handoff) {
	drainTimeout := h.noticeDuration + h.captureDuration + firstDrainTimeout<<(h.attemptCount-1)
	isLastAttempt := h.attemptCount == maxAttemptCount || h.getArmTimeout()-drainTimeout < minRetryArmTimeout || n.now-h.startedAt >= orderTimeout
	sealDeadline := h.arm.Timeout - releaseAllowance - sealAllowance
	switch {
	case h.order.IsUrgent:
		// An overloaded server drains slowly, and each further attempt would add to its backlog.
		isLastAttempt, drainTimeout = true, sealDeadline
	case isLastAttempt:
		// Terminated transactions need time to end, too.
		drainTimeout = sealDeadline * 3 / 4
	}
	switch {
	case n.now-h.heldAt > sealDeadline:
		n.abortHandoff(fmt.Sprintf("the drain left less than %s of the stall budget for the seal", sealAllowance))
	case h.drained:
		if h.runTask(TaskRecheckDrained) {
			n.enterPhase(phaseSeal)
		}
	case n.now-h.phaseAt < drainTimeout:
	case !isLastAttempt:
		h.retryAt = n.now + minRetryDelay + time.Duration(n.random.Int64N(int64(minRetryDelay)))
		n.enterPhase(phaseBackOff)
	case h.order.TerminateStragglers:
		h.terminate = true
	default:
		n.abortHandoff(fmt.Sprintf("a transaction stayed open for more than %s in attempt %d", drainTimeout.Round(time.Millisecond), h.attemptCount))
	}
}

func (n *Node) runBackOff(h *handoff) {
	if n.now >= h.retryAt {
		n.startAttempt()
		n.enterPhase(phaseGap)
	}
}

// runSeal reads the final position only after the log has ended, so no write can follow it.
func (n *Node) runSeal(h *handoff) {
	if n.hasReached(ModeSeal) {
		position := n.replica.Position
		h.result.Position, h.request.Position, h.release.Position = position, position, position
		h.readTicket = n.store.requestRead()
		n.enterPhase(phaseConfirm)
		h.request.StallDuration = h.result.HoldDuration + h.result.DeferralDuration
	}
}

// runConfirm is the last phase that the source can abort by itself. Each site's store has answered
// since the seal by its end, so that one which has died earlier does not strand a release.
// A release ahead of the final position could be neither accepted nor refused across a one-way cut.
func (n *Node) runConfirm(h *handoff) {
	isRechecked := h.runTask(TaskRecheckSealed)
	if isRechecked && n.isConfirmed(h.result.Position) && n.store.hasRead(h.readTicket) {
		n.enterPhase(phaseRelease)
	} else if timeout := h.getConfirmationTimeout(); h.order.FailFast && n.now-h.phaseAt >= timeout {
		cause := fmt.Sprintf("site %s has not confirmed the final position", n.config.RemoteSite)
		if n.isConfirmed(h.result.Position) && isRechecked {
			cause = fmt.Sprintf("the site store of %s has not answered", n.config.Site)
		} else if n.isConfirmed(h.result.Position) {
			cause = "the checks after the seal have not ended"
		}
		n.abortHandoff(fmt.Sprintf("%s within %s", cause, timeout.Round(time.Millisecond)))
	}
}

// runRelease waits for the record to show whether the release or its revocation won. A timeout
// only switches from requesting the one to requesting the other.
func (n *Node) runRelease(h *handoff) {
	_, decided := n.remoteRecord.findDecision(h.release)
	switch {
	case n.record.Role != RoleOwner:
		n.enterPhase(phaseVerdict)
	case n.record.Epoch != h.basis.Epoch || n.record.HighestUsedEpoch >= h.arm.Epoch:
		n.abortHandoff(fmt.Sprintf("the release of epoch %d was revoked in generation %d", h.arm.Epoch, n.record.Generation))
	case h.phase == phaseRelease && (decided || n.isReleaseOverdue() || h.order.Generation < n.record.Generation):
		n.enterPhase(phaseRevoke)
	default:
		n.reportIfUnsettled(h, fmt.Sprintf("the site store of %s has not answered the release of epoch %d", n.config.Site, h.arm.Epoch))
	}
}

func (n *Node) runVerdict(h *handoff) {
	verdict, decided := n.remoteRecord.findDecision(h.release)
	switch {
	case n.record.Role == RoleFollower || decided && verdict.Accepted:
		n.enterPhase(phasePromote)
	case n.record.Role == RoleOwner:
		n.abortHandoff(fmt.Sprintf("site %s refused epoch %d", n.config.RemoteSite, h.arm.Epoch))
	default:
		n.reportIfUnsettled(h, n.GetBlocker())
	}
}

// reportIfUnsettled answers the order once the stall limit has passed. The handoff itself goes on,
// with the primary sealed, until the records settle it.
func (n *Node) reportIfUnsettled(h *handoff, reason string) {
	if n.now-h.heldAt >= StallLimit {
		result := h.result
		result.Outcome, result.Reason, result.Route = OutcomeUnsettled, reason, n.getBestRoute()
		result.HoldDuration += n.now - h.phaseAt
		n.result = &result
	}
}

// runPromote only measures the stall: it waits for the new owner's gate to open.
func (n *Node) runPromote(h *handoff) {
	isWritable := slices.ContainsFunc(n.listRecentStatuses(n.config.RemotePeers, LeaseDuration), func(status Status) bool {
		return status.Writable && status.Record.Epoch >= h.arm.Epoch
	})
	if isWritable && n.record.Role == RoleFollower || n.now-h.phaseAt >= StallLimit {
		h.result.IsTargetClosed = !isWritable
		n.finishHandoff(OutcomeMoved, "")
	}
}

func (n *Node) runReopen(h *handoff) {
	if slices.ContainsFunc(n.listLocalStatuses(), func(status Status) bool { return status.Writable }) || n.now-h.phaseAt >= StallLimit {
		n.finishHandoff(OutcomeAborted, h.result.Reason)
	}
}
