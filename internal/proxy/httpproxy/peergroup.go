package httpproxy

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
)

// A proxy knows a fixed number of the other site's proxies, so that connections and probes grow linearly with the number of
// proxies, also while they fail. See journal/many-proxies.md.
const (
	// The preferred peers are always connected and probed. The spare ones are used while those are ejected.
	preferredPeerCount, sparePeerCount = 4, 8
	// peerSearchInterval separates the probes of further peers, while all known ones are ejected.
	peerSearchInterval = 20 * time.Millisecond
)

// listPeers returns the other site's proxies, and the index of node among those of its own site.
func listPeers(inv *inventory.Inventory, node inventory.Proxy) (peers []inventory.Proxy, ownIndex int) {
	for index, proxy := range inv.Proxies {
		if proxy.Site != node.Site {
			peers = append(peers, proxy)
		} else if proxy.Name == node.Name {
			ownIndex = index - len(peers)
		}
	}
	return peers, ownIndex
}

// selectPeers spreads the spare peers over the inventory, whose neighbors may share a rack. The peer called foundName is a spare one too.
func selectPeers(inv *inventory.Inventory, node inventory.Proxy, foundName string) (preferred, spare, unused []inventory.Proxy) {
	peers, ownIndex := listPeers(inv, node)
	otherCount := len(peers) - preferredPeerCount
	for rank := range peers {
		switch peer := peers[(ownIndex*preferredPeerCount+rank)%len(peers)]; {
		case rank < preferredPeerCount:
			preferred = append(preferred, peer)
		case (rank-preferredPeerCount)*sparePeerCount%otherCount < sparePeerCount || peer.Name == foundName:
			spare = append(spare, peer)
		default:
			unused = append(unused, peer)
		}
	}
	return preferred, spare, unused
}

func newPeerPath(address string, credential *identity.Identity) *upstream {
	path := newUpstream(address, credential)
	path.probeRequest = func(ctx context.Context) (*http.Request, error) {
		return http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/", nil)
	}
	return path
}

// storeConfigurationLocked gives next one tier for each path to the preferred peers, then one of the spare peers, and installs it.
func (p *Proxy) storeConfigurationLocked(next *configuration) {
	previous := p.configuration.Load()
	preferred, spare, unused := selectPeers(next.Inventory, p.node, p.foundPeerName)
	var group upstreamGroup
	for _, peer := range preferred {
		for pathIndex, address := range peer.Peer.GetAddresses(p.node.Site, peer.Site) {
			if pathIndex == len(group) {
				group = append(group, nil)
			}
			group[pathIndex] = append(group[pathIndex], newPeerPath(address, p.credential))
		}
	}
	var sparePaths []*upstream
	for _, peer := range spare {
		for _, address := range peer.Peer.GetAddresses(p.node.Site, peer.Site) {
			sparePaths = append(sparePaths, newPeerPath(address, p.credential))
		}
	}
	group = append(group, sparePaths)
	next.peers, next.unusedPeers = group, unused
	removed := upstreamGroup{next.peers.reuseUpstreams(previous.peers)}
	next.fallbackPeers = newFallbackPeers(next.Inventory, p.node, p.credential, next.peers,
		slices.Concat(previous.fallbackPeers.detectors, previous.fallbackPeers.recipients))
	p.configuration.Store(next)
	removed.closeIdleConnections()
}

// MonitorPeers probes every path to the preferred peers until ctx ends. This keeps their connections
// open, and finds a cut path before a call does.
func (p *Proxy) MonitorPeers(ctx context.Context) {
	var isSearching atomic.Bool
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; {
		current, interval := p.configuration.Load(), probeInterval
		for _, path := range slices.Concat(current.peers[:len(current.peers)-1]...) {
			if path.isEjected.Load() || path.lastProbeTime.Load() < 0 {
				interval = ejectedProbeInterval
				path.startProbe()
			} else if time.Duration(getUptime()-path.lastProbeTime.Load()) > probeInterval-ejectedProbeInterval/2 {
				path.startProbe()
			}
		}
		if current.needsPeer() && isSearching.CompareAndSwap(false, true) {
			go func() {
				defer isSearching.Store(false)
				p.searchPeer(ctx)
			}()
		}
		delay = clock.UntilTick(interval)
	}
}

func (c *configuration) needsPeer() bool {
	return len(c.unusedPeers) > 0 && !c.peers.hasUsableUpstream()
}

// searchPeer probes one path at a time, until a known peer is usable. An unused peer that answers replaces the one found before.
func (p *Proxy) searchPeer(ctx context.Context) {
	for index := 0; clock.Sleep(ctx, peerSearchInterval) == nil; index++ {
		current := p.configuration.Load()
		if !current.needsPeer() {
			return
		}
		peer := current.unusedPeers[index%len(current.unusedPeers)]
		if slices.ContainsFunc(peer.Peer.GetAddresses(p.node.Site, peer.Site), p.isPeerAnswering) {
			p.configurationMutex.Lock()
			p.foundPeerName = peer.Name
			p.storeConfigurationLocked(new(*p.configuration.Load()))
			p.configurationMutex.Unlock()
		}
	}
}

func (p *Proxy) isPeerAnswering(address string) bool {
	path := newPeerPath(address, p.credential)
	defer path.closeIdleConnections()
	// The failure of an ejected path is not logged.
	path.isEjected.Store(true)
	return path.probeHealth() == nil
}
