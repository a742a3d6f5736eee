package adoption

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// queryTimeout limits a call to an agent that changes no server.
const queryTimeout = 15 * time.Second

func (c Coordinator) adoptResource(ctx context.Context, request *api.AdoptRequest) (*api.AdoptionPlan, error) {
	resource, agents, err := c.listAgents(request.Resource)
	if err != nil {
		return nil, err
	}
	request.Resource = resource.Name
	agents = c.removeClosedAgents(resource, agents)
	plan := c.planAdoption(ctx, resource, agents, *request)
	if request.DryRun || len(plan.Problems) > 0 || !slices.ContainsFunc(plan.Replicas, func(replica api.Inspection) bool { return !replica.Management.IsAdopted() }) {
		return &plan, nil
	}
	if slices.ContainsFunc(plan.Replicas, func(replica api.Inspection) bool { return replica.HasPatroni }) {
		// A lost connection must not leave the servers without a manager.
		ctx = context.WithoutCancel(ctx)
		if plan, err = c.stopPatroni(ctx, resource, agents, plan.Primary, request.AllowRestart); err != nil {
			return nil, err
		}
	}
	if err := c.RecordAction(ctx, resource.Name, fmt.Sprintf("adopt with running primary %q", plan.Primary)); err != nil {
		return nil, err
	}
	order := api.AdoptReplicaRequest{AdoptRequest: *request, Primary: plan.Primary, IsFinalized: c.IsClosed(c.Inventory.Get().SourceSite)}
	order.StoppedPrimary, order.Takeovers = plan.StoppedPrimary, mergeTakeovers(plan.Replicas)
	order.IsFinalizedAlone = !order.IsFinalized && c.AreReplicasClosed(resource.Name, c.Inventory.Get().SourceSite)
	for _, replica := range plan.Replicas {
		order.MinEpoch = max(order.MinEpoch, replica.HighestEpoch+1)
		if replica.Slot != "" {
			order.Slots = append(order.Slots, replica.Slot)
		}
	}
	failures := make([]error, len(agents))
	for _, stage := range listStages(plan) {
		runConcurrently(len(stage), func(position int) {
			index := stage[position]
			if _, err := client.CallWhileAnswering(ctx, c.Client, c.getAddresses(agents[index]), rpc.AdoptReplica, &order); err != nil {
				failures[index] = fmt.Errorf("%s: %w", agents[index].Name, err)
			}
		})
		if err := joinFailures(failures); err != nil {
			return nil, err
		}
	}
	return &plan, nil
}

func (c Coordinator) planAdoption(ctx context.Context, resource inventory.Resource, agents []inventory.Agent, request api.AdoptRequest) api.AdoptionPlan {
	replicas := c.inspectReplicas(ctx, agents, api.InspectReplicaRequest{Resource: resource.Name, StopPatroni: request.StopPatroni})
	if comparison := buildComparison(resource.Name, replicas); comparison.Primary != nil {
		comparison.StopPatroni = request.StopPatroni
		replicas = c.inspectReplicas(ctx, agents, comparison)
	}
	return buildPlan(resource, replicas, request.AllowRestart)
}

// joinFailures returns connect.CodeDeadlineExceeded if the outcome at any agent is unknown.
func joinFailures(failures []error) error {
	err := errors.Join(failures...)
	if err == nil {
		return nil
	}
	if slices.ContainsFunc(failures, func(failure error) bool { return connect.CodeOf(failure) == connect.CodeDeadlineExceeded }) {
		return connect.NewError(connect.CodeDeadlineExceeded, err)
	}
	return connect.NewError(connect.CodeAborted, err)
}

// buildComparison returns the request that checks each replica against the primary or, during an election, against any adopted replica.
func buildComparison(resource string, replicas []api.Inspection) api.InspectReplicaRequest {
	request := api.InspectReplicaRequest{Resource: resource, LogTails: map[string]api.LogTail{}}
	var running, managed, adopted *api.Inspection
	for _, replica := range replicas {
		switch {
		case replica.Server == api.ServerPrimary:
			running = cmp.Or(running, &replica)
		case replica.IsManagedPrimary:
			managed = &replica
		case replica.Management.IsAdopted() && replica.SystemID != 0:
			adopted = cmp.Or(adopted, &replica)
		case replica.LogTail != api.LogTail{}:
			request.LogTails[replica.Agent] = replica.LogTail
		}
	}
	request.Primary = cmp.Or(running, managed, adopted)
	return request
}

// lacksLocalQuorum reports whether the commits of primary would wait for a whole copy. Each adopted standby leaves its
// direct stream, and only one that votes at the primary's site can acknowledge commits through the agents.
func lacksLocalQuorum(resource inventory.Resource, primary api.Inspection, replicas []api.Inspection) bool {
	standbys := slices.DeleteFunc(slices.Clone(replicas), func(replica api.Inspection) bool { return replica.Server != api.ServerStandby })
	isLocalVoter := func(standby api.Inspection) bool {
		return standby.Site == primary.Site && !resource.HasReadReplica(standby.Agent)
	}
	isQuorum := func(change api.SettingChange) bool {
		return change.Name == "synchronous_standby_names" && change.Current != ""
	}
	return slices.ContainsFunc(primary.Changes, isQuorum) && len(standbys) > 0 && !slices.ContainsFunc(standbys, isLocalVoter)
}

// listStages orders the replicas' indexes. The primary is first, since a standby that is adopted stops
// replicating directly.
func listStages(plan api.AdoptionPlan) (stages [2][]int) {
	for index, replica := range plan.Replicas {
		if replica.Agent == plan.Primary {
			stages[0] = append(stages[0], index)
		} else {
			stages[1] = append(stages[1], index)
		}
	}
	return stages
}

func (c Coordinator) inspectReplicas(ctx context.Context, agents []inventory.Agent, request api.InspectReplicaRequest) []api.Inspection {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	replicas := make([]api.Inspection, len(agents))
	runConcurrently(len(agents), func(index int) {
		inspection, err := rpc.InspectReplica.CallNode(ctx, c.Client, c.getAddresses(agents[index]), &request)
		if err != nil {
			inspection = &api.Inspection{Agent: agents[index].Name, Site: agents[index].Site, Server: api.ServerUnknown, Problems: []string{err.Error()}}
		}
		replicas[index] = *inspection
	})
	return replicas
}

// detachState is what the inspections show of the last detach.
type detachState struct {
	// isInEffect is set until another adoption has attached to a running primary or made a site the owner.
	isInEffect, isPrimaryStopped bool
	primary                      string
	// pendingAgents have missed the detach, or have joined since. Their replicas lack the writes that followed it.
	pendingAgents []string
}

// findDetach returns the zero value unless a detach is in effect.
func findDetach(resource inventory.Resource, replicas []api.Inspection) (state detachState) {
	voters := slices.DeleteFunc(slices.Clone(replicas), func(replica api.Inspection) bool { return resource.HasReadReplica(replica.Agent) })
	var highestEpoch domain.Epoch
	for _, replica := range voters {
		if replica.IsAtOwningSite || !replica.IsRecordDetached && (replica.IsManagedPrimary || replica.AdoptedPrimary == replica.Agent) {
			return detachState{}
		}
		state.isInEffect = state.isInEffect || replica.Management == api.ManagementDetached || replica.IsRecordDetached
		state.primary, highestEpoch = cmp.Or(state.primary, replica.DetachedPrimary), max(highestEpoch, replica.HighestEpoch)
	}
	if !state.isInEffect {
		return detachState{}
	}
	for _, replica := range voters {
		// A higher MinEpoch is that of an interrupted adoption, which has passed these checks.
		isReadopted := replica.Management == api.ManagementManaged && !replica.IsRecordDetached && replica.MinEpoch > highestEpoch
		if replica.Management.IsAdopted() && !isReadopted {
			state.pendingAgents = append(state.pendingAgents, replica.Agent)
		}
		state.isPrimaryStopped = state.isPrimaryStopped || replica.Agent == state.primary && replica.Server == api.ServerStopped
	}
	return state
}

// buildPlan selects the primary to attach to, and finds the problems that no single agent can see.
func buildPlan(resource inventory.Resource, replicas []api.Inspection, allowsRestart bool) api.AdoptionPlan {
	plan := api.AdoptionPlan{Resource: resource.Name, Replicas: replicas}
	addProblem := func(format string, values ...any) {
		plan.Problems = append(plan.Problems, fmt.Sprintf(format, values...))
	}
	var primaries, holders, managed []string
	for _, replica := range replicas {
		for _, problem := range replica.Problems {
			addProblem("%s: %s", replica.Agent, problem)
		}
		if names := replica.ListRestartSettings(); len(names) > 0 && !allowsRestart {
			addProblem("%s: %s must change by a restart; pass --allow-restart, or make the change first", replica.Agent, strings.Join(names, ", "))
		}
		if replica.Server == api.ServerPrimary && lacksLocalQuorum(resource, replica, replicas) {
			addProblem("%s has synchronous_standby_names and no running standby among the replicas of site %s, so its commits would wait for a whole copy; "+
				"start a standby there, or clear that setting", replica.Agent, replica.Site)
		}
		switch {
		case resource.HasReadReplica(replica.Agent):
			if replica.Server == api.ServerPrimary {
				addProblem("%s has a running primary; list it under replicas, not under read_replicas", replica.Agent)
			}
		case replica.Management == api.ManagementManaged:
			managed = append(managed, replica.Agent)
		case replica.Management == api.ManagementAdopting:
			primaries = append(primaries, replica.AdoptedPrimary)
		case replica.Server == api.ServerPrimary:
			primaries = append(primaries, replica.Agent)
		case replica.Server != api.ServerEmpty:
			holders = append(holders, replica.Agent)
		}
	}
	primaries = slices.Compact(slices.Sorted(slices.Values(primaries)))
	hasNewPrimary := slices.ContainsFunc(replicas, func(replica api.Inspection) bool { return replica.Server == api.ServerPrimary })
	hasStandby := slices.ContainsFunc(replicas, func(replica api.Inspection) bool { return replica.Server == api.ServerStandby || replica.IsInRecovery })
	detach := findDetach(resource, replicas)
	switch {
	case len(detach.pendingAgents) > 0:
		addProblem("the resource is detached, but %s still manage replicas that may be outdated; run `siteshift detach %s` again, and make sure that the primary runs",
			strings.Join(detach.pendingAgents, ", "), resource.Name)
	case len(primaries) > 1:
		addProblem("%s each have a running primary, expected one", strings.Join(primaries, " and "))
	case len(managed) > 0 && hasNewPrimary:
		addProblem("%s has a running primary, but %s still manage the resource; complete its detach, or stop that server", primaries[0], strings.Join(managed, ", "))
	case len(managed) > 0 && !detach.isInEffect:
	case hasNewPrimary && resource.Kind.GetDescriptor().StartsAsPrimary && !resource.Cache && detach.isPrimaryStopped:
		// Any copy of a Redis starts as a primary, and no log shows which is newer.
		addProblem("the detached primary on %s is stopped, and may have writes that the running primary lacks; "+
			"start it instead, or as a standby if it is outdated", detach.primary)
	case len(primaries) == 1:
		plan.Primary = primaries[0]
	case len(plan.Problems) > 0:
	case hasStandby || len(holders) > 1 || resource.Kind.GetDescriptor().StartsAsPrimary && len(holders) > 0:
		addProblem("no replica has a running primary, and %s hold data; start the primary, or add its host to the replicas", strings.Join(holders, ", "))
	case len(holders)+len(managed) == 0 && !resource.Kind.GetCapabilities(false).StartsEmpty:
		addProblem("no replica holds data; correct data_directory, or run initdb in one")
	case len(holders) == 1:
		plan.StoppedPrimary = holders[0]
	}
	plan.Problems = append(plan.Problems, findTakeoverProblems(plan)...)
	return plan
}
