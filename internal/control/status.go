package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
)

// checkQuorumProcedure fails unless the called control node has a quorum.
var checkQuorumProcedure = api.NewUnary[api.Empty, api.Empty]("/siteshift.v1.Control/CheckQuorum", api.Control)

// getStatus serves api.GetStatus. It answers from the mirror if the home site does not.
func (n *node) getStatus(ctx context.Context, request *api.GetStatusRequest) (*api.Status, error) {
	if !request.IsForwarded && n.canReachHomeSite() {
		request.IsForwarded = true
		if status, err := forwardToHomeSite(ctx, n, api.GetStatus, request); err == nil {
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
	current, err := n.views.readCurrent(ctx)
	if err != nil {
		return nil, err
	}
	observation := n.buildObservation(current)
	observation.Health = health
	status := n.machine.GetStatus(current.state, observation)
	status.UnavailableControls = <-unavailableControls
	if request.IncludeClosing {
		status.Closing = n.machine.GetClosing(current.state, observation)
	}
	if request.IncludeOverview {
		status.Overview = n.buildOverview(current.state.Migration, observation, answers, <-crossings)
	}
	if request.IncludePlan {
		status.Plan = current.state.Migration.Plan
	}
	if request.IncludeAuditLog {
		status.AuditLog = current.state.Migration.AuditLog
	}
	for index, resource := range n.inv.Resources {
		for _, replica := range resource.Replicas {
			if agent, _ := n.inv.FindAgent(replica.Agent); !n.isClosed(agent.Site) {
				addReplicaStatus(&status.Resources[index], replica.Agent, cmp.Or(answers[replica.Agent], &api.ReplicaList{}).Replicas)
			}
		}
		summarizeUnadopted(&status.Resources[index])
	}
	return &status, nil
}

func (n *node) isClosed(site domain.Site) bool {
	return n.machine.IsClosed(n.views.latest.Load().state.Migration, site)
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
	_, isLinkUp := n.reports.getPeerReport()
	var calls sync.WaitGroup
	for index, control := range n.inv.Controls {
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
	hasQuorum := make([]bool, len(n.inv.Controls))
	n.callReachableControls(ctx, func(ctx context.Context, index int, paths *client.AddressGroup) {
		_, err := client.CallFirst(ctx, paths, checkQuorumProcedure, &api.Empty{})
		hasQuorum[index] = err == nil
	})
	for index, control := range n.inv.Controls {
		if !hasQuorum[index] && !n.isClosed(control.Site) {
			names = append(names, control.Name)
		}
	}
	return names
}

func addReplicaStatus(resource *api.ResourceStatus, agent string, agentReplicas []api.ReplicaStatus) {
	index := slices.IndexFunc(agentReplicas, func(replica api.ReplicaStatus) bool { return replica.Resource == resource.Name })
	if index < 0 {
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
