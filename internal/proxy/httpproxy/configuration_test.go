package httpproxy_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
)

func TestARunningProxySteersByAChangedInventory(t *testing.T) {
	var changed inventory.Inventory
	f := newFixtureWithHandler(t, echoBody, func(inv *inventory.Inventory) { changed = *inv })
	// The fixture calls the ingress of f.north.
	f.north = f.ridge
	f.ridge.Update(api.Snapshot{})
	require.Equal(t, "north", f.callIngress("GET /", "").instance)

	changed.Services = slices.Clone(changed.Services)
	changed.Services[0].RunsAtBothSites = true
	f.ridge.SetInventory(&changed)
	f.ridge.Update(api.Snapshot{})
	require.Equal(t, "ridge", f.callIngress("GET /", "").instance)
}
