package rollout

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const unconfirmedReason = "no intact store has verified the restored one, so the weights are unconfirmed: the proxies keep theirs, and jobs wait"

// isConfirmed reports whether the weight of a batch, or of the members in none if batchName is "", may take effect.
func (s State) isConfirmed(batchName string) bool {
	return !s.IsUnconfirmed || slices.Contains(s.ConfirmedBatches, batchName) || slices.Contains(s.FinalizedBatches, batchName)
}

// GetConfirmedWeights is GetWeights without the batches whose weight no operator has stated since both stores were lost.
func (s SiteState) GetConfirmedWeights() map[string]domain.Weight {
	weights := s.GetWeights()
	maps.DeleteFunc(weights, func(name string, _ domain.Weight) bool {
		return !s.Migration.isConfirmed(name) && !slices.ContainsFunc(s.LocalRollbacks, func(command api.Command) bool { return command.Batch == name })
	})
	return weights
}

// markUnconfirmed makes a state that may lack any number of changes act on nothing. The weights that it leaves in
// Batches are only the best evidence, for the operator.
func (c *change) markUnconfirmed() {
	c.logEvent(nil, unconfirmedReason)
	c.state.IsUnconfirmed, c.state.ConfirmedBatches, c.state.ConfirmedVersion, c.state.Trials = true, nil, c.getNextVersion(), nil
	for _, operation := range c.state.listRunning() {
		operation.Result.NextAction = "follow the advice of `siteshift status`, and repeat the command"
		c.finishOperation(operation, api.CommandIncomplete, unconfirmedReason)
	}
	for name, batch := range c.state.Batches {
		if !c.state.hasFinalizedBatch(name) && c.SavedRouting.RoutingVersion > max(c.previous.RoutingVersion, c.getRaisedRoutingVersion(name)) {
			batch.Weight = c.SavedRouting.Weights[name]
		}
		c.state.Batches[name] = Batch{Weight: batch.Weight}
	}
	c.revokeAllJobs()
	c.markTakeoverRestored()
}

// detectLostPlan tells the loss of both stores from a new deployment: no command removes a plan.
func (c *change) detectLostPlan() {
	for _, report := range c.Reports {
		if c.state.Plan == nil && !c.state.IsUnconfirmed && len(report.SavedWeights) > 0 {
			c.markUnconfirmed()
		}
	}
}

// confirmBatch lets the weight of a batch take effect, and with the last batch the whole state.
func (c *change) confirmBatch(name string) {
	if !c.state.isConfirmed(name) {
		c.state.ConfirmedBatches = append(slices.Clip(c.state.ConfirmedBatches), name)
	}
	if len(c.listUnconfirmedBatches())+len(c.listUnplannedBatches()) == 0 {
		c.state.IsUnconfirmed, c.state.ConfirmedBatches = false, nil
	}
}

func (c *change) listUnconfirmedBatches() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c.state.Batches)), c.state.isConfirmed)
}

// listUnplannedBatches returns the batches that have begun according to a proxy, and that the plan lacks.
func (c *change) listUnplannedBatches() (names []string) {
	for _, report := range c.Reports {
		for name, weight := range report.SavedWeights {
			if _, isPlanned := c.state.Batches[name]; weight > 0 && !isPlanned {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (c *change) submitConfirmation(command api.Command) error {
	names := slices.Sorted(maps.Keys(command.Weights))
	for _, name := range names {
		weight := command.Weights[name]
		if _, isPlanned := c.state.Batches[name]; !isPlanned && (weight > 0 || !slices.Contains(c.listUnplannedBatches(), name)) {
			return fmt.Errorf("batch %q is not in the plan; if the plan has changed since the backups, run `siteshift apply` first", name)
		}
		if !slices.Contains(c.listWeights(), weight) {
			return fmt.Errorf("the weight of batch %s is %d, expected one of %v", name, weight, c.listWeights())
		}
		if weight < fullWeight && c.isBatchFinalized(name) {
			return fmt.Errorf("batch %s is finalized, so its weight is %d, not %d; if the plan has changed since the backups, run `siteshift apply` first", name, fullWeight, weight)
		}
	}
	missing := slices.DeleteFunc(append(c.listUnconfirmedBatches(), c.listUnplannedBatches()...), func(name string) bool { return slices.Contains(names, name) })
	conflicting := slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !c.state.isConfirmed(name) || c.state.Batches[name].Weight == command.Weights[name]
	})
	switch operation := c.createOperation(command); {
	case len(conflicting) > 0:
		operation.Result.NextAction = "use `siteshift batch advance` or `siteshift batch rollback` for these"
		c.finishOperation(operation, api.CommandDeclined, "batches that have another confirmed weight: "+joinNames(conflicting))
	case !c.state.IsUnconfirmed:
		c.finishOperation(operation, api.CommandDone, "every weight is already confirmed")
	case len(missing) > 0:
		operation.Result.NextAction = c.describeConfirmation()
		c.finishOperation(operation, api.CommandDeclined, "batches whose weight the command does not state: "+joinNames(missing))
	default:
		for _, name := range c.listUnconfirmedBatches() {
			batch := Batch{Weight: command.Weights[name]}
			if batch.Weight > 0 {
				batch.RaisedRoutingVersion = c.getNextRoutingVersion()
			}
			// The result of the stage's analysis is lost.
			batch.NeedsAnalysis = batch.Weight > 0 && batch.Weight < fullWeight && c.hasRoutedServices(name)
			c.state.Batches[name] = batch
		}
		c.state.IsUnconfirmed, c.state.ConfirmedBatches = false, nil
		c.markRoutingChange(operation)
		c.enterPhase(operation, PhaseRouting)
	}
	return nil
}

// declineWhileUnconfirmed declines a command that builds on the weights.
func (c *change) declineWhileUnconfirmed(command api.Command) bool {
	if !c.state.IsUnconfirmed || !slices.Contains([]api.CommandKind{api.CommandAdvance, api.CommandRehearse, api.CommandFinalize, api.CommandFinalizeBatch}, command.Kind) {
		return false
	}
	c.finishUnsubmitted(command, api.CommandDeclined, unconfirmedReason, c.describeConfirmation())
	return true
}

// describeConfirmation returns the next action in an unconfirmed state.
func (c *change) describeConfirmation() string {
	if unplanned := c.listUnplannedBatches(); len(unplanned) > 0 || c.state.Plan == nil {
		return "run `siteshift apply` with the current plan, if there is one, and then `siteshift control confirm`"
	}
	command := api.Command{Kind: api.CommandConfirm, Weights: map[string]domain.Weight{}}
	for _, name := range c.listUnconfirmedBatches() {
		command.Weights[name] = c.state.Batches[name].Weight
	}
	return "check each weight, and run " + describeCommand(command)
}

// describeWeightEvidence says what is known about the true weight of an unconfirmed batch.
func (c *change) describeWeightEvidence(name string, resources []string) string {
	evidence := []string{"the weight is unconfirmed"}
	for _, site := range c.listSites() {
		if weight, found := c.Reports[site].SavedWeights[name]; found {
			evidence = append(evidence, fmt.Sprintf("the proxies of site %s use %d", site, weight))
		}
	}
	if moved := c.listResourcesAwayFrom(c.Inventory.SourceSite, resources); len(moved) > 0 {
		evidence = append(evidence, fmt.Sprintf("site %s owns %s", c.Inventory.TargetSite, joinNames(moved)))
	}
	return strings.Join(evidence, "; ")
}

var plainShellWord = regexp.MustCompile(`^[\w@+=:,./-]+$`)

func quoteShellWord(word string) string {
	if plainShellWord.MatchString(word) {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
