package routing_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/routing"
)

func TestReadersCrossTheLinkOnlyOnceTheirResourceIsFinalized(t *testing.T) {
	table := routing.NewTable(newInventory(), "north")
	plan := &domain.Plan{Batches: []domain.Batch{{Name: "checkout", Members: []string{"orders_schema"}}, {Name: "search", Members: []string{"search"}}}}
	for _, step := range []struct {
		policy   *api.PinningPolicy
		expected string
	}{
		{nil, "north-1"},
		{&api.PinningPolicy{FinalizedBatches: []string{"search"}}, "north-1"},
		{&api.PinningPolicy{FinalizedBatches: []string{"checkout", "search"}}, "ridge-1"},
		{&api.PinningPolicy{LostSite: "north"}, "ridge-1"},
		{&api.PinningPolicy{LostSite: "ridge"}, "north-1"},
		{&api.PinningPolicy{IsSourceClosed: true}, "ridge-1"},
	} {
		table.Update(api.Snapshot{Plan: plan, Pinning: step.policy})
		require.Equal(t, []string{step.expected}, table.RankReaderAgents("orders-db"+inventory.ReadOnlySuffix, 0), "%+v", step.policy)
	}
}
