package control_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/test/loopback"
)

// buildInventoryWithoutRidge returns an inventory in which every path to ridge leads to a listener that never answers.
func (c *testCluster) buildInventoryWithoutRidge() *inventory.Inventory {
	silent, err := loopback.Listen()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = silent.Close() })
	inv := &inventory.Inventory{
		SourceSite: north, TargetSite: ridge, Services: c.inv.Services, Resources: c.inv.Resources, Proxies: c.inv.Proxies,
		Controls: slices.Clone(c.inv.Controls), Agents: slices.Clone(c.inv.Agents),
	}
	for index := range inv.Controls {
		inv.Controls[index].API.RemoteAddresses = []string{silent.Addr().String()}
	}
	for index := range inv.Agents {
		inv.Agents[index].API.RemoteAddresses = []string{silent.Addr().String()}
	}
	return inv
}

func TestLeaderWithoutAPathToTheOtherSiteRollsBackThroughASibling(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	operator, names := c.newClient(north), c.listControlNames(north)
	c.requireOutcome(api.CommandDone, operator, buildAdvance(100))
	// Only the last node keeps its paths, and its restart makes one of the others the leader.
	for index, inv := range []*inventory.Inventory{c.buildInventoryWithoutRidge(), c.buildInventoryWithoutRidge(), c.inv} {
		name := names[index]
		c.stops[name]()
		credential := identitytest.ForNode(t, c.inv, name)
		c.startTask(name, func(ctx context.Context) error { return control.Run(ctx, inventory.NewLive(inv), credential, name) })
		c.waitForStatus(operator, func(t *assert.CollectT, status *api.Status) { assert.NotContains(t, status.UnavailableControls, name) })
	}
	confirmed := rollbackShop
	confirmed.AcceptsOutage = true
	// The command may report an incomplete result before the leader has found the sibling.
	_, err := operator.RunCommand(t.Context(), confirmed, nil)
	require.NoError(t, err)
	c.waitForShop(api.BatchPending, 0, north, bothSites...)
}

func TestSiteWithoutAPathToAnAgentRollsBackThroughTheOtherSite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	operator, name := c.newClient(north), c.listControlNames(north)[0]
	c.requireOutcome(api.CommandDone, operator, buildAdvance(100))
	inv := c.buildInventoryWithoutRidge()
	inv.Controls = c.inv.Controls
	c.stops[name]()
	credential := identitytest.ForNode(t, c.inv, name)
	c.startTask(name, func(ctx context.Context) error { return control.Run(ctx, inventory.NewLive(inv), credential, name) })
	c.waitForStatus(operator, func(t *assert.CollectT, status *api.Status) { assert.True(t, status.IsLinkUp) })
	confirmed := rollbackShop
	confirmed.AcceptsOutage = true
	_, err := operator.RunCommand(t.Context(), confirmed, nil)
	require.NoError(t, err)
	c.waitForShop(api.BatchPending, 0, north, bothSites...)
}
