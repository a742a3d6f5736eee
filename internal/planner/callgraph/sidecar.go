package callgraph

import (
	"cmp"
	"net"
	"strings"
)

// proxyRole says whether a span comes from the proxy of a service mesh, which is part of its application and not a node.
type proxyRole uint8

const (
	proxyNone proxyRole = iota
	// proxyInbound receives a call for its application.
	proxyInbound
	// proxyOutbound forwards a call of its application.
	proxyOutbound
)

// isSharedProxyName reports whether a mesh gives name to the proxies of many applications.
func isSharedProxyName(name string) bool {
	return name == "linkerd-proxy" || name == "istio-proxy" || strings.HasPrefix(name, "istio-proxy.")
}

// getProxyRole recognizes Linkerd, and Envoy as Istio, Consul and Kuma configure it. A gateway is a service.
func (s *span) getProxyRole() proxyRole {
	node, cluster, direction := s.values[attributeProxyNode], s.values[attributeUpstreamCluster], s.values[attributeDirection]
	isLinkerd := strings.Contains(s.service, "linkerd")
	switch {
	case isLinkerd && direction == "inbound":
		return proxyInbound
	case isLinkerd && direction == "outbound", s.service == "linkerd-proxy":
		return proxyOutbound
	case s.values[attributeComponent] != "proxy", strings.HasPrefix(node, "router~"):
		return proxyNone
	case s.kind == spanClient && !strings.HasPrefix(cluster, "inbound|"), strings.HasPrefix(node, "waypoint~"), strings.HasPrefix(cluster, "inbound-vip|"):
		return proxyOutbound
	case strings.HasPrefix(node, "sidecar~"), strings.HasPrefix(cluster, "inbound|"), cluster == "local_app", strings.HasPrefix(cluster, "localhost"):
		return proxyInbound
	}
	return proxyNone
}

// getService returns the endpoint of the span's own service. The workload stands in for a name that identifies nothing.
func (s *span) getService(role proxyRole) endpoint {
	service := endpoint{
		kind: KindService, name: cmp.Or(s.service, unknownService), isSidecar: role != proxyNone,
		namespace: s.values[attributeServiceNamespace], scope: s.values[attributeKubernetesNamespace],
	}
	if strings.HasPrefix(service.name, unknownService) || isSharedProxyName(service.name) {
		service.name = cmp.Or(s.values[attributeWorkload], service.name)
	}
	if isSharedProxyName(service.name) && role == proxyInbound {
		if host, _ := s.getPeerAddress(); host != "" && net.ParseIP(host) == nil {
			service.name, _, _ = strings.Cut(host, ".svc")
		}
	}
	return service
}

// normalizeSpans attributes the spans of sidecars in the tree of root to their applications, and gives the span of a
// transport, such as HTTP, the callee of the client span around it.
func (a *assembler) normalizeSpans(root int) {
	// Each link is a parent and its child, and follows the link of the parent.
	var links [][2]int
	addLinks := func(parent int) {
		for child := a.firstChild[parent]; child >= 0; child = a.nextSibling[child] {
			links = append(links, [2]int{parent, child})
		}
	}
	addLinks(root)
	for index := 0; index < len(links); index++ {
		addLinks(links[index][1])
		a.inferProxyRole(&a.spans[links[index][0]], &a.spans[links[index][1]])
	}
	for index := len(links) - 1; index >= 0; index-- {
		if parent, child := &a.spans[links[index][0]], &a.spans[links[index][1]]; parent.Proxy == proxyInbound && child.Proxy == proxyNone {
			a.attributeInboundSpan(parent, child)
		}
	}
	for _, link := range links {
		parent, child := &a.spans[link[0]], &a.spans[link[1]]
		if child.Proxy == proxyOutbound || child.Proxy == proxyInbound && isSharedProxyName(a.endpoints.values[child.Service].name) {
			attributeOutboundSpan(parent, child, a.firstChild[link[0]] == link[1] && a.nextSibling[link[1]] < 0)
		}
		outer, inner := &a.endpoints.values[parent.Peer], &a.endpoints.values[child.Peer]
		isOuterNamed := parent.Peer != 0 && (outer.kind != KindService || outer.name != "") && (parent.Kind == spanClient || parent.Kind == spanProducer)
		if isOuterNamed && child.Service == parent.Service && inner.kind == KindService && inner.name == "" {
			child.Peer = parent.Peer
		}
	}
	if name := a.endpoints.values[a.spans[root].Service].name; isSharedProxyName(name) {
		a.anomalies["requests that begin at a sidecar of an unknown application (named "+name+")"]++
	}
}

// inferProxyRole recognizes a sidecar without attributes by the name that Istio gives it: "application.namespace".
func (a *assembler) inferProxyRole(parent, child *record) {
	isSidecarOf := func(sidecar, application *record) bool {
		rest, found := strings.CutPrefix(a.endpoints.values[sidecar.Service].name, a.endpoints.values[application.Service].name)
		return found && strings.LastIndexByte(rest, '.') == 0
	}
	switch {
	case parent.Proxy == proxyNone && parent.Kind == spanServer && child.Kind == spanServer && isSidecarOf(parent, child):
		parent.Proxy = proxyInbound
	case child.Proxy == proxyNone && child.Kind == spanClient && isSidecarOf(child, parent):
		child.Proxy = proxyOutbound
	}
}

// attributeInboundSpan makes proxy a span of the application that recorded its child.
func (a *assembler) attributeInboundSpan(proxy, application *record) {
	// An application without spans can pass its context to a queue.
	if application.Kind == spanConsumer {
		return
	}
	addToSet(a.applications, proxy.Service, application.Service)
	proxy.Service, proxy.Peer, proxy.Proxy, proxy.Kind = application.Service, 0, proxyNone, spanServer
	if application.Kind == spanServer && application.Operation != 0 {
		proxy.Operation = application.Operation
	}
}

// attributeOutboundSpan makes proxy a client span of the application that recorded its parent.
func attributeOutboundSpan(application, proxy *record, isOnlyChild bool) {
	proxy.Service, proxy.Kind = application.Service, spanClient
	if application.Kind != spanClient {
		return
	}
	proxy.Peer = cmp.Or(proxy.Peer, application.Peer)
	if isOnlyChild { // A waypoint runs on another host, with another clock.
		proxy.Start, proxy.End = application.Start, application.End
	}
}
