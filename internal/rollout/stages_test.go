package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func TestABatchAndItsHooksFollowTheInventorysStages(t *testing.T) {
	c := startCluster(t, 1).addHooksAndJob()
	c.inv.Analysis.Stages = []domain.Weight{1, 10, 50, 100}
	for index, hook := range c.inv.Hooks {
		c.inv.Hooks[index].Stage = map[string]string{"notify": "after_1", "drain": "before_50", "announce": "before_100"}[hook.Name]
	}
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.requireOutcome(api.CommandDone, buildRollback("shop", 10))
	require.Equal(t, []string{"run notify at 1", "run drain at 10", "run announce at 50", "undo announce at 10", "undo drain at 10"}, c.listCalls())
	require.EqualError(t, Machine{Inventory: c.inv}.checkWeight(api.CommandRollback, 20), "cannot rollback to weight 20, expected one of [0 1 10 50]")
}

func TestChangedStagesMustKeepTheWeightOfEveryBatch(t *testing.T) {
	machine, state := Machine{Inventory: &inventory.Inventory{}}, State{Batches: map[string]Batch{"moved": {Weight: 100}, "shop": {Weight: 20}, "pending": {}}}
	checkStages := func(stages ...domain.Weight) []string {
		return machine.checkStageChange(state, &inventory.Inventory{Analysis: inventory.Analysis{Stages: stages}})
	}
	require.Empty(t, checkStages(1, 20, 50, 100))
	require.Equal(t, []string{`analysis.stages lacks 20, which is the weight of batch "shop"`}, checkStages(50, 100))
}
