package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

func TestACommandWhoseHandoffHasLostDataIsIncomplete(t *testing.T) {
	const warning = "a failover has emptied the unlogged relations (1): shop.public.carts"
	c := startClusterAt(t, 20)
	c.editResult = func(order Order, result *ownership.HandoffResult) {
		if order.ID.Resource == "orders" && result.Outcome == ownership.OutcomeMoved {
			result.Warning, result.HasLostData = warning, true
		}
	}
	for _, command := range []api.Command{buildAdvance("shop", 100), buildRollback("shop", 0)} {
		origin := c.getOwner("orders")
		result := c.waitForResult(c.submitCommand(north, command))
		require.Equal(t, api.CommandIncomplete, result.Outcome)
		require.Contains(t, result.Reason, "orders: "+warning)
		require.NotEqual(t, origin, c.getOwner("orders"))
		require.Empty(t, c.getBatchStatus(north, 0).Blocker)
		c.requireOutcome(api.CommandDone, command)
	}
}
