package routing

import (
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
	instances     map[string][]string
	isService     map[string]bool
	// counters maps an api.EdgeCount without a count to an *atomic.Int64.
	counters sync.Map
}

// NewEdgeCounters returns the counters of a proxy at site.
func NewEdgeCounters(inv *inventory.Inventory, site domain.Site) *EdgeCounters {
	e := &EdgeCounters{instances: map[string][]string{}, isService: map[string]bool{}}
	for _, service := range inv.Services {
		e.instances[service.Name], e.isService[service.Name] = service.Instances[site], true
	}
	e.indexHosts()
	return e
}

// setInstances replaces the instances of each service that instances lists.
func (e *EdgeCounters) setInstances(instances map[string][]string) {
	isChanged := false
	for service, addresses := range instances {
		if e.isService[service] && !slices.Equal(e.instances[service], addresses) {
			e.instances[service], isChanged = addresses, true
		}
	}
	if isChanged {
		e.indexHosts()
	}
}

func (e *EdgeCounters) indexHosts() {
	serviceOfHost := map[string]string{}
	for service, addresses := range e.instances {
		for _, address := range addresses {
			host, _, _ := net.SplitHostPort(address)
			if other, found := serviceOfHost[host]; found && other != service {
				serviceOfHost[host] = ""
			} else {
				serviceOfHost[host] = service
			}
		}
	}
	e.serviceOfHost.Store(&serviceOfHost)
}

// FindCaller returns the only service with an instance on the host of remoteAddress, or "".
func (e *EdgeCounters) FindCaller(remoteAddress string) string {
	host, _, _ := net.SplitHostPort(remoteAddress)
	return (*e.serviceOfHost.Load())[host]
}

// GetCounter returns the counter of the calls from remoteAddress to callee. The caller is the only
// service with an instance on that host, else claimedCaller if that is a service, else unknown.
func (e *EdgeCounters) GetCounter(remoteAddress, claimedCaller, callee string) *atomic.Int64 {
	caller := e.FindCaller(remoteAddress)
	if caller == "" && e.isService[claimedCaller] {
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
		if edge.CallCount = counter.(*atomic.Int64).Swap(0); edge.CallCount > 0 {
			edges = append(edges, edge)
		}
	}
	return edges
}
