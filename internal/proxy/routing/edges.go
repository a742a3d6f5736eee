package routing

import (
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// EdgeCounters counts the calls that a proxy carries, by caller and callee. Both are names from the
// inventory, which bounds its size. It is safe for concurrent use.
type EdgeCounters struct {
	// serviceOfHost maps the host of an instance to its service, or to "" if several services share it.
	serviceOfHost atomic.Pointer[map[string]string]
	// hostServices has one element for each instance on a host.
	hostServices map[string][]string
	instances    map[string][]string
	serviceNames atomic.Pointer[map[string]bool]
	// counters maps an api.EdgeCount without a count to an *atomic.Int64.
	counters sync.Map
}

// NewEdgeCounters returns the counters of a proxy at site.
func NewEdgeCounters(inv *inventory.Inventory, site domain.Site) *EdgeCounters {
	e := &EdgeCounters{hostServices: map[string][]string{}, instances: map[string][]string{}}
	e.serviceOfHost.Store(&map[string]string{})
	e.setServices(inv, site)
	return e
}

// setServices gives each new service the instances of inv, and takes those of a removed one away.
func (e *EdgeCounters) setServices(inv *inventory.Inventory, site domain.Site) {
	isService, added, removed := make(map[string]bool, len(inv.Services)), map[string][]string{}, map[string][]string{}
	for _, service := range inv.Services {
		isService[service.Name] = true
		if !e.isService(service.Name) {
			added[service.Name] = service.Instances[site]
		}
	}
	for service := range e.instances {
		if !isService[service] {
			removed[service] = nil
		}
	}
	e.setInstances(removed)
	e.serviceNames.Store(&isService)
	e.setInstances(added)
}

func (e *EdgeCounters) isService(name string) bool {
	names := e.serviceNames.Load()
	return names != nil && (*names)[name]
}

// setInstances replaces the instances of each service that instances lists.
func (e *EdgeCounters) setInstances(instances map[string][]string) {
	changedHosts := map[string]bool{}
	for service, addresses := range instances {
		if !e.isService(service) || slices.Equal(e.instances[service], addresses) {
			continue
		}
		for _, address := range e.instances[service] {
			host, _, _ := net.SplitHostPort(address)
			e.hostServices[host], changedHosts[host] = slices.DeleteFunc(e.hostServices[host], func(other string) bool { return other == service }), true
		}
		for _, address := range addresses {
			host, _, _ := net.SplitHostPort(address)
			e.hostServices[host], changedHosts[host] = append(e.hostServices[host], service), true
		}
		e.instances[service] = addresses
	}
	if len(changedHosts) > 0 {
		e.indexHosts(changedHosts)
	}
}

func (e *EdgeCounters) indexHosts(hosts map[string]bool) {
	serviceOfHost := maps.Clone(*e.serviceOfHost.Load())
	for host := range hosts {
		switch services := e.hostServices[host]; {
		case len(services) == 0:
			delete(e.hostServices, host)
			delete(serviceOfHost, host)
		case slices.ContainsFunc(services, func(other string) bool { return other != services[0] }):
			serviceOfHost[host] = ""
		default:
			serviceOfHost[host] = services[0]
		}
	}
	e.serviceOfHost.Store(&serviceOfHost)
}

// FindCaller returns the only service with an instance on the host of remoteAddress, or "".
func (e *EdgeCounters) FindCaller(remoteAddress string) string {
	host, _, _ := net.SplitHostPort(remoteAddress)
	return (*e.serviceOfHost.Load())[host]
}

// HasInstance reports whether any service has an instance on the host of address.
func (e *EdgeCounters) HasInstance(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	_, found := (*e.serviceOfHost.Load())[host]
	return found
}

// GetCounter returns the counter of the calls from remoteAddress to callee. The caller is the only
// service with an instance on that host, else claimedCaller if that is a service, else unknown.
func (e *EdgeCounters) GetCounter(remoteAddress, claimedCaller, callee string) *atomic.Int64 {
	caller := e.FindCaller(remoteAddress)
	if caller == "" && e.isService(claimedCaller) {
		caller = claimedCaller
	}
	return e.GetEdgeCounter(caller, callee)
}

// GetEdgeCounter returns the counter of the calls from caller to callee.
func (e *EdgeCounters) GetEdgeCounter(caller, callee string) *atomic.Int64 {
	key := api.EdgeCount{From: caller, To: callee}
	counter, found := e.counters.Load(key)
	if !found {
		counter, _ = e.counters.LoadOrStore(key, new(atomic.Int64))
	}
	return counter.(*atomic.Int64)
}

// TakeCounts returns the calls since its last call.
func (e *EdgeCounters) TakeCounts() (edges []api.EdgeCount) {
	for key, counter := range e.counters.Range {
		edge := key.(api.EdgeCount)
		edge.CallCount = counter.(*atomic.Int64).Swap(0)
		if edge.CallCount > 0 {
			edges = append(edges, edge)
		}
	}
	return edges
}
