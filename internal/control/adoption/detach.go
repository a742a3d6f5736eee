package adoption

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const unrecordedDetachProblem = "the resource waits for both sites, and the other site cannot record that this ends; " +
	"repeat the command once its agents and control nodes answer with the current release, or take that site over first"

// detachResource releases the primary first: its agent makes the detach durable in the site store, after
// which no agent that misses the rest can be elected. Only the end of the follower's reliance on the owner's wait precedes it.
func (c Coordinator) detachResource(ctx context.Context, request *api.DetachRequest) (*api.DetachResult, error) {
	resource, agents, err := c.listAgents(request.Resource)
	if err != nil {
		return nil, err
	}
	if !request.DryRun {
		if err := c.AuthorizeAction(ctx, resource.Name); err != nil {
			return nil, err
		}
	}
	request.Resource = resource.Name
	result := &api.DetachResult{Resource: resource.Name, Replicas: make([]api.DetachedReplica, len(agents))}
	order := api.DetachReplicaRequest{DetachRequest: *request}
	// runStep skips the agents that have failed an earlier step.
	runStep := func(step api.DetachStep, selects func(index int) bool) {
		order.Step = step
		runConcurrently(len(agents), func(index int) {
			replica := &result.Replicas[index]
			replica.Agent, replica.Site = agents[index].Name, agents[index].Site
			if replica.Error != "" || !selects(index) {
				return
			}
			callContext := context.WithoutCancel(ctx)
			if step == api.DetachPlan && order.Preparation != api.DetachAwaitSessions {
				var cancel context.CancelFunc
				callContext, cancel = context.WithTimeout(callContext, queryTimeout)
				defer cancel()
			}
			switch answer, err := client.CallWhileAnswering(callContext, c.Client, c.getAddresses(agents[index]), rpc.DetachReplica, &order); {
			case err != nil:
				// CallNode returns the reply of an agent as a plain error.
				_, isUnreachable := errors.AsType[*connect.Error](err)
				replica.Error, replica.HasRefused = err.Error(), !isUnreachable && !c.AreReplicasClosed(resource.Name, replica.Site)
			case order.Preparation != "":
				replica.Blocker = cmp.Or(answer.Blocker, replica.Blocker)
			case order.MarksRecord:
				replica.IsRecordDetached = answer.IsRecordDetached
			case step != api.DetachConfirm:
				replica.Address, replica.Primary, replica.Outcome = answer.Address, answer.Primary, answer.Outcome
				replica.Epoch, replica.WaitsForBothSites = answer.Epoch, answer.WaitsForBothSites
			case answer.Outcome != "":
				replica.Outcome += "; " + answer.Outcome
			}
		})
	}
	selectsAll := func(int) bool { return true }
	completeWithoutPrimary := func() (*api.DetachResult, error) {
		step := api.DetachPlan
		if !request.DryRun {
			if err := c.RecordAction(ctx, resource.Name, fmt.Sprintf("complete the detach with primary %q", order.Primary)); err != nil {
				return nil, err
			}
			step = api.DetachRelease
		}
		runStep(step, selectsAll)
		if !resource.HasServer(order.Primary) {
			// The command line expects an entry for the primary.
			result.Replicas = append(result.Replicas, api.DetachedReplica{Agent: order.Primary, Primary: order.Primary, Outcome: "is no longer in the inventory"})
		}
		return result, nil
	}
	runStep(api.DetachPlan, selectsAll)
	primaryIndex := findPrimaryIndex(result.Replicas)
	if primaryIndex < 0 {
		if slices.ContainsFunc(result.Replicas, func(replica api.DetachedReplica) bool {
			hasFailed := func(other api.DetachedReplica) bool { return other.Agent == replica.Primary && other.Error != "" }
			return replica.Primary != "" && !slices.ContainsFunc(result.Replicas, hasFailed)
		}) {
			order.Primary = c.findReplacedPrimary(ctx, resource, agents)
		}
		if order.Primary == "" {
			result.Problem = "no agent that has answered is the primary; the resource must be adopted, with no election or handoff running"
			return result, nil
		}
		return completeWithoutPrimary()
	}
	order.Primary = agents[primaryIndex].Name
	for index, replica := range result.Replicas {
		if replica.Primary == replica.Agent {
			result.Replicas[index].Primary = order.Primary
		}
	}
	primary, isPrimary := &result.Replicas[primaryIndex], func(index int) bool { return index == primaryIndex }
	waitsForBothSites := primary.WaitsForBothSites
	isFollower := func(index int) bool {
		return agents[index].Site != primary.Site && resource.HasMember(agents[index].Name)
	}
	runStep(api.DetachPlan, selectsAll)
	if c.hasRejoined(ctx, resource, agents, result.Replicas, primaryIndex) {
		// Under a name that no agent has, each replica is released as a standby.
		order.Primary += " (former disk)"
		primary.Error, primary.HasRefused = "", false
		return completeWithoutPrimary()
	}
	if primary.Error != "" {
		result.Problem = primary.Agent + ": " + primary.Error
	}
	if waitsForBothSites && !slices.ContainsFunc(result.Replicas, func(replica api.DetachedReplica) bool { return replica.Site != primary.Site && replica.Error == "" }) {
		result.Problem = cmp.Or(result.Problem, unrecordedDetachProblem)
	}
	if request.DryRun || result.Problem != "" {
		return result, nil
	}
	isStandby := func(index int) bool { return index != primaryIndex }
	prepareClients := func(preparation api.DetachPreparation, selects func(index int) bool) {
		order.Preparation = preparation
		runStep(api.DetachPlan, selects)
		order.Preparation = ""
	}
	// This has no effect on a replica that is detached by then.
	defer prepareClients(api.DetachCancel, selectsAll)
	isDeclined := func() bool { return describeBlockers(result) != "" && !request.TerminateSessions }
	prepareClients(api.DetachAdmitReaders, isPrimary)
	prepareClients(api.DetachAwaitSessions, isStandby)
	if !isDeclined() {
		prepareClients(api.DetachAwaitSessions, isPrimary)
	}
	if isDeclined() {
		result.Problem = "the detach would close transactions" + describeBlockers(result)
		markUnchanged(result)
		return result, nil
	}
	if err := c.RecordAction(ctx, resource.Name, fmt.Sprintf("detach with primary %q", order.Primary)+describeBlockers(result)); err != nil {
		return nil, err
	}
	if waitsForBothSites && primary.Error == "" {
		order.MarksRecord = true
		runStep(api.DetachPlan, isFollower)
		order.MarksRecord = false
		order.IsFollowerRecordDetached = slices.ContainsFunc(result.Replicas, func(replica api.DetachedReplica) bool { return replica.IsRecordDetached })
		if !order.IsFollowerRecordDetached {
			result.Problem = unrecordedDetachProblem
			markUnchanged(result)
			return result, nil
		}
	}
	runStep(api.DetachRelease, isPrimary)
	if primary.Error != "" {
		markUnchanged(result)
		return result, nil
	}
	runStep(api.DetachRelease, isStandby)
	runStep(api.DetachConfirm, isPrimary)
	return result, nil
}

// findReplacedPrimary returns the agent that has kept the primary of a detached resource, if the inventory has replaced it since, or it has lost its disk.
func (c Coordinator) findReplacedPrimary(ctx context.Context, resource inventory.Resource, agents []inventory.Agent) string {
	replicas := c.inspectReplicas(ctx, c.removeClosedAgents(resource, slices.Clone(agents)), api.InspectReplicaRequest{Resource: resource.Name})
	primary := findDetach(resource, replicas).primary
	for _, replica := range replicas {
		// An agent that does not answer may belong to a later adoption.
		if replica.Management == "" || replica.Agent == primary && replica.Management != api.ManagementObserved {
			return ""
		}
	}
	return primary
}

// hasRejoined reports whether the detached primary has lost its state, and has joined again with an empty or old disk.
// It would otherwise be detached before any standby of its site. planned holds the replies to api.DetachPlan.
func (c Coordinator) hasRejoined(ctx context.Context, resource inventory.Resource, agents []inventory.Agent, planned []api.DetachedReplica, primaryIndex int) bool {
	primary := agents[primaryIndex]
	if !slices.ContainsFunc(planned, func(replica api.DetachedReplica) bool {
		return replica.Site == primary.Site && resource.HasMember(replica.Agent) && replica.Outcome == "is detached already"
	}) {
		return false
	}
	inspection := c.inspectReplicas(ctx, []inventory.Agent{primary}, api.InspectReplicaRequest{Resource: resource.Name})[0]
	return inspection.Management == api.ManagementManaged && inspection.IsRecordDetached
}

func markUnchanged(result *api.DetachResult) {
	for index := range result.Replicas {
		result.Replicas[index].Outcome = "is unchanged"
	}
}

func describeBlockers(result *api.DetachResult) (text string) {
	for _, replica := range result.Replicas {
		if replica.Blocker != "" {
			text += fmt.Sprintf("; on %s: %s", replica.Agent, replica.Blocker)
		}
	}
	return text
}
