package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	// proxySilenceTimeout is the time without a report after which nothing waits for a proxy. A proxy
	// whose control node is paused needs up to 3 s to report to another one.
	proxySilenceTimeout = 7 * api.SnapshotHeartbeatInterval
	// linkTimeout is the time without a message from the other site after which the link is down.
	linkTimeout = 2 * time.Second
)

// shareReportsProcedure passes reports to another control node of the same site. Reports are too
// frequent for the store, and losing one costs only a heartbeat interval.
var shareReportsProcedure = api.NewUnary[sharedReports, api.Empty]("/siteshift.v1.Control/ShareReports", api.Control)

type sharedReports struct {
	Proxies map[string]api.ProxyReport `json:"proxies,omitempty"`
	Peer    *rollout.SiteReport        `json:"peer,omitempty"`
}

// sibling is another control node of this site.
type sibling struct {
	address string
	// unsent is guarded by reportTable.mutex.
	unsent sharedReports
	wakeup chan struct{}
}

type receivedReport[Report any] struct {
	report     Report
	receivedAt time.Time
}

// reportTable holds the latest report of each proxy of this site, and of the other site.
type reportTable struct {
	siblings []*sibling
	// acknowledged is notified when a report may complete a weight change.
	acknowledged signal

	mutex   sync.Mutex
	proxies map[string]receivedReport[api.ProxyReport]
	peer    receivedReport[rollout.SiteReport]
}

func newReportTable(inv *inventory.Inventory, self inventory.Control) *reportTable {
	table := &reportTable{proxies: map[string]receivedReport[api.ProxyReport]{}}
	for _, proxy := range inv.Proxies {
		if proxy.Site == self.Site {
			// A proxy counts as reachable until this node has had the time to hear it.
			table.proxies[proxy.Name] = receivedReport[api.ProxyReport]{receivedAt: time.Now()}
		}
	}
	for _, control := range inv.Controls {
		if control.Site == self.Site && control.Name != self.Name {
			table.siblings = append(table.siblings, &sibling{address: control.API.Address, wakeup: make(chan struct{}, 1)})
		}
	}
	return table
}

// storeReports stores reports, and queues them for recipients.
func (t *reportTable) storeReports(reports sharedReports, recipients []*sibling) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for name, report := range reports.Proxies {
		previous, found := t.proxies[name]
		if !found {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("proxy %q is not in this site's inventory", name))
		}
		t.proxies[name] = receivedReport[api.ProxyReport]{report, time.Now()}
		if report.RoutingVersion != previous.report.RoutingVersion {
			t.acknowledged.notifyAll()
		}
	}
	if reports.Peer != nil {
		t.peer = receivedReport[rollout.SiteReport]{*reports.Peer, time.Now()}
	}
	for _, recipient := range recipients {
		if recipient.unsent.Proxies == nil {
			recipient.unsent.Proxies = map[string]api.ProxyReport{}
		}
		for name, report := range reports.Proxies {
			recipient.unsent.Proxies[name] = report
		}
		if reports.Peer != nil {
			recipient.unsent.Peer = reports.Peer
		}
		select {
		case recipient.wakeup <- struct{}{}:
		default:
		}
	}
	return nil
}

func (t *reportTable) takeUnsent(recipient *sibling) (reports sharedReports) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reports, recipient.unsent = recipient.unsent, sharedReports{}
	return reports
}

func (t *reportTable) getPeerReport() (report rollout.SiteReport, isLinkUp bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peer.report, time.Since(t.peer.receivedAt) < linkTimeout
}

// summarizeSite compares the proxies' reports with state.
func (t *reportTable) summarizeSite(state rollout.SiteState) rollout.SiteReport {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	summary := rollout.SiteReport{Version: state.Migration.Version, Traffic: map[string]api.BatchTraffic{}}
	summary.Strata = map[string]api.Strata{}
	for _, batch := range state.Migration.ListAnalyzedBatches() {
		summary.Strata[batch] = api.Strata{}
	}
	for name, proxy := range t.proxies {
		switch {
		case proxy.report.RoutingVersion == state.RoutingVersion:
			for batch, strata := range summary.Strata {
				strata.AddStrata(proxy.report.Strata[batch])
			}
			for batch, traffic := range proxy.report.Traffic {
				summary.Traffic[batch] = rollout.AddTraffic(summary.Traffic[batch], traffic)
			}
		case time.Since(proxy.receivedAt) < proxySilenceTimeout:
			summary.PendingProxies = append(summary.PendingProxies, name)
		default:
			summary.SilentProxies = append(summary.SilentProxies, name)
		}
	}
	summary.Instances, summary.Routing = t.countInstancesLocked(), t.mergeRoutingLocked()
	slices.Sort(summary.PendingProxies)
	slices.Sort(summary.SilentProxies)
	return summary
}

// receiveProxyReport serves api.ReportProxy.
func (n *node) receiveProxyReport(ctx context.Context, report *api.ProxyReport) (*api.Empty, error) {
	if caller := api.GetCaller(ctx); caller.Name != report.Proxy || caller.Site != n.self.Site {
		return nil, api.DenyCaller(ctx, "report for proxy %q at site %s", report.Proxy, n.self.Site)
	}
	n.traffic.AddEdges(slices.Concat(report.Edges, report.InboundCalls))
	n.watchers.publishTraffic(&api.ProxyTraffic{Proxy: report.Proxy, Calls: slices.Concat(report.Edges, report.InboundCalls)})
	report.Edges, report.InboundCalls = nil, nil
	return &api.Empty{}, n.reports.storeReports(sharedReports{Proxies: map[string]api.ProxyReport{report.Proxy: *report}}, n.reports.siblings)
}

func (n *node) receiveSharedReports(_ context.Context, reports *sharedReports) (*api.Empty, error) {
	return &api.Empty{}, n.reports.storeReports(*reports, nil)
}

// shareReports sends the queued reports to recipient until ctx ends.
func (n *node) shareReports(ctx context.Context, recipient *sibling) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-recipient.wakeup:
		}
		reports := n.reports.takeUnsent(recipient)
		callContext, cancel := context.WithTimeout(ctx, api.SnapshotHeartbeatInterval)
		if _, err := shareReportsProcedure.Call(callContext, n.client, recipient.address, &reports); err != nil {
			slog.Debug("sharing reports failed", "address", recipient.address, "error", err)
		}
		cancel()
	}
}
