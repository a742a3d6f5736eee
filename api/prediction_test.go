package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestADryRunsEstimateReplacesOnlyAMissingOrOutdatedHistory(t *testing.T) {
	measured := api.StallPrediction{Resource: "measured", Median: 600 * time.Millisecond, Worst: 700 * time.Millisecond, SampleCount: 2, Basis: "measured"}
	prediction := api.Prediction{Stalls: []api.StallPrediction{
		measured, {Resource: "new", Basis: "postgres"}, {Resource: "slower", Median: 300 * time.Millisecond, Worst: 400 * time.Millisecond, SampleCount: 2, Basis: "slower"},
	}}
	dryRuns := make([]api.HandoffReport, len(prediction.Stalls))
	for index, stall := range prediction.Stalls {
		dryRuns[index].Resource, dryRuns[index].PredictedStall = stall.Resource, 1000*time.Millisecond
	}
	prediction.AddEstimates(dryRuns)
	expected := []api.StallPrediction{measured, {Resource: "new", Median: 1000 * time.Millisecond, Basis: "new"}, {Resource: "slower", Median: 1000 * time.Millisecond, Basis: "slower"}}
	require.Equal(t, expected, prediction.Stalls)
}

func TestOneDelayedConfirmationReplacesNoHistory(t *testing.T) {
	measured := api.StallPrediction{Resource: "orders-db", Median: 57 * time.Millisecond, Worst: 57 * time.Millisecond, SampleCount: 1, Basis: "orders-db"}
	prediction, dryRuns := api.Prediction{Stalls: []api.StallPrediction{measured}}, make([]api.HandoffReport, 1)
	dryRuns[0].Resource, dryRuns[0].PredictedStall = "orders-db", 188*time.Millisecond
	prediction.AddEstimates(dryRuns)
	require.Equal(t, []api.StallPrediction{measured}, prediction.Stalls)
}
