package rollout

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// driftTimeout is the wait for a DriftResult, after which an advance continues with a warning.
const driftTimeout = 5 * time.Second

// DriftCheck asks the caller whether recent traffic allows Batch to go from Weights through Stages.
type DriftCheck struct {
	ID      StepID
	Plan    domain.Plan
	Weights map[string]domain.Weight
	Batch   string
	// Stages holds every remaining step of the command, so that it is declined before it has an effect.
	Stages []domain.Weight
}

// DriftResult answers a DriftCheck. Reason is empty unless a new dependency breaks a budget.
type DriftResult struct {
	ID       StepID
	Reason   string
	Warnings []string
}

// GetDriftCheck returns the check that an advance is waiting for, if this site is the home site.
func (m Machine) GetDriftCheck(site SiteState) (check DriftCheck, found bool) {
	operation := m.findOperationInPhase(site.Migration, PhaseDriftCheck)
	if operation == nil {
		return check, false
	}
	command := operation.Command
	weight := site.Migration.Batches[command.Batch].Weight
	return DriftCheck{
		ID: StepID{command.ID, weight}, Plan: site.Migration.Plan.ApplyCorrections(site.Migration.Affinity), Weights: site.GetWeights(), Batch: command.Batch,
		Stages: m.Inventory.GetStages()[m.countReachedStages(weight):m.countReachedStages(*command.Weight)],
	}, true
}

// needsDriftCheck reports whether an advance has yet to check its next step. A cluster that receives
// no traces and whose plan was written by hand has nothing to compare.
func (c *change) needsDriftCheck(operation *Operation) bool {
	weight := c.state.Batches[operation.Command.Batch].Weight
	return weight < *operation.Command.Weight && operation.CheckedWeight <= weight &&
		(c.state.Plan.Basis != nil || slices.ContainsFunc(c.Inventory.Controls, func(control inventory.Control) bool { return len(control.OTLPAddresses) > 0 }))
}

func (c *change) startDriftCheck(operation *Operation) {
	if !c.enterQueueIfDue(operation, PhaseDriftCheck) {
		c.enterPhase(operation, PhaseDriftCheck)
	}
}

func (c *change) stepDriftCheck(operation *Operation) {
	weight := c.state.Batches[operation.Command.Batch].Weight
	result := c.Drift
	if result.ID != (StepID{operation.Command.ID, weight}) {
		if c.measureSince(operation.PhaseStartedAt) < driftTimeout {
			return
		}
		result = DriftResult{Warnings: []string{fmt.Sprintf("drift was not checked: the recent traffic gave no result within %s", driftTimeout)}}
	}
	for _, warning := range result.Warnings {
		addWarning(operation, warning)
	}
	operation.CheckedWeight = c.getNextStage(weight)
	if result.Reason != "" {
		c.stopOperation(operation, result.Reason, "run `siteshift plan @cluster`, review and apply the new plan, and repeat the command")
		return
	}
	c.continueAfterCheck(operation)
}
