// Package reports collects and sums the reports of a site's proxies, and shares them among its control nodes. None is stored.
package reports

import (
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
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

type receivedReport[Report any] struct {
	report     Report
	receivedAt time.Time
}

// Table holds the latest report of each proxy of this site, and of the other site.
type Table struct {
	Siblings   []*sibling
	ProxyCount atomic.Int64
	// Acknowledged is notified when a report may complete a weight change.
	Acknowledged wakeup.Signal
	Totals       reportTotals

	mutex sync.Mutex
	// The reports in proxies are immutable.
	proxies map[string]receivedReport[*api.ProxyReport]
	windows map[string]trafficWindow
	peer    receivedReport[rollout.SiteReport]
}

// NewTable returns the table of the control node self.
func NewTable(inv *inventory.Inventory, self inventory.Control) *Table {
	table := &Table{windows: map[string]trafficWindow{}}
	table.SetProxies(inv, self.Site)
	for _, control := range inv.Controls {
		if control.Site == self.Site && control.Name != self.Name {
			table.Siblings = append(table.Siblings, &sibling{address: control.API.Address, urgent: make(chan struct{}, 1)})
		}
	}
	return table
}

// SetProxies keeps the reports of the proxies that inv has at site.
func (t *Table) SetProxies(inv *inventory.Inventory, site domain.Site) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	known := t.proxies
	t.proxies = map[string]receivedReport[*api.ProxyReport]{}
	for _, proxy := range inv.Proxies {
		if report, found := known[proxy.Name]; found {
			t.proxies[proxy.Name] = report
		} else if proxy.Site == site {
			// A proxy counts as reachable until this node has had the time to hear it.
			t.proxies[proxy.Name] = receivedReport[*api.ProxyReport]{&api.ProxyReport{Proxy: proxy.Name}, time.Now()}
		}
	}
	t.ProxyCount.Store(int64(len(t.proxies)))
}

// StoreReports fills in the omitted counts of reports, stores them, and queues them for recipients.
func (t *Table) StoreReports(reports SharedReports, recipients []*sibling) error {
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
		t.windows[name] = t.windows[name].addReport(&report, now)
		hasAcknowledgement = hasAcknowledgement || report.RoutingVersion != previous.report.RoutingVersion
	}
	if hasAcknowledgement && t.hasSingleVersionLocked(now) {
		t.Acknowledged.NotifyAll()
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
			recipient.unsent.Peer = &PeerReport{SiteReport: t.peer.report}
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
func (t *Table) hasSingleVersionLocked(now time.Time) bool {
	var previous *api.ProxyReport
	for _, proxy := range t.proxies {
		if now.Sub(proxy.receivedAt) >= proxySilenceTimeout || proxy.report.SaveError != "" {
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
func (t *Table) visitProxies(visit func(report *api.ProxyReport, isReachable bool)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for _, proxy := range t.proxies {
		visit(proxy.report, now.Sub(proxy.receivedAt) < proxySilenceTimeout)
	}
}

func (t *Table) takeUnsent(recipient *sibling) (reports SharedReports) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reports, recipient.unsent = recipient.unsent, SharedReports{}
	return reports
}

// HasInstances reports whether proxy may omit its instance counts.
func (t *Table) HasInstances(proxy string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	report := t.proxies[proxy].report
	return report != nil && report.Instances != nil
}

// GetPeerReport returns the other site's latest report.
func (t *Table) GetPeerReport() (report rollout.SiteReport, isLinkUp bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.peer.report, time.Since(t.peer.receivedAt) < linkTimeout
}
