package routing_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func newInventory() *inventory.Inventory {
	return &inventory.Inventory{
		SourceSite: "north",
		TargetSite: "ridge",
		Agents: []inventory.Agent{
			{Node: inventory.Node{Name: "north-1", Site: "north"}, Gate: inventory.Endpoint{Address: "north:1", RemoteAddresses: []string{"link:1", "backup:1"}}},
			{Node: inventory.Node{Name: "ridge-1", Site: "ridge"}, Gate: inventory.Endpoint{Address: "ridge:1", RemoteAddresses: []string{"link:2"}}},
		},
		Resources: []inventory.Resource{
			{Name: "orders-db", GraphNodes: []string{"orders_schema"}, Replicas: []inventory.Replica{{Agent: "north-1"}, {Agent: "ridge-1"}}},
		},
	}
}

func TestTableListsOwnSiteFirstAndReachesOtherSiteOverEveryPath(t *testing.T) {
	table := routing.NewTable(newInventory(), "ridge")
	require.Equal(t, []string{"ridge-1", "north-1"}, table.ListAgents("orders-db"))
	require.Equal(t, []string{"ridge:1"}, table.GetGateAddresses("ridge-1"))
	require.Equal(t, []string{"link:1", "backup:1"}, table.GetGateAddresses("north-1"))
}

func TestStaleSnapshotNeverTakesRedirectBack(t *testing.T) {
	table := routing.NewTable(newInventory(), "north")
	_, changed := table.GetRoute("orders-db")
	redirect := domain.Route{Epoch: 3, Site: "ridge", Agent: "ridge-1"}
	table.ObserveRoute("orders-db", domain.Route{Epoch: 3, Agent: "ridge-1"})
	require.True(t, isClosed(changed))

	_, changed = table.GetRoute("orders-db")
	table.Update(api.Snapshot{Routes: map[string]domain.Route{
		"orders-db": {Epoch: 2, Site: "north", Agent: "north-1"},
		"unknown":   {Epoch: 9, Site: "north"},
	}})
	route, _ := table.GetRoute("orders-db")
	require.Equal(t, redirect, route)
	require.False(t, isClosed(changed))
}

func TestConcurrentObserversLeaveHighestEpoch(t *testing.T) {
	table := routing.NewTable(newInventory(), "north")
	var observers sync.WaitGroup
	for epoch := range domain.Epoch(200) {
		observers.Go(func() { table.ObserveRoute("orders-db", domain.Route{Epoch: epoch, Site: "north"}) })
	}
	observers.Wait()
	route, _ := table.GetRoute("orders-db")
	require.EqualValues(t, 199, route.Epoch)
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func TestAForwardedRouteYieldsToAnyLaterManagedOne(t *testing.T) {
	table := routing.NewTable(newInventory(), "north")
	unadopted := domain.Route{Epoch: 2, Site: "north"}
	for index, step := range []struct {
		observe       func(string, domain.Route)
		route         domain.Route
		expectedAgent string
	}{
		{table.ObserveRoute, unadopted, ""},
		{table.ObserveForwardedRoute, domain.Route{Agent: "north-1"}, "north-1"},
		{table.ObserveRoute, unadopted, "north-1"},
		{table.ObserveForwardedRoute, domain.Route{Agent: "ridge-1"}, "ridge-1"},
		{table.ObserveRoute, domain.Route{Epoch: 2, Agent: "north-1"}, "north-1"},
		{table.ObserveForwardedRoute, domain.Route{Agent: "ridge-1"}, "north-1"},
		{table.ObserveRoute, domain.Route{Epoch: 7, Agent: "north-1"}, "north-1"},
		{table.ObserveForwardedRoute, domain.Route{Epoch: 6, Agent: "ridge-1"}, "north-1"},
		{table.ObserveForwardedRoute, domain.Route{Epoch: 7, Agent: "ridge-1"}, "ridge-1"},
		{table.ObserveRoute, domain.Route{Epoch: 7, Agent: "north-1"}, "ridge-1"},
		{table.ObserveRoute, domain.Route{Epoch: 8, Site: "north"}, ""},
		{table.ObserveForwardedRoute, domain.Route{Epoch: 7, Agent: "ridge-1"}, ""},
	} {
		step.observe("orders-db", step.route)
		route, _ := table.GetRoute("orders-db")
		require.Equal(t, step.expectedAgent, route.Agent, "step %d", index)
	}
}
