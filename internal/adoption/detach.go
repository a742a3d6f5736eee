package adoption

import (
	"context"
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
)

// detachResource releases the primary first: its agent makes the detach durable in the site store, after
// which no agent that misses the rest can be elected.
func (c Coordinator) detachResource(ctx context.Context, request *api.DetachRequest) (*api.DetachResult, error) {
	resource, agents, err := c.listAgents(request.Resource)
	if err != nil {
		return nil, err
	}
	request.Resource = resource.Name
	result := &api.DetachResult{Resource: resource.Name, Replicas: make([]api.DetachedReplica, len(agents))}
	order := api.DetachReplicaRequest{DetachRequest: *request}
	// runStep skips the agents that have failed an earlier step.
	runStep := func(step api.DetachStep, selects func(index int) bool) {
		order.Step = step
		runConcurrently(len(agents), func(index int) {
			replica := &result.Replicas[index]
			if replica.Agent, replica.Site = agents[index].Name, agents[index].Site; replica.Error != "" || !selects(index) {
				return
			}
			callContext := context.WithoutCancel(ctx)
			if step == api.DetachPlan {
				var cancel context.CancelFunc
				callContext, cancel = context.WithTimeout(ctx, queryTimeout)
				defer cancel()
			}
			switch answer, err := api.DetachReplica.CallNode(callContext, c.Client, c.getAddresses(agents[index]), &order); {
			case err != nil:
				replica.Error = err.Error()
			case step != api.DetachConfirm:
				replica.Address, replica.Primary, replica.Outcome = answer.Address, answer.Primary, answer.Outcome
			case answer.Outcome != "":
				replica.Outcome += "; " + answer.Outcome
			}
		})
	}
	selectsAll := func(int) bool { return true }
	runStep(api.DetachPlan, selectsAll)
	primaryIndex := slices.IndexFunc(result.Replicas, func(replica api.DetachedReplica) bool { return replica.Primary == replica.Agent })
	if primaryIndex < 0 {
		result.Problem = "no agent that has answered is the primary; the resource must be adopted, with no election or handoff running"
		return result, nil
	}
	order.Primary = agents[primaryIndex].Name
	primary, isPrimary := &result.Replicas[primaryIndex], func(index int) bool { return index == primaryIndex }
	if runStep(api.DetachPlan, selectsAll); primary.Error != "" {
		result.Problem = primary.Agent + ": " + primary.Error
	}
	if request.DryRun || result.Problem != "" {
		return result, nil
	}
	if err := c.RecordAction(ctx, resource.Name, fmt.Sprintf("detach with primary %q", order.Primary)); err != nil {
		return nil, err
	}
	if runStep(api.DetachRelease, isPrimary); primary.Error != "" {
		for index := range result.Replicas {
			result.Replicas[index].Outcome = "is unchanged"
		}
		return result, nil
	}
	runStep(api.DetachRelease, func(index int) bool { return index != primaryIndex })
	runStep(api.DetachConfirm, isPrimary)
	return result, nil
}
