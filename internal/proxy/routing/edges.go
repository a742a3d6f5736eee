package routing

import (
	"net"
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
	serviceOfHost map[string]string
	isService     map[string]bool
	// counters maps an api.EdgeCount without a count to an *atomic.Int64.
	counters sync.Map
}

// NewEdgeCounters returns the counters of a proxy at site.
func NewEdgeCounters(inv *inventory.Inventory, site domain.Site) *EdgeCounters {
	e := &EdgeCounters{serviceOfHost: map[string]string{}, isService: map[string]bool{}}
	for _, service := range inv.Services {
		e.isService[service.Name] = true
		for _, address := range service.Instances[site] {
			host, _, _ := net.SplitHostPort(address)
			if other, found := e.serviceOfHost[host]; found && other != service.Name {
				e.serviceOfHost[host] = ""
			} else {
				e.serviceOfHost[host] = service.Name
			}
		}
	}
	return e
}

// GetCounter returns the counter of the calls from remoteAddress to callee. The caller is the only
// service with an instance on that host, else claimedCaller if that is a service, else unknown.
func (e *EdgeCounters) GetCounter(remoteAddress, claimedCaller, callee string) *atomic.Int64 {
	host, _, _ := net.SplitHostPort(remoteAddress)
	key := api.EdgeCount{From: e.serviceOfHost[host], To: callee}
	if key.From == "" && e.isService[claimedCaller] {
		key.From = claimedCaller
	}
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
