package rollout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func (c *modelCluster) freezeToday() {
	today := inventory.Date(c.now.Truncate(24 * time.Hour).Unix())
	c.inv.Planning.Calendar.Freezes = []inventory.Freeze{{From: today, Through: today}}
}

func TestFreezeDeclinesEveryStepForwardAndDelaysNoReturn(t *testing.T) {
	c := startCluster(t, 1)
	c.requireOutcome(api.CommandDone, buildAdvance("shop", fullWeight))
	c.requireOutcome(api.CommandDone, buildAdvance("accounts", fullWeight))
	c.freezeToday()
	requireFrozen := func(command api.Command) {
		result := c.requireOutcome(api.CommandDeclined, command)
		require.Equal(t, "no step starts while a freeze lasts from 2001-09-09 through 2001-09-09", result.Reason)
		require.Contains(t, result.NextAction, "from Monday 2001-09-10 00:00 UTC on")
	}
	requireFrozen(api.Command{Kind: api.CommandRehearse, Duration: time.Minute})
	requireFrozen(api.Command{Kind: api.CommandFinalize})
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandHandoff, Resource: "orders", Site: north})
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	requireFrozen(api.Command{Kind: api.CommandHandoff, Resource: "orders", Site: ridge})
	requireFrozen(buildAdvance("shop", 5))
	dryRun := buildAdvance("shop", fullWeight)
	dryRun.DryRun = true
	require.Equal(t, "no step starts while a freeze lasts from 2001-09-09 through 2001-09-09; the dry run found no other blocker",
		c.requireOutcome(api.CommandDeclined, dryRun).Reason)
	c.requireShop(api.BatchPending, 0, north)
}

var restrictionsByReason = map[string]func(c *modelCluster){
	"a freeze lasts": (*modelCluster).freezeToday,
	pausedReason:     func(c *modelCluster) { c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandPause}) },
}

func TestADryRunIsDeclinedByARestrictionAfterItsOtherChecks(t *testing.T) {
	for reason, applyRestriction := range restrictionsByReason {
		c := startCluster(t, 1)
		requireDryRun := func(expected api.CommandOutcome, command api.Command) string {
			command.DryRun = true
			return c.requireOutcome(expected, command).Reason
		}
		applyRestriction(c)
		for _, command := range []api.Command{buildAdvance("shop", 5), buildAdvance("shop", 100), {Kind: api.CommandHandoff, Resource: "orders", Site: ridge}} {
			require.Contains(t, requireDryRun(api.CommandDeclined, command), reason)
		}
		if reason != pausedReason {
			requireDryRun(api.CommandDone, api.Command{Kind: api.CommandAdvance, Batch: "shop", OverridesFreeze: true, Attribution: api.Attribution{Reason: "INC-7"}})
		}
		c.instanceCounts[ridge] = 0
		require.Contains(t, requireDryRun(api.CommandDeclined, buildAdvance("shop", 5)), "0 healthy instances")

		c = startCluster(t, 1).moveAllBatches()
		applyRestriction(c)
		require.Contains(t, requireDryRun(api.CommandDeclined, finalizeShopCommand), reason)
		require.Contains(t, requireDryRun(api.CommandDeclined, finalizeCommand), reason)
		requireDryRun(api.CommandDone, buildRollback("shop", 0))
	}
}

func TestARestrictionEndsTheWaitOfACutoverForATransaction(t *testing.T) {
	for reason, applyRestriction := range restrictionsByReason {
		for _, command := range []api.Command{buildAdvance("shop", fullWeight), {Kind: api.CommandHandoff, Resource: "orders", Site: ridge}} {
			c, expectedOutcome := startClusterAt(t, 5), api.CommandDeclined
			expectedWeight := domain.Weight(5)
			if command.Kind == api.CommandAdvance {
				expectedOutcome, expectedWeight = api.CommandAborted, 20
			}
			c.hasLongTransaction, command.TransactionTimeout = true, new(time.Hour)
			commandID := c.submitCommand(north, command)
			c.runFor(time.Minute)
			applyRestriction(c)
			c.runFor(10 * time.Second)
			c.hasLongTransaction = false
			result := c.waitForResult(commandID)
			require.Equal(t, expectedOutcome, result.Outcome, result.Reason)
			require.Contains(t, result.Reason, reason)
			c.requireShop(api.BatchShifting, expectedWeight, north)
		}
	}
}

func TestAPauseEndsTheWaitOfACutoverWhoseBatchHasAResourceAtTheTargetAlready(t *testing.T) {
	c := startClusterAt(t, 5)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandHandoff, Resource: "carts", Site: ridge})
	command := buildAdvance("shop", fullWeight)
	c.hasLongTransaction, command.TransactionTimeout = true, new(time.Hour)
	commandID := c.submitCommand(north, command)
	c.runFor(time.Minute)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandPause})
	c.runFor(10 * time.Second)
	c.hasLongTransaction = false
	require.Equal(t, api.CommandAborted, c.waitForResult(commandID).Outcome)
	require.Equal(t, []domain.Site{north, ridge}, []domain.Site{c.getOwner("orders"), c.getOwner("carts")})
}

func TestAdvanceStopsWhenItsWindowClosesAndAFailedAnalysisStillRollsBack(t *testing.T) {
	for _, expected := range []api.CommandOutcome{api.CommandIncomplete, api.CommandAborted} {
		c := startCluster(t, 1)
		commandID := c.submitCommand(north, buildAdvance("shop", fullWeight))
		c.runUntil("the batch is at 20", func() bool { return c.sites[north].state.GetWeights()["shop"] == 20 })
		c.inv.Planning.Calendar.Windows = []inventory.ChangeWindow{{From: 0, Until: 60}}
		if expected == api.CommandAborted {
			c.trafficPerTick.Target.ErrorCount = 5
		}
		result := c.waitForResult(commandID)
		require.Equal(t, expected, result.Outcome, result.Reason)
		if expected == api.CommandAborted {
			c.requireShop(api.BatchPending, 0, north)
		} else {
			require.Equal(t, "no step starts while no change window is open", result.Reason)
			c.requireShop(api.BatchShifting, 20, north)
		}
	}
}

func TestOverrideNeedsAReasonAndIsLogged(t *testing.T) {
	c := startCluster(t, 1)
	c.freezeToday()
	command := buildAdvance("shop", fullWeight)
	command.OverridesFreeze = true
	_, err := c.trySubmit(north, command)
	require.EqualError(t, err, "--override-freeze needs --reason")
	command.Reason = "INC-7"
	c.requireOutcome(api.CommandDone, command)
	overrides := slices.DeleteFunc(slices.Clone(c.sites[north].state.Migration.AuditLog), func(event api.Event) bool {
		return event.Message != "--override-freeze applies, because a freeze lasts from 2001-09-09 through 2001-09-09"
	})
	require.Len(t, overrides, 1)
	c.requireShop(api.BatchMoved, fullWeight, ridge)
}
