package rollout

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// rollBackSustainedFallbacks lets ownership follow the pinned calls of a moved batch that the proxies keep at the source
// site. Unless the migration is paused, it does so once the source site can serve the whole batch.
func (c *change) rollBackSustainedFallbacks() {
	var sustained []domain.OperationKey
	for _, report := range c.Reports {
		sustained = append(sustained, report.Routing.SustainedFallbacks...)
	}
	if len(sustained) == 0 || c.state.Plan == nil || c.state.IsFinalized || c.state.IsUnconfirmed || c.state.GetLostSite() != "" || c.state.Mode == api.ModePaused || !c.isLinkUp() {
		return
	}
	for _, rule := range c.Inventory.ListAffinityRules(*c.state.Plan, c.state.Affinity) {
		name := c.findBatchOf(rule.Resource)
		if !slices.Contains(sustained, rule.GetKey()) || !c.canRollBackUnattended(name) {
			continue
		}
		command := buildSettlingCommand(name, 0)
		command.ID = fmt.Sprintf("fallback-%d-%d", c.state.Version.Epoch, c.state.getLastSequence())
		cause := fmt.Sprintf("%s kept failing at site %s, and site %s served most of its calls", rule.GetKey(), c.Inventory.TargetSite, c.Inventory.SourceSite)
		c.logEvent(nil, "rolling batch %s back automatically: %s", name, cause)
		c.startAutomaticRollback(c.createOperation(command), cause)
	}
}

// canRollBackUnattended is false while an operator's command concerns the batch, or the whole migration.
func (c *change) canRollBackUnattended(batchName string) bool {
	return c.state.Batches[batchName].Weight == fullWeight && !c.isBatchFinalized(batchName) && !c.hasCommandOnBatch(batchName) &&
		len(c.findCapacityProblems(batchName, c.Inventory.SourceSite, fullWeight)) == 0
}

// hasCommandOnBatch also counts the commands that name no batch.
func (c *change) hasCommandOnBatch(batchName string) bool {
	return slices.ContainsFunc(c.state.listRunning(), func(running *Operation) bool {
		return running.Command.Batch == batchName || running.Command.Batch == ""
	})
}
