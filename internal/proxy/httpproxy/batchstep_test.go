package httpproxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func TestRoutingChangeResetsOnlyTheCountersOfBatchesWhoseStepEnds(t *testing.T) {
	inv, node := &inventory.Inventory{SourceSite: "north", TargetSite: "ridge"}, inventory.Proxy{Node: inventory.Node{Name: "proxy", Site: "north"}}
	proxy := New(inv, node, routing.NewTable(inv, node.Site), identitytest.NewNode(identity.RoleProxy, node.Name, node.Site))
	defer proxy.Close()
	plan := &domain.Plan{Batches: []domain.Batch{{Name: "kept"}, {Name: "repeated"}, {Name: "idle"}}}
	for version := range uint64(2) {
		for _, counters := range proxy.state.Load().traffic {
			counters.traffic.PinnedCount++
		}
		steps := map[string]api.BatchStep{"kept": {Weight: 5}, "repeated": {Weight: 5, RaisedRoutingVersion: version}}
		proxy.Update(api.Snapshot{RoutingVersion: version + 1, Plan: plan, Steps: steps})
	}
	require.Equal(t, map[string]api.BatchTraffic{"kept": {PinnedCount: 1}}, proxy.BuildReport().Traffic)
}
