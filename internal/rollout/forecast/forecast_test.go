package forecast

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func TestForecastFollowsSoaksCopiesFreezesAndConflicts(t *testing.T) {
	const day = 24 * time.Hour
	getDay := func(number int) time.Time { return time.Date(2027, time.March, number, 0, 0, 0, 0, time.UTC) }
	inv := &inventory.Inventory{Planning: inventory.Planning{Owners: map[string][]string{"payments": {"orders"}}, Calendar: inventory.Calendar{
		Soak: day, Deadline: inventory.Date(getDay(20).Unix()), Freezes: []inventory.Freeze{{From: inventory.Date(getDay(13).Unix()), Through: inventory.Date(getDay(14).Unix())}},
	}}}
	managed := []api.ReplicaStatus{{Management: api.ManagementManaged, Copies: []api.CopyStatus{{RemainingTime: 5 * day}}}}
	status := &api.Status{
		IsLinkUp: true,
		Batches: []api.BatchStatus{
			{Name: "moved", Weight: 100, State: api.BatchMoved}, {Name: "shifting", Weight: 20, RaisedAt: getDay(10)},
			{Name: "copied", Resources: []string{"orders"}}, {Name: "dependent"}, {Name: "unadopted", Resources: []string{"users"}},
		},
		Resources: []api.ResourceStatus{
			{Name: "orders", Replicas: managed, Condition: api.Condition{Label: "seeding"}},
			{Name: "users", Replicas: []api.ReplicaStatus{{Management: api.ManagementObserved}}, Condition: api.Condition{Label: "not adopted"}},
		},
	}
	plan := domain.Plan{Conflicts: []domain.Conflict{{Batches: []string{"moved", "shifting", "dependent"}, Reason: "of a route"}}}
	for _, batch := range status.Batches {
		plan.Batches = append(plan.Batches, domain.Batch{Name: batch.Name, Members: batch.Resources})
	}
	forecast := BuildForecast(inv, plan, status, getDay(10))
	getPeriod := func(start, end int) api.Period { return api.Period{Start: getDay(start), End: getDay(end)} }
	require.Equal(t, []api.BatchForecast{
		{Name: "moved"},
		{Name: "shifting", Remaining: getPeriod(11, 12)},
		{Name: "copied", Owners: []string{"payments"}, Remaining: getPeriod(15, 18), Blockers: []string{"orders is seeding"}},
		{Name: "dependent", Remaining: getPeriod(18, 21), Blockers: []string{"batch shifting comes first: of a route"}},
		{Name: "unadopted", Remaining: getPeriod(21, 24), Blockers: []string{"users is not adopted"}},
	}, forecast.Batches)
	require.Equal(t, []time.Time{getDay(24), getDay(18), getDay(21)}, []time.Time{forecast.End, forecast.ParallelEnd, forecast.Deadline})
	require.Equal(t, []string{"users"}, forecast.UnestimatedResources)
}
