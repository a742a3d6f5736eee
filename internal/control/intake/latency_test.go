package intake

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/rollout"
)

func TestLatenciesAreComparedWithoutTheIngressHopAndWithoutRareRoutes(t *testing.T) {
	node := startNode(t, "first")
	node.exportTrees(t, "30x shop/browse(orders-db)", "10x shop/buy(orders-db*9 price*2)", "9x shop/report(price)")
	inv := &inventory.Inventory{Ingress: inventory.Ingress{Routes: map[string]string{"/": "shop"}}}
	plan := domain.Plan{Batches: []domain.Batch{{Name: "shop", Members: []string{"shop", "orders-db"}}, {Name: "rest", Members: []string{"price"}}}}
	sample := gatherSample(t, maxBucketByteCount, node.apiAddress)
	for name, test := range map[string]struct {
		weights      map[string]domain.Weight
		firstRoute   string
		expectedMean float64
	}{
		api.BaselineState: {nil, "shop GET /browse", 0},
		"shop@100":        {map[string]domain.Weight{"shop": 100}, "shop GET /buy", 20},
		"rest@20":         {map[string]domain.Weight{"shop": 100, "rest": 20}, "shop GET /buy", 16},
	} {
		state, err := sample.CompareLatencies(inv, plan, test.weights, nil, 10*time.Millisecond)
		require.NoError(t, err)
		require.Equal(t, name, state.Name)
		require.Len(t, state.Routes, 2)
		require.Equal(t, test.firstRoute, state.Routes[0].Route)
		require.InDelta(t, test.expectedMean, state.Routes[0].PredictedAdded.MeanMilliseconds, 0.001)
		require.Positive(t, state.Routes[0].Measured.MeanMilliseconds)
	}
}

func TestDurationsAreSummarized(t *testing.T) {
	var durations []time.Duration
	for value := range time.Duration(200) {
		durations = append(durations, (200-value)*time.Millisecond)
	}
	summary, standardError := summarizeDurations(durations)
	require.Equal(t, api.LatencySummary{MeanMilliseconds: 100.5, P99Milliseconds: 198}, summary)
	require.InDelta(t, 4.093, standardError, 0.001)
}

func TestHistoryKeepsTheBaselineAndOneMeasurementOfEachRecentState(t *testing.T) {
	states := []api.StateLatency{{Name: api.BaselineState}}
	for index := range 4 * maxLatencyStateCount {
		states = AddStateLatency(states, api.StateLatency{ID: fmt.Sprint(index / 2)})
	}
	require.Len(t, states, maxLatencyStateCount)
	require.Equal(t, api.BaselineState, states[0].Name)
	require.Equal(t, fmt.Sprint(maxLatencyStateCount+1), states[1].ID)
}

func TestMaxAgeSelectsTheNewestSpansAcrossBuckets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		window := NewWindow("first", time.Hour)
		for minute := range byte(30) {
			window.addSpan(storedSpan{EncodedSpan: api.EncodedSpan{Data: []byte{minute}}})
			time.Sleep(time.Minute)
		}
		var minutes []byte
		require.NoError(t,
			window.StreamTraffic(t.Context(), &api.ReadTrafficRequest{MaxByteCount: 1 << 20, MaxAge: 10 * time.Minute}, func(chunk *api.TrafficChunk) error {
				for _, span := range chunk.Spans {
					minutes = append(minutes, span.Data...)
				}
				return nil
			}))
		require.Equal(t, []byte{20, 21, 22, 23, 24, 25, 26, 27, 28, 29}, minutes)
	})
}

func TestPastStateKeepsTheBaselineThatPrecededIt(t *testing.T) {
	var states []api.StateLatency
	for mean, name := range []string{"first@5", api.BaselineState, "shop@100", api.BaselineState, "rest@5", api.BaselineState} {
		route := api.RouteLatency{Route: "checkout", Measured: api.LatencySummary{MeanMilliseconds: float64(mean)}}
		states = AddStateLatency(states, api.StateLatency{ID: name, Name: name, Routes: []api.RouteLatency{route}})
	}
	AttachBaselines(states)
	require.Nil(t, states[0].Routes[0].Baseline)
	require.Equal(t, []float64{1, 3}, []float64{states[1].Routes[0].Baseline.Measured.MeanMilliseconds, states[2].Routes[0].Baseline.Measured.MeanMilliseconds})
}

func TestStateIsNamedAfterTheBatchThatMovedLast(t *testing.T) {
	plan := domain.Plan{Batches: []domain.Batch{{Name: "shop"}, {Name: "rest"}}}
	state := nameState(plan, map[string]domain.Weight{"shop": 100, "rest": 100}, map[string]uint64{"shop": 9, "rest": 4})
	require.Equal(t, "shop@100", state.Name)
}

func TestARollbackKeepsTheFiguresOfTheStepThatFirstReachedItsState(t *testing.T) {
	var states []api.StateLatency
	for mean, name := range []string{"shop@20", "shop@100", "rest@5", "shop@100", "shop@100"} {
		route := api.RouteLatency{Route: "checkout", Measured: api.LatencySummary{MeanMilliseconds: float64(mean)}, StandardErrorMilliseconds: float64(mean)}
		states = AddStateLatency(states, api.StateLatency{ID: name, Name: name, Routes: []api.RouteLatency{route}})
	}
	var steps []string
	for _, state := range states[1:] {
		route := state.Routes[0]
		require.Equal(t, route.Previous.MeanMilliseconds, route.PreviousStandardErrorMilliseconds)
		steps = append(steps, fmt.Sprintf("%s from %s: %v to %v", state.Name, state.PreviousName, route.Previous.MeanMilliseconds, route.Measured.MeanMilliseconds))
	}
	require.Equal(t, []string{"shop@100 from shop@20: 0 to 1", "rest@5 from shop@100: 1 to 2", "shop@100 again from rest@5: 2 to 4"}, steps)
}

func TestASplitBatchIsNotTheBaseline(t *testing.T) {
	node := startNode(t, "first")
	node.exportTrees(t, "30x shop/browse(orders-db)")
	sample := gatherSample(t, maxBucketByteCount, node.apiAddress)
	inv := &inventory.Inventory{SourceSite: "north", TargetSite: "ridge", Resources: []inventory.Resource{{Name: "orders-db", Kind: domain.KindPostgres}}}
	site := rollout.SiteState{Migration: rollout.State{Plan: &domain.Plan{Batches: []domain.Batch{{Name: "shop", Members: []string{"shop", "orders-db"}}}}}}
	measureState := func(owner domain.Site) api.StateLatency {
		record := ownership.NewRecord(true)
		record.Epoch = 2
		records := map[domain.Site]map[string]ownership.Record{owner: {"orders-db": record}}
		placement := rollout.Machine{Inventory: inv, Site: "north"}.GetPlacement(site, rollout.Observation{Records: records})
		state, err := sample.CompareLatencies(inv, placement.Plan, placement.Weights, nil, 10*time.Millisecond)
		require.NoError(t, err)
		return state
	}
	baseline, split := measureState("north"), measureState("ridge")
	require.Equal(t, []string{api.BaselineState, "start except orders-db"}, []string{baseline.Name, split.Name})
	require.NotEqual(t, baseline.ID, split.ID)
	require.InDelta(t, 10, split.Routes[0].PredictedAdded.MeanMilliseconds, 0.001)
}
