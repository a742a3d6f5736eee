package rollout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

var finalizeShopCommand = api.Command{Kind: api.CommandFinalizeBatch, Batch: "shop"}

const finalizedShopReason = "batch shop is finalized, and nothing of it returns to site north"

// checkFinalizedBatches requires that no site has finalized a batch or a record that the source site still serves.
func (c *modelCluster) checkFinalizedBatches() {
	for _, site := range c.sites {
		if !slices.Contains(site.state.Migration.FinalizedBatches, "shop") || c.hasMissedTakeover(site.state.Migration) {
			continue
		}
		require.Equal(c.t, fullWeight, site.state.GetWeights()["shop"])
		require.False(c.t, c.effects.leaseEnds[north].After(c.now), "the job of a finalized batch runs at the source site")
		for _, resource := range c.listShopResources() {
			require.Equal(c.t, ridge, c.getOwner(resource), resource)
		}
	}
}

func (c *modelCluster) listShopResources() []string {
	return Machine{Inventory: c.inv}.beginChange(SiteState{Migration: State{Plan: buildPlan()}}, Observation{}).listBatchResources("shop")
}

func TestAFinalizedBatchStaysAndTheOthersRemainReversible(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandFinalizeBatch, Batch: "shop", DryRun: true})
	c.requireShop(api.BatchMoved, 100, ridge)
	require.False(t, c.getRecord(ridge, "orders").IsFinal())
	c.requireOutcome(api.CommandDone, finalizeShopCommand)
	require.Equal(t, "batch shop is already finalized", c.requireOutcome(api.CommandDone, finalizeShopCommand).Reason)
	c.requireShop(api.BatchFinalized, 100, ridge)
	require.Equal(t, []bool{true, false, false}, []bool{c.getRecord(ridge, "orders").FinalizedAlone, c.getRecord(ridge, "orders").Finalized, c.getRecord(ridge, "users").IsFinal()})
	require.Equal(t, []string{"shop"}, c.sites[ridge].state.BuildPinningPolicy().FinalizedBatches)

	for _, command := range []api.Command{buildRollback("shop", 0), {Kind: api.CommandHandoff, Resource: "orders", Site: north}} {
		require.Equal(t, finalizedShopReason, c.requireOutcome(api.CommandDeclined, command).Reason)
	}
	_, err := c.trySubmit(ridge, buildRollback("shop", 0))
	require.ErrorContains(t, err, finalizedShopReason)
	plan := buildPlan()
	plan.Batches = plan.Batches[1:]
	require.Contains(t, c.requireOutcome(api.CommandDeclined, api.Command{Kind: api.CommandApply, Plan: plan}).Reason, "which is finalized")

	c.requireOutcome(api.CommandDone, buildRollback("accounts", 0))
	require.Equal(t, north, c.getOwner("users"))
	c.moveAllBatches().requireOutcome(api.CommandDone, finalizeCommand)
	require.True(t, c.getRecord(ridge, "orders").Finalized)
}

func TestABatchIsFinalizedOnlyAfterItHasMovedAndCanStandAlone(t *testing.T) {
	c := startClusterAt(t, 20)
	require.Contains(t, c.requireOutcome(api.CommandDeclined, finalizeShopCommand).Reason, "batch shop is at weight 20, expected 100")
	traffic := c.trafficPerTick
	c.trafficPerTick = api.BatchTraffic{}
	c.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 100))
	require.Contains(t, c.requireOutcome(api.CommandDeclined, finalizeShopCommand).Reason, "has not passed the analysis")
	c.trafficPerTick = traffic
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.editObservation = editReplicas(func(replica *api.ReplicaStatus) { replica.Healthy = replica.Agent != "ridge-1" })
	require.Contains(t, c.requireOutcome(api.CommandDeclined, finalizeShopCommand).Reason, "orders has 1 healthy replicas of 2 at site ridge")
	c.editObservation, c.isCut = nil, true
	require.Contains(t, c.requireOutcome(api.CommandDeclined, finalizeShopCommand).Reason, "cannot reach")
	c.isCut = false
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
}

func TestTheUnmanagedMembersOfABatchAreConfirmedOnce(t *testing.T) {
	c, plan := startCluster(t, 1), buildPlan()
	plan.Batches[0].Members, plan.Batches[1].Members = append(plan.Batches[0].Members, "fax"), append(plan.Batches[1].Members, "telex")
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	c.moveAllBatches()
	const prefix = "members that siteshift does not manage, and has not moved: "
	require.Equal(t, prefix+"fax", c.requireOutcome(api.CommandDeclined, finalizeShopCommand).Reason)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandFinalizeBatch, Batch: "shop", MovedMembers: []string{"fax"}})
	require.Equal(t, prefix+"telex", c.requireOutcome(api.CommandDeclined, finalizeCommand).Reason)

	next := *c.inv
	next.Resources = append(slices.Clone(next.Resources), next.Resources[0])
	next.Resources[len(next.Resources)-1].Name, next.Resources[len(next.Resources)-1].GraphNodes = "fax", nil
	require.Contains(t, Machine{Inventory: c.inv}.CheckInventoryChange(c.sites[north].state, &next)[0], `resource "fax" would join batch "shop"`)
}

func TestAStateFromBeforeTheFinalizationLearnsItFromTheRecords(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	earlier := c.sites[north].state
	c.requireOutcome(api.CommandDone, finalizeShopCommand)
	machine := Machine{Inventory: c.inv, Site: north}
	observation := Observation{Records: SiteRecords{ridge: {}}}
	for _, resource := range resourceNames {
		observation.Records[ridge][resource] = c.getRecord(ridge, resource)
	}
	rollback := buildRollback("shop", 0)
	rollback.ID = "late"
	declined, err := machine.Submit(earlier, rollback, observation)
	require.NoError(t, err)
	require.Equal(t, finalizedShopReason, declined.Migration.findOperation("late").Result.Reason)

	earlier.Migration = earlier.Migration.clone()
	earlier.Migration.Batches["shop"], earlier.Migration.Batches["accounts"] = Batch{Weight: 20}, Batch{}
	recovered, _ := machine.Step(earlier, observation)
	require.Equal(t, map[string]domain.Weight{"shop": 100, "accounts": 0}, recovered.GetWeights())
	require.Equal(t, []string{"shop"}, recovered.Migration.FinalizedBatches)
	require.False(t, recovered.Migration.IsFinalized)

	earlier.Migration.IsUnconfirmed = true
	waiting, _ := machine.Step(earlier, observation)
	require.Empty(t, waiting.Migration.FinalizedBatches)
	_, err = machine.Submit(waiting, api.Command{ID: "confirm", Kind: api.CommandConfirm, Weights: map[string]domain.Weight{"shop": 20, "accounts": 0}}, observation)
	require.ErrorContains(t, err, "batch shop is finalized, so its weight is 100, not 20")
}

func TestRandomBatchFinalizationsAreSafeAndConverge(t *testing.T) {
	finalizedCount := uint64(0)
	for seed := range *scheduleCount / 10 {
		c := startCluster(t, seed).addHooksAndJob().moveAllBatches()
		c.faultRate = []float64{0, 0.03, 0.15}[seed%3]
		for range faultTickCount / 2 {
			switch site, draw := bothSites[c.random.IntN(2)], c.random.IntN(100); {
			case draw < 8:
				_, _ = c.trySubmit(c.getHomeSite(), finalizeShopCommand)
			case draw < 11:
				_, _ = c.trySubmit(site, buildRollback([]string{"shop", "accounts"}[c.random.IntN(2)], 20))
			case draw < 12:
				_, _ = c.trySubmit(site, api.Command{Kind: api.CommandHandoff, Resource: "orders", Site: north})
			case draw < 13:
				_, _ = c.trySubmit(c.getHomeSite(), api.Command{Kind: api.CommandMoveControl, Site: site})
			case draw < 16:
				c.crashLeader(site)
			case draw < 18, draw < 26 && c.isCut:
				c.isCut = !c.isCut
			}
			c.runTick()
		}
		c.isCut, c.faultRate = false, 0
		c.waitUntilIdle()
		isFinalized := c.sites[north].state.Migration.hasFinalizedBatch("shop")
		require.Equal(t, isFinalized, c.getRecord(ridge, "orders").FinalizedAlone, "seed %d", seed)
		if isFinalized {
			finalizedCount++
		}
		c.moveAllBatches().runFor(10 * time.Second)
		c.requireOutcome(api.CommandDone, finalizeShopCommand)
		c.requireOutcome(api.CommandDone, buildRollback("accounts", 0))
	}
	require.Greater(t, finalizedCount, *scheduleCount/100)
	require.Less(t, finalizedCount, *scheduleCount/10)
}

func TestTheDryRunOfABatchFinalizeIsDeclinedAfterAFailedAnalysis(t *testing.T) {
	// Without an instance at the source site, the failed analysis leaves the batch at weight 100.
	for sourceInstanceCount, expected := range []api.CommandOutcome{api.CommandIncomplete, api.CommandAborted} {
		c := startClusterAt(t, 20)
		c.instanceCounts[north], c.trafficPerTick.Target.ErrorCount = sourceInstanceCount, 3
		c.requireOutcome(expected, buildAdvance("shop", 100))
		c.trafficPerTick.Target.ErrorCount = 0
		dryRun := finalizeShopCommand
		dryRun.DryRun = true
		require.Equal(t, c.requireOutcome(api.CommandDeclined, dryRun).Reason, c.requireOutcome(api.CommandDeclined, finalizeShopCommand).Reason)
	}
}
