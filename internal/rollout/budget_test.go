package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

func TestACutoverIsChargedItsClientsWaitUpToItsBudgetAndAReturnOnlyItsHold(t *testing.T) {
	result := ownership.HandoffResult{Outcome: ownership.OutcomeAborted, HoldDuration: 200 * time.Millisecond, Stall: 6 * time.Second}
	for isReturn, expected := range map[bool]time.Duration{false: 2 * time.Second, true: result.HoldDuration} {
		var account HoldAccount
		account.addResult(Order{Handoff: ownership.HandoffOrder{StallBudget: 2 * time.Second, IsReturn: isReturn}}, result, time.Time{})
		require.Equal(t, expected, account.Reported)
	}
}

func TestACutoverIsNotRetriedAfterAFailoverThatHasUsedItsBudget(t *testing.T) {
	c := startClusterAt(t, 20)
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntilHandoffStep(stepHold)
	c.electionsBlockedUntil = c.now.Add(ownership.RestartTimeout)
	c.startElection(north, "orders")
	result := c.waitForResult(commandID)
	require.Equal(t, api.CommandAborted, result.Outcome)
	require.Contains(t, result.Reason, "orders: a failover of up to")
	c.requireShop(api.BatchShifting, 20, north)
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
}

func TestReturnAfterAnAbortedAttemptGetsAFullBudgetWhileTheStallLimitAllows(t *testing.T) {
	c := Machine{Inventory: buildInventory()}.beginChange(SiteState{}, Observation{})
	for held, expected := range map[time.Duration]time.Duration{time.Second: ownership.StallLimit / 2, 3 * time.Second: 2 * time.Second} {
		transfer := Transfer{Destination: north, AbortCount: 1, Holds: HoldAccount{Reported: held}}
		require.Equal(t, expected, c.computeStallBudget(&Operation{Phase: PhaseReturn}, &transfer))
	}
}

func TestARollbackIsChargedAFailoverOfItsOrigin(t *testing.T) {
	const failoverDuration = 3 * time.Second
	c := startClusterAt(t, 100)
	commandID := c.submitCommand(north, buildRollback("shop", 0))
	c.runUntilHandoffStep(stepHold)
	c.electionsBlockedUntil = c.now.Add(failoverDuration)
	c.startElection(ridge, "orders")
	var retry Order
	c.runUntil("orders has another order", func() bool {
		for _, handoff := range c.handoffs {
			if handoff.order.ID.Resource == "orders" && handoff.order.ID.Attempt > 1 {
				retry = handoff.order
			}
		}
		return retry.Agent != ""
	})
	require.LessOrEqual(t, failoverDuration+retry.Handoff.TotalBudget, ownership.StallLimit)
	require.LessOrEqual(t, retry.Handoff.StallBudget, retry.Handoff.TotalBudget)
	require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
	c.requireShop(api.BatchPending, 0, north)
}

func TestNoAttemptFollowsALongRefusedReleaseWhoseResultWasLost(t *testing.T) {
	c := startClusterAt(t, 20)
	record := c.getRecord(north, "orders")
	record.Incarnation = 1
	c.sites[north].records[north]["orders"] = record
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntil("orders is released", func() bool { return c.getRecord(north, "orders").Role == ownership.RoleReleased })
	for _, handoff := range c.handoffs {
		if handoff.order.ID.Resource == "orders" {
			handoff.deliverAt = c.now.Add(ownership.StallLimit)
			require.True(t, c.applyTransition(ridge, "orders", ownership.Transition{Kind: ownership.RefuseRelease, Epoch: handoff.release.Epoch}))
		}
	}
	c.runFor(ownership.StallLimit - time.Second)
	c.crashLeader(north)
	require.Equal(t, api.CommandAborted, c.waitForResult(commandID).Outcome)
	c.requireShop(api.BatchShifting, 20, north)
}

func TestACutoverWaitsForTheResultOfARefusedReleaseAndRepeatsIt(t *testing.T) {
	c := startClusterAt(t, 20)
	record := c.getRecord(north, "orders")
	record.Incarnation = 1
	c.sites[north].records[north]["orders"] = record
	c.drawPreparation = func(Order) (time.Duration, bool) { return ownership.StallLimit, false }
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntil("orders is released", func() bool { return c.getRecord(north, "orders").Role == ownership.RoleReleased })
	for _, handoff := range c.handoffs {
		if handoff.order.ID.Resource == "orders" {
			handoff.deliverAt = c.now.Add(time.Second)
			require.True(t, c.applyTransition(ridge, "orders", ownership.Transition{Kind: ownership.RefuseRelease, Epoch: handoff.release.Epoch}))
			require.True(t, c.applyTransition(north, "orders", ownership.Transition{Kind: ownership.ApplyReleaseDecision, Decision: ownership.ReleaseDecision{Epoch: handoff.release.Epoch}}))
			require.NotEqual(t, "north-1", record.Primary)
			require.True(t, c.applyTransition(north, "orders", ownership.Transition{Kind: ownership.Appoint, Basis: c.getRecord(north, "orders"), Agent: "north-1"}))
		}
	}
	result := c.waitForResult(commandID)
	require.Equal(t, api.CommandDone, result.Outcome, result.Reason)
}

func TestAFailoverBeyondTheLimitPreventsNoReturn(t *testing.T) {
	c := Machine{Inventory: buildInventory()}.beginChange(SiteState{}, Observation{})
	transfer := Transfer{Destination: north, Holds: HoldAccount{Outage: time.Minute}}
	require.Equal(t, minStallBudget, c.computeStallBudget(&Operation{Phase: PhaseReturn}, &transfer))
}

func TestDeferralsHoldsAndTheUndoShareTheStallLimit(t *testing.T) {
	c := startClusterAt(t, 20)
	c.forcedOutcomes = map[string]ownership.Outcome{}
	for _, resource := range resourceNames {
		if resource != "orders" {
			c.forcedOutcomes["north/"+resource] = ownership.OutcomeDeclined
		}
	}
	var total time.Duration
	c.editResult = func(order Order, result *ownership.HandoffResult) {
		if order.ID.Resource == "orders" {
			result.DeferralDuration = min(ownership.MaxDeferral, order.Handoff.TotalBudget-minStallBudget)
			result.HoldDuration = min(order.Handoff.StallBudget, order.Handoff.TotalBudget-result.DeferralDuration)
			total += result.DeferralDuration + result.HoldDuration
		}
	}
	c.requireOutcome(api.CommandAborted, buildAdvance("shop", 100))
	c.requireShop(api.BatchShifting, 20, north)
	require.Greater(t, total, ownership.MaxDeferral+minStallBudget)
	require.LessOrEqual(t, total, ownership.StallLimit)
}
