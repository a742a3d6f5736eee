package reports

import (
	"maps"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/rollout"
)

// totalsLifetimePerProxy, times the site's number of proxies, is the time for which the totals of
// their reports are reused. Summing thus takes the same share of a core at any number of proxies.
const totalsLifetimePerProxy = time.Millisecond

// reportTotals caches the part of a rollout.SiteReport that sums the content of the proxies' reports.
type reportTotals struct {
	mutex           sync.Mutex
	summary         rollout.SiteReport
	routingVersion  uint64
	analyzedBatches []string
	// countedInstances maps the name of each proxy in summary.Instances to its counts.
	countedInstances map[string]InstanceCounts
	ComputedAt       time.Time
}

// SummarizeSite compares the proxies' reports with state. The caller must not modify the result's maps.
func (t *Table) SummarizeSite(state rollout.SiteState) rollout.SiteReport {
	summary := t.getTotals(state)
	summary.Version, summary.ProxyCount = state.Migration.Version, int(t.ProxyCount.Load())
	t.visitProxies(func(report *api.ProxyReport, isReachable bool) {
		if !isReachable {
			summary.DownProxies = append(summary.DownProxies, report.Proxy)
		}
		if isReachable && report.SaveError != "" {
			summary.UnsavedProxies = append(summary.UnsavedProxies, report.Proxy)
		}
		switch {
		case report.RoutingVersion == state.RoutingVersion:
		case isReachable && report.SaveError == "":
			summary.PendingProxies = append(summary.PendingProxies, report.Proxy)
		default:
			summary.SilentProxies = append(summary.SilentProxies, report.Proxy)
		}
	})
	if state.Migration.Plan == nil || state.Migration.IsUnconfirmed {
		summary.SavedWeights = t.GetSavedRouting().Weights
	}
	slices.Sort(summary.PendingProxies)
	slices.Sort(summary.SilentProxies)
	slices.Sort(summary.DownProxies)
	slices.Sort(summary.UnsavedProxies)
	return summary
}

// GetSavedRouting returns the newest weights that a proxy has reported to a site that sends no plan.
func (t *Table) GetSavedRouting() (saved rollout.SavedRouting) {
	t.visitProxies(func(report *api.ProxyReport, _ bool) {
		// A proxy reports without its weights until its snapshot stream has reconnected.
		saved.IsIncomplete = saved.IsIncomplete || report.RoutingVersion == 0 || report.SavedWeights == nil
		if report.SavedWeights != nil && report.RoutingVersion > saved.RoutingVersion {
			saved.RoutingVersion, saved.Weights, saved.FinalizedBatches = report.RoutingVersion, report.SavedWeights, report.SavedFinalizedBatches
		}
	})
	return saved
}

func (t *Table) getTotals(state rollout.SiteState) rollout.SiteReport {
	totals, analyzedBatches := &t.Totals, state.Migration.ListAnalyzedBatches()
	totals.mutex.Lock()
	defer totals.mutex.Unlock()
	isExpired := time.Since(totals.ComputedAt) >= time.Duration(t.ProxyCount.Load())*totalsLifetimePerProxy
	if !isExpired && totals.routingVersion == state.RoutingVersion && slices.Equal(totals.analyzedBatches, analyzedBatches) {
		return totals.summary
	}
	var all, reachable []*api.ProxyReport
	var windows []trafficWindow
	t.visitProxies(func(report *api.ProxyReport, isReachable bool) {
		all = append(all, report)
		if isReachable {
			reachable = append(reachable, report)
			windows = append(windows, t.windows[report.Proxy])
		}
	})
	totals.routingVersion, totals.analyzedBatches = state.RoutingVersion, analyzedBatches
	totals.summary.Traffic, totals.summary.Strata = sumTraffic(all, state, analyzedBatches)
	totals.summary.Weights = state.GetPositiveWeights()
	if isExpired {
		totals.summary.RecentTraffic = sumRecentTraffic(windows)
		totals.summary.Routing, totals.ComputedAt = mergeRouting(reachable), time.Now()
		totals.updateInstances(reachable)
	}
	return totals.summary
}

// updateInstances keeps the map of the site's counts unless they have changed.
func (t *reportTotals) updateInstances(reports []*api.ProxyReport) {
	counted, isUnchanged := make(map[string]InstanceCounts, len(reports)), true
	for _, report := range reports {
		if report.Instances != nil {
			_, isCounted := omitIfSent(report.Instances, t.countedInstances[report.Proxy])
			counted[report.Proxy], isUnchanged = report.Instances, isUnchanged && isCounted
		}
	}
	if isUnchanged && len(counted) == len(t.countedInstances) {
		return
	}
	t.countedInstances = counted
	if counts := countInstances(reports, len(t.summary.Instances)); !maps.Equal(counts, t.summary.Instances) {
		t.summary.Instances = counts
	}
}

// sumTraffic counts a proxy that lacks the routing version for the batches whose step it has.
func sumTraffic(reports []*api.ProxyReport, state rollout.SiteState, analyzedBatches []string) (map[string]api.BatchTraffic, map[string]api.Strata) {
	traffic, strata, steps := map[string]api.BatchTraffic{}, map[string]api.Strata{}, state.ListSteps()
	for _, batch := range analyzedBatches {
		strata[batch] = api.Strata{}
	}
	for _, report := range reports {
		isCurrent := func(batch string) bool {
			return report.RoutingVersion == state.RoutingVersion || api.HasSameStep(report.Steps, steps, batch)
		}
		for batch, total := range strata {
			if isCurrent(batch) {
				total.AddStrata(report.Strata[batch])
			}
		}
		for batch, added := range report.Traffic {
			if isCurrent(batch) {
				traffic[batch] = rollout.AddTraffic(traffic[batch], added)
			}
		}
	}
	for _, total := range strata {
		total.AddStrata(total.TakeOperations().SelectBusiest())
	}
	return traffic, strata
}

// countInstances returns the highest count that a proxy reports for each service, so that one proxy
// with a broken network cannot block a step.
func countInstances(reports []*api.ProxyReport, expectedServiceCount int) map[string]api.InstanceCount {
	counts := make(map[string]api.InstanceCount, expectedServiceCount)
	for _, report := range reports {
		for service, count := range report.Instances {
			highest := counts[service]
			counts[service] = api.InstanceCount{Total: max(highest.Total, count.Total), Healthy: max(highest.Healthy, count.Healthy)}
		}
	}
	return counts
}

func mergeRouting(reports []*api.ProxyReport) api.RoutingReport {
	routingReports := make([]api.RoutingReport, len(reports))
	for index, report := range reports {
		routingReports[index] = report.Routing
	}
	return rollout.MergeRoutingReports(routingReports)
}
