package control

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// evacuateAgent serves rpc.Evacuate. It moves no primary unless all pass their checks.
func (n *node) evacuateAgent(ctx context.Context, request *api.EvacuateRequest) (*api.Evacuation, error) {
	agent, found := n.getInventory().FindAgent(request.Agent)
	if !found {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("the inventory has no agent %q", request.Agent))
	}
	addresses := agent.API.GetAddresses(n.self.Site, agent.Site)
	dryRun := *request
	dryRun.DryRun = true
	plan, err := client.CallWhileAnswering(ctx, n.client, addresses, rpc.MovePrimaries, &dryRun)
	if err != nil || request.DryRun || plan.HasProblem() {
		return plan, err
	}
	for _, primary := range plan.Primaries {
		if err := n.recordAction(ctx, primary.Resource, fmt.Sprintf("move the primary off %q", agent.Name)); err != nil {
			return nil, err
		}
	}
	return client.CallWhileAnswering(context.WithoutCancel(ctx), n.client, addresses, rpc.MovePrimaries, request)
}
