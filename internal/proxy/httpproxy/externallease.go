package httpproxy

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

// A proxy that has missed a hold would read from the former owner, which the fence does not prevent. It therefore uses an external
// route only for api.ExternalLeaseDuration after evidence that it is current, and a handoff without its acknowledgement waits for
// longer. The evidence is a message of a control node or, while those are silent, the routes of other proxies. See journal/external-route-lease.md.
const (
	// externalRoutesPath returns a routesAnswer. Release 8fd8432b answers 204, as to a health probe.
	externalRoutesPath = "/external-routes/v1"
	maxRoutesSize      = 4 << 20
	// A query starts at the first check after routeQueryAge without a renewal, and ends before the lease does.
	leaseCheckInterval = 250 * time.Millisecond
	routeQueryAge      = 700 * time.Millisecond
	routeQueryTimeout  = 500 * time.Millisecond
	// queriedProxyCount applies to each site.
	queriedProxyCount = 3
)

var errStreamGap = errors.New("the stream may have outdated messages waiting, and the routes of external resources need a current one")

type routesAnswer struct {
	Routes map[string]api.ExternalRoute `json:"routes,omitempty"`
	// IsUnconfirmed is set by a proxy that has had no lease since its start. Its site may have been taken over meanwhile.
	IsUnconfirmed bool `json:"is_unconfirmed,omitempty"`
}

// externalLease holds times of clock.ReadBootTime.
type externalLease struct {
	isEnforced atomic.Bool
	renewedAt  atomic.Int64
	renewed    wakeup.Signal
}

func (l *externalLease) getAge() time.Duration {
	return clock.ReadBootTime() - time.Duration(l.renewedAt.Load())
}

func (l *externalLease) renew(evidenceTime time.Duration) {
	l.renewedAt.Store(int64(evidenceTime))
	l.renewed.NotifyAll()
}

// hasLease is true without one once the source site is closed, after which no external resource moves.
func (t *externalTable) hasLease() bool {
	return !t.lease.isEnforced.Load() || t.isFinal.Load() || t.lease.getAge() < api.ExternalLeaseDuration
}

// awaitLease reports whether the lease is valid within timeout.
func (t *externalTable) awaitLease(ctx context.Context, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); ; {
		renewed := t.lease.renewed.GetChannel()
		if t.hasLease() {
			return true
		}
		if time.Until(deadline) <= 0 || !wakeup.WaitForChange(ctx, time.Until(deadline), renewed) {
			return false
		}
	}
}

func (p *Proxy) needsExternalLease() bool {
	return p.configuration.Load().hasExternals && !p.externals.isFinal.Load()
}

// ConfirmExternalRoutes follows each message of a snapshot stream, and its Update. gap is the time since the stream's previous message
// or its start. After an error the caller must open another stream.
func (p *Proxy) ConfirmExternalRoutes(gap time.Duration) error {
	switch {
	case gap < api.ExternalLeaseDuration:
		p.externals.forgetLearnedRoutes()
		p.externals.lease.renew(clock.ReadBootTime())
	case p.needsExternalLease():
		return errStreamGap
	}
	return nil
}

// EnforceExternalLease returns the task that renews the lease while no control node does, until ctx ends.
func (p *Proxy) EnforceExternalLease() (maintainLease func(ctx context.Context)) {
	p.externals.lease.renewedAt.Store(int64(-api.ExternalLeaseDuration))
	p.externals.lease.isEnforced.Store(true)
	return p.maintainExternalLease
}

func (p *Proxy) maintainExternalLease(ctx context.Context) {
	var siblings []*upstream
	var listed *inventory.Inventory
	defer func() { upstreamGroup{siblings}.closeIdleConnections() }()
	lease, queriedAt := &p.externals.lease, -api.ExternalLeaseDuration
	for interval := leaseCheckInterval; clock.Sleep(ctx, clock.UntilTick(interval)) == nil; {
		if interval = leaseCheckInterval; !p.needsExternalLease() {
			interval = probeInterval
			continue
		}
		if lease.getAge() < routeQueryAge {
			continue
		}
		current := p.configuration.Load()
		if current.Inventory != listed {
			upstreamGroup{siblings}.closeIdleConnections()
			listed, siblings = current.Inventory, p.listSiblings(current.Inventory)
		}
		// The first query after a pause renews nothing, since the other proxies may have been paused too.
		startedAt := clock.ReadBootTime()
		isContinuous := p.externals.hasLease() || startedAt-queriedAt < api.ExternalLeaseDuration
		queriedAt = startedAt
		renewedAt := lease.renewedAt.Load()
		routes, isAnswered := queryRoutes(ctx, siblings, listUsablePeers(current.peers))
		if !isAnswered || lease.renewedAt.Load() != renewedAt {
			continue
		}
		if p.externals.learnRoutes(routes); isContinuous {
			lease.renew(startedAt)
		}
	}
}

// listSiblings spreads its choice over the site's proxies, whose neighbors in the inventory may share a rack.
func (p *Proxy) listSiblings(inv *inventory.Inventory) (siblings []*upstream) {
	proxies := slices.DeleteFunc(slices.Clone(inv.Proxies), func(proxy inventory.Proxy) bool { return proxy.Site != p.node.Site })
	_, ownIndex := listPeers(inv, p.node)
	count := min(queriedProxyCount, len(proxies)-1)
	for rank := range count {
		sibling := proxies[(ownIndex+(rank+1)*len(proxies)/(count+1))%len(proxies)]
		siblings = append(siblings, newPeerPath(sibling.Peer.Address, p.credential))
	}
	return siblings
}

func listUsablePeers(peers upstreamGroup) []*upstream {
	usable := slices.DeleteFunc(slices.Concat(peers...), func(path *upstream) bool { return path.isEjected.Load() })
	return usable[:min(queriedProxyCount, len(usable))]
}

// queryRoutes returns the newest route of each resource that any proxy has. isAnswered ignores the siblings that have only their saved routes.
func queryRoutes(ctx context.Context, siblings, peers []*upstream) (newest map[string]api.ExternalRoute, isAnswered bool) {
	ctx, cancel := context.WithTimeout(ctx, routeQueryTimeout)
	defer cancel()
	var mutex sync.Mutex
	var queries sync.WaitGroup
	newest = map[string]api.ExternalRoute{}
	for index, proxy := range slices.Concat(siblings, peers) {
		queries.Go(func() {
			answer, err := proxy.fetchRoutes(ctx)
			mutex.Lock()
			defer mutex.Unlock()
			isAnswered = isAnswered || err == nil && (!answer.IsUnconfirmed || index >= len(siblings))
			for name, route := range answer.Routes {
				if supersedes(route, newest[name]) {
					newest[name] = route
				}
			}
		})
	}
	queries.Wait()
	return newest, isAnswered
}

// supersedes prefers a hold within an epoch, since nothing orders it and its end.
func supersedes(route, other api.ExternalRoute) bool {
	return route.Epoch > other.Epoch || route.Epoch == other.Epoch && route.IsHeld
}

func (u *upstream) fetchRoutes(ctx context.Context) (answer routesAnswer, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+u.address+externalRoutesPath, nil)
	if err != nil {
		return answer, err
	}
	response, err := u.sendRequest(httpmessage.Outbound{Request: request})
	if err != nil {
		return answer, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNoContent {
		return answer, nil
	}
	err = json.NewDecoder(io.LimitReader(response.Body, maxRoutesSize)).Decode(&answer)
	return answer, err
}

// serveExternalRoutes includes the changes of an owner that this proxy has learned, but no learned hold, which two proxies would keep alive.
func (p *Proxy) serveExternalRoutes(writer http.ResponseWriter) {
	t := &p.externals
	answer := routesAnswer{Routes: map[string]api.ExternalRoute{}, IsUnconfirmed: t.lease.renewedAt.Load() < 0}
	t.mutex.Lock()
	maps.Copy(answer.Routes, t.latest)
	for name, route := range t.learned {
		if route.Epoch > max(answer.Routes[name].Epoch, 1) {
			answer.Routes[name] = api.ExternalRoute{Owner: route.Owner, Epoch: route.Epoch}
		}
	}
	t.mutex.Unlock()
	_ = json.NewEncoder(writer).Encode(answer) // The caller repeats its query.
}
