package adoption

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// onboardResource closes direct access only if every agent has answered, and none has a blocking client.
func (c Coordinator) onboardResource(ctx context.Context, request *api.OnboardRequest) (*api.OnboardResult, error) {
	resource, agents, err := c.listAgents(request.Resource)
	if err != nil {
		return nil, err
	}
	if !slices.Contains([]api.DirectAccess{"", api.DirectAccessOpen, api.DirectAccessClosed}, request.Access) {
		return nil, connect.NewError(connect.CodeInvalidArgument,
			fmt.Errorf("access is %q, expected %q or %q", request.Access, api.DirectAccessOpen, api.DirectAccessClosed))
	}
	agents = c.removeClosedAgents(resource, agents)
	result := c.onboardReplicas(ctx, agents, api.OnboardRequest{Resource: resource.Name})
	isBlocked := len(result.Failures) > 0 || slices.ContainsFunc(result.Clients, func(client api.DirectClient) bool { return client.IsBlocking })
	if request.Access == "" || request.Access == api.DirectAccessClosed && isBlocked {
		return result, nil
	}
	if err := c.RecordAction(ctx, resource.Name, "direct access is "+string(request.Access)); err != nil {
		return nil, err
	}
	result = c.onboardReplicas(ctx, agents, api.OnboardRequest{Resource: resource.Name, Access: request.Access})
	if request.Access == api.DirectAccessClosed && len(result.Failures) == 0 {
		if err := c.closeListeners(ctx, agents, resource.Name); err != nil {
			result.Failures = append(result.Failures, err.Error())
		}
	}
	return result, nil
}

// closeListeners restarts one standby at a time, and moves the primary last, so that its successor is private.
func (c Coordinator) closeListeners(ctx context.Context, agents []inventory.Agent, resource string) error {
	for _, includesPrimary := range []bool{false, true} {
		for _, agent := range agents {
			_, err := rpc.CloseListener.CallNode(ctx, c.Client, c.getAddresses(agent), &api.CloseListenerRequest{Resource: resource, IncludesPrimary: includesPrimary})
			// An agent of the previous release has closed direct access in pg_hba.conf.
			if err != nil && connect.CodeOf(err) != connect.CodeUnimplemented {
				return fmt.Errorf("%s: direct access is closed, but the server keeps its own listeners; "+
					"the next handoff closes them too, so give up no data for this: %w", agent.Name, err)
			}
		}
	}
	return nil
}

func (c Coordinator) onboardReplicas(ctx context.Context, agents []inventory.Agent, request api.OnboardRequest) *api.OnboardResult {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	answers, failures := make([]*api.OnboardResult, len(agents)), make([]error, len(agents))
	runConcurrently(len(agents), func(index int) {
		answers[index], failures[index] = rpc.OnboardReplica.CallNode(ctx, c.Client, c.getAddresses(agents[index]), &request)
	})
	result := &api.OnboardResult{Resource: request.Resource, Access: api.DirectAccessOpen, Clients: []api.DirectClient{}}
	closedCount := 0
	for index, answer := range answers {
		if answer == nil {
			result.Failures = append(result.Failures, fmt.Sprintf("%s: %v", agents[index].Name, failures[index]))
			continue
		}
		if answer.Access == api.DirectAccessClosed {
			closedCount++
		}
		for _, client := range answer.Clients {
			client.Agent = agents[index].Name
			result.Clients = append(result.Clients, client)
		}
	}
	if closedCount > 0 && closedCount+len(result.Failures) == len(agents) {
		result.Access = api.DirectAccessClosed
	}
	return result
}
