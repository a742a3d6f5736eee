package adoption

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const reinspectionInterval = 500 * time.Millisecond

// runPatroniSteps completes each step on all agents before the next one, and on primary before the others.
func (c Coordinator) runPatroniSteps(ctx context.Context, resource string, agents []inventory.Agent, primary string, steps ...api.PatroniStep) error {
	if err := c.RecordAction(ctx, resource, fmt.Sprintf("run the Patroni steps %q", steps)); err != nil {
		return err
	}
	failures := make([]error, len(agents))
	for _, step := range steps {
		for _, isPrimaryStage := range []bool{true, false} {
			runConcurrently(len(agents), func(index int) {
				if (agents[index].Name == primary) != isPrimaryStage {
					return
				}
				request := &api.PatroniStepRequest{Resource: resource, Step: step}
				if _, err := client.CallWhileAnswering(ctx, c.Client, c.getAddresses(agents[index]), rpc.RunPatroniStep, request); err != nil {
					failures[index] = fmt.Errorf("%s: cannot %s Patroni, whose cluster may stay paused until you repeat the command: %w", agents[index].Name, step, err)
				}
			})
			if err := joinFailures(failures); err != nil {
				return err
			}
		}
	}
	return nil
}

// stopPatroni returns a new plan, since Patroni may have moved the primary before its pause.
func (c Coordinator) stopPatroni(ctx context.Context, resource inventory.Resource, agents []inventory.Agent, primary string, allowsRestart bool) (plan api.AdoptionPlan, err error) {
	if err := c.runPatroniSteps(ctx, resource.Name, agents, primary, api.PatroniPause, api.PatroniStop); err != nil {
		return plan, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*queryTimeout)
	defer cancel()
	// The backends of Patroni's connections may outlive it briefly.
	err = clock.WaitUntil(ctx, reinspectionInterval, func() error {
		if plan = c.planAdoption(ctx, resource, agents, api.AdoptRequest{AllowRestart: allowsRestart}); len(plan.Problems) > 0 {
			return errors.New(strings.Join(plan.Problems, "; "))
		}
		return nil
	})
	if err != nil {
		err = connect.NewError(connect.CodeAborted, fmt.Errorf("the Patroni members are stopped, and nothing fails over until the command succeeds: %w", err))
	}
	return plan, err
}

// detachAndHandBack starts Patroni only after a complete detach. The flag has no effect on a Redis, so that it can apply to a batch.
func (c Coordinator) detachAndHandBack(ctx context.Context, request *api.DetachRequest) (*api.DetachResult, error) {
	resource, agents, err := c.listAgents(request.Resource)
	if err != nil || !request.StartPatroni || !resource.Kind.GetDescriptor().HasPatroni {
		return c.detachResource(ctx, request)
	}
	if len(resource.PatroniStartCommand) == 0 {
		return &api.DetachResult{Resource: resource.Name, Problem: "--start-patroni needs patroni_start_command in the inventory"}, nil
	}
	result, err := c.detachResource(ctx, request)
	if err != nil || request.DryRun || result.Problem != "" || result.FindFailedSite() != "" {
		return result, err
	}
	primary := result.GetPrimary()
	agents = slices.DeleteFunc(agents, func(agent inventory.Agent) bool { return agent.Site != primary.Site })
	if len(agents) == 0 {
		result.PatroniError = fmt.Sprintf("the detached primary on %s is not in the inventory; start Patroni manually", primary.Agent)
	} else if err := c.runPatroniSteps(context.WithoutCancel(ctx), resource.Name, agents, primary.Agent, api.PatroniStart, api.PatroniResume); err != nil {
		result.PatroniError = err.Error()
	}
	result.IsHandedBack = result.PatroniError == ""
	return result, nil
}
