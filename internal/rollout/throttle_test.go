package rollout

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAThrottledRollbackIsNotBlockedByTheOrderThatItHasFenced(t *testing.T) {
	c := startClusterAt(t, 100)
	c.forcedOutcomes["ridge/orders"] = ownership.OutcomeAborted
	c.submitCommand(north, buildRollback("shop", 0))
	c.runUntil("an order is under way", func() bool { return len(c.handoffs) > 0 })
	command := buildRollback("shop", 0)
	command.ThrottlesWrites = true
	c.submitCommand(north, command)
	var transfer Transfer
	c.runUntil("its own first order is under way", func() bool {
		for _, operation := range c.sites[north].state.Migration.listRunning() {
			index := slices.IndexFunc(operation.Transfers, func(other Transfer) bool { return other.Resource == "orders" && other.Pending.Handoff.ThrottlesWrites })
			if index >= 0 {
				transfer = operation.Transfers[index]
			}
		}
		return transfer.isPending()
	})
	require.Empty(t, transfer.LastFailure)
}

func TestARepeatedRollbackTurnsTheThrottleOnAndOff(t *testing.T) {
	c := startClusterAt(t, 100)
	c.forcedOutcomes["ridge/orders"] = ownership.OutcomeDeclined
	for _, throttlesWrites := range []bool{false, true, false} {
		command := buildRollback("shop", 0)
		command.ThrottlesWrites = throttlesWrites
		c.submitCommand(north, command)
		c.runUntil("only orders with that choice are under way", func() bool {
			return len(c.handoffs) > 0 && !slices.ContainsFunc(c.handoffs, func(handoff *modelHandoff) bool {
				return handoff.order.Handoff.ThrottlesWrites != throttlesWrites
			})
		})
	}
}
