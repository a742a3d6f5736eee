package reports

import (
	"maps"
	"time"

	"siteshift.example/siteshift/api"
)

// trafficWindowStep is the shortest full window of api.RecentTraffic, and half of the longest.
const trafficWindowStep = 5 * time.Second

// trafficWindow derives one proxy's recent calls from its cumulative counts. Its maps are immutable.
type trafficWindow struct {
	routingVersion uint64
	steps          map[string]api.BatchStep
	// The window reaches from start to latest. nextStart, the counts at steppedAt, replaces start at the next step.
	start, nextStart, latest map[string]api.BatchTraffic
	steppedAt                time.Time
}

func (w trafficWindow) addReport(report *api.ProxyReport, now time.Time) trafficWindow {
	switch age := now.Sub(w.steppedAt); {
	case age >= 2*trafficWindowStep || report.RoutingVersion == w.routingVersion && hasCounterReset(w.latest, report.Traffic):
		// The report counts calls of unknown age.
		w.start, w.nextStart, w.steppedAt = report.Traffic, report.Traffic, now
	case report.RoutingVersion != w.routingVersion:
		kept := w.selectKeptCounts(report)
		w.start, w.nextStart, w.steppedAt = kept, kept, now
	case age >= trafficWindowStep:
		w.start, w.nextStart, w.steppedAt = w.nextStart, report.Traffic, now
	}
	w.routingVersion, w.steps, w.latest = report.RoutingVersion, report.Steps, report.Traffic
	return w
}

// selectKeptCounts returns the latest counts of the batches whose counters the routing change of report has not reset.
func (w trafficWindow) selectKeptCounts(report *api.ProxyReport) map[string]api.BatchTraffic {
	kept := maps.Clone(w.latest)
	maps.DeleteFunc(kept, func(batch string, counts api.BatchTraffic) bool {
		return !api.HasSameStep(w.steps, report.Steps, batch) || hasCounterReset(map[string]api.BatchTraffic{batch: counts}, report.Traffic)
	})
	return kept
}

// hasCounterReset reports whether a count has fallen, as after a restart of the proxy or a reordering of its reports.
func hasCounterReset(previous, next map[string]api.BatchTraffic) bool {
	hasFallen := func(previous, next api.CohortTraffic) bool {
		return next.RequestCount < previous.RequestCount || next.ErrorCount < previous.ErrorCount
	}
	for batch, before := range previous {
		after := next[batch]
		if hasFallen(before.Source, after.Source) || hasFallen(before.Target, after.Target) || after.SpilloverCount < before.SpilloverCount {
			return true
		}
	}
	return false
}

// sumRecentTraffic omits the batches without a recent call.
func sumRecentTraffic(windows []trafficWindow) map[string]api.RecentTraffic {
	subtractCohorts := func(latest, start api.CohortTraffic) api.OutcomeCount {
		return api.OutcomeCount{RequestCount: latest.RequestCount - start.RequestCount, ErrorCount: latest.ErrorCount - start.ErrorCount}
	}
	totals := map[string]api.RecentTraffic{}
	for _, window := range windows {
		for batch, latest := range window.latest {
			if start := window.start[batch]; start != latest {
				totals[batch] = totals[batch].Add(api.RecentTraffic{
					Source: subtractCohorts(latest.Source, start.Source), Target: subtractCohorts(latest.Target, start.Target),
					SpilloverCount: latest.SpilloverCount - start.SpilloverCount,
				})
			}
		}
	}
	return totals
}
