package rollout

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// hasFinalizedBatch reports whether the batch called name can never return.
func (s State) hasFinalizedBatch(name string) bool {
	return s.IsFinalized || slices.Contains(s.FinalizedBatches, name)
}

// isBatchFinalized also trusts the target site's records and the proxies, which outlast a restore and a forced move of the state.
func (c *change) isBatchFinalized(name string) bool {
	return c.state.hasFinalizedBatch(name) || slices.Contains(c.state.ReportedFinalizedBatches, name) || slices.ContainsFunc(c.listBatchResources(name), c.isRecordFinalizedAlone)
}

func (c *change) isRecordFinalizedAlone(resource string) bool {
	return c.Records[c.Inventory.TargetSite][resource].FinalizedAlone && !c.isTakenFromTarget(resource)
}

// ReplicaFilter reports whether the replicas of resource at site are out of service for good.
type ReplicaFilter func(resource string, site domain.Site) bool

// FindClosedReplicas selects the source site's replicas of the resources of every finalized batch.
func (m Machine) FindClosedReplicas(state State) ReplicaFilter {
	c, isFinalized := &change{Machine: m, state: &state}, map[string]bool{}
	for _, name := range state.FinalizedBatches {
		for _, resource := range c.listBatchResources(name) {
			isFinalized[resource] = true
		}
	}
	return func(resource string, site domain.Site) bool {
		return site == m.Inventory.SourceSite && (state.IsFinalized || isFinalized[resource])
	}
}

// ListFinalizations returns the transition that each of this site's records needs. Only a running command finalizes
// a record alone, so a state that was restored with another plan finalizes no further resource.
func (m Machine) ListFinalizations(state State, records map[string]ownership.Record) map[string]ownership.TransitionKind {
	kinds := map[string]ownership.TransitionKind{}
	for _, operation := range state.listRunning() {
		for _, resource := range operation.Resources {
			if operation.Phase == PhaseBatchFinalize && m.Site == m.Inventory.TargetSite && !records[resource].FinalizedAlone {
				kinds[resource] = ownership.FinalizeAlone
			}
		}
	}
	for resource, record := range records {
		if state.IsFinalized && !record.Finalized {
			kinds[resource] = ownership.Finalize
		}
	}
	maps.DeleteFunc(kinds, func(resource string, _ ownership.TransitionKind) bool {
		return records[resource].Role != ownership.RoleOwner || records[resource].Unverified
	})
	return kinds
}

func (c *change) listOpenRecords(resources []string) []string {
	return slices.DeleteFunc(slices.Clone(resources), func(resource string) bool { return c.Records[c.Inventory.TargetSite][resource].IsFinal() })
}

func (c *change) submitBatchFinalize(command api.Command) {
	if c.attachCommand(command, func(running api.Command) bool { return running.Batch == command.Batch }) {
		return
	}
	command.Weight = new(fullWeight)
	operation := c.createOperation(command)
	switch {
	case c.state.IsFinalized || c.state.hasFinalizedBatch(command.Batch) && len(c.listOpenRecords(operation.Resources)) == 0:
		c.finishOperation(operation, api.CommandDone, fmt.Sprintf("batch %s is already finalized", command.Batch))
	case c.declineOnConflict(operation), c.declineOnBatchBlockers(operation):
	default:
		members := listMembers(c.state.Plan, command.Batch)
		c.declineOnUnmanagedMembers(operation, slices.DeleteFunc(c.listUnmanagedMembers(*c.state), func(name string) bool { return !slices.Contains(members, name) }))
	}
}

// declineOnBatchBlockers declines operation unless every member of its batch has moved, and has passed the watch after the cutover.
func (c *change) declineOnBatchBlockers(operation *Operation) bool {
	name, target := operation.Command.Batch, c.Inventory.TargetSite
	var blockers []string
	switch batch := c.state.Batches[name]; {
	case batch.Weight < fullWeight:
		blockers = append(blockers, fmt.Sprintf("batch %s is at weight %d, expected %d", name, batch.Weight, fullWeight))
	case batch.NeedsAnalysis:
		blockers = append(blockers, fmt.Sprintf("batch %s has not passed the analysis after its cutover", name))
	case batch.Blocker != "":
		blockers = append(blockers, batch.Blocker)
	default:
		blockers = c.describeMovingJobs(name)
	}
	if away := c.listStoresAwayFrom(target, name); len(away) > 0 {
		blockers = append(blockers, fmt.Sprintf("site %s does not own %s", target, joinNames(away)))
	}
	if len(blockers) > 0 {
		operation.Result.NextAction = "run " + describeCommand(buildSettlingCommand(name, fullWeight))
		c.finishOperation(operation, api.CommandDeclined, strings.Join(blockers, "; "))
	}
	return len(blockers) > 0
}

// stepBatchFence commits once the batch's resources can stand alone at the target site.
func (c *change) stepBatchFence(operation *Operation) {
	switch name := operation.Command.Batch; {
	case !c.waitForFence(operation), c.declineOnBatchBlockers(operation), c.stopOnRestriction(operation):
	case c.declineOnSourceDependence(operation, []string{name}, c.listRoutedServices(c.state.Plan, name)):
	case operation.Command.DryRun:
		c.finishDryRun(operation)
	default:
		c.markBatchFinalized(name)
		operation.HasEffect, operation.RoutedVersion, operation.Result.OwnershipDuration = true, c.getNextVersion(), 0
		c.logEvent(operation, "finalized batch %s; site %s receives no further writes of it", name, c.Inventory.SourceSite)
		c.enterPhase(operation, PhaseBatchFinalize)
	}
}

// stepBatchFinalize waits for the records and for the mirror, so that the loss of one store cannot undo a command that is done.
func (c *change) stepBatchFinalize(operation *Operation) {
	switch open := c.listOpenRecords(operation.Resources); {
	case len(open) > 0:
		c.reportWait(operation, "the records of "+joinNames(open)+" are not finalized yet")
	case !c.hasPeerMirrored(operation.RoutedVersion):
		c.reportWait(operation, fmt.Sprintf("site %s has not stored the finalization yet", c.getOtherSite()))
	default:
		c.finishOperation(operation, api.CommandDone, c.describeFreedHosts(operation))
	}
}

// describeFreedHosts names the agents of operation's resources that hold no other replica in service.
func (c *change) describeFreedHosts(operation *Operation) string {
	isClosed, isInUse := c.FindClosedReplicas(*c.state), map[string]bool{}
	var agents []string
	for _, resource := range c.Inventory.Resources {
		for _, replica := range resource.ListServers() {
			if agent, _ := c.Inventory.FindAgent(replica.Agent); !isClosed(resource.Name, agent.Site) {
				isInUse[agent.Name] = true
			} else if slices.Contains(operation.Resources, resource.Name) {
				agents = append(agents, agent.Name)
			}
		}
	}
	reason := fmt.Sprintf("the instances of batch %s at site %s can be stopped; no data was deleted", operation.Command.Batch, c.Inventory.SourceSite)
	slices.Sort(agents)
	if agents = slices.DeleteFunc(slices.Compact(agents), func(name string) bool { return isInUse[name] }); len(agents) > 0 {
		reason += "; agents that can be switched off: " + strings.Join(agents, ", ")
	}
	return reason
}

func (c *change) markBatchFinalized(name string) {
	if !c.state.hasFinalizedBatch(name) {
		c.state.FinalizedBatches = slices.Sorted(slices.Values(append(slices.Clip(c.state.FinalizedBatches), name)))
	}
}

// recoverFinalizedBatches marks each batch whose records are finalized, in a state that is older than the finalization. The
// members of an unconfirmed batch may be outdated, so it waits for the operator.
func (c *change) recoverFinalizedBatches() {
	c.recoverReportedBatches()
	for resource := range c.Records[c.Inventory.TargetSite] {
		if !c.isRecordFinalizedAlone(resource) {
			continue
		}
		name := c.findBatchOf(resource)
		if name != "" && !c.state.hasFinalizedBatch(name) && c.state.isConfirmed(name) && len(c.listOpenRecords(c.listBatchResources(name))) == 0 {
			c.markBatchFinalized(name)
		}
	}
}

// recoverReportedBatches covers a batch without a resource, which has no record. A proxy forgets the list once any batch is confirmed.
func (c *change) recoverReportedBatches() {
	if c.state.IsUnconfirmed {
		c.state.ReportedFinalizedBatches = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.state.ReportedFinalizedBatches, c.SavedRouting.FinalizedBatches))))
		return
	}
	for _, name := range c.state.ReportedFinalizedBatches {
		if c.state.Batches[name].Weight == fullWeight && len(c.listOpenRecords(c.listBatchResources(name))) == 0 {
			c.markBatchFinalized(name)
		}
	}
	c.state.ReportedFinalizedBatches = nil
}
