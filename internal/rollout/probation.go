package rollout

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

// listProbations returns the commands that have moved resources to the target site within ownership.ProbationDuration.
func (m Machine) listProbations(state State, wallTime time.Time) (commands []api.Command) {
	for _, operation := range state.Operations {
		command, result := operation.Command, operation.Result
		hasMoved := command.Kind == api.CommandHandoff && command.Site == m.Inventory.TargetSite ||
			command.Kind == api.CommandAdvance && state.Batches[command.Batch].Weight == fullWeight
		if hasMoved && operation.Phase == PhaseFinished && result.Outcome == api.CommandDone && !command.DryRun &&
			wallTime.Sub(operation.PhaseWallTime) < ownership.ProbationDuration {
			commands = append(commands, command)
		}
	}
	return commands
}

// listMovedResources returns the resources of a handoff or an advance.
func (m Machine) listMovedResources(state State, command api.Command) []string {
	if command.Kind == api.CommandHandoff {
		return []string{command.Resource}
	}
	return m.beginChange(SiteState{Migration: State{Plan: state.Plan, Affinity: state.Affinity}}, Observation{}).listBatchResources(command.Batch)
}

// returnDivergingResources reverses a finished cutover whose primary has since become too slow for clients that the source site had served.
func (c *change) returnDivergingResources() {
	if c.state.IsFinalized || c.state.IsUnconfirmed || c.state.GetLostSite() != "" || c.state.Mode == api.ModePaused || !c.isLinkUp() || c.Now.Sub(c.Health.PolledAt) > healthTimeout {
		return
	}
	for _, moved := range c.listProbations(*c.state, c.WallTime) {
		for _, resource := range c.listMovedResources(*c.state, moved) {
			load := c.findPrimary(resource, c.Inventory.TargetSite).Load
			if load != nil && load.IsDiverging && c.GetRoute(c.Records, resource).Site == c.Inventory.TargetSite {
				c.startDivergenceReturn(moved, resource)
			}
		}
	}
}

func (c *change) startDivergenceReturn(moved api.Command, resource string) {
	id, batchName := fmt.Sprintf("divergence-%d-%d", c.state.Version.Epoch, c.state.getLastSequence()), c.findBatchOf(resource)
	transfer := Transfer{Resource: resource, Destination: c.Inventory.TargetSite, Holds: HoldAccount{IsDiverging: true}, HasNoEarlierOrder: true}
	switch {
	case c.state.Batches[batchName].Weight == fullWeight && c.canRollBackUnattended(batchName):
		command := buildSettlingCommand(batchName, 0)
		command.ID = id
		operation := c.createOperation(command)
		operation.Transfers = []Transfer{transfer}
		c.startAutomaticRollback(operation, describeDivergence(transfer))
	case moved.Kind == api.CommandHandoff && c.state.Batches[batchName].Weight < fullWeight && !c.hasCommandOnBatch(batchName) &&
		!slices.ContainsFunc(c.state.listRunning(), func(running *Operation) bool { return slices.Contains(running.Resources, resource) }):
		operation := c.createOperation(api.Command{ID: id, Kind: api.CommandHandoff, Resource: resource, Site: c.Inventory.SourceSite})
		operation.Result.Reason = "returned automatically: " + describeDivergence(transfer)
		c.markNotice(c.logEvent(operation, "%s", operation.Result.Reason), api.NoticeAutomaticRollback)
		operation.Transfers = []Transfer{transfer.redirectTo(c.Inventory.SourceSite)}
		c.startReturn(operation)
	}
}

// isAutomaticReturn tells the handoff of startDivergenceReturn from the undo of an operator's.
func (o *Operation) isAutomaticReturn() bool {
	return o.Command.Kind == api.CommandHandoff && o.Phase == PhaseReturn && len(o.Transfers) > 0 && o.Transfers[0].Destination == o.Command.Site
}
