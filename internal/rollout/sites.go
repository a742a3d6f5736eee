package rollout

import (
	"maps"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// GetPositiveWeights is GetWeights without the batches at 0.
func (s SiteState) GetPositiveWeights() map[string]domain.Weight {
	weights := s.GetWeights()
	maps.DeleteFunc(weights, func(_ string, weight domain.Weight) bool { return weight == 0 })
	return weights
}

// describeSites returns what the proxies of each open site have reported.
func (c *change) describeSites(weights map[string]domain.Weight) (sites []api.SiteStatus) {
	for _, name := range c.listSites() {
		if c.IsClosed(*c.state, name) {
			continue
		}
		report, isReporting := c.Reports[name]
		site := api.SiteStatus{
			Name: name, IsTarget: name == c.Inventory.TargetSite, IsReporting: isReporting,
			ProxyCount: report.ProxyCount, DownProxies: report.DownProxies, UnsavedProxies: report.UnsavedProxies, RecentTraffic: report.RecentTraffic,
			UnhealthyServices: c.listUnhealthyServices(name, weights),
		}
		if !isReporting {
			report = c.LastPeerReport
		}
		if isAnyReporting := len(report.DownProxies) < max(report.ProxyCount, 1); isAnyReporting && len(report.PendingProxies) == 0 {
			site.Weights = report.Weights
		}
		sites = append(sites, site)
	}
	return sites
}

func (c *change) listUnhealthyServices(site domain.Site, weights map[string]domain.Weight) (services []api.UnhealthyService) {
	for _, service := range c.Inventory.Services {
		count := c.Reports[site].Instances[service.Name]
		if count.Healthy >= count.Total {
			continue
		}
		unhealthy := api.UnhealthyService{Name: service.Name, IsRouted: true, InstanceCount: count}
		if !service.RunsAtBothSites {
			unhealthy.Batch = c.findBatchOf(service.Name)
			unhealthy.IsRouted = weights[unhealthy.Batch] < fullWeight
			if site == c.Inventory.TargetSite {
				unhealthy.IsRouted = weights[unhealthy.Batch] > 0
			}
		}
		if site == c.Inventory.TargetSite || !c.state.hasFinalizedBatch(unhealthy.Batch) {
			services = append(services, unhealthy)
		}
	}
	return services
}
