package routing

import (
	"cmp"
	"slices"
	"strings"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// readerAgents are the agents that may serve the read-only address of a resource.
type readerAgents struct {
	all                  []string
	readReplicas, voters map[domain.Site][]string
}

func listReaderAgents(resource inventory.Resource, agentSites map[string]domain.Site) readerAgents {
	agents := readerAgents{readReplicas: map[domain.Site][]string{}, voters: map[domain.Site][]string{}}
	for _, replica := range resource.ListServers() {
		group, site := agents.voters, agentSites[replica.Agent]
		if resource.HasReadReplica(replica.Agent) {
			group = agents.readReplicas
		}
		agents.all, group[site] = append(agents.all, replica.Agent), append(group[site], replica.Agent)
	}
	return agents
}

// finalization says which resources have no server at the source site any more. It is immutable.
type finalization struct {
	// batchOf was computed from inventory and plan. It is nil while no batch is finalized.
	inventory *inventory.Inventory
	plan      *domain.Plan
	batchOf   map[string]string
	policy    api.PinningPolicy
}

func (t *Table) updateFinalization(snapshot api.Snapshot) {
	next := finalization{inventory: t.topology.Load().inventory, plan: snapshot.Plan, policy: *cmp.Or(snapshot.Pinning, &api.PinningPolicy{})}
	if previous := t.finalization.Load(); previous != nil && previous.inventory == next.inventory && previous.plan == next.plan {
		next.batchOf = previous.batchOf
	}
	if next.batchOf == nil && next.plan != nil && len(next.policy.FinalizedBatches) > 0 {
		next.batchOf = next.inventory.IndexBatches(*next.plan)
	}
	t.finalization.Store(&next)
}

// findReaderSite returns this site, unless its servers of resource have stopped for good or until a rejoin.
func (t *Table) findReaderSite(resource string) domain.Site {
	switch f := t.finalization.Load(); {
	case f == nil:
	case f.policy.IsSourceClosed || slices.Contains(f.policy.FinalizedBatches, f.batchOf[resource]):
		return f.inventory.TargetSite
	case f.policy.LostSite == t.site:
		return f.inventory.GetOtherSite(t.site)
	}
	return t.site
}

// RankReaderAgents returns the agents to offer a read-only session to: the read replicas of findReaderSite, its voters, and last the
// owner's primary, which accepts it after a detach. clientHash selects the first of each group.
func (t *Table) RankReaderAgents(readOnlyResource string, clientHash uint32) (ranked []string) {
	resource := strings.TrimSuffix(readOnlyResource, inventory.ReadOnlySuffix)
	agents, site := t.topology.Load().readers[readOnlyResource], t.findReaderSite(resource)
	for _, group := range [][]string{agents.readReplicas[site], agents.voters[site]} {
		for index := range group {
			ranked = append(ranked, group[(int(clientHash>>1)+index)%len(group)])
		}
	}
	route, _ := t.GetRoute(resource)
	if route.Agent != "" && !slices.Contains(ranked, route.Agent) {
		ranked = append(ranked, route.Agent)
	}
	return ranked
}
