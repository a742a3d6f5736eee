package rollout

import (
	"slices"
	"testing"

	"siteshift.example/siteshift/internal/ownership"
)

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
