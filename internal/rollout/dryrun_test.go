package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

func buildRollbackDryRun(batch string) api.Command {
	command := buildRollback(batch, 0)
	command.DryRun = true
	return command
}

func TestRollbackDryRunPreparesTheHandoffsAndChangesNothing(t *testing.T) {
	c := startCluster(t, 1)
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	handoffs := c.requireOutcome(api.CommandDone, buildRollbackDryRun("shop")).Handoffs
	require.Len(t, handoffs, 2)
	require.Equal(t, []any{north, ownership.OutcomeReady}, []any{handoffs[0].Destination, handoffs[0].Outcome})
	c.forcedOutcomes["ridge/orders"] = ownership.OutcomeDeclined
	require.Contains(t, c.requireOutcome(api.CommandDeclined, buildRollbackDryRun("shop")).Reason, "orders")
	_, err := c.trySubmit(ridge, buildRollbackDryRun("shop"))
	require.ErrorIs(t, err, ErrNotWriter)
	require.Empty(t, c.sites[ridge].state.LocalRollbacks)
	c.requireShop(api.BatchMoved, 100, ridge)
}

func TestRollbackDryRunPreemptsNothingAndYieldsToARollback(t *testing.T) {
	c := startCluster(t, 1)
	advanceID := c.submitCommand(north, buildAdvance("shop", 100))
	require.Contains(t, c.requireOutcome(api.CommandDeclined, buildRollbackDryRun("shop")).Reason, "is running")
	c.requireOutcome(api.CommandDone, buildRollbackDryRun("accounts"))
	require.Equal(t, api.CommandDone, c.waitForResult(advanceID).Outcome)
	dryRunID := c.submitCommand(north, buildRollbackDryRun("shop"))
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	require.Equal(t, api.CommandAborted, c.waitForResult(dryRunID).Outcome)
	c.requireShop(api.BatchPending, 0, north)
}

func TestRandomSchedulesWithRollbackDryRunsAreSafeAndConverge(t *testing.T) {
	for seed := range uint64(300) {
		runSchedule(t, seed, func(c *modelCluster) {
			if c.random.IntN(10) == 0 {
				_, _ = c.trySubmit(bothSites[c.random.IntN(2)], buildRollbackDryRun([]string{"shop", "accounts"}[c.random.IntN(2)]))
			}
		})
	}
}

func TestProjectionAppliesCommandsInOrderAndUsesMeasuredHolds(t *testing.T) {
	c := startCluster(t, 1)
	c.inv.Resources[0].Kind, c.inv.Resources[1].Kind, c.inv.Resources[2].Kind = domain.KindPostgres, domain.KindPostgres, domain.KindRedis
	site := c.sites[north]
	state := site.state
	state.Migration.RecentHolds = []MeasuredHold{{"orders", 30}, {"orders", 10}, {"removed", 900}, {"users", 800}, {"orders", 20}}
	records := SiteRecords{north: {}}
	for _, name := range resourceNames {
		records[north][name] = ownership.Record{Role: ownership.RoleOwner, Epoch: 2}
	}
	commands := []api.Command{{Kind: api.CommandHandoff, Resource: "orders", Site: ridge}, buildAdvance("shop", 100), buildRollback("shop", 5)}
	projections, err := site.machine.ProjectCommands(state, commands, Observation{Records: records})
	require.NoError(t, err)

	require.Equal(t, []api.StallPrediction{
		{Resource: "orders", Destination: ridge, Median: 20, Worst: 30, SampleCount: 3, Basis: "orders"},
	}, projections[0].Stalls)
	require.Len(t, projections[1].Stalls, 1, "orders has moved already")
	require.Equal(t, api.StallPrediction{Resource: "carts", Destination: ridge, Median: 20, Worst: 30, SampleCount: 3, Basis: "postgres"}, projections[1].Stalls[0])
	require.Len(t, projections[2].Stalls, 2)
	separateBatchCounts := map[string]int{}
	for _, placement := range projections[1].Placements {
		separateBatchCounts[placement.Name] = len(placement.Plan.Batches) - len(state.Migration.Plan.Batches)
	}
	require.Equal(t, map[string]int{"before": 1, "shop@5": 1, "shop@20": 1, "shop@100": 0}, separateBatchCounts)
	require.Equal(t, buildPlan().Batches, state.Migration.Plan.Batches)

	_, err = site.machine.ProjectCommands(state, []api.Command{buildAdvance("unknown", 5)}, Observation{Records: records})
	require.ErrorContains(t, err, `"unknown"`)
}
