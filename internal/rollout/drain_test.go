package rollout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

func TestACutoverWhoseBacklogDivergesIsUndoneAndARollbackIsNot(t *testing.T) {
	c := startClusterAt(t, 20)
	var returns []ownership.HandoffOrder
	isTargetSlow := true
	c.editResult = func(order Order, result *ownership.HandoffResult) {
		if order.ID.Resource == "orders" && order.Handoff.IsReturn {
			returns = append(returns, order.Handoff)
		} else if order.ID.Resource == "orders" {
			result.Stall, result.IsDiverging = 3*time.Second, order.Handoff.AwaitsDrain && isTargetSlow
		}
	}
	result := c.requireOutcome(api.CommandAborted, buildAdvance("shop", 100))
	require.Contains(t, result.Reason, "orders: its primary at site ridge answered too slowly")
	c.requireShop(api.BatchShifting, 20, north)
	require.Len(t, returns, 1)
	require.True(t, returns[0].IsUrgent)
	require.Equal(t, ownership.StallLimit/2, returns[0].StallBudget)

	isTargetSlow = false
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	require.False(t, returns[1].IsUrgent || returns[1].AwaitsDrain)
}

// With the bound on the detection in package demand, this bounds the clients' wait until the undo holds their writes.
func TestTheUndoOfADivergingBacklogIsOrderedAtOnceAndWaitsForNothing(t *testing.T) {
	c := startClusterAt(t, 20)
	var divergedAt time.Time
	c.editResult = func(order Order, result *ownership.HandoffResult) {
		if order.ID.Resource == "orders" && !order.Handoff.IsReturn {
			result.IsDiverging, divergedAt = true, c.now
		}
	}
	c.submitCommand(north, buildAdvance("shop", 100))
	isUndo := func(handoff *modelHandoff) bool {
		return handoff.order.ID.Resource == "orders" && handoff.order.Handoff.IsReturn
	}
	c.runUntil("the undo is ordered", func() bool { return slices.ContainsFunc(c.handoffs, isUndo) })
	undo := c.handoffs[slices.IndexFunc(c.handoffs, isUndo)].order.Handoff
	// The result, the new generation at each site and the order take one step of the model each.
	require.LessOrEqual(t, c.now.Sub(divergedAt), 4*tickInterval)
	require.False(t, undo.AwaitsTransactions || undo.AwaitsBatch())
	require.LessOrEqual(t, undo.Rendezvous.Timeout, ownership.ReturnPreparationTimeout)
}

func TestTheResultOfAMoveIsAwaitedLongerOnlyAfterABacklogWasSeen(t *testing.T) {
	replica := api.ReplicaStatus{Site: ridge, Load: &api.ResourceLoad{}}
	c := Machine{Inventory: buildInventory()}.beginChange(SiteState{}, Observation{Health: Health{Replicas: map[string][]api.ReplicaStatus{"orders": {replica}}}})
	transfer := Transfer{Resource: "orders", Destination: ridge, Pending: Order{Handoff: ownership.HandoffOrder{AwaitsDrain: true}}}
	require.Equal(t, resultTimeout, c.getResultTimeout(&transfer))
	for _, replica.Load.HasBacklog = range []bool{true, false} {
		require.Greater(t, c.getResultTimeout(&transfer), ownership.DrainTimeout)
	}
}
