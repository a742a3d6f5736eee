package proxy

import (
	"context"
	"errors"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/monitoring"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
	"siteshift.example/siteshift/internal/proxy/routing"
)

// The counters restart at each routing change, which Prometheus's rate functions allow for.
var (
	routingVersionMetric = monitoring.NewGauge("proxy_routing_version", "Version of the plan and weights in effect.")
	requestMetric        = monitoring.NewCounter("proxy_calls_total", "Completed calls that entered a batch.", "batch", "serving_site")
	errorMetric          = monitoring.NewCounter("proxy_call_errors_total", "Transport failures and 5xx responses among those calls.", "batch", "serving_site")
	latencyMetric        = monitoring.NewCounter("proxy_call_seconds_total", "Sum of the latencies of those calls.", "batch", "serving_site")
	pinnedMetric         = monitoring.NewCounter("proxy_pinned_calls_total", "Calls that owner affinity sent to another site than their bucket.", "batch")
	spilloverMetric      = monitoring.NewCounter("proxy_spillover_calls_total", "Calls that went to the other site for lack of a healthy instance.", "batch")

	shedMetric  = monitoring.NewCounter("proxy_shed_calls_total", "Calls that were refused under overload. It never restarts.", "service", "priority")
	limitMetric = monitoring.NewGauge("proxy_concurrency_limit", "Limit of the open ordinary calls to a service, or 0 without one.", "service")
	queueMetric = monitoring.NewGauge("proxy_queued_calls", "Calls that wait for that limit.", "service")
)

// proxyMonitor implements monitoring.Node.
type proxyMonitor struct {
	inv       *inventory.Inventory
	httpProxy *httpproxy.Proxy
	follower  *follower
}

// CheckReadiness does not depend on the control nodes, since a proxy serves from its last snapshot.
func (m proxyMonitor) CheckReadiness() error {
	switch {
	case m.follower.table.Refusal.IsActive():
		return errors.New(routing.RefusalReason)
	case !m.follower.hasSnapshot.Load():
		return errors.New("the proxy has no saved snapshot, and has received none from a control node")
	}
	return nil
}

func (m proxyMonitor) CollectMetrics(_ context.Context, scrape monitoring.Scrape) {
	report := m.httpProxy.BuildReport()
	scrape.AddValue(routingVersionMetric, float64(report.RoutingVersion))
	for _, status := range m.httpProxy.ListOverloads() {
		scrape.AddValue(shedMetric, float64(status.ShedCount), status.Service, "ordinary")
		scrape.AddValue(shedMetric, float64(status.CriticalShedCount), status.Service, "critical")
		scrape.AddValue(limitMetric, float64(status.Limit), status.Service)
		scrape.AddValue(queueMetric, float64(status.QueuedCount), status.Service)
	}
	for batch, traffic := range report.Traffic {
		scrape.AddValue(pinnedMetric, float64(traffic.PinnedCount), batch)
		scrape.AddValue(spilloverMetric, float64(traffic.SpilloverCount), batch)
		for site, cohort := range map[domain.Site]api.CohortTraffic{m.inv.SourceSite: traffic.Source, m.inv.TargetSite: traffic.Target} {
			scrape.AddValue(requestMetric, float64(cohort.RequestCount), batch, string(site))
			scrape.AddValue(errorMetric, float64(cohort.ErrorCount), batch, string(site))
			scrape.AddValue(latencyMetric, cohort.TotalLatency.Seconds(), batch, string(site))
		}
	}
}
