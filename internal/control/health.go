package control

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// replicaListTimeout limits the wait for all agents' answers to one poll.
	replicaListTimeout = 700 * time.Millisecond
	// maxConcurrentAgentCalls limits the connections that one poll opens.
	maxConcurrentAgentCalls = 256
	// healthPollInterval separates the polls while an operation depends on them.
	healthPollInterval = 500 * time.Millisecond
)

// pollAgents asks the agents of resources for their replicas. It also returns each answer by agent.
func (n *node) pollAgents(ctx context.Context, resources []inventory.Resource) (rollout.Health, map[string]*api.ReplicaList) {
	health := rollout.Health{PolledAt: n.clock.readTime(), Replicas: map[string][]api.ReplicaStatus{}}
	isPolled, isClosed := map[string]bool{}, n.findClosedReplicas()
	for _, resource := range resources {
		health.Replicas[resource.Name] = nil
		for _, replica := range resource.ListServers() {
			if agent, _ := n.getInventory().FindAgent(replica.Agent); !isClosed(resource.Name, agent.Site) {
				isPolled[replica.Agent] = true
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, replicaListTimeout)
	defer cancel()
	_, isLinkUp := n.reports.GetPeerReport()
	agents := n.getInventory().Agents
	lists := make([]*api.ReplicaList, len(agents))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentAgentCalls)
	for index, agent := range agents {
		if isPolled[agent.Name] && (agent.Site == n.self.Site || isLinkUp) {
			calls.Go(func() error {
				paths := client.NewAddressGroup(n.client, agent.API.GetAddresses(n.self.Site, agent.Site))
				lists[index], _ = client.CallFirst(ctx, paths, rpc.ListReplicas, &api.Empty{})
				return nil
			})
		}
	}
	_ = calls.Wait() // An agent that does not answer is part of the result, not an error.
	answers := map[string]*api.ReplicaList{}
	var links []api.LinkLoad
	for index, list := range lists {
		if list == nil {
			continue
		}
		answers[agents[index].Name], links = list, append(links, list.Link)
		for _, replica := range list.Replicas {
			if replicas, found := health.Replicas[replica.Resource]; found && !replica.IsReadReplica && !isClosed(replica.Resource, agents[index].Site) {
				health.Replicas[replica.Resource] = append(replicas, replica)
			}
		}
	}
	slices.SortFunc(links, func(first, second api.LinkLoad) int { return cmp.Compare(first.QueueDelay, second.QueueDelay) })
	if len(links) > 0 {
		health.Link = links[len(links)/2]
	}
	return health, answers
}

// pollHealth gives the state machine the health of the running operations' resources, until ctx ends.
func (l *leader) pollHealth(ctx context.Context) {
	var polledPhaseStart time.Time
	for {
		current := l.views.GetLatest()
		names, phaseStartedAt := l.getMachine().ListPolledResources(current.State.Migration, time.Now())
		isDue := !phaseStartedAt.Equal(polledPhaseStart) || l.clock.readTime().Sub(l.health.Load().PolledAt) >= healthPollInterval
		if len(names) > 0 && isDue {
			resources := slices.DeleteFunc(slices.Clone(l.getInventory().Resources), func(resource inventory.Resource) bool {
				return !slices.Contains(names, resource.Name)
			})
			health, _ := l.pollAgents(ctx, resources)
			l.health.Store(&health)
			polledPhaseStart = phaseStartedAt
			l.callEnded.NotifyAll()
		}
		if !wakeup.WaitForChange(ctx, healthPollInterval, current.Superseded) {
			return
		}
	}
}
