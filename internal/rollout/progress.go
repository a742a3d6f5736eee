package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// GetProgress returns this site's knowledge of a command, with the events after afterSequence.
func (m Machine) GetProgress(site SiteState, commandID string, afterSequence uint64, observation Observation) (progress api.Progress, found bool) {
	c := m.beginChange(site, observation)
	progress = api.Progress{IsLinkUp: c.isLinkUp(), IsHome: c.isWriter()}
	operation := c.state.findOperation(commandID)
	localIndex := slices.IndexFunc(site.LocalRollbacks, func(command api.Command) bool { return command.ID == commandID })
	switch {
	case operation != nil:
		c.describeOperation(operation, afterSequence, &progress)
		c.addSiblings(operation, afterSequence, &progress)
	case localIndex >= 0:
		progress.Result = api.CommandResult{Kind: api.CommandRollback, Batch: site.LocalRollbacks[localIndex].Batch, UnroutedSites: m.listSites()}
	default:
		return progress, false
	}
	result := &progress.Result
	if weight, found := site.GetWeights()[result.Batch]; found && result.Outcome == "" {
		result.Weight = &weight
	}
	// This site's routing includes the command, whether or not the home site has heard of that.
	if report := c.Reports[m.Site]; len(report.PendingProxies)+len(report.SilentProxies) == 0 {
		result.UnroutedSites = slices.DeleteFunc(result.UnroutedSites, func(unrouted domain.Site) bool { return unrouted == m.Site })
	}
	if result.Outcome == "" && !progress.IsHome && (operation == nil || !progress.IsLinkUp) {
		progress.IsStalled, progress.Blocker, result.NextAction = true, c.describeWriter(), restoreLinkAction
	}
	failForLostData(result)
	return progress, true
}

const (
	restoreLinkAction   = "restore the link and the control nodes; the step then completes by itself"
	removeBlockerAction = "remove the blocker; the step then completes by itself"
)

// describeOperation fills in progress. A preempted operation runs until its rollback has finished.
func (c *change) describeOperation(operation *Operation, afterSequence uint64, progress *api.Progress) {
	last, operationIDs := c.state.followPreemptions(operation)
	result := last.Result
	result.Kind, result.Batch, result.Resource, result.DryRun = operation.Result.Kind, operation.Result.Batch, operation.Result.Resource, operation.Result.DryRun
	if last != operation && result.Outcome == api.CommandDone && (result.Kind != api.CommandRollback || result.DryRun) {
		result.Outcome, result.Reason = operation.Result.Outcome, operation.Result.Reason
	}
	for _, preemptedID := range operationIDs[:len(operationIDs)-1] {
		result.LostData = slices.Concat(result.LostData, c.state.findOperation(preemptedID).Result.LostData)
	}
	for _, event := range c.state.AuditLog {
		if !slices.Contains(operationIDs, event.OperationID) {
			continue
		}
		if event.Handoff != nil {
			result.Handoffs = append(result.Handoffs, *event.Handoff)
		}
		if event.Analysis != nil {
			result.Analyses = append(result.Analyses, *event.Analysis)
		}
		if event.Sequence > afterSequence {
			progress.Events = append(progress.Events, event)
		}
	}
	if last.Phase != PhaseFinished {
		progress.Blocker, progress.IsStalled = c.findBlocker(last), c.isStalled(last)
		if progress.IsStalled {
			result.NextAction = c.describeStallAction()
		}
	}
	progress.Result = result
}

// addSiblings makes the result of an abort that of its first rollback that is running or, failing that, is not done.
func (c *change) addSiblings(operation *Operation, afterSequence uint64, progress *api.Progress) {
	for _, siblingID := range operation.SiblingIDs {
		sibling := c.state.findOperation(siblingID)
		if sibling == nil {
			continue
		}
		other := api.Progress{IsLinkUp: progress.IsLinkUp, IsHome: progress.IsHome}
		c.describeOperation(sibling, afterSequence, &other)
		events, result, otherResult := slices.Concat(progress.Events, other.Events), progress.Result, other.Result
		switch {
		case result.Outcome != "" && otherResult.Outcome == "", result.Outcome == api.CommandDone && otherResult.Outcome != api.CommandDone:
			*progress = other
		case result.Outcome == api.CommandDone:
			progress.Result.Reason += "; " + otherResult.Reason
		}
		slices.SortFunc(events, func(a, b api.Event) int { return cmp.Compare(a.Sequence, b.Sequence) })
		progress.Events, progress.Result.Handoffs = events, slices.Concat(result.Handoffs, otherResult.Handoffs)
		progress.Result.Warnings = slices.Concat(result.Warnings, otherResult.Warnings)
		progress.Result.LostData = slices.Concat(result.LostData, otherResult.LostData)
		progress.Result.UnroutedSites = slices.Compact(slices.Sorted(slices.Values(slices.Concat(result.UnroutedSites, otherResult.UnroutedSites))))
	}
}

// followPreemptions returns the last of the rollbacks that have preempted operation and each other, or
// operation itself, and the IDs of them all.
func (s State) followPreemptions(operation *Operation) (last *Operation, operationIDs []string) {
	for next := operation; next != nil && !slices.Contains(operationIDs, next.Command.ID); {
		last, operationIDs = next, append(operationIDs, next.Command.ID)
		if last.PreemptedBy != "" {
			next = s.findOperation(last.PreemptedBy)
		}
	}
	return last, operationIDs
}

// isStalled reports whether a resource that must return is not in its first attempt.
func (c *change) isStalled(operation *Operation) bool {
	if operation.Phase == PhaseReturn && !c.isLinkUp() && len(c.observeExternals(operation).waiting) > 0 {
		return true
	}
	return operation.Phase == PhaseReturn && slices.ContainsFunc(operation.Transfers, func(transfer Transfer) bool {
		return transfer.ArrivedAt.IsZero() && (!transfer.isPending() || transfer.LastFailure != "")
	})
}

func (c *change) describeStallAction() string {
	if c.isLinkUp() {
		return removeBlockerAction
	}
	return restoreLinkAction
}

const (
	// Each new reason of a wait rewrites the state. They come in maxLoggedWaits groups of waitLogPeriod,
	// whose first is logged. The interval starts at waitUpdateInterval and doubles with each group.
	waitUpdateInterval = 2 * time.Second
	waitLogPeriod      = 5
	maxLoggedWaits     = 5
	// minReportedWait keeps the waits of a healthy step out of the audit log.
	minReportedWait = time.Second
)

// reportWait publishes reason to status and to the command's progress.
func (c *change) reportWait(operation *Operation, reason string) {
	wait := &operation.Wait
	switch {
	case wait.UpdatedAt.IsZero():
		wait.UpdatedAt = c.Now.Add(minReportedWait - waitUpdateInterval)
	case reason != wait.Reason && c.Now.Sub(wait.UpdatedAt) >= waitUpdateInterval<<min(wait.UpdateCount/waitLogPeriod, maxLoggedWaits-1):
		if wait.UpdateCount%waitLogPeriod == 0 && wait.UpdateCount < maxLoggedWaits*waitLogPeriod {
			c.logEvent(operation, "waiting: %s", reason)
		}
		*wait = Wait{Reason: reason, UpdateCount: wait.UpdateCount + 1, UpdatedAt: c.Now}
	}
}

// findBlocker says what a running operation is waiting for.
func (c *change) findBlocker(operation *Operation) string {
	var blockers []string
	for index, transfer := range operation.Transfers {
		if transfer.ArrivedAt.IsZero() {
			blockers = append(blockers, c.describeTransferBlocker(operation, &operation.Transfers[index]))
		} else if transfer.Holds.IsTargetClosed {
			blockers = append(blockers, describeClosedTarget(transfer))
		}
	}
	switch {
	case operation.Wait.Reason != "":
		return operation.Wait.Reason
	case len(blockers) > 0:
		return joinNames(blockers)
	case operation.Phase == PhaseQueued:
		return c.findQueueReason(operation, operation.QueuedFor)
	case operation.Phase == PhaseDriftCheck:
		return "the plan is being checked against recent traffic"
	case len(operation.Result.UnroutedSites) > 0:
		return c.describeUnroutedSites(operation)
	case operation.Phase == PhasePreflight || operation.Phase == PhaseReleased:
		return "the other site has not confirmed the command"
	default:
		return ""
	}
}

// describeWriter says why this site is not the writer.
func (c *change) describeWriter() string {
	switch home := c.GetHomeSite(*c.state); {
	case !c.site.IsVerified(c.RestoreID):
		return fmt.Sprintf("the store of site %s is new or restored, and has not been compared with site %s yet", c.Site, c.getOtherSite())
	case !c.isLinkUp():
		return c.describeUnreachableSite() + ", which writes the migration state"
	default:
		return fmt.Sprintf("site %s writes the migration state", home)
	}
}
