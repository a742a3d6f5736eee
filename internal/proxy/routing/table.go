// Package routing holds what a proxy knows about where traffic goes: the route of each resource,
// and the site that serves each HTTP call. It performs no I/O, and its read paths take no lock.
package routing

import (
	"sync/atomic"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

// Table holds the newest known route of each resource. It is safe for concurrent use. Callers must
// not modify the slices that it returns.
type Table struct {
	// Edges counts the calls of all the proxy's listeners.
	Edges *EdgeCounters
	// Inbound counts the calls that come from no service of this site.
	Inbound  EdgeCounters
	Refusal  Refusal
	site     domain.Site
	topology atomic.Pointer[topology]
	// finalization is nil before the first snapshot.
	finalization atomic.Pointer[finalization]
}

// topology is what a Table takes from one version of the inventory. It is immutable.
type topology struct {
	inventory     *inventory.Inventory
	resources     map[string]resourceEntry
	gateAddresses map[string][]string
	agentSites    map[string]domain.Site
	// readers is keyed by a name with inventory.ReadOnlySuffix.
	readers map[string]readerAgents
}

type resourceEntry struct {
	agents []string
	// current is shared between the topologies.
	current *atomic.Pointer[routeVersion]
}

// routeVersion is one route and the channel that is closed when a newer one replaces it.
type routeVersion struct {
	route   domain.Route
	changed chan struct{}
}

// NewTable returns the table of a proxy at site. Every route starts as the zero route.
func NewTable(inv *inventory.Inventory, site domain.Site) *Table {
	table := &Table{Edges: NewEdgeCounters(inv, site), site: site}
	table.topology.Store(&topology{})
	table.SetInventory(inv)
	return table
}

// SetInventory replaces the resources, the agents and the services, and keeps the known routes. Calls of
// SetInventory and Update must be sequential.
func (t *Table) SetInventory(inv *inventory.Inventory) {
	next := &topology{resources: map[string]resourceEntry{}, gateAddresses: map[string][]string{}, agentSites: map[string]domain.Site{}}
	next.inventory, next.readers = inv, map[string]readerAgents{}
	for _, agent := range inv.Agents {
		next.gateAddresses[agent.Name] = agent.Gate.GetAddresses(t.site, agent.Site)
		next.agentSites[agent.Name] = agent.Site
	}
	for _, resource := range inv.Resources {
		entry := resourceEntry{current: t.topology.Load().resources[resource.Name].current}
		if entry.current == nil {
			entry.current = &atomic.Pointer[routeVersion]{}
			entry.current.Store(&routeVersion{changed: make(chan struct{})})
		}
		for _, site := range []domain.Site{t.site, inv.GetOtherSite(t.site)} {
			for _, replica := range resource.Replicas {
				if next.agentSites[replica.Agent] == site {
					entry.agents = append(entry.agents, replica.Agent)
				}
			}
		}
		next.resources[resource.Name] = entry
		next.readers[resource.Name+inventory.ReadOnlySuffix] = listReaderAgents(resource, next.agentSites)
	}
	t.topology.Store(next)
	t.Edges.setServices(inv, t.site)
}

// Update observes every route of snapshot, so a stale snapshot never takes a route back. Calls of
// Update must be sequential.
func (t *Table) Update(snapshot api.Snapshot) {
	defer t.Edges.setInstances(snapshot.Instances)
	t.updateFinalization(snapshot)
	for resource, route := range snapshot.Routes {
		t.ObserveRoute(resource, route)
	}
}

// GetRoute returns the route of resource, and a channel that is closed when the route changes. The
// route is zero until one is known. For a resource that the inventory lacks, the channel is nil.
func (t *Table) GetRoute(resource string) (route domain.Route, changed <-chan struct{}) {
	entry, found := t.topology.Load().resources[resource]
	if !found {
		return domain.Route{}, nil
	}
	current := entry.current.Load()
	return current.route, current.changed
}

// ObserveRoute keeps route, such as a gate's redirect, if it supersedes the known route of resource.
// A gate does not know its site, so the site of route's agent comes from the inventory.
func (t *Table) ObserveRoute(resource string, route domain.Route) {
	t.replaceRoute(resource, route, func(known domain.Route) bool {
		return route.Supersedes(known) && (known.Agent == "" || known.Epoch > 0 || IsManagedRoute(route))
	})
}

// ObserveForwardedRoute keeps route, which leads to the primary of an unmanaged resource, unless the resource has been managed
// in a later epoch. The failovers of another manager have no epochs, so the latest such route wins.
func (t *Table) ObserveForwardedRoute(resource string, route domain.Route) {
	t.replaceRoute(resource, route, func(known domain.Route) bool {
		return route.Agent != "" && route.Agent != known.Agent && (route.Epoch >= known.Epoch || !IsManagedRoute(known))
	})
}

// IsManagedRoute reports whether route shows that its resource has been adopted at some time.
func IsManagedRoute(route domain.Route) bool {
	return route.Epoch > ownership.FirstEpoch || route.Epoch > 0 && route.Agent != ""
}

func (t *Table) replaceRoute(resource string, route domain.Route, isNewer func(known domain.Route) bool) {
	entry, found := t.topology.Load().resources[resource]
	if !found {
		return
	}
	if route.Site == "" {
		route.Site = t.topology.Load().agentSites[route.Agent]
	}
	for {
		current := entry.current.Load()
		if !isNewer(current.route) {
			return
		}
		if entry.current.CompareAndSwap(current, &routeVersion{route: route, changed: make(chan struct{})}) {
			close(current.changed)
			return
		}
	}
}

// GetGateAddresses returns the addresses, preferred first, at which this site reaches agent's gate.
func (t *Table) GetGateAddresses(agent string) []string {
	return t.topology.Load().gateAddresses[agent]
}

// GetAgentSite returns the site of agent.
func (t *Table) GetAgentSite(agent string) domain.Site { return t.topology.Load().agentSites[agent] }

// ListAgents returns the agents that hold a replica of resource, those of this site first. For a name with
// inventory.ReadOnlySuffix, it also returns those of the read replicas, in no order.
func (t *Table) ListAgents(resource string) []string {
	if entry, found := t.topology.Load().resources[resource]; found {
		return entry.agents
	}
	return t.topology.Load().readers[resource].all
}
