package control

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

const (
	// replicaListTimeout limits the wait for all agents' answers to one status request.
	replicaListTimeout = 700 * time.Millisecond
	// maxConcurrentAgentCalls limits the connections that one status request opens.
	maxConcurrentAgentCalls = 256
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
	replicas := n.listReplicas(ctx)
	current, err := n.views.readCurrent(ctx)
	if err != nil {
		return nil, err
	}
	status := n.machine.GetStatus(current.state, n.buildObservation(current))
	status.UnavailableControls = <-unavailableControls
	if request.IncludePlan {
		status.Plan = current.state.Migration.Plan
	}
	if request.IncludeAuditLog {
		status.AuditLog = current.state.Migration.AuditLog
	}
	for index, resource := range n.inv.Resources {
		for _, replica := range resource.Replicas {
			addReplicaStatus(&status.Resources[index], replica.Agent, replicas[replica.Agent])
		}
	}
	return &status, nil
}

// listReplicas maps the name of each agent that answers in time to its replicas.
func (n *node) listReplicas(ctx context.Context) map[string][]api.ReplicaStatus {
	ctx, cancel := context.WithTimeout(ctx, replicaListTimeout)
	defer cancel()
	_, isLinkUp := n.reports.getPeerReport()
	lists := make([][]api.ReplicaStatus, len(n.inv.Agents))
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentAgentCalls)
	for index, agent := range n.inv.Agents {
		if agent.Site != n.self.Site && !isLinkUp {
			continue
		}
		calls.Go(func() error {
			paths := client.NewAddressGroup(n.client, agent.API.GetAddresses(n.self.Site, agent.Site))
			if list, err := client.CallFirst(ctx, paths, api.ListReplicas, &api.Empty{}); err == nil {
				lists[index] = list.Replicas
			}
			return nil
		})
	}
	_ = calls.Wait() // An agent that does not answer is part of the status, not an error.
	replicas := map[string][]api.ReplicaStatus{}
	for index, agent := range n.inv.Agents {
		replicas[agent.Name] = lists[index]
	}
	return replicas
}

// checkQuorum serves checkQuorumProcedure from the result of monitorQuorum, without a store read.
func (n *node) checkQuorum(context.Context, *api.Empty) (*api.Empty, error) {
	if !n.hasQuorum.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, errQuorumLost)
	}
	return &api.Empty{}, nil
}

// listUnavailableControls asks each control node of both sites whether it has a quorum.
func (n *node) listUnavailableControls(ctx context.Context) []string {
	ctx, cancel := context.WithTimeout(ctx, replicaListTimeout)
	defer cancel()
	_, isLinkUp := n.reports.getPeerReport()
	names := make([]string, len(n.inv.Controls))
	var calls sync.WaitGroup
	for index, control := range n.inv.Controls {
		names[index] = control.Name
		if control.Site == n.self.Site || isLinkUp {
			calls.Go(func() {
				paths := client.NewAddressGroup(n.client, control.API.GetAddresses(n.self.Site, control.Site))
				if _, err := client.CallFirst(ctx, paths, checkQuorumProcedure, &api.Empty{}); err == nil {
					names[index] = ""
				}
			})
		}
	}
	calls.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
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
	if replica.Blocker != "" {
		resource.Blockers = append(resource.Blockers, fmt.Sprintf("%s: %s", agent, replica.Blocker))
	}
}
