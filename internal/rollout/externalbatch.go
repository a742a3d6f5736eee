package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func (c *change) listBatchExternals(batchName string) (names []string) {
	for _, service := range c.Inventory.ListExternalResources() {
		if batchName != "" && c.findBatchOf(service.Name) == batchName {
			names = append(names, service.Name)
		}
	}
	return names
}

// listExternalsAwayFrom includes those that are held, and those whose owner is unknown.
func (c *change) listExternalsAwayFrom(site domain.Site, batchName string) []string {
	return slices.DeleteFunc(c.listBatchExternals(batchName), func(name string) bool { return c.isExternalServedAt(name, site) })
}

// listStoresAwayFrom covers the resources of a batch, external or not.
func (c *change) listStoresAwayFrom(site domain.Site, batchName string) []string {
	return append(c.listResourcesAwayFrom(site, c.listBatchResources(batchName)), c.listExternalsAwayFrom(site, batchName)...)
}

func (c *change) isExternalServedAt(name string, site domain.Site) bool {
	route := c.getExternalRoute(name)
	return route.Owner == site && !route.IsHeld
}

// getExternalDestination returns where operation, in its phase, needs the external resources of its batch, or "".
func (c *change) getExternalDestination(operation *Operation) domain.Site {
	switch command := operation.Command; {
	case command.Batch == "" || operation.Phase != PhaseExternals && operation.Phase != PhaseReturn:
		return ""
	case operation.Phase == PhaseExternals && command.Kind == api.CommandAdvance, operation.Phase == PhaseReturn && c.state.Batches[command.Batch].Weight == fullWeight:
		return c.Inventory.TargetSite
	default:
		return c.Inventory.SourceSite
	}
}

// findExternalOrder prefers any other command to a dry run. No external resource moves without a command.
func (c *change) findExternalOrder(name string) (found *Operation, destination domain.Site) {
	for _, operation := range c.state.listRunning() {
		if site := c.getExternalDestination(operation); site != "" && operation.Command.Batch == c.findBatchOf(name) && (found == nil || found.Command.DryRun) {
			found, destination = operation, site
		}
	}
	return found, destination
}

// enterExternalsIfDue precedes the other handoffs of a cutover or its dry run, so that a failed hook holds no database.
func (c *change) enterExternalsIfDue(operation *Operation) bool {
	command := operation.Command
	isMoving := isRollbackDryRun(command) || command.Kind == api.CommandAdvance && *command.Weight == fullWeight
	if !isMoving || operation.HasPassedExternals || len(c.listBatchExternals(command.Batch)) == 0 {
		return false
	}
	c.enterPhase(operation, PhaseExternals)
	return true
}

// externalProgress lists the external resources that keep an operation from continuing.
type externalProgress struct {
	// waiting ones are in their handoff, failed ones have had their attempt, and stuck ones have a hook that keeps failing.
	waiting, failed, stuck []string
}

func (c *change) observeExternals(operation *Operation) (progress externalProgress) {
	destination := c.getExternalDestination(operation)
	for _, name := range c.listBatchExternals(operation.Command.Batch) {
		external := c.state.Externals[name]
		hasEnded := external.Step == externalIdle && external.isAttemptOf(operation, destination)
		switch {
		case c.isExternalServedAt(name, destination) && external.Step != externalCheck:
		case external.FailureCount >= maxAwaitedFailures:
			progress.stuck = append(progress.stuck, name+": "+external.Failure)
		case hasEnded && external.AbortReason == "" && external.IsDryRun:
		case hasEnded:
			progress.failed = append(progress.failed, name+": "+cmp.Or(external.AbortReason, "its handoff was not started"))
		case external.Step == externalIdle && c.isLinkDown() && operation.Phase == PhaseExternals:
			progress.failed = append(progress.failed, name+": "+c.describeUnreachableSite())
		default:
			progress.waiting = append(progress.waiting, c.describeExternalWait(name, destination))
		}
	}
	return progress
}

func (c *change) describeExternalWait(name string, destination domain.Site) string {
	if step := c.state.Externals[name].Step; c.isLinkUp() {
		return fmt.Sprintf("%s: the move to site %s is at step %s", name, destination, cmp.Or(step, externalCheck))
	}
	return name + ": " + c.describeUnreachableSite()
}

const repairHookAction = "repair the hook, which is being retried, and then run "

func (c *change) stepExternalsPhase(operation *Operation) {
	switch progress := c.observeExternals(operation); {
	case len(progress.failed) > 0 && operation.Command.DryRun:
		c.finishOperation(operation, api.CommandDeclined, joinNames(progress.failed))
	case len(progress.failed) > 0:
		c.startUndo(operation, joinNames(progress.failed))
	case len(progress.stuck) > 0:
		c.stopOperation(operation, joinNames(progress.stuck), repairHookAction+describeCommand(operation.Command))
	case len(progress.waiting) > 0:
		c.reportWait(operation, joinNames(progress.waiting))
	case operation.Command.DryRun:
		operation.HasPassedExternals = true
		c.enterPhase(operation, PhasePreflight)
	default:
		c.startCutover(operation, c.Inventory.TargetSite)
	}
}

// waitForExternals reports whether a rollback or an undo cannot be done yet. It ends one whose external resources cannot return.
func (c *change) waitForExternals(operation *Operation) bool {
	progress := c.observeExternals(operation)
	switch {
	case len(progress.waiting) > 0:
		c.reportWait(operation, joinNames(progress.waiting))
	case len(progress.stuck) > 0:
		operation.Result.NextAction = repairHookAction + describeCommand(c.buildReturnCommand(operation))
		c.finishOperation(operation, api.CommandIncomplete, joinNames(progress.stuck))
	case len(progress.failed) > 0:
		operation.Result.NextAction = "remove the cause, then run " + describeCommand(c.buildReturnCommand(operation))
		c.finishOperation(operation, api.CommandIncomplete, joinNames(progress.failed))
	default:
		return false
	}
	return true
}

// listExternalRollbackBlockers does not run the check, which only a dry run does.
func (c *change) listExternalRollbackBlockers(batchName string) (blockers []string) {
	for _, name := range c.listExternalsAwayFrom(c.Inventory.SourceSite, batchName) {
		if failure := c.state.Externals[name].Failure; failure != "" {
			blockers = append(blockers, name+": "+failure)
		} else if !c.isLinkUp() {
			blockers = append(blockers, c.describeUnreachableResources([]string{name}))
		}
	}
	return blockers
}

func (c *change) describeExternals() (statuses []api.ExternalStatus) {
	for _, service := range c.Inventory.ListExternalResources() {
		external := c.state.Externals[service.Name]
		statuses = append(statuses, api.ExternalStatus{
			Name: service.Name, ExternalRoute: c.getExternalRoute(service.Name), Step: string(external.Step), Failure: cmp.Or(external.Failure, external.AbortReason),
		})
	}
	return statuses
}

// checkExternalChange refuses a change that would send a service's connections to another site without a handoff.
func (c *change) checkExternalChange(next *inventory.Inventory) (problems []string) {
	if c.state.IsFinalized {
		return nil
	}
	for _, service := range c.Inventory.Services {
		hasBegun := c.state.Batches[c.findBatchOf(service.Name)].Weight > 0
		step := c.state.Externals[service.Name].Step
		isInUse := service.External != nil && step != externalDiscover && (step != externalIdle || !c.isExternalServedAt(service.Name, c.Inventory.SourceSite))
		if service.IsHTTP() || !hasBegun && !isInUse {
			continue
		}
		if successor, isKept := next.FindService(service.Name); isKept && (successor.External == nil) != (service.External == nil) || !isKept && isInUse {
			problems = append(problems, fmt.Sprintf("service %q cannot gain or lose the key external now; roll its batch back first", service.Name))
		}
	}
	return problems
}
