package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// A cutover starts no attempt for a resource that first failed forwardTimeout ago. That covers an election, and a try of each replica.
	forwardTimeout = 15 * time.Second
	// A dry run, and the cutover of a single resource, also give up once it has been declined for declineTimeout, or aborted maxForwardAborts times.
	declineTimeout   = 3 * time.Second
	maxForwardAborts = 2
)

func (c *change) startCutover(operation *Operation, destination domain.Site) {
	operation.Transfers = nil
	for _, resource := range operation.Resources {
		operation.Transfers = append(operation.Transfers, Transfer{Resource: resource, Destination: destination})
	}
	if destination == c.Inventory.TargetSite && !operation.Command.DryRun {
		c.setReturning(cmp.Or(operation.Command.Batch, c.findBatchOf(operation.Command.Resource)), false)
	}
	c.raiseGeneration(operation)
	c.enterPhase(operation, PhaseCutover)
	if len(operation.Resources) > 0 && !operation.Command.DryRun {
		c.logEvent(operation, "handing %s to site %s", joinNames(operation.Resources), destination)
	}
}

func (c *change) stepCutover(operation *Operation) {
	command := operation.Command
	arrivedCount, isComplete := c.observeTransfers(operation)
	if divergence := findDivergence(operation); divergence != "" {
		c.startUndo(operation, divergence)
		return
	}
	if c.undoRestrictedWait(operation) {
		return
	}
	for index := range operation.Transfers {
		if failure := c.findForwardFailure(operation, &operation.Transfers[index]); failure != "" {
			if command.DryRun {
				c.finishOperation(operation, api.CommandDeclined, failure)
			} else {
				c.startUndo(operation, failure)
			}
			return
		}
	}
	c.reportHandoffWaits(operation)
	for index := range operation.Transfers {
		if transfer := &operation.Transfers[index]; c.isOrderable(operation, transfer) && c.hasForwardAttemptLeft(operation, transfer) {
			c.orderHandoff(operation, transfer)
		}
	}
	isShifting := command.Kind == api.CommandAdvance && !command.DryRun
	if isShifting {
		// Fewest calls cross the link if the services follow the majority of their resources.
		if c.state.Batches[command.Batch].Weight < fullWeight && (isComplete || 2*arrivedCount > len(operation.Transfers)) {
			c.raiseWeight(operation, fullWeight)
		}
		c.collectAcknowledgements(operation)
	}
	switch {
	case !isComplete:
	case isShifting:
		c.releaseJobs(command.Batch)
		c.enterPhase(operation, PhaseRouting)
	case command.DryRun:
		c.finishDryRun(operation)
	default:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("site %s owns %s", command.Site, command.Resource))
	}
}

func (c *change) hasForwardAttemptLeft(operation *Operation, transfer *Transfer) bool {
	isDeclined := !transfer.DeclinedSince.IsZero() && c.measureSince(transfer.DeclinedSince) >= declineTimeout
	hasTimeLeft := c.measureSince(cmp.Or(transfer.FirstFailedAt, operation.PhaseStartedAt)) < forwardTimeout && (!isDeclined || operation.isBatchCutover())
	if transfer.HasLongTransaction {
		hasTimeLeft = c.awaitsTransactions(operation) || operation.Command.TerminateSessions
	}
	return hasTimeLeft && (transfer.AbortCount < maxForwardAborts || operation.isBatchCutover()) &&
		c.computeStallBudget(operation, transfer) >= minStallBudget && !c.isLinkDown()
}

// isBatchCutover reports whether the failure of one resource would keep others from moving.
func (o *Operation) isBatchCutover() bool {
	return o.Phase == PhaseCutover && len(o.Transfers) > 1 && !o.Command.DryRun
}

// findForwardFailure returns why transfer has failed for good, or "".
func (c *change) findForwardFailure(operation *Operation, transfer *Transfer) string {
	if !transfer.ArrivedAt.IsZero() || transfer.isPending() || c.hasForwardAttemptLeft(operation, transfer) {
		return ""
	}
	if transfer.LastFailure == "" && c.Now.Before(transfer.RetryAt) {
		return "" // The agent reported a move, and the records have not shown it yet.
	}
	return c.describeTransferBlocker(operation, transfer)
}

// startUndo restores the batch's initial weight, and brings back every resource that was ordered.
func (c *change) startUndo(operation *Operation, reason string) {
	operation.Result.Reason = reason
	c.logEvent(operation, "undoing the step: %s", reason)
	operation.Transfers = slices.DeleteFunc(operation.Transfers, func(transfer Transfer) bool { return transfer.AttemptCount == 0 })
	for index, transfer := range operation.Transfers {
		operation.Transfers[index] = transfer.redirectTo(c.Inventory.GetOtherSite(transfer.Destination))
	}
	if operation.Command.Kind == api.CommandAdvance {
		initial := operation.Initial
		c.setBatch(operation, Batch{Weight: initial.Weight, NeedsAnalysis: initial.NeedsAnalysis, IsReturning: initial.IsReturning})
	}
	c.startReturn(operation)
}

// startRollback lowers the weight at once, and brings every resource of the batch to the source site.
func (c *change) startRollback(operation *Operation, weight domain.Weight) {
	c.warnAboutSourceCapacity(operation, weight)
	previous := operation.Transfers
	operation.Transfers, operation.TerminatesStragglers = nil, true
	for _, resource := range operation.Resources {
		transfer := Transfer{Resource: resource, HasNoEarlierOrder: true}
		if index := slices.IndexFunc(previous, func(other Transfer) bool { return other.Resource == resource }); index >= 0 {
			transfer = previous[index]
		}
		operation.Transfers = append(operation.Transfers, transfer.redirectTo(c.Inventory.SourceSite))
	}
	batch := c.state.Batches[operation.Command.Batch]
	c.setBatch(operation, Batch{Weight: weight, NeedsAnalysis: batch.NeedsAnalysis && batch.Weight == weight})
	c.startReturn(operation)
}

// startReturn takes a new generation, which stops every earlier order from releasing.
func (c *change) startReturn(operation *Operation) {
	operation.Result.OwnershipDuration = 0
	if len(operation.Transfers) > 0 {
		c.setReturning(operation.Command.Batch, true)
	}
	c.raiseGeneration(operation)
	c.enterPhase(operation, PhaseReturn)
}

func (c *change) stepReturn(operation *Operation) {
	isRouted := c.collectAcknowledgements(operation)
	_, isComplete := c.observeTransfers(operation)
	if isComplete && len(operation.Transfers) > 0 {
		c.setReturning(operation.Command.Batch, false)
	}
	var exhausted, detached, unconfirmed []string
	isWaiting := false
	for index := range operation.Transfers {
		switch transfer := &operation.Transfers[index]; {
		case c.isDetachedAtOrigin(operation, transfer):
			detached = append(detached, transfer.Resource)
		case c.isOrderable(operation, transfer) && !operation.Command.AllowsReturnOf(transfer.Resource):
			unconfirmed = append(unconfirmed, transfer.Resource)
		case c.isOrderable(operation, transfer) && c.computeStallBudget(operation, transfer) < minStallBudget:
			exhausted = append(exhausted, c.describeTransferBlocker(operation, transfer))
		case transfer.ArrivedAt.IsZero():
			isWaiting = true
			c.orderHandoff(operation, transfer)
		}
	}
	if isRouted && isComplete && c.isLinkUp() && len(operation.Result.UnroutedSites) > 0 {
		addWarning(operation, c.describeUnroutedSites(operation))
	}
	switch {
	case !isRouted || isWaiting:
	case len(exhausted) > 0 && !operation.IsAbandoned:
		// An order whose result was lost must not move its resource after the operation has ended.
		operation.IsAbandoned = true
		c.raiseGeneration(operation)
	case len(exhausted) > 0:
		operation.Result.NextAction = "remove the cause, then run " + describeCommand(c.buildReturnCommand(operation))
		c.scheduleRepeat(operation)
		c.finishOperation(operation, api.CommandIncomplete, "the stall limit allows no further attempt: "+joinNames(exhausted))
	case len(detached) > 0:
		operation.Result.NextAction = "adopt them again, then run " + describeCommand(c.buildReturnCommand(operation))
		c.finishOperation(operation, api.CommandIncomplete, "detached resources cannot return: "+joinNames(detached))
	case len(unconfirmed) > 0:
		operation.Result.NextAction = "to return them too, run " + describeCommand(c.buildReturnCommand(operation))
		c.finishOperation(operation, api.CommandIncomplete,
			fmt.Sprintf("resources that the rollback was not confirmed for stay at site %s: %s", c.Inventory.TargetSite, joinNames(unconfirmed)))
	case !isComplete || c.waitForSideEffects(operation):
	case operation.Command.Kind == api.CommandRollback:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("batch %s is at weight %d, and site %s owns its resources",
			operation.Command.Batch, *operation.Command.Weight, c.Inventory.SourceSite))
	case operation.isAutomaticReturn():
		c.finishOperation(operation, api.CommandDone, operation.Result.Reason)
	case operation.HasEffect:
		if !operation.HasChangedWeight {
			operation.Result.UnroutedSites = nil
		}
		c.finishOperation(operation, api.CommandAborted, operation.Result.Reason)
	default:
		c.finishOperation(operation, api.CommandDeclined, operation.Result.Reason)
	}
}

// buildReturnCommand returns the command that completes the operation's PhaseReturn.
func (c *change) buildReturnCommand(operation *Operation) api.Command {
	command := operation.Command
	if operation.isAutomaticReturn() {
		return command
	}
	if command.Kind == api.CommandHandoff {
		return api.Command{Kind: api.CommandHandoff, Resource: command.Resource, Site: c.Inventory.GetOtherSite(command.Site)}
	}
	return buildSettlingCommand(command.Batch, c.state.Batches[command.Batch].Weight)
}

// buildSettlingCommand returns the command that brings a batch's resources to where weight implies.
func buildSettlingCommand(batchName string, weight domain.Weight) api.Command {
	if weight == fullWeight {
		return api.Command{Kind: api.CommandAdvance, Batch: batchName, Weight: &weight}
	}
	return api.Command{Kind: api.CommandRollback, Batch: batchName, Weight: &weight}
}
