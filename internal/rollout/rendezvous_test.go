package rollout

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// startLargeCluster returns a cluster whose first batch has 133 resources, at weight 20.
func startLargeCluster(t *testing.T, seed uint64) *modelCluster {
	addedNames := make([]string, 131)
	for index := range addedNames {
		addedNames[index] = fmt.Sprint("database-", index)
	}
	c := startClusterWithShopResources(t, seed, addedNames)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAdvance, Batch: "shop", Weight: new(domain.Weight(20)), SkipAnalysis: true})
	return c
}

func buildCutover() api.Command {
	return api.Command{Kind: api.CommandAdvance, Batch: "shop", Weight: new(fullWeight), SkipAnalysis: true}
}

// The preparation is log-normal, with a median of 0.4 s and a 90th percentile of 2.5 s. 2% of the attempts end in a decline after 10 s.
func TestALargeBatchOnUnevenHostsMovesAndHoldsEachResourceOnce(t *testing.T) {
	for seed := range uint64(10) {
		c := startLargeCluster(t, seed)
		var preparedAt time.Time
		c.drawPreparation = func(Order) (time.Duration, bool) {
			require.Empty(t, c.history.holds, "a write was held before every resource was ready")
			duration, isDeclined := time.Duration(400*math.Exp(1.4*c.random.NormFloat64()))*time.Millisecond, c.random.Float64() < 0.02
			if isDeclined {
				duration = 10 * time.Second
			}
			if endsAt := c.now.Add(duration); endsAt.After(preparedAt) {
				preparedAt = endsAt
			}
			return duration, isDeclined
		}
		commandID := c.submitCommand(north, buildCutover())
		c.runUntil("a write is held", func() bool { return len(c.history.holds) > 0 })
		require.False(t, c.now.Before(preparedAt), "seed %d: a write was held during a preparation", seed)
		require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome, "seed %d", seed)
		require.Len(t, c.history.holds, 133)
		for key, hold := range c.history.holds {
			require.Equal(t, tickInterval, hold, "seed %d: %v", seed, key)
		}
	}
}

func TestAResourceThatNeverBecomesReadyDeclinesItsBatchWithoutAHold(t *testing.T) {
	for _, duration := range []time.Duration{0, 10 * time.Second, time.Minute / 2} {
		c, attemptCounts := startLargeCluster(t, 1), map[string]int{}
		c.drawPreparation = func(order Order) (time.Duration, bool) {
			if attemptCounts[order.ID.Resource]++; order.ID.Resource == "orders" {
				return duration, true
			}
			return 0, false
		}
		require.Contains(t, c.requireOutcome(api.CommandDeclined, buildCutover()).Reason, "orders: handoff declined")
		require.Empty(t, c.history.holds)
		require.Greater(t, attemptCounts["orders"], 1)
		require.Equal(t, 1, attemptCounts["carts"])
	}
}

func TestAFailureAfterTheRendezvousIsRetriedAloneHoweverLongThatHasTaken(t *testing.T) {
	for _, outcome := range []ownership.Outcome{ownership.OutcomeDeclined, ownership.OutcomeAborted} {
		c := startClusterAt(t, 20)
		c.drawPreparation = func(order Order) (time.Duration, bool) {
			if order.ID.Resource == "carts" {
				require.Equal(t, 1, order.ID.Attempt)
				return 2 * forwardRendezvousTimeout, false
			}
			return 0, order.ID.Attempt == 1
		}
		c.forcedOutcomes["north/orders"] = ownership.OutcomeDeclined
		c.editResult = func(order Order, result *ownership.HandoffResult) {
			switch {
			case order.ID.Resource != "orders" || order.ID.Attempt == 1 || result.Outcome == ownership.OutcomeMoved:
			case outcome == ownership.OutcomeAborted && order.ID.Attempt <= 3:
				result.Outcome, result.HoldDuration = outcome, time.Second
			case outcome == ownership.OutcomeAborted || order.ID.Attempt == 7:
				clear(c.forcedOutcomes)
			}
		}
		c.requireOutcome(api.CommandDone, buildCutover())
		c.requireShop(api.BatchMoved, 100, ridge)
	}
}

func TestAnAbortedResourceOfABatchGetsAllOfTheStallLimitThatItsUndoDoesNotNeed(t *testing.T) {
	c := startClusterAt(t, 20)
	c.forcedOutcomes["north/orders"] = ownership.OutcomeDeclined
	var budgets []time.Duration
	c.editResult = func(order Order, result *ownership.HandoffResult) {
		if order.ID.Resource == "orders" {
			result.Outcome, result.HoldDuration = ownership.OutcomeAborted, 1500*time.Millisecond
			budgets = append(budgets, order.Handoff.StallBudget)
		}
	}
	c.requireOutcome(api.CommandAborted, buildCutover())
	require.Equal(t, []time.Duration{2500 * time.Millisecond, 2250 * time.Millisecond}, budgets)
	c.requireShop(api.BatchShifting, 20, north)
}

func TestAnOrderThatIsStillProbingADeadPrimaryIsNotChargedAsAHold(t *testing.T) {
	c := startClusterAt(t, 20)
	c.drawPreparation = func(Order) (time.Duration, bool) { return time.Second, false }
	commandID := c.submitCommand(north, buildCutover())
	takeOrder := func(attempt int) (taken *modelHandoff) {
		c.runUntil("orders has been ordered", func() bool {
			index := slices.IndexFunc(c.handoffs, func(h *modelHandoff) bool { return h.order.ID.Resource == "orders" && h.order.ID.Attempt == attempt })
			if index >= 0 {
				taken = c.handoffs[index]
				c.handoffs = slices.Delete(c.handoffs, index, index+1)
			}
			return index >= 0
		})
		return taken
	}
	c.endHandoff(takeOrder(1), "")
	probing := takeOrder(2)
	c.startElection(north, "orders")
	c.applyTransition(north, "orders", ownership.Transition{Kind: ownership.Appoint, Basis: c.getRecord(north, "orders"), Agent: "north-1"})
	c.runFor(ProbeTimeout - 2*tickInterval)
	c.sites[north].calls[probing.order.ID] = &CallResult{Error: "connection refused", IsUndelivered: true}
	require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
}

func TestTheFailoverOfASilentAgentIsChargedAsTheNextPrimaryHasMeasuredIt(t *testing.T) {
	const outage = 3400 * time.Millisecond
	c := startClusterAt(t, 20)
	c.drawPreparation = func(order Order) (time.Duration, bool) { return time.Second, order.ID.Attempt > 1 }
	var retries []ownership.HandoffOrder
	c.editResult = func(order Order, result *ownership.HandoffResult) {
		if order.ID.Resource == "orders" && order.ID.Attempt > 1 {
			retries, result.UnchargedDuration = append(retries, order.Handoff), outage-order.Handoff.Lost.Charge
		}
	}
	commandID := c.submitCommand(north, buildCutover())
	c.runUntilHandoffStep(stepArm)
	c.handoffs = slices.DeleteFunc(c.handoffs, func(h *modelHandoff) bool { return h.order.ID.Resource == "orders" })
	c.runFor(outage)
	c.startElection(north, "orders")
	c.applyTransition(north, "orders", ownership.Transition{Kind: ownership.Appoint, Basis: c.getRecord(north, "orders"), Agent: "north-1"})
	require.Equal(t, api.CommandAborted, c.waitForResult(commandID).Outcome)
	c.requireShop(api.BatchShifting, 20, north)
	require.Len(t, retries, 1)
	require.GreaterOrEqual(t, retries[0].Lost.Age, outage)
	require.LessOrEqual(t, retries[0].Lost.Charge+retries[0].TotalBudget+minStallBudget, ownership.StallLimit)
}
