package rollout

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// modelHistory is what the checks remember.
type modelHistory struct {
	// operationIDs maps a generation to the operation that ordered handoffs in it.
	operationIDs map[domain.Generation]string
	// holds maps an operation and a resource to the time for which the agents really held writes.
	holds map[[2]string]time.Duration
	// initialOwners maps an operation and a resource that it released to the site that it left first.
	initialOwners map[[2]string]domain.Site
	// preemptedBy has an entry for each finished operation, which is "" unless it was preempted.
	preemptedBy map[string]string
	// allowsTwoWriters is set by tests of a forced move.
	allowsTwoWriters bool
	outcomeCounts    map[string]int
}

func newModelHistory() modelHistory {
	return modelHistory{
		operationIDs: map[domain.Generation]string{}, holds: map[[2]string]time.Duration{}, initialOwners: map[[2]string]domain.Site{},
		preemptedBy: map[string]string{}, outcomeCounts: map[string]int{},
	}
}

// storeState commits a write to a site store, and checks it.
func (c *modelCluster) storeState(name domain.Site, next SiteState) {
	site := c.sites[name]
	previous := site.state
	site.state = next
	if next.Migration.Version == previous.Migration.Version {
		return
	}
	require.True(c.t, next.Migration.Version.Compare(previous.Migration.Version) > 0 ||
		c.history.allowsTwoWriters && next.Migration.IsFinalized, "the version fell")
	writerCount := 0
	for name, site := range c.sites {
		if site.state.IsVerified(site.restoreID) && site.machine.GetHomeSite(site.state.Migration) == name {
			writerCount++
		}
	}
	require.True(c.t, writerCount <= 1 || c.history.allowsTwoWriters, "both sites write the migration state")
	c.checkPause(previous.Migration, next.Migration, site.machine.GetHomeSite(previous.Migration) == name)
	for _, operation := range next.Migration.Operations {
		if _, isKnown := c.history.preemptedBy[operation.Command.ID]; !isKnown && operation.Phase == PhaseFinished {
			c.history.preemptedBy[operation.Command.ID] = operation.PreemptedBy
			c.checkResult(name, operation)
		}
	}
}

// checkPause requires that a pause lets no weight rise, except in a cutover that had begun.
func (c *modelCluster) checkPause(previous, next State, isHome bool) {
	isCuttingOver := slices.ContainsFunc(previous.Operations, func(operation Operation) bool { return operation.Phase == PhaseCutover })
	for name, batch := range next.Batches {
		if isHome && previous.Mode == api.ModePaused && next.Mode == api.ModePaused && !isCuttingOver {
			require.LessOrEqual(c.t, batch.Weight, previous.Batches[name].Weight, "batch %s advanced during a pause", name)
		}
	}
}

// checkResult compares the result of an operation that has just finished with the true records.
func (c *modelCluster) checkResult(home domain.Site, operation Operation) {
	command, result := operation.Command, operation.Result
	c.history.outcomeCounts[string(command.Kind)+" "+string(result.Outcome)]++
	if operation.PreemptedBy != "" || result.Outcome == api.CommandIncomplete {
		return
	}
	resources := c.sites[home].machine.beginChange(c.sites[home].state, Observation{}).listBatchResources(command.Batch)
	if command.Kind == api.CommandHandoff {
		resources = []string{command.Resource}
	}
	isDone := result.Outcome == api.CommandDone && !command.DryRun
	for _, resource := range resources {
		key := [2]string{command.ID, resource}
		expectedOwner, isReleased := c.history.initialOwners[key]
		switch {
		case isDone && command.Kind == api.CommandHandoff:
			expectedOwner = command.Site
		case isDone && command.Kind == api.CommandAdvance && *command.Weight == fullWeight:
			expectedOwner = ridge
		case (isDone || result.Outcome == api.CommandAborted) && operation.TerminatesStragglers, isDone && command.Kind == api.CommandRollback:
			expectedOwner = north
		case result.Outcome == api.CommandDeclined || command.DryRun:
			require.False(c.t, isReleased, "%s changed nothing, but released %s", command.ID, resource)
			require.Zero(c.t, c.history.holds[key], "%s changed nothing, but held %s", command.ID, resource)
		}
		if expectedOwner != "" {
			require.Equal(c.t, expectedOwner, c.getOwner(resource), "owner of %s after %+v ended as %s: %s", resource, command, result.Outcome, result.Reason)
		}
	}
	switch {
	case command.Batch == "":
	case isDone:
		require.Equal(c.t, *command.Weight, *result.Weight)
	case operation.TerminatesStragglers:
		require.Zero(c.t, *result.Weight)
	default:
		require.Equal(c.t, operation.Initial.Weight, *result.Weight)
	}
}

func (c *modelCluster) checkOrder(state State, order Order) {
	for _, operation := range state.listRunning() {
		if operation.Generation == order.Handoff.Generation {
			c.history.operationIDs[operation.Generation] = operation.Command.ID
			if order.Handoff.TerminateStragglers && operation.Command.Kind != api.CommandRollback && !operation.Command.TerminateSessions {
				require.Contains(c.t, operation.Result.Reason, "analysis", "only a rollback may terminate stragglers")
			}
		}
	}
	require.True(c.t, order.Handoff.StallBudget > 0 && order.Handoff.StallBudget <= ownership.StallLimit/2, "stall budget %s", order.Handoff.StallBudget)
}

// checkRelease requires that an order moves nothing after its operation has reported a result.
func (c *modelCluster) checkRelease(order Order) {
	operationID := c.history.operationIDs[order.Handoff.Generation]
	key := [2]string{operationID, order.ID.Resource}
	if agent, _ := c.inv.FindAgent(order.Agent); c.history.initialOwners[key] == "" {
		c.history.initialOwners[key] = agent.Site
	}
	for isFinished := true; isFinished; {
		require.NotEmpty(c.t, operationID, "%+v released its resource after its operation had finished", order.ID)
		operationID, isFinished = c.history.preemptedBy[operationID]
	}
}

// addHold enforces the stall limit. The control plane cannot budget for a replayed order.
func (c *modelCluster) addHold(h *modelHandoff, duration time.Duration) {
	h.hold += duration
	if key := [2]string{c.history.operationIDs[h.order.Handoff.Generation], h.order.ID.Resource}; !h.isReplay {
		c.history.holds[key] += duration
		require.LessOrEqual(c.t, c.history.holds[key], ownership.StallLimit, "total hold of %v", key)
	}
}
