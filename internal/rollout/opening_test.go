package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

func TestAMoveIsDoneOnlyOnceItsDestinationHasAWritablePrimary(t *testing.T) {
	for _, opensInTime := range []bool{true, false} {
		c := startClusterAt(t, 20)
		c.editResult = func(order Order, result *ownership.HandoffResult) {
			result.IsTargetClosed = order.ID.Resource == "orders"
		}
		for _, command := range []api.Command{buildAdvance("shop", 100), buildRollback("shop", 0)} {
			origin := c.getOwner("orders")
			c.editObservation = editReplicas(func(replica *api.ReplicaStatus) { replica.Writable = replica.Writable && replica.Site == origin })
			commandID := c.submitCommand(north, command)
			c.runFor(openingTimeout / 2)
			require.Contains(t, c.getProgress(north, commandID).Blocker, "owns it, but has no writable primary")
			if opensInTime {
				c.editObservation = nil
				result := c.waitForResult(commandID)
				require.Equal(t, api.CommandDone, result.Outcome)
				require.Len(t, result.Warnings, 1)
				require.Regexp(t, `^orders: site \w+ had no writable primary for up to 1\d`, result.Warnings[0])
				continue
			}
			result := c.waitForResult(commandID)
			require.Equal(t, api.CommandIncomplete, result.Outcome)
			require.Contains(t, result.Reason, "owns it, but has no writable primary")
			c.editObservation = nil
			c.requireOutcome(api.CommandDone, command)
			require.Empty(t, c.getBatchStatus(north, 0).Blocker)
		}
	}
}
