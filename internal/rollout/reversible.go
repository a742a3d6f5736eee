package rollout

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// preflightValidity is the interval of a primary's periodic checks.
const preflightValidity = 30 * time.Second

// listRollbackBlockers says why a rollback of a batch to 0 would not complete now, or would overload
// the source site. It needs the Health of the batch's resources, and omits the replication of those in isExempt.
func (c *change) listRollbackBlockers(batchName string, resources []string, isExempt map[string]bool) (blockers []string) {
	if c.isBatchFinalized(batchName) {
		return []string{c.describeIrreversibility(batchName)}
	}
	source := c.Inventory.SourceSite
	if c.state.Batches[batchName].Weight > 0 {
		blockers = c.findCapacityProblems(batchName, source, fullWeight)
		if report := c.Reports[source]; report.ProxyCount > 0 && len(report.DownProxies) == report.ProxyCount && c.hasRoutedServices(batchName) {
			blockers = append(blockers, fmt.Sprintf("every proxy of site %s is down", source))
		}
	}
	blockers = append(blockers, c.listExternalRollbackBlockers(batchName)...)
	moved := c.listResourcesAwayFrom(source, resources)
	if len(moved) > 0 && !c.isLinkUp() {
		return append(blockers, c.describeUnreachableResources(moved))
	}
	if len(moved) > 0 {
		blockers = append(blockers, c.listReturnFailures(batchName)...)
	}
	for _, resource := range moved {
		for _, site := range c.listSites() {
			if primary := c.findPrimary(resource, site); primary.IsStoreUnreachable {
				blockers = append(blockers, fmt.Sprintf("%s: agent %s cannot reach the store of site %s", resource, primary.Agent, site))
			}
		}
		owner := c.findPrimary(resource, c.Inventory.TargetSite)
		if owner.HasBlockingClient {
			blockers = append(blockers, fmt.Sprintf("%s: clients bypass the proxies; see `siteshift onboard %[1]s --dry-run`", resource))
		}
		if owner.AwaitsPreflight && !c.hasRecentPreflight(resource) {
			blockers = append(blockers, fmt.Sprintf("%s: agent %s has not run the preflight checks yet", resource, owner.Agent))
		}
		for _, finding := range owner.Findings {
			if finding.Blocking {
				blockers = append(blockers, fmt.Sprintf("%s: %s", resource, finding))
			}
		}
	}
	moved = slices.DeleteFunc(moved, func(resource string) bool { return isExempt[resource] })
	return slices.Concat(blockers,
		collectProblems(moved, c.findReplicationProblem),
		collectProblems(moved, func(resource string) string { return c.findRedundancyProblem(resource, source) }),
	)
}

// listReturnFailures says why the latest attempts to return a batch have failed. Most causes, such as the load, show only in an attempt.
func (c *change) listReturnFailures(batchName string) (failures []string) {
	const prefix = "the last attempt to return has failed: "
	for _, operation := range c.state.listRunning() {
		if operation.Command.Batch != batchName || operation.Phase != PhaseReturn {
			continue
		}
		for _, transfer := range operation.Transfers {
			if transfer.ArrivedAt.IsZero() && transfer.LastFailure != "" {
				failures = append(failures, prefix+transfer.Resource+": "+transfer.LastFailure)
			}
		}
		if len(failures) == 0 && operation.RepeatNumber > 0 {
			failures = append(failures, prefix+"its automatic repeat is running")
		}
		return failures
	}
	if batch := c.state.Batches[batchName]; batch.IsReturning && batch.Blocker != "" {
		failures = append(failures, prefix+batch.Blocker)
	}
	return failures
}

// hasRecentPreflight reports whether the primary of resource has received it within preflightValidity, by a handoff that ran the checks.
func (c *change) hasRecentPreflight(resource string) bool {
	epoch := c.GetRoute(c.Records, resource).Epoch
	return slices.ContainsFunc(c.state.AuditLog, func(event api.Event) bool {
		handoff := event.Handoff
		return handoff != nil && handoff.Resource == resource && handoff.Outcome == ownership.OutcomeMoved && handoff.Route.Epoch == epoch &&
			c.WallTime.Sub(event.Time).Abs() < preflightValidity
	})
}

// findRedundancyProblem returns "" if a majority of the replicas of resource at site is healthy.
func (c *change) findRedundancyProblem(resource string, site domain.Site) string {
	definition, _ := c.Inventory.FindResource(resource)
	healthyCount, replicaCount := 0, len(c.Inventory.ListReplicaAgents(definition, site))
	for _, replica := range c.Health.Replicas[resource] {
		if replica.Site == site && replica.Healthy {
			healthyCount++
		}
	}
	if 2*healthyCount > replicaCount {
		return ""
	}
	return fmt.Sprintf("%s has %d healthy replicas of %d at site %s", resource, healthyCount, replicaCount, site)
}
