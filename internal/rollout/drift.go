package rollout

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// driftTimeout is the wait for a DriftResult, after which an advance continues with a warning.
const driftTimeout = 5 * time.Second

// DriftCheckID identifies the check before one step of an advance.
type DriftCheckID struct {
	CommandID string
	Weight    domain.Weight
}

// DriftCheck asks the caller whether recent traffic allows Batch to go from Weights through Stages.
type DriftCheck struct {
	ID      DriftCheckID
	Plan    domain.Plan
	Weights map[string]domain.Weight
	Batch   string
	// Stages holds every remaining step of the command, so that it is declined before it has an effect.
	Stages []domain.Weight
}

// DriftResult answers a DriftCheck. Reason is empty unless a new dependency breaks a budget.
type DriftResult struct {
	ID       DriftCheckID
	Reason   string
	Warnings []string
}

// GetDriftCheck returns the check that an advance is waiting for, if this site is the home site.
func (m Machine) GetDriftCheck(site SiteState) (check DriftCheck, found bool) {
	state := site.Migration
	for _, operation := range state.listRunning() {
		if command := operation.Command; operation.Phase == PhaseDriftCheck && m.GetHomeSite(state) == m.Site {
			weight := state.Batches[command.Batch].Weight
			return DriftCheck{
				ID: DriftCheckID{command.ID, weight}, Plan: *state.Plan, Weights: site.GetWeights(), Batch: command.Batch,
				Stages: stages[slices.Index(stages, weight)+1 : slices.Index(stages, *command.Weight)+1],
			}, true
		}
	}
	return check, false
}

// needsDriftCheck reports whether an advance has yet to check its next step. A cluster that receives
// no traces and whose plan was written by hand has nothing to compare.
func (c *change) needsDriftCheck(operation *Operation) bool {
	weight := c.state.Batches[operation.Command.Batch].Weight
	return weight < *operation.Command.Weight && operation.CheckedWeight <= weight &&
		(c.state.Plan.Basis != nil || slices.ContainsFunc(c.Inventory.Controls, func(control inventory.Control) bool { return len(control.OTLPAddresses) > 0 }))
}

func (c *change) stepDriftCheck(operation *Operation) {
	weight := c.state.Batches[operation.Command.Batch].Weight
	result := c.Drift
	if result.ID != (DriftCheckID{operation.Command.ID, weight}) {
		if c.measureSince(operation.PhaseStartedAt) < driftTimeout {
			return
		}
		result = DriftResult{Warnings: []string{fmt.Sprintf("drift was not checked: the recent traffic gave no result within %s", driftTimeout)}}
	}
	for _, warning := range result.Warnings {
		addWarning(operation, warning)
	}
	operation.CheckedWeight = getNextStage(weight)
	switch {
	case result.Reason != "":
		outcome := api.CommandDeclined
		if operation.HasEffect {
			outcome = api.CommandIncomplete
		}
		operation.Result.NextAction = "run `siteshift plan @cluster`, review and apply the new plan, and repeat the command"
		c.finishOperation(operation, outcome, result.Reason)
	case operation.Command.DryRun:
		c.enterPhase(operation, PhasePreflight)
	default:
		c.startNextStage(operation)
	}
}
