package httpproxy

import (
	"reflect"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/servicetls"
)

// configuration is everything that changes with the inventory. It is immutable.
type configuration struct {
	*inventory.Inventory
	ingress ingressRouter
	// services is keyed by the lowercase name, since host names ignore case.
	services map[string]*service
	// hostNames is keyed by the lowercase host_names.
	hostNames     map[string]*service
	peers         upstreamGroup
	fallbackPeers fallbackPeers
	// unusedPeers are the other site's proxies that are not in peers.
	unusedPeers []inventory.Proxy
	// listenerTLS has nil for a cleartext listener.
	listenerTLS  [originPeer]*servicetls.Loader
	hasExternals bool
	// failure names the settings that are not in effect.
	failure error
}

// SetInventory replaces the services, the ingress routes and the peers. Those that remain keep their health
// and their connections. Steering follows with the next Update. Calls of both must be sequential.
func (p *Proxy) SetInventory(inv *inventory.Inventory) {
	p.configurationMutex.Lock()
	defer p.configurationMutex.Unlock()
	previous := p.configuration.Load()
	next := &configuration{Inventory: inv, ingress: newIngressRouter(inv.Ingress), services: make(map[string]*service, len(inv.Services))}
	next.hostNames, next.hasExternals = map[string]*service{}, len(inv.ListExternalResources()) > 0
	node, _ := inv.FindProxy(p.node.Name)
	next.setListenerTLS(node, previous)
	for _, definition := range inv.Services {
		key := strings.ToLower(definition.Name)
		if known := previous.services[key]; known != nil {
			definition.TLS = next.selectInstanceTLS(definition, known)
			next.services[key] = known.applyDefinition(definition)
		} else {
			next.services[key] = newService(definition, definition.Instances[p.node.Site])
		}
		for _, name := range definition.HostNames {
			next.hostNames[strings.ToLower(name)] = next.services[key]
		}
	}
	p.storeConfigurationLocked(next)
	var removed upstreamGroup
	for key, known := range previous.services {
		if next.services[key] == nil || !known.hasSameConnections(next.services[key]) {
			removed = append(removed, known.getInstances()...)
		}
	}
	removed.closeIdleConnections()
}

// applyDefinition returns s, or its successor with the same instances.
func (s *service) applyDefinition(definition inventory.Service) *service {
	if reflect.DeepEqual(&s.Service, &definition) {
		return s
	}
	var addresses []string
	for _, instance := range *s.instances.Load() {
		addresses = append(addresses, instance.address)
	}
	successor := newService(definition, addresses)
	successor.bodyProfiles, successor.admission = s.bodyProfiles, s.admission
	if s.hasSameConnections(successor) {
		successor.instances.Store(s.instances.Load())
	}
	return successor
}

// hasSameConnections reports whether both connect to an instance, and probe it, in the same way.
func (s *service) hasSameConnections(other *service) bool {
	return s.HealthPath == other.HealthPath && s.IsHTTP() == other.IsHTTP() && reflect.DeepEqual(s.GetInstanceTLS(), other.GetInstanceTLS())
}

// reuseUpstreams replaces each upstream of g with that of previous at the same address, and returns the
// other upstreams of previous.
func (g upstreamGroup) reuseUpstreams(previous upstreamGroup) (removed []*upstream) {
	removed = slices.Concat(previous...)
	unused := map[string]*upstream{}
	for _, known := range removed {
		unused[known.address] = known
	}
	for _, tier := range g {
		for index, created := range tier {
			if known := unused[created.address]; known != nil {
				tier[index] = known
				delete(unused, known.address)
			}
		}
	}
	return slices.DeleteFunc(removed, func(known *upstream) bool { return unused[known.address] == nil })
}
