package rollout

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// findCapacityProblems names the services of a batch that have too few healthy instances at site
// for percentage of their traffic. A service that no proxy has probed has no problem.
func (c *change) findCapacityProblems(batchName string, site domain.Site, percentage domain.Weight) (problems []string) {
	for _, service := range c.listRoutedServices(c.state.Plan, batchName) {
		available, isProbed := c.Reports[site].Instances[service]
		fullCount, isConfigured := c.Inventory.Analysis.RequiredInstances[service]
		if !isConfigured {
			fullCount = c.Reports[c.Inventory.GetOtherSite(site)].Instances[service].Healthy
		}
		requiredCount := (fullCount*int(percentage) + int(fullWeight) - 1) / int(fullWeight)
		if isProbed && available.Healthy < requiredCount {
			problems = append(problems, fmt.Sprintf("%s has %d healthy instances at site %s and needs %d for %d%% of its calls",
				service, available.Healthy, site, requiredCount, percentage))
		}
	}
	return problems
}

// listStoppedServices returns the services of a batch that run at the target site only.
func (c *change) listStoppedServices(batchName string) []string {
	return slices.DeleteFunc(c.listRoutedServices(c.state.Plan, batchName), func(service string) bool {
		source, isProbed := c.Reports[c.Inventory.SourceSite].Instances[service]
		return !isProbed || source.Healthy > 0 || c.isLinkUp() && c.Reports[c.Inventory.TargetSite].Instances[service].Healthy == 0
	})
}

// warnAboutSourceCapacity never delays the rollback that it precedes.
func (c *change) warnAboutSourceCapacity(operation *Operation, weight domain.Weight) {
	name := operation.Command.Batch
	if problems := c.findCapacityProblems(name, c.Inventory.SourceSite, fullWeight-weight); len(problems) > 0 && weight < c.state.Batches[name].Weight {
		action := "rolled back"
		if operation.Command.DryRun {
			action = "would roll back"
		}
		addWarning(operation, action+" without enough capacity: "+joinNames(problems))
	}
}
