package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

// exhaustRollback returns a cluster whose rollback of "shop" has just used up the stall limit of "orders".
func exhaustRollback(t *testing.T) *modelCluster {
	c := startClusterAt(t, 100)
	c.forcedOutcomes["ridge/orders"] = ownership.OutcomeAborted
	c.requireOutcome(api.CommandIncomplete, buildRollback("shop", 0))
	return c
}

func (c *modelCluster) requireNoHandoffFor(duration time.Duration) {
	c.t.Helper()
	for range duration / tickInterval {
		c.runTick()
		require.Empty(c.t, c.handoffs)
	}
}

func TestExhaustedRollbackIsRepeatedAtGrowingIntervals(t *testing.T) {
	c := exhaustRollback(t)
	for _, delay := range []time.Duration{time.Minute, 2 * time.Minute} {
		c.requireNoHandoffFor(delay - time.Second)
		c.runUntil("the rollback is repeated", func() bool { return len(c.handoffs) > 0 })
		c.waitUntilIdle()
	}
	clear(c.forcedOutcomes)
	c.crashLeader(north)
	c.runFor(5 * time.Minute)
	c.requireShop(api.BatchPending, 0, north)
	require.Equal(t, Batch{}, c.sites[north].state.Migration.Batches["shop"])
}

func TestOperatorStopsTheRepeatsOfARollback(t *testing.T) {
	for _, commands := range [][]api.Command{
		{{Kind: api.CommandPause}},
		{{Kind: api.CommandPause}, {Kind: api.CommandAbort}},
		{buildUnanalyzedAdvance(100)},
		{{Kind: api.CommandHandoff, Resource: "carts", Site: ridge}},
		{{Kind: api.CommandHandoff, Resource: "orders", Site: ridge}},
	} {
		t.Run(describeCommand(commands[len(commands)-1]), func(t *testing.T) {
			c := exhaustRollback(t)
			for _, command := range commands {
				c.requireOutcome(api.CommandDone, command)
			}
			c.requireNoHandoffFor(5 * time.Minute)
		})
	}
}

func TestRepeatOfAnExhaustedUndoTerminatesNoTransaction(t *testing.T) {
	c := startClusterAt(t, 20)
	c.forcedOutcomes["north/carts"], c.forcedOutcomes["ridge/orders"] = ownership.OutcomeDeclined, ownership.OutcomeAborted
	c.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 100))
	clear(c.forcedOutcomes)
	c.runUntil("the undo is repeated", func() bool { return len(c.handoffs) > 0 })
	require.False(t, c.handoffs[0].order.Handoff.TerminateStragglers)
	c.waitUntilIdle()
	c.requireShop(api.BatchShifting, 20, north)
}

func TestABatchIsNotReversibleUntilAnAttemptToReturnSucceeds(t *testing.T) {
	for _, outcome := range []ownership.Outcome{ownership.OutcomeAborted, ownership.OutcomeDeclined} {
		c := startClusterAt(t, 100)
		c.forcedOutcomes["ridge/orders"] = outcome
		c.submitCommand(north, buildRollback("shop", 0))
		c.runFor(rejoinPeriod)
		for range 90 {
			c.runFor(time.Second)
			status := c.getBatchStatus(north, 0)
			require.False(t, status.IsReversible)
			require.Contains(t, status.IrreversibleReasons[0], "the last attempt to return has failed")
		}
		clear(c.forcedOutcomes)
		c.runFor(2 * time.Minute)
		c.requireShop(api.BatchPending, 0, north)
		require.True(t, c.getBatchStatus(north, 0).IsReversible)
	}
}
