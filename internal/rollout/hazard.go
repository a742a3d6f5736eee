package rollout

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// CheckRollback returns the result of a rollback or an abort that must not reach Submit: one that would make working
// calls fail and lacks AcceptsOutage, or a dry run while the link is down. Each site decides by itself and
// stores nothing, because each applies a rollback by itself.
func (m Machine) CheckRollback(site SiteState, command api.Command, observation Observation) (result api.CommandResult, isDecided bool) {
	rollbacks := []api.Command{command}
	if command.Kind == api.CommandAbort && m.GetHomeSite(site.Migration) == m.Site && site.Migration.findOperation(command.ID) == nil {
		rollbacks = site.Migration.resolveAbort(command)
	}
	for _, rollback := range rollbacks {
		if result, isDecided = m.checkOneRollback(site, command.Kind, rollback, observation); isDecided {
			break
		}
	}
	return result, isDecided
}

// checkOneRollback is CheckRollback for one batch of a command of kind.
func (m Machine) checkOneRollback(site SiteState, kind api.CommandKind, command api.Command, observation Observation) (result api.CommandResult, isDecided bool) {
	if command.Kind != api.CommandRollback || m.checkCommand(&command) != nil {
		return result, false
	}
	c := m.beginChange(site, observation)
	weight, isBatchKnown := site.GetWeights()[command.Batch]
	if !isBatchKnown || *command.Weight > weight || c.isBatchFinalized(command.Batch) || c.state.findOperation(command.ID) != nil {
		return result, false
	}
	result = api.CommandResult{Kind: kind, Batch: command.Batch, DryRun: command.DryRun, Outcome: api.CommandDeclined, Weight: &weight}
	resources := c.listBatchResources(command.Batch)
	hazard, remedy := c.findRollbackHazard(command.Batch, resources, command.IsAcceptedElsewhere)
	if kind == api.CommandAbort {
		remedy += ", or run `siteshift migrate pause`"
	}
	switch away := c.listStoresAwayFrom(m.Inventory.SourceSite, command.Batch); {
	case hazard != "" && *command.Weight < weight && !command.AcceptsOutage:
		result.IsHarmful, result.Reason, result.NextAction = true, hazard, remedy+"; to roll back regardless, add `--accept-outage`"
	case !command.DryRun || c.isLinkUp():
		return api.CommandResult{}, false
	case len(away) > 0:
		result.Reason, result.NextAction = c.describeUnreachableResources(away), "restore the link"
	default:
		result.Outcome, result.Reason = api.CommandDone, "the dry run found no blocker"
		result.Warnings = []string{c.describeUnreachableSite() + ", so the rollback changes only the sites that its client reaches"}
	}
	return result, true
}

// findRollbackHazard says why lowering a batch's weight would make working calls fail, or returns "". The target site
// cannot tell a cut link from a dead source site, unless that has accepted the rollback.
func (c *change) findRollbackHazard(batchName string, resources []string, isAcceptedElsewhere bool) (hazard, remedy string) {
	source := c.Inventory.SourceSite
	if stopped := c.listStoppedServices(batchName); len(stopped) > 0 {
		return fmt.Sprintf("calls would return to site %s, which has no healthy instance of %s", source, joinNames(stopped)), "start the instances first"
	}
	if !c.hasRoutedServices(batchName) && !c.hasPinnedStores(batchName) {
		return "", ""
	}
	// As in a cutover, the calls belong with the majority of their resources.
	if away := c.listStoresAwayFrom(source, batchName); !c.isLinkUp() && 2*len(away) > len(resources)+len(c.listBatchExternals(batchName)) {
		return fmt.Sprintf("calls would return to site %s without their data: %s", source, c.describeUnreachableResources(away)), "restore the link first"
	}
	report := c.Reports[c.Inventory.TargetSite]
	recent := report.RecentTraffic[batchName]
	wouldFail := report.Routing.IsOtherSiteUnreachable || recent.SpilloverCount > 0 && recent.Source.RequestCount == 0
	if c.isLinkUp() {
		// The source site has healthy instances, so only the calls that enter at the target site are at risk.
		wouldFail = report.Routing.IsOtherSiteUnreachable && recent.Target.RequestCount > 0
	}
	if wouldFail && !isAcceptedElsewhere {
		return fmt.Sprintf("calls would return to site %s, which serves no call from site %s", source, c.Inventory.TargetSite),
			fmt.Sprintf("restore the link or site %s first", source)
	}
	return "", ""
}

func (c *change) hasPinnedStores(batchName string) bool {
	rules := c.state.Plan.ApplyCorrections(c.state.Affinity).Affinity
	return slices.ContainsFunc(rules, func(rule domain.AffinityRule) bool { return c.findBatchOf(rule.Store) == batchName })
}

func (c *change) describeUnreachableResources(resources []string) string {
	return fmt.Sprintf("%s, so %s cannot return", c.describeUnreachableSite(), joinNames(resources))
}
