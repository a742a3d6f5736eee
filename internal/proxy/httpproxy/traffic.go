package httpproxy

import (
	"sync"
	"time"

	"siteshift.example/siteshift/api"
)

// batchCounters accumulates the traffic of one batch under one routing version, or during one api.BatchStep.
type batchCounters struct {
	mutex     sync.Mutex
	traffic   api.BatchTraffic
	strata    strataCounters
	openCalls openCallTable
}

func (b *batchCounters) recordCall(c *call, method string, isAtTarget bool, outcome api.Outcome, latency time.Duration) {
	b.strata.recordCall(c, method, isAtTarget, outcome, latency)
	isSpillover := c.servingSite != c.decision.Site || c.breakerRole == roleFallback
	if !c.decision.EntersBatch && !isSpillover {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isSpillover {
		b.traffic.SpilloverCount++
	}
	if !c.decision.EntersBatch {
		return
	}
	cohort := &b.traffic.Source
	if isAtTarget {
		cohort = &b.traffic.Target
	}
	cohort.RequestCount++
	cohort.TotalLatency += latency
	if outcome.IsError() {
		cohort.ErrorCount++
	}
	if c.decision.IsPinned {
		b.traffic.PinnedCount++
	}
}

// BuildReport returns the routing version in effect and the traffic that has been counted under it.
func (p *Proxy) BuildReport() api.ProxyReport {
	state := p.state.Load()
	report := api.ProxyReport{Proxy: p.node.Name, RoutingVersion: state.version, Steps: state.steps, Traffic: map[string]api.BatchTraffic{}, Strata: map[string]api.Strata{}}
	if counts := p.instanceCounts.Load(); counts != nil {
		report.Instances = *counts
	}
	for batch, counters := range state.traffic {
		counters.mutex.Lock()
		if counters.traffic != (api.BatchTraffic{}) {
			report.Traffic[batch] = counters.traffic
		}
		counters.mutex.Unlock()
		strata := counters.strata.buildStrata()
		counters.openCalls.addTo(strata, &p.streams, time.Now())
		if len(strata) > 0 {
			report.Strata[batch] = strata
		}
	}
	return report
}
