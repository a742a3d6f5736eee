package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/coalesce"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/rollout/diagnosis"
	"siteshift.example/siteshift/internal/rollout/forecast"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// maxStatusDelay keeps a poll that waits for an unreachable agent from delaying the next request.
	maxStatusDelay = 200 * time.Millisecond
	statusTimeout  = 10 * time.Second
)

// checkQuorumProcedure fails unless the called control node has a quorum.
var checkQuorumProcedure = rpc.NewUnary[api.Empty, api.Empty]("/siteshift.v1.Control/CheckQuorum", rpc.Control)

// getStatus serves rpc.GetStatus. Simultaneous equal requests share one result, which began after each of them, and which they must not modify.
func (n *node) getStatus(ctx context.Context, request *api.GetStatusRequest) (*api.Status, error) {
	group, _ := n.statusGroups.LoadOrStore(*request, &coalesce.Group[*api.Status]{MaxDelay: maxStatusDelay})
	return group.(*coalesce.Group[*api.Status]).Run(ctx, func() (*api.Status, error) {
		// A caller that leaves must not fail the others.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), statusTimeout)
		defer cancel()
		return n.buildStatus(ctx, new(*request))
	})
}

// buildStatus answers from the mirror if the home site does not.
func (n *node) buildStatus(ctx context.Context, request *api.GetStatusRequest) (*api.Status, error) {
	if !request.IsForwarded && n.canReachHomeSite() {
		request.IsForwarded = true
		if status, err := forwardToHomeSite(ctx, n, rpc.GetStatus, request); err == nil {
			return status, nil
		}
	}
	unavailableControls := make(chan []string, 1)
	go func() { unavailableControls <- n.listUnavailableControls(ctx) }()
	crossings := make(chan []api.Crossing, 1)
	if request.IncludeOverview {
		go func() { crossings <- n.gatherCrossings(ctx) }()
	}
	health, answers := n.pollAllAgents(ctx, request.IncludeOverview)
	current, err := n.views.ReadCurrent(ctx)
	if err != nil {
		return nil, err
	}
	observation := n.buildObservation(current)
	observation.Health = health
	observation.LastPeerReport, _ = n.reports.GetPeerReport()
	machine := n.getMachine()
	status := machine.GetStatus(current.State, observation)
	status.UnavailableControls = <-unavailableControls
	if request.IncludeClosing {
		status.Closing = n.getMachine().GetClosing(current.State, observation)
	}
	if request.IncludeOverview {
		status.Overview = n.buildOverview(current.State.Migration, observation, answers, <-crossings)
	}
	if request.IncludePlan {
		status.Plan = current.State.Migration.Plan
	}
	if request.IncludeAuditLog {
		status.AuditLog = current.State.Migration.AuditLog
	}
	isClosed := machine.FindClosedReplicas(current.State.Migration)
	for index, resource := range machine.Inventory.Resources {
		for _, replica := range resource.Replicas {
			if agent, _ := n.getInventory().FindAgent(replica.Agent); !isClosed(resource.Name, agent.Site) {
				addReplicaStatus(&status.Resources[index], replica.Agent, cmp.Or(answers[replica.Agent], &api.ReplicaList{}).Replicas)
			}
		}
		for _, replica := range resource.ReadReplicas {
			if agent, _ := n.getInventory().FindAgent(replica.Agent); !isClosed(resource.Name, agent.Site) {
				addReadReplicaStatus(&status.Resources[index], agent, cmp.Or(answers[replica.Agent], &api.ReplicaList{}).Replicas)
			}
		}
		summarizeUnadopted(&status.Resources[index])
	}
	for index := range status.Sites {
		n.addDownNodes(&status.Sites[index], &status)
	}
	diagnosis.DiagnoseStatus(&status)
	if plan := current.State.Migration.Plan; plan != nil && request.IncludeOverview {
		status.Overview.Forecast = forecast.BuildForecast(machine.Inventory, *plan, &status, observation.WallTime)
	}
	return &status, nil
}

// addDownNodes selects the nodes of site from those that status lists as unreachable.
func (n *node) addDownNodes(site *api.SiteStatus, status *api.Status) {
	for _, control := range n.getInventory().Controls {
		if control.Site == site.Name && slices.Contains(status.UnavailableControls, control.Name) {
			site.DownControls = append(site.DownControls, control.Name)
		}
	}
	isUnreachable := map[string]bool{}
	for _, resource := range status.Resources {
		for _, agent := range resource.UnreachableAgents {
			isUnreachable[agent] = true
		}
	}
	for _, agent := range n.getInventory().Agents {
		if site.IsReporting && agent.Site == site.Name && isUnreachable[agent.Name] {
			site.DownAgents = append(site.DownAgents, agent.Name)
		}
	}
}

func (n *node) isClosed(site domain.Site) bool {
	return n.getMachine().IsClosed(n.views.GetLatest().State.Migration, site)
}

func (n *node) findClosedReplicas() rollout.ReplicaFilter {
	return n.getMachine().FindClosedReplicas(n.views.GetLatest().State.Migration)
}

// checkQuorum serves checkQuorumProcedure from the result of monitorQuorum, without a store read.
func (n *node) checkQuorum(context.Context, *api.Empty) (*api.Empty, error) {
	if !n.hasQuorum.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errQuorumLost)
	}
	return &api.Empty{}, nil
}

// callReachableControls runs call concurrently for each control node of both sites, or of this one while
// the link is down. index is the node's position in the inventory.
func (n *node) callReachableControls(ctx context.Context, call func(ctx context.Context, index int, paths *client.AddressGroup)) {
	ctx, cancel := context.WithTimeout(ctx, replicaListTimeout)
	defer cancel()
	_, isLinkUp := n.reports.GetPeerReport()
	var calls sync.WaitGroup
	for index, control := range n.getInventory().Controls {
		if !n.isClosed(control.Site) && (control.Site == n.self.Site || isLinkUp) {
			calls.Go(func() {
				call(ctx, index, client.NewAddressGroup(n.client, control.API.GetAddresses(n.self.Site, control.Site)))
			})
		}
	}
	calls.Wait()
}

// listUnavailableControls asks each control node of both sites whether it has a quorum.
func (n *node) listUnavailableControls(ctx context.Context) (names []string) {
	hasQuorum := make([]bool, len(n.getInventory().Controls))
	n.callReachableControls(ctx, func(ctx context.Context, index int, paths *client.AddressGroup) {
		_, err := client.CallFirst(ctx, paths, checkQuorumProcedure, &api.Empty{})
		hasQuorum[index] = err == nil
	})
	for index, control := range n.getInventory().Controls {
		if !hasQuorum[index] && !n.isClosed(control.Site) {
			names = append(names, control.Name)
		}
	}
	return names
}

func addReplicaStatus(resource *api.ResourceStatus, agent string, agentReplicas []api.ReplicaStatus) {
	index := slices.IndexFunc(agentReplicas, func(replica api.ReplicaStatus) bool { return replica.Resource == resource.Name })
	if index < 0 {
		resource.UnreachableAgents = append(resource.UnreachableAgents, agent)
		resource.Blockers = append(resource.Blockers, fmt.Sprintf("%s: the agent is unreachable", agent))
		return
	}
	replica := agentReplicas[index]
	resource.Replicas = append(resource.Replicas, replica)
	if replica.Healthy {
		resource.HealthyReplicaCount++
	}
	if replica.Blocker != "" && (!resource.IsRejoining || replica.Site == resource.Owner) {
		resource.Blockers = append(resource.Blockers, fmt.Sprintf("%s: %s", agent, replica.Blocker))
	}
}

func addReadReplicaStatus(resource *api.ResourceStatus, agent inventory.Agent, agentReplicas []api.ReplicaStatus) {
	replica := api.ReplicaStatus{Resource: resource.Name, Agent: agent.Name, Site: agent.Site, IsReadReplica: true, Blocker: "the agent is unreachable"}
	if index := slices.IndexFunc(agentReplicas, func(listed api.ReplicaStatus) bool { return listed.Resource == resource.Name }); index >= 0 {
		replica = agentReplicas[index]
	}
	resource.ReadReplicas = append(resource.ReadReplicas, replica)
	if replica.Blocker != "" {
		resource.Blockers = append(resource.Blockers, fmt.Sprintf("read replica on %s: %s", agent.Name, replica.Blocker))
	}
}
