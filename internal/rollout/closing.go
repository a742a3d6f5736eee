package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// MaxRehearsalDuration limits a rehearsal.
	MaxRehearsalDuration = 7 * 24 * time.Hour
	// refusalMargin lets the home site end a rehearsal before a proxy whose clock is ahead does.
	refusalMargin = 2 * time.Second
	// fenceTimeout limits the wait for the target's records and replicas, before the commit of a finalize.
	fenceTimeout = 10 * time.Second

	finalizedReason = "the migration is finalized, and nothing returns to the closed site"
)

// IsSourceRefusing reports whether the source site's proxies must refuse all traffic. A rollback that
// this site has accepted ends that at once.
func (s SiteState) IsSourceRefusing() bool {
	return len(s.LocalRollbacks) == 0 && slices.ContainsFunc(s.Migration.Operations, func(operation Operation) bool { return operation.Phase == PhaseRehearsal })
}

// GetRefusalDeadline returns the wall time by which the running rehearsal must have ended, or the zero time.
func (s SiteState) GetRefusalDeadline() time.Time {
	for _, operation := range s.Migration.Operations {
		if operation.Phase == PhaseRehearsal {
			return operation.PhaseWallTime.Add(operation.Command.Duration + refusalMargin)
		}
	}
	return time.Time{}
}

// IsClosed reports whether site has left the deployment.
func (m Machine) IsClosed(state State, site domain.Site) bool {
	return state.IsFinalized && site == m.Inventory.SourceSite
}

// listClosingBlockers names everything that the migration state leaves at the source site.
func (c *change) listClosingBlockers() (blockers []string) {
	var batches, services, externals, jobs []string
	if c.state.Plan != nil {
		for _, batch := range c.state.Plan.Batches {
			if c.state.Batches[batch.Name].Weight < fullWeight {
				batches = append(batches, batch.Name)
			}
		}
	}
	for _, service := range c.Inventory.Services {
		if !service.RunsAtBothSites && c.findBatchOf(service.Name) == "" {
			services = append(services, service.Name)
		} else if service.External != nil && !c.isExternalServedAt(service.Name, c.Inventory.TargetSite) {
			externals = append(externals, service.Name)
		}
	}
	for _, job := range c.Inventory.Jobs {
		if c.describeJob(*c.state, job.Name).ActiveSite != c.Inventory.TargetSite {
			jobs = append(jobs, job.Name)
		}
	}
	addBlocker := func(message string, names []string) {
		if len(names) > 0 {
			blockers = append(blockers, message+": "+joinNames(names))
		}
	}
	addBlocker("batches that have not moved", batches)
	addBlocker("services that are in no batch", services)
	addBlocker(fmt.Sprintf("resources that site %s does not own", c.Inventory.TargetSite), append(c.listResourcesAwayFrom(c.Inventory.TargetSite, c.listAllResources()), externals...))
	addBlocker(fmt.Sprintf("jobs that do not run at site %s", c.Inventory.TargetSite), jobs)
	return blockers
}

// GetClosing describes what depends on the source site.
func (m Machine) GetClosing(site SiteState, observation Observation) *api.Closing {
	closing := &api.Closing{SourceSite: m.Inventory.SourceSite, Blockers: m.beginChange(site, observation).listClosingBlockers()}
	closing.UnmanagedMembers = m.listUnmanagedMembers(site.Migration)
	for _, proxy := range m.Inventory.Proxies {
		if proxy.Site == closing.SourceSite {
			closing.Proxies = append(closing.Proxies, proxy.Name)
		}
	}
	return closing
}

// listUnmanagedMembers returns the sorted names of which only an operator can know whether they have left the source site.
func (m Machine) listUnmanagedMembers(state State) []string {
	if state.IsFinalized {
		return nil
	}
	names := map[string]bool{}
	for _, name := range m.Inventory.Planning.Pinned {
		names[name] = true
	}
	for _, batch := range cmp.Or(state.Plan, &domain.Plan{}).Batches {
		for _, name := range batch.Members {
			if names[name] = true; state.hasFinalizedBatch(batch.Name) {
				delete(names, name)
			}
		}
	}
	for _, service := range m.Inventory.Services {
		delete(names, service.Name)
	}
	for _, job := range m.Inventory.Jobs {
		delete(names, job.Name)
	}
	for _, resource := range m.Inventory.Resources {
		for _, name := range slices.Concat([]string{resource.Name}, resource.GraphNodes) {
			delete(names, name)
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// declineOnUnmanagedMembers declines a finalize whose MovedMembers lack one of unmanaged.
func (c *change) declineOnUnmanagedMembers(operation *Operation, unmanaged []string) {
	if reason, nextAction := DescribeUnconfirmedMembers(unmanaged, operation.Command.MovedMembers); reason != "" {
		operation.Result.NextAction = nextAction
		c.finishOperation(operation, api.CommandDeclined, reason)
	}
}

// DescribeUnconfirmedMembers says which of unmanaged are not among moved, and returns "" if all are.
func DescribeUnconfirmedMembers(unmanaged, moved []string) (reason, nextAction string) {
	missing := slices.DeleteFunc(slices.Clone(unmanaged), func(name string) bool { return slices.Contains(moved, name) })
	if len(missing) == 0 {
		return "", ""
	}
	return "members that siteshift does not manage, and has not moved: " + joinNames(missing),
		fmt.Sprintf("move or retire each, and confirm that with `--moved NAME`, such as `--moved %s`; `siteshift residual` lists all", quoteShellWord(missing[0]))
}

func (m Machine) listAllResources() (names []string) {
	for _, resource := range m.Inventory.Resources {
		names = append(names, resource.Name)
	}
	return names
}

// submitClosing starts a rehearsal or a finalize. Holding every resource excludes all other operations.
func (c *change) submitClosing(command api.Command) {
	if c.attachCommand(command, func(api.Command) bool { return true }) {
		return
	}
	operation := c.createOperation(command)
	operation.Resources = c.listAllResources()
	if c.state.IsFinalized {
		c.finishOperation(operation, api.CommandDone, "the migration is already finalized")
		return
	}
	if !c.declineOnConflict(operation) && !c.declineOnClosingBlockers(operation) && command.Kind == api.CommandFinalize {
		c.declineOnUnmanagedMembers(operation, c.listUnmanagedMembers(*c.state))
	}
}

func (c *change) declineOnClosingBlockers(operation *Operation) bool {
	blockers := c.listClosingBlockers()
	if len(blockers) > 0 {
		operation.Result.NextAction = "add what is in no batch to the plan, and run `siteshift migrate`"
		c.finishOperation(operation, api.CommandDeclined, strings.Join(blockers, "; "))
	}
	return len(blockers) > 0
}

func (c *change) startRehearsal(operation *Operation) {
	operation.HasEffect = true
	c.logEvent(operation, "the proxies of site %s refuse all traffic for %s", c.Inventory.SourceSite, operation.Command.Duration)
	c.markRoutingChange(operation)
	c.enterPhase(operation, PhaseRehearsal)
}

// stepRehearsal also reads the wall clock, so that a change of leader cannot prolong the refusals.
func (c *change) stepRehearsal(operation *Operation) {
	c.collectAcknowledgements(operation)
	if max(c.Now.Sub(operation.PhaseStartedAt), c.measureWallTime(operation.PhaseWallTime)) >= operation.Command.Duration {
		c.endRehearsal(operation)
	}
}

func (c *change) endRehearsal(operation *Operation) {
	if slices.Contains(operation.Result.UnroutedSites, c.Inventory.SourceSite) {
		addWarning(operation, fmt.Sprintf("site %s did not confirm that it refused traffic", c.Inventory.SourceSite))
	}
	c.markRoutingChange(operation)
	c.enterPhase(operation, PhaseRouting)
}

// endRestoredRehearsal follows a restore or a loss of the store, in whose lost changes the rehearsal may have been stopped.
func (c *change) endRestoredRehearsal() {
	for _, running := range c.state.listRunning() {
		if running.Phase == PhaseRehearsal {
			addWarning(running, fmt.Sprintf("the rehearsal ended early, because the store of site %s was restored or lost", c.Site))
			c.endRehearsal(running)
		}
	}
}

// submitRehearsalEnd ends the running rehearsal, and shares its result.
func (c *change) submitRehearsalEnd(command api.Command) {
	for _, running := range c.state.listRunning() {
		if running.Command.Kind == api.CommandRehearse {
			running.AttachedIDs = keepLast(append(running.AttachedIDs, command.ID), maxAttachedIDs)
			c.logEvent(running, "received %s", describeCommand(command)).Attribution = command.Attribution
			c.endRehearsal(running)
			return
		}
	}
	c.finishOperation(c.createOperation(command), api.CommandDone, "no rehearsal is running")
}

// startFinalize first takes the migration state to the target site, where the operation continues.
func (c *change) startFinalize(operation *Operation) {
	if c.Site != c.Inventory.TargetSite && !operation.Command.DryRun {
		if c.declineOnAnySourceDependence(operation) {
			return
		}
		operation.HasEffect = true
		c.releaseState(operation, c.Inventory.TargetSite)
		return
	}
	c.startFence(operation, PhaseFence)
}

func (c *change) startFence(operation *Operation, phase Phase) {
	for _, resource := range operation.Resources {
		operation.Transfers = append(operation.Transfers, Transfer{Resource: resource, Destination: c.Inventory.TargetSite})
	}
	c.raiseGeneration(operation)
	c.enterPhase(operation, phase)
}

// waitForFence reports whether no earlier order can release a resource of operation, and each has a majority at the target site.
func (c *change) waitForFence(operation *Operation) bool {
	c.observeTransfers(operation)
	var problems []string
	for _, transfer := range operation.Transfers {
		if transfer.ArrivedAt.IsZero() {
			problems = append(problems, fmt.Sprintf("the record of %s at site %s has not settled", transfer.Resource, transfer.Destination))
		} else if problem := c.findRedundancyProblem(transfer.Resource, transfer.Destination); problem != "" {
			problems = append(problems, problem)
		}
	}
	switch {
	case len(problems) > 0 && c.measureSince(operation.PhaseStartedAt) >= fenceTimeout:
		c.stopOperation(operation, joinNames(problems), "repair the replicas and repeat the command")
	case len(problems) > 0 || !c.hasCurrentHealth(operation):
		c.reportWait(operation, joinNames(problems))
	default:
		return true
	}
	return false
}

// stepFence commits once the target site can stand alone.
func (c *change) stepFence(operation *Operation) {
	switch {
	case !c.waitForFence(operation), c.declineOnClosingBlockers(operation), c.stopOnRestriction(operation), c.declineOnAnySourceDependence(operation):
	case operation.Command.DryRun:
		c.finishDryRun(operation)
	default:
		c.state.IsFinalized, operation.RoutedVersion = true, c.getNextVersion()
		c.logEvent(operation, "finalized the migration; site %s receives no further writes", c.Inventory.SourceSite)
		c.enterPhase(operation, PhaseFinalize)
		c.settleFinalizedBatches()
	}
}

// settleFinalizedBatches leaves no finalized batch below weight 100, or with a due analysis, which could roll it back. It also
// repairs a stored state in which one has.
func (c *change) settleFinalizedBatches() {
	for _, name := range slices.Sorted(maps.Keys(c.state.Batches)) {
		if !c.state.hasFinalizedBatch(name) {
			continue
		}
		previous := c.state.Batches[name]
		c.state.Batches[name] = Batch{Weight: fullWeight, RaisedRoutingVersion: previous.RaisedRoutingVersion}
		if previous.Weight == fullWeight && !previous.NeedsAnalysis {
			continue
		}
		if operation := c.state.findBatchOperation(name); operation != nil {
			c.finishOperation(operation, api.CommandDeclined, c.describeIrreversibility(name))
		}
	}
}

// describeIrreversibility says why the finalized batch called name does not return.
func (c *change) describeIrreversibility(name string) string {
	if c.state.IsFinalized {
		return finalizedReason
	}
	return fmt.Sprintf("batch %s is finalized, and nothing of it returns to site %s", name, c.Inventory.SourceSite)
}

// stepFinalize waits for the records, which the caller finalizes, and briefly for the source site's mirror.
func (c *change) stepFinalize(operation *Operation) {
	open := slices.DeleteFunc(slices.Clone(operation.Resources), func(resource string) bool { return c.Records[c.Site][resource].Finalized })
	isMirrorBehind := c.isLinkUp() && c.Reports[c.getOtherSite()].Version.Compare(operation.RoutedVersion) < 0
	switch {
	case len(open) > 0:
		c.reportWait(operation, "the records of "+joinNames(open)+" are not finalized yet")
	case !isMirrorBehind || c.measureSince(operation.PhaseStartedAt) >= preflightTimeout:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("site %s can be switched off; its data was not deleted", c.Inventory.SourceSite))
	}
}

// declineAfterFinalize declines a command that would change a finalized migration or batch.
func (c *change) declineAfterFinalize(command api.Command) bool {
	reason := c.findFinalizationConflict(command)
	if reason != "" {
		c.finishOperation(c.createOperation(command), api.CommandDeclined, reason)
	}
	return reason != ""
}

// findFinalizationConflict returns the reason of declineAfterFinalize, or "".
func (c *change) findFinalizationConflict(command api.Command) string {
	isHarmless := slices.Contains([]api.CommandKind{api.CommandAdvance, api.CommandFinalize, api.CommandFinalizeBatch, api.CommandOpenSite}, command.Kind) ||
		command.Site == c.Inventory.TargetSite && (command.Kind == api.CommandHandoff || command.Kind == api.CommandMoveControl)
	name := cmp.Or(command.Batch, c.findBatchOf(command.Resource))
	if isHarmless || !c.isBatchFinalized(name) {
		return ""
	}
	return c.describeIrreversibility(name)
}

// recoverFinalization finalizes a state that is older than the site's records, as after a restore. The
// agents remember a finalization without the store, and it implies that everything has moved.
func (c *change) recoverFinalization() {
	if c.state.IsFinalized || c.Site != c.Inventory.TargetSite || !c.hasFinalizedRecord() && !c.HasFinalizedReplica {
		return
	}
	c.startEpoch(c.Site)
	c.logEvent(nil, "the agents report that the migration is finalized, so every batch is at weight %d", fullWeight)
	for _, operation := range c.state.listRunning() {
		c.finishOperation(operation, api.CommandDeclined, finalizedReason)
	}
	c.addUnplannedMembers("finalized")
	c.state.Batches, c.state.Hooks, c.state.Trials, c.state.Mode = map[string]Batch{}, nil, nil, ""
	for _, batch := range c.state.Plan.Batches {
		c.state.Batches[batch.Name] = Batch{Weight: fullWeight}
	}
	c.state.IsUnconfirmed, c.state.ConfirmedBatches, c.state.MinJobEpoch = false, nil, c.computeMinJobEpoch()
	jobs := map[string]JobState{}
	for _, job := range c.Inventory.Jobs {
		jobs[job.Name] = JobState{Site: c.Site, Epoch: max(c.getJobState(*c.state, job.Name).Epoch+1, c.state.MinJobEpoch)}
	}
	c.state.IsFinalized, c.state.Jobs, c.site.LocalRollbacks = true, jobs, nil
}

func (c *change) hasFinalizedRecord() bool {
	for resource, record := range c.Records[c.Site] {
		if record.Finalized && !c.isTakenFromTarget(resource) {
			return true
		}
	}
	return false
}

// addUnplannedMembers gives the services, resources and jobs that the plan lacks a batch of their own.
func (c *change) addUnplannedMembers(name string) {
	plan, added := domain.Plan{FormatVersion: domain.PlanFormatVersion}, domain.Batch{Name: c.findUnusedBatchName(name)}
	if c.state.Plan != nil {
		plan = *c.state.Plan
	}
	added.Members = c.listAllResources()
	for _, service := range c.Inventory.Services {
		if !service.RunsAtBothSites {
			added.Members = append(added.Members, service.Name)
		}
	}
	plan.Batches = slices.Clone(plan.Batches)
	for _, job := range c.Inventory.Jobs {
		member := job.GetMember()
		// A graph node must be in the batch of its resource.
		resource, _ := c.Inventory.FindResource(member)
		members := &added.Members
		if index := slices.IndexFunc(plan.Batches, func(batch domain.Batch) bool { return batch.Name == c.findBatchOf(resource.Name) }); index >= 0 {
			members = &plan.Batches[index].Members
		}
		if c.findBatchOf(member) == "" && !slices.Contains(*members, member) {
			*members = append(slices.Clip(*members), member)
		}
	}
	if added.Members = slices.DeleteFunc(added.Members, func(name string) bool { return c.findBatchOf(name) != "" }); len(added.Members) > 0 {
		plan.Batches = append(slices.Clip(plan.Batches), added)
	}
	c.state.Plan, c.batchOfMember = &plan, nil
}

func (c *change) findUnusedBatchName(prefix string) string {
	name := prefix
	for number := 2; c.state.Plan != nil && listMembers(c.state.Plan, name) != nil; number++ {
		name = fmt.Sprintf("%s-%d", prefix, number)
	}
	return name
}
