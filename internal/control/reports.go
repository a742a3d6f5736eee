package control

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/clock"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	// proxySilenceTimeout is the time without a report after which nothing waits for a proxy. A proxy
	// whose control node is paused needs up to 3 s to report to another one.
	proxySilenceTimeout = 7 * api.SnapshotHeartbeatInterval
	// linkTimeout is the time without a message from the other site after which the link is down.
	linkTimeout = 2 * time.Second
	// Reports are passed on in one call every routineShareInterval. Acknowledgements and the other
	// site's reports wait only until urgentShareInterval after the previous call.
	routineShareInterval = 100 * time.Millisecond
	urgentShareInterval  = 2 * time.Millisecond
	// shareTimeout allows for a call with the instance counts of every proxy.
	shareTimeout = 2 * time.Second
)

// shareReportsProcedure passes reports to another control node of the same site. Reports are too
// frequent for the store, and losing one costs only a heartbeat interval.
var shareReportsProcedure = api.NewUnary[sharedReports, sharingReceipt]("/siteshift.v1.Control/ShareReports", api.Control)

type sharedReports struct {
	Proxies map[string]api.ProxyReport `json:"proxies,omitempty"`
	Peer    *peerReport                `json:"peer,omitempty"`
}

type sharingReceipt struct {
	// RunID changes when the recipient loses its reports.
	RunID string `json:"run_id"`
}

// peerReport is the other site's report. It omits the instance counts while they are unchanged.
type peerReport struct {
	rollout.SiteReport
	KeepsInstances bool `json:"keeps_instances,omitempty"`
}

// instanceCounts maps a service name to its instances. Unchanged counts keep their map.
type instanceCounts = map[string]api.InstanceCount

// omitIfSent returns nil and true if counts is the same map as sent.
func omitIfSent(counts, sent instanceCounts) (_ instanceCounts, isOmitted bool) {
	if sent != nil && reflect.ValueOf(counts).UnsafePointer() == reflect.ValueOf(sent).UnsafePointer() {
		return nil, true
	}
	return counts, false
}

// buildPeerReport encodes report for a recipient that has the counts sent.
func buildPeerReport(report rollout.SiteReport, sent instanceCounts) peerReport {
	encoded := peerReport{SiteReport: report}
	encoded.Instances, encoded.KeepsInstances = omitIfSent(report.Instances, sent)
	return encoded
}

// sibling is another control node of this site.
type sibling struct {
	address string
	// unsent is guarded by reportTable.mutex.
	unsent sharedReports
	// urgent signals that unsent must not wait for routineShareInterval.
	urgent chan struct{}
	// isUpgraded is set once a receipt has had a RunID, which the builds before partitionedLayout lack.
	isUpgraded atomic.Bool
}

type receivedReport[Report any] struct {
	report     Report
	receivedAt time.Time
}

// reportTable holds the latest report of each proxy of this site, and of the other site.
type reportTable struct {
	siblings   []*sibling
	proxyCount int
	// acknowledged is notified when a report may complete a weight change.
	acknowledged signal
	totals       reportTotals

	mutex sync.Mutex
	// The reports in proxies are immutable.
	proxies map[string]receivedReport[*api.ProxyReport]
	peer    receivedReport[rollout.SiteReport]
}

func newReportTable(inv *inventory.Inventory, self inventory.Control) *reportTable {
	table := &reportTable{proxies: map[string]receivedReport[*api.ProxyReport]{}}
	for _, proxy := range inv.Proxies {
		if proxy.Site == self.Site {
			// A proxy counts as reachable until this node has had the time to hear it.
			table.proxies[proxy.Name] = receivedReport[*api.ProxyReport]{&api.ProxyReport{Proxy: proxy.Name}, time.Now()}
		}
	}
	table.proxyCount = len(table.proxies)
	for _, control := range inv.Controls {
		if control.Site == self.Site && control.Name != self.Name {
			table.siblings = append(table.siblings, &sibling{address: control.API.Address, urgent: make(chan struct{}, 1)})
		}
	}
	return table
}

// storeReports fills in the omitted counts of reports, stores them, and queues them for recipients.
func (t *reportTable) storeReports(reports sharedReports, recipients []*sibling) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now, hasAcknowledgement := time.Now(), false
	for name, report := range reports.Proxies {
		previous, found := t.proxies[name]
		if !found {
			return connect.NewError(connect.CodeNotFound, fmt.Errorf("proxy %q is not in this site's inventory", name))
		}
		if report.KeepsInstances || maps.Equal(report.Instances, previous.report.Instances) {
			report.Instances = previous.report.Instances
		}
		t.proxies[name], reports.Proxies[name] = receivedReport[*api.ProxyReport]{&report, now}, report
		hasAcknowledgement = hasAcknowledgement || report.RoutingVersion != previous.report.RoutingVersion
	}
	if hasAcknowledgement && t.hasSingleVersionLocked(now) {
		t.acknowledged.notifyAll()
	}
	if reports.Peer != nil {
		report := reports.Peer.SiteReport
		if reports.Peer.KeepsInstances {
			report.Instances = t.peer.report.Instances
		}
		t.peer = receivedReport[rollout.SiteReport]{report, now}
	}
	for _, recipient := range recipients {
		if recipient.unsent.Proxies == nil {
			recipient.unsent.Proxies = map[string]api.ProxyReport{}
		}
		maps.Copy(recipient.unsent.Proxies, reports.Proxies)
		if reports.Peer != nil {
			recipient.unsent.Peer = &peerReport{SiteReport: t.peer.report}
		} else if !hasAcknowledgement {
			continue
		}
		select {
		case recipient.urgent <- struct{}{}:
		default:
		}
	}
	return nil
}

// hasSingleVersionLocked reports whether all reachable proxies report the same routing version.
func (t *reportTable) hasSingleVersionLocked(now time.Time) bool {
	var previous *api.ProxyReport
	for _, proxy := range t.proxies {
		if now.Sub(proxy.receivedAt) >= proxySilenceTimeout {
			continue
		}
		if previous != nil && previous.RoutingVersion != proxy.report.RoutingVersion {
			return false
		}
		previous = proxy.report
	}
	return true
}

// visitProxies passes the latest report of each proxy to visit, under the table's mutex.
func (t *reportTable) visitProxies(visit func(report *api.ProxyReport, isReachable bool)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, proxy := range t.proxies {
		visit(proxy.report, now.Sub(proxy.receivedAt) < proxySilenceTimeout)
	}
}

func (t *reportTable) takeUnsent(recipient *sibling) (reports sharedReports) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reports, recipient.unsent = recipient.unsent, sharedReports{}
	return reports
}

func (t *reportTable) areSiblingsUpgraded() bool {
	return !slices.ContainsFunc(t.siblings, func(other *sibling) bool { return !other.isUpgraded.Load() })
}

func (t *reportTable) hasInstances(proxy string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.proxies[proxy].report.Instances != nil
}

func (t *reportTable) getPeerReport() (report rollout.SiteReport, isLinkUp bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peer.report, time.Since(t.peer.receivedAt) < linkTimeout
}

// receiveProxyReport serves api.ReportProxy.
func (n *node) receiveProxyReport(ctx context.Context, report *api.ProxyReport) (*api.ReportReceipt, error) {
	if caller := api.GetCaller(ctx); caller.Name != report.Proxy || caller.Site != n.self.Site {
		return nil, api.DenyCaller(ctx, "report for proxy %q at site %s", report.Proxy, n.self.Site)
	}
	calls := slices.Concat(report.Edges, report.InboundCalls)
	n.traffic.AddEdges(calls)
	n.crossings.addCalls(time.Now(), calls, n.self.Site, n.otherSite, n.views.latest.Load().routes)
	n.watchers.publishTraffic(&api.ProxyTraffic{Proxy: report.Proxy, Calls: calls})
	report.Edges, report.InboundCalls = nil, nil
	if err := n.reports.storeReports(sharedReports{Proxies: map[string]api.ProxyReport{report.Proxy: *report}}, n.reports.siblings); err != nil {
		return nil, err
	}
	return &api.ReportReceipt{SampledBatches: n.views.latest.Load().state.Migration.ListSampledBatches(), HasInstances: n.reports.hasInstances(report.Proxy)}, nil
}

func (n *node) receiveSharedReports(_ context.Context, reports *sharedReports) (*sharingReceipt, error) {
	return &sharingReceipt{RunID: n.clock.id}, n.reports.storeReports(*reports, nil)
}

// sharedCounts holds the instance counts that one run of a sibling has received.
type sharedCounts struct {
	runID   string
	proxies map[string]instanceCounts
	peer    instanceCounts
}

// omitSharedCounts removes the counts that s holds from reports, and adds the others to s.
func (s *sharedCounts) omitSharedCounts(reports *sharedReports) {
	if s.proxies == nil {
		s.proxies = map[string]instanceCounts{}
	}
	for name, report := range reports.Proxies {
		counts := report.Instances
		report.Instances, report.KeepsInstances = omitIfSent(counts, s.proxies[name])
		reports.Proxies[name], s.proxies[name] = report, counts
	}
	if peer := reports.Peer; peer != nil {
		reports.Peer, s.peer = new(buildPeerReport(peer.SiteReport, s.peer)), peer.Instances
	}
}

// shareReports sends the queued reports to recipient until ctx ends.
func (n *node) shareReports(ctx context.Context, recipient *sibling) error {
	var shared sharedCounts
	for clock.Sleep(ctx, urgentShareInterval) == nil && waitForChange(ctx, routineShareInterval, recipient.urgent) {
		reports := n.reports.takeUnsent(recipient)
		if reports.Peer == nil && len(reports.Proxies) == 0 {
			continue
		}
		shared.omitSharedCounts(&reports)
		callContext, cancel := context.WithTimeout(ctx, shareTimeout)
		if receipt, err := shareReportsProcedure.Call(callContext, n.client, recipient.address, &reports); err != nil {
			slog.Debug("sharing reports failed", "address", recipient.address, "error", err)
			shared = sharedCounts{runID: shared.runID}
		} else if receipt.RunID != shared.runID || receipt.RunID == "" {
			recipient.isUpgraded.Store(receipt.RunID != "")
			shared = sharedCounts{runID: receipt.RunID}
		}
		cancel()
	}
	return nil
}
