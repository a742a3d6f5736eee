package rollout

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize/english"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// preflightTimeout covers the election of a leader at the other site.
	preflightTimeout = 4 * time.Second
	// acknowledgementTimeout limits the wait for a site, or for a proxy that reports an old version.
	acknowledgementTimeout = 8 * time.Second
)

// stepPreflight waits until the other site has mirrored the operation, which proves that the link
// works in both directions, and that every earlier local rollback has been executed.
func (c *change) stepPreflight(operation *Operation) {
	isConfirmed := c.hasPeerMirrored(operation.RoutedVersion)
	if isConfirmed && operation.RoutedVersion.Compare(c.state.ConfirmedVersion) > 0 {
		c.state.ConfirmedVersion = operation.RoutedVersion
	}
	switch {
	case (operation.Command.Kind != api.CommandAdvance || operation.Command.DryRun) && c.stopOnRestriction(operation):
	case operation.Command.Kind == api.CommandFinalize && c.Site == c.Inventory.TargetSite && c.isLinkDown() && !c.hasRecord(c.Site, waitsForBothSites):
		// The source site may be gone already. If it relies on a wait, it must learn of the command or be taken over.
		c.startFinalize(operation)
	case !isConfirmed:
		c.waitForPeer(operation)
	case operation.Command.Kind == api.CommandOpenSite, operation.Command.Kind == api.CommandRejoinSite:
		c.startLostSitePhase(operation)
	case operation.Command.Kind == api.CommandMoveControl:
		c.releaseState(operation, operation.Command.Site)
	case operation.Command.Kind == api.CommandFinalize:
		c.startFinalize(operation)
	case operation.Command.Kind == api.CommandFinalizeBatch:
		c.startFence(operation, PhaseBatchFence)
	case operation.Command.Kind == api.CommandRehearse:
		c.startRehearsal(operation)
	case operation.Command.DryRun && c.enterExternalsIfDue(operation):
	case isRollbackDryRun(operation.Command):
		c.warnAboutSourceCapacity(operation, *operation.Command.Weight)
		c.startCutover(operation, c.Inventory.SourceSite)
	case c.enterQueueIfDue(operation, PhasePreflight):
	case operation.Command.Kind == api.CommandAdvance && !operation.Command.DryRun:
		c.warnAboutPlanOrder(operation)
		c.startNextStage(operation)
	case operation.Command.Kind == api.CommandAdvance && c.needsDriftCheck(operation):
		c.startDriftCheck(operation)
	case c.enterQueueIfDue(operation, PhaseReadiness):
	case c.needsReadinessCheck(operation):
		c.enterPhase(operation, PhaseReadiness)
	case operation.Command.Kind == api.CommandHandoff:
		c.startCutover(operation, operation.Command.Site)
	case *operation.Command.Weight == fullWeight:
		c.warnAboutUntestedOperations(operation)
		c.startCutover(operation, c.Inventory.TargetSite)
	default:
		c.finishDryRun(operation)
	}
}

func (c *change) hasPeerMirrored(version Version) bool {
	return c.Peer != nil && c.Reports[c.getOtherSite()].Version.Compare(version) >= 0
}

// waitForPeer stops operation once its phase has lasted for preflightTimeout.
func (c *change) waitForPeer(operation *Operation) {
	if c.measureSince(operation.PhaseStartedAt) >= preflightTimeout {
		c.stopOperation(operation, c.describeUnreachableSite(), "restore the link and repeat the command")
	}
}

func (c *change) warnAboutPlanOrder(operation *Operation) {
	for _, batch := range c.state.Plan.Batches {
		if batch.Name == operation.Command.Batch {
			return
		}
		if c.state.Batches[batch.Name].Weight < fullWeight && c.state.findBatchOperation(batch.Name) == nil {
			addWarning(operation, fmt.Sprintf("batch %s comes earlier in the plan and has not moved", batch.Name))
			return
		}
	}
}

// startNextStage chooses what an advance does once its current weight is acknowledged.
func (c *change) startNextStage(operation *Operation) {
	command := operation.Command
	batch := c.state.Batches[command.Batch]
	batch.NeedsAnalysis, batch.Blocker, batch.NextAction = (batch.NeedsAnalysis || c.lacksEvidence(operation)) && !command.SkipAnalysis, "", ""
	c.state.Batches[command.Batch] = batch
	isCutoverDue := *command.Weight == fullWeight && (batch.Weight < fullWeight || operation.Generation == 0)
	c.collectAcknowledgements(operation)
	isRouted := len(operation.Result.UnroutedSites) == 0
	switch next := c.getNextStage(batch.Weight); {
	case batch.Weight == fullWeight && !operation.HasAwaitedJobs && len(c.describeMovingJobs(command.Batch)) > 0:
		c.enterPhase(operation, PhaseJobs)
	case isRouted && c.enterHooksIfDue(operation, c.getHookLevel(batch.Weight)):
	case batch.NeedsAnalysis:
		c.enterPhase(operation, PhaseAnalysis)
		c.logEvent(operation, "analyzing the traffic at weight %d for at least %s", batch.Weight, c.getSoak(batch.Weight))
	case !isRouted:
		c.stopOperation(operation, c.describeUnroutedSites(operation), "restore the link and the proxies, and repeat "+describeCommand(command))
	case batch.Weight == *command.Weight && !isCutoverDue:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("batch %s is at weight %d", command.Batch, batch.Weight))
	case c.state.Mode == api.ModePaused:
		c.enterPhase(operation, PhasePaused)
	case c.stopOnRestriction(operation):
	case c.needsDriftCheck(operation):
		c.startDriftCheck(operation)
	case c.enterQueueIfDue(operation, PhaseReadiness), c.enterHooksIfDue(operation, c.getHookLevel(next)-1):
	case c.needsReadinessCheck(operation):
		operation.RoutedVersion = c.getNextVersion()
		c.enterPhase(operation, PhaseReadiness)
	case next < fullWeight:
		c.extendBaseline(operation)
		c.raiseWeight(operation, next)
		c.enterPhase(operation, PhaseRouting)
	default:
		c.extendBaseline(operation)
		c.warnAboutUntestedOperations(operation)
		if !c.enterExternalsIfDue(operation) {
			c.startCutover(operation, c.Inventory.TargetSite)
		}
	}
}

func (c *change) raiseWeight(operation *Operation, weight domain.Weight) {
	name := operation.Command.Batch
	needsAnalysis := !operation.Command.SkipAnalysis && c.hasRoutedServices(name)
	c.setBatch(operation, Batch{Weight: weight, NeedsAnalysis: needsAnalysis, IsReturning: c.state.Batches[name].IsReturning})
}

// setBatch replaces the operation's batch, and starts the wait for acknowledgements.
func (c *change) setBatch(operation *Operation, batch Batch) {
	name := operation.Command.Batch
	if previous := c.state.Batches[name].Weight; previous != batch.Weight {
		operation.HasEffect, operation.HasChangedWeight = true, true
		delete(c.state.Trials, name)
		c.markNotice(c.logEvent(operation, "changed the weight of batch %s from %d to %d", name, previous, batch.Weight), api.NoticeStep)
	}
	if previous := c.state.Batches[name]; batch.Weight > previous.Weight {
		batch.RaisedRoutingVersion = c.getNextRoutingVersion()
	} else if batch.Weight > 0 {
		batch.RaisedRoutingVersion = previous.RaisedRoutingVersion
	}
	c.state.Batches[name] = batch
	c.markRoutingChange(operation)
}

func (c *change) markRoutingChange(operation *Operation) {
	operation.RoutedVersion, operation.RoutedAt, operation.RoutedWallTime = c.getNextVersion(), c.Now, c.WallTime
	operation.Result.UnroutedSites, operation.Result.RoutingDuration = c.listSites(), 0
}

// getNextVersion returns the version under which this change will be stored.
func (c *change) getNextVersion() Version {
	return Version{Epoch: c.state.Version.Epoch, Counter: c.state.Version.Counter + 1}
}

// collectAcknowledgements updates the operation's unrouted sites, and reports whether further
// waiting is useless.
func (c *change) collectAcknowledgements(operation *Operation) (isSettled bool) {
	result := &operation.Result
	result.UnroutedSites = slices.DeleteFunc(result.UnroutedSites, func(site domain.Site) bool {
		report, found := c.Reports[site]
		if !found || report.Version.Compare(operation.RoutedVersion) < 0 || len(report.PendingProxies) > 0 {
			return false
		}
		// A silent proxy may still route by the previous weight, which only an advance tolerates.
		if operation.Phase == PhaseReturn && len(report.SilentProxies) > 0 {
			return false
		}
		result.RoutingDuration = c.measureWallTime(operation.RoutedWallTime)
		c.logEvent(operation, "site %s acknowledged the routing after %s", site, result.RoutingDuration.Round(time.Millisecond))
		if len(report.SilentProxies) > 0 {
			addWarning(operation, "unreachable proxies receive the routing when they reconnect: "+joinNames(report.SilentProxies))
		}
		return true
	})
	return len(result.UnroutedSites) == 0 || c.measureSince(operation.RoutedAt) >= acknowledgementTimeout ||
		c.isLinkDown() && !slices.Contains(result.UnroutedSites, c.Site)
}

// describeUnroutedSites says why the operation's last routing change is not acknowledged.
func (c *change) describeUnroutedSites(operation *Operation) string {
	for _, site := range operation.Result.UnroutedSites {
		if pending := slices.Concat(c.Reports[site].PendingProxies, c.Reports[site].SilentProxies); len(pending) > 0 {
			return "proxies have not acknowledged the routing: " + joinNames(pending)
		}
	}
	return fmt.Sprintf("sites %v have not acknowledged the routing", operation.Result.UnroutedSites)
}

func (c *change) stepRouting(operation *Operation) {
	if !c.collectAcknowledgements(operation) {
		return
	}
	isAdvance := operation.Command.Kind == api.CommandAdvance
	if len(operation.Result.UnroutedSites) > 0 {
		// After a cutover, going forward is the state that the unrouted site converges to soonest.
		if isAdvance && c.state.Batches[operation.Command.Batch].Weight < fullWeight {
			c.startUndo(operation, c.describeUnroutedSites(operation))
			return
		}
		addWarning(operation, c.describeUnroutedSites(operation))
	}
	switch {
	case isAdvance:
		c.startNextStage(operation)
	case operation.Command.Kind == api.CommandConfirm:
		c.finishOperation(operation, api.CommandDone, "the weights are confirmed")
	case operation.Command.Kind == api.CommandRehearse:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("the rehearsal has ended, and site %s serves again", c.Inventory.SourceSite))
	default:
		c.finishOperation(operation, api.CommandDone, "applied a plan of "+english.Plural(len(c.state.Plan.Batches), "batch", "batches"))
	}
}

// addWarning reports whether the warning is new.
func addWarning(operation *Operation, warning string) bool {
	isNew := !slices.Contains(operation.Result.Warnings, warning)
	if isNew {
		operation.Result.Warnings = append(operation.Result.Warnings, warning)
	}
	return isNew
}
