package routing_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func newSteering(site domain.Site, weight domain.Weight) (*routing.Steering, *routing.Table) {
	inv := newInventory()
	inv.Services = []inventory.Service{{Name: "orders"}, {Name: "legacy"}, {Name: "auth", RunsAtBothSites: true}}
	table := routing.NewTable(inv, site)
	return routing.NewSteering(inv, site, table, api.Snapshot{
		Plan: &domain.Plan{
			Batches:  []domain.Batch{{Name: "checkout", Members: []string{"orders", "orders-db"}}},
			Affinity: []domain.AffinityRule{{Service: "orders", Operation: "POST /orders/{id}/pay", Store: "orders_schema"}},
		},
		Weights: map[string]domain.Weight{"checkout": weight},
	}), table
}

func TestCohortsAreNestedAndWithinOnePointOfWeight(t *testing.T) {
	const sessionCount = 50000
	wasShifted := make([]bool, sessionCount)
	for _, weight := range []domain.Weight{0, 5, 20, 100} {
		north, _ := newSteering("north", weight)
		ridge, _ := newSteering("ridge", weight)
		shiftedCount := 0
		for index := range sessionCount {
			call := routing.Call{Service: "orders", Bucket: routing.HashSessionKey(fmt.Sprint("session-", index))}
			isShifted := north.SteerCall(call).Site == "ridge"
			require.True(t, isShifted == (ridge.SteerCall(call).Site == "ridge"), "the sites disagree on session %d", index)
			require.True(t, isShifted || !wasShifted[index], "session %d left the cohort at weight %d", index, weight)
			wasShifted[index] = isShifted
			if isShifted {
				shiftedCount++
			}
		}
		tolerance := 1.0
		if weight == 0 || weight == 100 {
			tolerance = 0
		}
		require.InDelta(t, float64(weight), 100*float64(shiftedCount)/sessionCount, tolerance)
	}
}

func TestSessionHashIsStableAcrossVersions(t *testing.T) {
	// XXH64 of "a" is 0xd24ec4f1a98c6e5b.
	require.EqualValues(t, uint64(0xd24ec4f1a98c6e5b)%100, routing.HashSessionKey("a"))
}

func TestSiteSelection(t *testing.T) {
	for name, test := range map[string]struct {
		site     domain.Site
		weight   domain.Weight
		call     routing.Call
		expected domain.Site
	}{
		"bucket below weight goes to target":      {"north", 5, routing.Call{Service: "orders", Bucket: 4}, "ridge"},
		"bucket at weight stays at source":        {"ridge", 5, routing.Call{Service: "orders", Bucket: 5}, "north"},
		"call inside batch stays at source":       {"north", 100, routing.Call{Service: "orders", CallerBatch: "checkout"}, "north"},
		"call inside batch stays at target":       {"ridge", 5, routing.Call{Service: "orders", Bucket: 99, CallerBatch: "checkout"}, "ridge"},
		"service at both sites stays with caller": {"ridge", 0, routing.Call{Service: "auth"}, "ridge"},
		"service in no batch stays at source":     {"ridge", 100, routing.Call{Service: "legacy"}, "north"},
		"call without baggage stays with caller":  {"ridge", 5, routing.Call{Service: "orders", Bucket: routing.NoBucket}, "ridge"},
		"call without baggage obeys weight 0":     {"ridge", 0, routing.Call{Service: "orders", Bucket: routing.NoBucket}, "north"},
		"call without baggage obeys weight 100":   {"north", 100, routing.Call{Service: "orders", Bucket: routing.NoBucket}, "ridge"},
	} {
		t.Run(name, func(t *testing.T) {
			steering, _ := newSteering(test.site, test.weight)
			require.Equal(t, test.expected, steering.SteerCall(test.call).Site)
		})
	}
}

func TestAffinityFollowsOwnerWhateverBucketOrBatch(t *testing.T) {
	steering, table := newSteering("ridge", 20)
	for _, route := range []domain.Route{{}, {Epoch: 3, Site: "ridge"}, {Epoch: 4, Site: "north"}} {
		table.ObserveRoute("orders-db", route)
		for _, call := range []routing.Call{{Bucket: 0}, {Bucket: 99}, {CallerBatch: "checkout"}} {
			call.Service, call.Method, call.Path = "orders", "POST", "/orders/7/pay"
			require.Equal(t, route.Site == "ridge", steering.SteerCall(call).Site == "ridge")
		}
	}
}

func TestAffinityMatchesMethodAndWholeSegments(t *testing.T) {
	steering, _ := newSteering("north", 100)
	for _, test := range []struct {
		method, path string
		isPinned     bool
	}{
		{"POST", "/orders/7/pay/", true},
		{"POST", "/orders/a%2Fb/p%61y", true},
		{"POST", "/Orders/7/Pay", true},
		{"GET", "/orders/7/pay", false},
		{"POST", "/orders//pay", false},
		{"POST", "/orders/7/payment", false},
		{"POST", "/orders/7/pay/now", false},
	} {
		require.Equal(t, test.isPinned, steering.SteerCall(routing.Call{Service: "orders", Method: test.method, Path: test.path}).IsPinned, test)
	}
}

func TestNoCallOfAFinalizedBatchIsPinnedToTheSource(t *testing.T) {
	inv := newInventory()
	inv.Services = []inventory.Service{{Name: "orders"}}
	plan := &domain.Plan{
		Batches:  []domain.Batch{{Name: "front", Members: []string{"orders"}}, {Name: "data", Members: []string{"orders-db"}}},
		Affinity: []domain.AffinityRule{{Service: "orders", Operation: "POST /pay", Store: "orders-db"}},
	}
	for expected, finalized := range map[domain.Site][]string{"north": nil, "ridge": {"front"}} {
		snapshot := api.Snapshot{Plan: plan, Weights: map[string]domain.Weight{"front": 100}, Pinning: &api.PinningPolicy{FinalizedBatches: finalized}}
		decision := routing.NewSteering(inv, "north", routing.NewTable(inv, "north"), snapshot).SteerCall(routing.Call{Service: "orders", Method: "POST", Path: "/pay"})
		require.Equal(t, expected, decision.Site)
		require.False(t, decision.AllowsFallback)
	}
}

func TestAServiceInNoBatchRunsAtTheTargetOnceTheSourceIsClosed(t *testing.T) {
	inv := newInventory()
	for isClosed, expected := range map[bool]domain.Site{false: "north", true: "ridge"} {
		steering := routing.NewSteering(inv, "ridge", routing.NewTable(inv, "ridge"), api.Snapshot{Pinning: &api.PinningPolicy{IsSourceClosed: isClosed}})
		require.Equal(t, expected, steering.SteerCall(routing.Call{Service: "added"}).Site)
	}
}

func TestHoldGroupsFollowThePlan(t *testing.T) {
	inv := newInventory()
	inv.Resources = append(inv.Resources, inventory.Resource{Name: "payments-db"}, inventory.Resource{Name: "reviews-db"}, inventory.Resource{Name: "stock-db"})
	batches := []domain.Batch{{Name: "checkout", Members: []string{"orders", "orders_schema", "payments-db", "reviews-db", "stock-db"}}}
	for name, test := range map[string]struct {
		plan     domain.Plan
		expected []string
	}{
		"listed":          {domain.Plan{HoldGroups: [][]string{{"orders_schema", "payments-db"}}}, []string{"orders-db", "payments-db"}},
		"two stores":      {domain.Plan{HoldGroups: [][]string{{"orders_schema", "payments-db"}, {"orders-db", "stock-db"}}}, []string{"orders-db", "payments-db", "stock-db"}},
		"none measured":   {domain.Plan{Basis: &domain.PlanBasis{}}, []string{"payments-db"}},
		"written by hand": {domain.Plan{}, []string{"orders-db", "payments-db", "reviews-db", "stock-db"}},
	} {
		test.plan.Batches = batches
		steering := routing.NewSteering(inv, "north", routing.NewTable(inv, "north"), api.Snapshot{Plan: &test.plan})
		require.Equal(t, test.expected, steering.ListHoldGroup("payments-db"), name)
	}
}

func TestTheMembersOfALargeHoldGroupHoldOnlyTheirOwnCalls(t *testing.T) {
	for groupSize, expectedSize := range map[int]int{6: 6, 7: 1} {
		inv, group := newInventory(), []string{"orders-db"}
		for index := range groupSize - 1 {
			group = append(group, fmt.Sprint("db-", index))
			inv.Resources = append(inv.Resources, inventory.Resource{Name: group[index+1]})
		}
		steering := routing.NewSteering(inv, "north", routing.NewTable(inv, "north"), api.Snapshot{Plan: &domain.Plan{HoldGroups: [][]string{group}}})
		require.Len(t, steering.ListHoldGroup("orders-db"), expectedSize)
		require.Contains(t, steering.ListHoldGroup("orders-db"), "orders-db")
	}
}

func TestOnlyAnOperationThatIsKnownToBeFastAcrossTheLinkSkipsHolds(t *testing.T) {
	inv := newInventory()
	inv.Services = []inventory.Service{{Name: "orders"}}
	plan := &domain.Plan{
		Batches: []domain.Batch{{Name: "checkout", Members: []string{"orders", "orders-db"}}},
		TrialCosts: []domain.TrialCost{
			{Service: "orders", Operation: "POST /fast", AddedMean: 20 * time.Millisecond, AddedP99: 300 * time.Millisecond},
			{Service: "orders", Operation: "POST /slow", AddedMean: 270 * time.Millisecond},
		},
	}
	for path, expected := range map[string]bool{"/fast": true, "/slow": false, "/unknown": false} {
		plan.Affinity = []domain.AffinityRule{{Service: "orders", Operation: "POST " + path, Store: "orders-db"}}
		steering := routing.NewSteering(inv, "north", routing.NewTable(inv, "north"), api.Snapshot{Plan: plan})
		decision := steering.SteerCall(routing.Call{Service: "orders", Method: "POST", Path: path})
		require.Equal(t, "orders-db", decision.Resource)
		require.Equal(t, expected, decision.SkipsHold, path)
	}
}
