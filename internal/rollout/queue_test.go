package rollout

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

// startTenBatches applies a plan with shop, accounts and eight batches of one service each.
func startTenBatches(t *testing.T, seed uint64, conflicts ...domain.Conflict) (c *modelCluster, names []string) {
	c, plan := startCluster(t, seed), buildPlan()
	for index := range 8 {
		name := fmt.Sprint("service-", index)
		c.inv.Services, plan.Batches = append(c.inv.Services, inventory.Service{Name: name}), append(plan.Batches, domain.Batch{Name: name, Members: []string{name}})
	}
	plan.Conflicts = conflicts
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	for _, batch := range plan.Batches {
		names = append(names, batch.Name)
	}
	return c, names
}

func (c *modelCluster) countOperations(phase Phase) (count int) {
	for _, operation := range c.sites[north].state.Migration.Operations {
		if operation.Phase == phase && (phase != PhaseCutover || len(operation.Resources) > 0) {
			count++
		}
	}
	return count
}

func TestTenBatchesAdvanceAtOnceAndOnlyTheFailingOneRollsBack(t *testing.T) {
	for seed := range uint64(20) {
		c, names := startTenBatches(t, seed)
		c.inv.Analysis.Soak, c.inv.Controls = 4*time.Second, []inventory.Control{{OTLPAddresses: []string{"otlp"}}}
		c.answerDriftCheck = func(check DriftCheck) DriftResult { return DriftResult{ID: check.ID} }
		c.addHooksAndJob()
		failing := names[seed%10]
		var commandIDs []string
		for _, name := range names {
			commandIDs = append(commandIDs, c.submitCommand(north, buildAdvance(name, fullWeight)))
		}
		maxAnalysisCount := 0
		c.runUntil("every advance has finished", func() bool {
			// The build fails from the second stage on, or only after the cutover.
			if c.sites[north].state.GetWeights()[failing] >= []domain.Weight{20, fullWeight}[seed/10] {
				c.batchTraffic = map[string]api.BatchTraffic{failing: {Target: api.CohortTraffic{RequestCount: 10, ErrorCount: 5}, Source: c.trafficPerTick.Source}}
			}
			maxAnalysisCount = max(maxAnalysisCount, c.countOperations(PhaseAnalysis))
			require.LessOrEqual(t, c.countOperations(PhaseCutover), 1)
			return len(c.sites[north].state.Migration.listRunning()) == 0
		})
		require.Equal(t, 10, maxAnalysisCount)
		for index, name := range names {
			result, expected := c.waitForResult(commandIDs[index]), []any{api.CommandDone, api.BatchMoved}
			if name == failing {
				expected = []any{api.CommandAborted, api.BatchPending}
			}
			require.Equal(t, expected, []any{result.Outcome, c.getBatchStatus(north, index).State}, "seed %d, %s: %s", seed, name, result.Reason)
			require.NotContains(t, fmt.Sprint(result.Warnings), "drift was not checked")
		}
	}
}

func TestConflictingAdvanceWaitsWithItsReason(t *testing.T) {
	c, _ := startTenBatches(t, 1, domain.Conflict{Batches: []string{"accounts", "shop"}, Reason: "they share the latency budget of POST /buy"})
	firstID, secondID := c.submitCommand(north, buildAdvance("shop", fullWeight)), c.submitCommand(north, buildAdvance("accounts", fullWeight))
	c.requireOutcome(api.CommandDone, buildAdvance("service-0", 5))
	const expected = "`siteshift batch advance shop --to 100` comes first: they share the latency budget of POST /buy"
	require.Equal(t, []string{expected, expected}, []string{c.getProgress(north, secondID).Blocker, c.getBatchStatus(north, 1).Blocker})
	c.runUntil("the first advance has finished", func() bool {
		isFinished := c.getProgress(north, firstID).Result.Outcome != ""
		require.True(t, isFinished || c.sites[north].state.GetWeights()["accounts"] == 0)
		return isFinished
	})
	require.Equal(t, api.CommandDone, c.waitForResult(secondID).Outcome)
}

func TestPlanOfTheReleasedPlannerOrdersAllBatches(t *testing.T) {
	plan := domain.Plan{Batches: buildPlan().Batches, Basis: &domain.PlanBasis{}}
	require.Contains(t, plan.FindConflict("shop", "accounts"), "does not say which batches are independent")
	plan.Conflicts = []domain.Conflict{}
	require.Empty(t, plan.FindConflict("shop", "accounts"))

	edited := buildPlan()
	edited.Conflicts = []domain.Conflict{{Batches: []string{"shop", "acounts"}}}
	_, err := startCluster(t, 1).trySubmit(north, api.Command{Kind: api.CommandApply, Plan: edited})
	require.ErrorContains(t, err, `conflict 1 names "acounts", which is no batch`)
}

func TestAbortRollsBackEveryAdvancingBatchAndWaitsForAll(t *testing.T) {
	c, _ := startTenBatches(t, 1, domain.Conflict{Batches: []string{"service-0", "service-1"}})
	c.requireOutcome(api.CommandDone, buildAdvance("service-1", 5))
	c.inv.Analysis.Watch = time.Hour
	var commandIDs []string
	for _, name := range []string{"service-0", "service-1", "shop", "accounts"} {
		commandIDs = append(commandIDs, c.submitCommand(north, buildAdvance(name, fullWeight)))
	}
	c.runUntil("both batches have moved", func() bool { return c.getOwner("orders") == ridge && c.getOwner("users") == ridge })

	c.instanceCounts[north] = 0
	c.runFor(time.Second)
	result, isDecided := c.sites[north].machine.CheckRollback(c.sites[north].state, api.Command{ID: "abort", Kind: api.CommandAbort}, c.observeSite(north))
	require.Equal(t, []any{true, true, "shop"}, []any{isDecided, result.IsHarmful, result.Batch})
	c.instanceCounts[north] = 10

	result = c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAbort})
	require.Equal(t, []domain.Site{north, north, north}, []domain.Site{c.getOwner("orders"), c.getOwner("carts"), c.getOwner("users")})
	require.Contains(t, result.Reason, "batch accounts is at weight 0")
	require.Equal(t, map[string]domain.Weight{"service-1": 5}, c.sites[north].state.GetPositiveWeights(), "a queued advance ends without a rollback")
	require.False(t, slices.ContainsFunc(commandIDs, func(commandID string) bool { return c.waitForResult(commandID).Outcome != api.CommandAborted }))
}

func TestBlockedRollbackDelaysNoOtherBatch(t *testing.T) {
	c := startCluster(t, 1)
	c.requireOutcome(api.CommandDone, buildAdvance("shop", fullWeight))
	c.forcedOutcomes["ridge/orders"] = ownership.OutcomeDeclined
	rollbackID := c.submitCommand(north, buildRollback("shop", 0))
	c.requireOutcome(api.CommandDone, buildAdvance("accounts", fullWeight))
	require.Empty(t, c.getProgress(north, rollbackID).Result.Outcome)
}

func TestHooksBeforeACutoverRunOnlyWhenItIsTheBatchsTurn(t *testing.T) {
	c := startCluster(t, 1).addHooksAndJob()
	c.inv.Hooks = []inventory.Hook{{Name: "drain", Stage: "before_100"}}
	c.submitCommand(north, buildAdvance("shop", fullWeight))
	c.submitCommand(north, buildAdvance("accounts", fullWeight))
	c.runUntil("both batches have moved", func() bool {
		_, isDrained := c.sites[north].state.Migration.Hooks["accounts"]
		require.True(t, !isDrained || c.getOwner("orders") == ridge)
		return c.getOwner("users") == ridge
	})
}
