package control

import (
	"context"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/reports"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// receiveProxyReport serves rpc.ReportProxy.
func (n *node) receiveProxyReport(ctx context.Context, report *api.ProxyReport) (*api.ReportReceipt, error) {
	if caller := rpc.GetCaller(ctx); caller.Name != report.Proxy || caller.Site != n.self.Site {
		return nil, rpc.DenyCaller(ctx, "report for proxy %q at site %s", report.Proxy, n.self.Site)
	}
	calls := slices.Concat(report.Edges, report.InboundCalls)
	n.traffic.AddEdges(calls)
	n.crossings.AddCalls(time.Now(), calls, n.self.Site, n.otherSite, n.views.GetLatest().Routes)
	n.watchers.publishTraffic(&api.ProxyTraffic{Proxy: report.Proxy, Calls: calls, Range: report.Range})
	report.Edges, report.InboundCalls, report.Range = nil, nil, api.ReportRange{}
	if err := n.reports.StoreReports(reports.SharedReports{Proxies: map[string]api.ProxyReport{report.Proxy: *report}}, n.reports.Siblings); err != nil {
		return nil, err
	}
	return &api.ReportReceipt{SampledBatches: n.views.GetLatest().State.Migration.ListSampledBatches(), HasInstances: n.reports.HasInstances(report.Proxy)}, nil
}

func (n *node) receiveSharedReports(_ context.Context, received *reports.SharedReports) (*reports.SharingReceipt, error) {
	return &reports.SharingReceipt{RunID: n.clock.id}, n.reports.StoreReports(*received, nil)
}
