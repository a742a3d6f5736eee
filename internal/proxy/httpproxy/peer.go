package httpproxy

import (
	"cmp"
	"net"
	"net/http"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/transport/link"
)

// The headers between proxies. No service or client receives them.
const (
	// serviceHeader names the called service. A request without it is a health probe, a route query or a fallbackMessage. A second
	// value is the verified caller: proxies of all versions delete this field from a client's request, unlike callerHeader.
	serviceHeader = "Siteshift-Service"
	// fallbackHeader says that the sender has another site to try.
	fallbackHeader = "Siteshift-Fallback"
	// notSentHeader marks the response to a call that reached no instance.
	notSentHeader = "Siteshift-Not-Sent"
	// shedHeader marks the response to a shed call. It excludes notSentHeader, on which a sender of any version spills over.
	// In a request it asks for an interim response with this field if the call is queued. Proxies of all versions delete it there.
	shedHeader = "Siteshift-Shed"
)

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
	if serviceName == "" && request.URL.Path == externalRoutesPath {
		p.serveExternalRoutes(writer)
		return
	}
	if serviceName == "" {
		writer.WriteHeader(http.StatusNoContent)
		return
	}
	caller := cmp.Or(request.Header[serviceHeader][1:]...)
	p.serveCall(writer, request, serviceName, call{
		origin: originPeer, caller: caller, callerHasFallback: request.Header.Get(fallbackHeader) != "", baggage: baggage{isCritical: hasCriticalMember(request.Header)},
		expectsQueueNotice: request.Header[shedHeader] != nil,
	})
}

// writeQueueNotice tells the sender of c, which alone can check the client, that c waits for its admission.
func (c *call) writeQueueNotice() {
	if c.expectsQueueNotice {
		c.writer.Header().Set(shedHeader, "queued")
		c.writer.WriteHeader(http.StatusProcessing)
		c.writer.Header().Del(shedHeader)
	}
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
	delete(header, shedHeader)
}
