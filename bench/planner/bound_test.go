package main

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/generated"
	"siteshift.example/siteshift/internal/planner"
)

func TestLowerBoundsAreBelowAndNearTheExhaustiveOptimum(t *testing.T) {
	var boundSum, optimumSum cost
	for seed := range uint64(12) {
		parameters := smallShape
		parameters.ServiceCount, parameters.DatabaseCount, parameters.CrossTeamShare, parameters.ParallelShare = 6, 3, 0.5, float64(seed%3)*0.4
		graph, model, err := sampleModel(generated.GenerateEstate(parameters, seed), 600, seed)
		require.NoError(t, err)
		costs, _, err := priceSubsets(graph, model, &planner.Plan{})
		require.NoError(t, err)
		for sizeLimit := 1; sizeLimit <= 4; sizeLimit++ {
			optimum := cost{math.Inf(1), math.Inf(1)}
			for _, best := range findParetoFront(costs, sizeLimit) {
				optimum = optimum.lowerTo(best)
			}
			bound := computeBounds(graph, slices.Repeat([]bool{true}, len(graph.Nodes)), sizeLimit)
			require.LessOrEqual(t, bound.mean, optimum.mean+1e-3, "seed %d, size limit %d", seed, sizeLimit)
			require.LessOrEqual(t, bound.route, optimum.route+1e-3, "seed %d, size limit %d", seed, sizeLimit)
			boundSum, optimumSum = cost{boundSum.mean + bound.mean, boundSum.route + bound.route}, cost{optimumSum.mean + optimum.mean, optimumSum.route + optimum.route}
		}
	}
	t.Logf("the bounds are %.2f and %.2f of the optima", boundSum.mean/optimumSum.mean, boundSum.route/optimumSum.route)
	require.Greater(t, boundSum.mean, 0.4*optimumSum.mean)
	require.Greater(t, boundSum.route, 0.6*optimumSum.route)
}
