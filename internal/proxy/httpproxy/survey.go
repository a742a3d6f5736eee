package httpproxy

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// surveyorCount is the number of a site's proxies that probe a service regardless of its traffic,
	// so that the number of probes does not grow with the number of proxies.
	surveyorCount           = 3
	maxConcurrentProbeCount = 256
	// A survey spreads its probes over up to maxSurveyDuration, since a burst of them would delay the calls.
	maxSurveyDuration = probeInterval / 2
	maxSurveyGap      = 5 * time.Millisecond
)

// ListSurveyedServices returns the names of the services whose instances node counts.
func ListSurveyedServices(inv *inventory.Inventory, node inventory.Proxy) (names []string) {
	proxies := slices.DeleteFunc(slices.Clone(inv.Proxies), func(proxy inventory.Proxy) bool { return proxy.Site != node.Site })
	ownIndex := slices.IndexFunc(proxies, func(proxy inventory.Proxy) bool { return proxy.Name == node.Name })
	for index, service := range inv.Services {
		if (index+ownIndex)%len(proxies) < surveyorCount {
			names = append(names, service.Name)
		}
	}
	return names
}

// SurveyInstances counts the healthy instances of this proxy's share of the services every
// probeInterval, until ctx ends. A site's capacity is thus known before it receives traffic.
func (p *Proxy) SurveyInstances(ctx context.Context) {
	names := ListSurveyedServices(p.inv, p.node)
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for {
		p.instanceCounts.Store(new(p.countInstances(names)))
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (p *Proxy) countInstances(names []string) map[string]api.InstanceCount {
	totals, healthyCounts := make([]int, len(names)), make([]atomic.Int32, len(names))
	startTime, gap := time.Now(), min(maxSurveyGap, maxSurveyDuration/time.Duration(len(names)+1))
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbeCount)
	for index, name := range names {
		time.Sleep(time.Until(startTime.Add(time.Duration(index) * gap)))
		for _, instance := range *p.findService(name).instances.Load() {
			totals[index]++
			probes.Go(func() error {
				instance.lastProbeTime.Store(getUptime())
				err := instance.probeHealth()
				if instance.setEjection(err); err == nil {
					healthyCounts[index].Add(1)
				}
				return nil
			})
		}
	}
	_ = probes.Wait() // A failed probe is part of the count, not an error.
	counts := make(map[string]api.InstanceCount, len(names))
	for index, name := range names {
		counts[name] = api.InstanceCount{Total: totals[index], Healthy: int(healthyCounts[index].Load())}
	}
	return counts
}
