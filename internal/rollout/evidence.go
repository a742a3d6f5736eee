package rollout

import (
	"fmt"
	"maps"
	"slices"

	"siteshift.example/siteshift/api"
)

// declineOnSourceDependence declines the finalize of batchNames and services while the source site still serves any of their calls.
func (c *change) declineOnSourceDependence(operation *Operation, batchNames, services []string) bool {
	source, target := c.Inventory.SourceSite, c.Inventory.TargetSite
	problems := collectProblems(services, func(service string) string {
		available, requiredCount := c.Reports[target].Instances[service], max(1, c.Inventory.Analysis.RequiredInstances[service])
		// A service that runs at neither site loses nothing. A silent source site may still serve one that the target site lists.
		remaining, isReported := c.Reports[source].Instances[service]
		if isUnused := remaining.Healthy == 0 && (isReported || available.Total == 0); isUnused || available.Healthy >= requiredCount {
			return ""
		}
		return fmt.Sprintf("%s has %d healthy instances at site %s and needs %d", service, available.Healthy, target, requiredCount)
	})
	problems = append(problems, collectProblems(batchNames, func(name string) string {
		traffic := c.Reports[source].RecentTraffic[name].Add(c.Reports[target].RecentTraffic[name])
		if traffic.SpilloverCount == 0 || traffic.Source.RequestCount == 0 {
			return ""
		}
		return fmt.Sprintf("%d recent calls of batch %s have spilled over to site %s", traffic.SpilloverCount, name, source)
	})...)
	if len(problems) > 0 {
		operation.Result.NextAction = fmt.Sprintf("repair the instances at site %s, and repeat the command", target)
		c.finishOperation(operation, api.CommandDeclined, joinNames(problems))
	}
	return len(problems) > 0
}

// declineOnAnySourceDependence is declineOnSourceDependence for the whole estate.
func (c *change) declineOnAnySourceDependence(operation *Operation) bool {
	var services []string
	for _, service := range c.Inventory.Services {
		if service.External == nil {
			services = append(services, service.Name)
		}
	}
	return c.declineOnSourceDependence(operation, slices.Sorted(maps.Keys(c.state.Batches)), services)
}
