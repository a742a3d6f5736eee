package httpproxy

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/link"
)

// The headers between proxies. No service or client receives them.
const (
	// serviceHeader names the called service. A request without it is a health probe or a fallbackMessage. A second
	// value is the verified caller: proxies of all versions delete this field from a client's request, unlike callerHeader.
	serviceHeader = "Siteshift-Service"
	// fallbackHeader says that the sender has another site to try.
	fallbackHeader = "Siteshift-Fallback"
	// notSentHeader marks the response to a call that reached no instance.
	notSentHeader = "Siteshift-Not-Sent"
	// shedHeader marks the response to a shed call. It excludes notSentHeader, on which a sender of any version spills over.
	shedHeader = "Siteshift-Shed"
)

// preferredPeerCount is the number of the other site's proxies that one proxy keeps connections to
// and probes, so that their number grows linearly with the number of proxies.
const preferredPeerCount = 4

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

func newPeerPath(address string, credential *identity.Identity) *upstream {
	path := newUpstream(address, credential)
	path.probeRequest = func(ctx context.Context) (*http.Request, error) {
		return http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/", nil)
	}
	return path
}

// newPeerGroup returns one tier for each path to the preferred peers, then one of all other peers.
func newPeerGroup(inv *inventory.Inventory, node inventory.Proxy, credential *identity.Identity) upstreamGroup {
	peers, ownIndex := listPeers(inv, node)
	var group upstreamGroup
	var otherPeers []*upstream
	for rank := range peers {
		peer := peers[(ownIndex*preferredPeerCount+rank)%len(peers)]
		for pathIndex, address := range peer.Peer.GetAddresses(node.Site, peer.Site) {
			path := newPeerPath(address, credential)
			if rank >= preferredPeerCount {
				otherPeers = append(otherPeers, path)
				continue
			}
			if pathIndex == len(group) {
				group = append(group, nil)
			}
			group[pathIndex] = append(group[pathIndex], path)
		}
	}
	return append(group, otherPeers)
}

// MonitorPeers probes every path to the preferred peers until ctx ends. This keeps their connections
// open, and finds a cut path before a call does.
func (p *Proxy) MonitorPeers(ctx context.Context) {
	for delay := time.Duration(0); clock.Sleep(ctx, delay) == nil; {
		peers, interval := p.configuration.Load().peers, probeInterval
		for _, path := range slices.Concat(peers[:len(peers)-1]...) {
			if path.isEjected.Load() || path.lastProbeTime.Load() < 0 {
				interval = ejectedProbeInterval
				path.startProbe()
			} else if time.Duration(getUptime()-path.lastProbeTime.Load()) > probeInterval-ejectedProbeInterval/2 {
				path.startProbe()
			}
		}
		delay = clock.UntilTick(interval)
	}
}

// AcceptPeers returns the listener for ServePeer, which admits proxies. The caller must take
// the connections of otherRoles out of it.
func (p *Proxy) AcceptPeers(listener net.Listener, otherRoles ...identity.Role) net.Listener {
	return link.AcceptPeers(listener, p.credential, link.Policy{Roles: append(otherRoles, identity.RoleProxy)})
}

// ServePeer delivers a call that a proxy of the other site has steered here. It never sends the call
// back: if no instance takes it, the sender decides on spill-over and counts it.
func (p *Proxy) ServePeer(writer http.ResponseWriter, request *http.Request) {
	serviceName := request.Header.Get(serviceHeader)
	if serviceName == "" && request.URL.Path == fallbackPath {
		p.serveFallbackMessage(writer, request)
		return
	}
	if serviceName == "" {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	caller := cmp.Or(request.Header[serviceHeader][1:]...)
	p.serveCall(writer, request, serviceName, call{
		origin: originPeer, caller: caller, callerHasFallback: request.Header.Get(fallbackHeader) != "", baggage: baggage{isCritical: hasCriticalMember(request.Header)},
	})
}

func setPeerHeaders(header http.Header, serviceName, caller string, hasFallback bool) {
	header.Set(serviceHeader, serviceName)
	if caller != "" {
		header.Add(serviceHeader, caller)
	}
	if hasFallback {
		header.Set(fallbackHeader, "true")
	}
}

func deletePeerHeaders(header http.Header) {
	delete(header, serviceHeader)
	delete(header, fallbackHeader)
}
