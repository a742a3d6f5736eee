package planner

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchesConflictIfTheyShareARouteOrOneWaitsForTheOther(t *testing.T) {
	model := requireModel(t, "services: [{name: web, runs_at_both_sites: true}]\nplanning: {move_before: [{first: news, then: help}]}",
		"500x web/buy(shop tax)", "1x web/buy(shop news)", "500x web/news(news ~help)", "500x web/help(help)", "1x web/help(help(rare(tax)))")
	plan := &Plan{Plan: parsePlan("shop | tax | news | help | rare")}
	require.NoError(t, model.ReviewPlan(plan))
	reasons := map[string]string{}
	for index, first := range plan.Batches {
		for _, second := range plan.Batches[index+1:] {
			if reason := plan.FindConflict(first.Name, second.Name); reason != "" {
				reasons[first.Members[0]+" "+second.Members[0]] = reason
			}
		}
	}
	require.Len(t, reasons, 3, reasons)
	require.Regexp(t, "^they share the latency budget of .*buy", reasons["shop tax"])
	require.Equal(t, "news must move before help", reasons["news help"])
	require.Equal(t, plan.Batches[4].Name+" calls "+plan.Batches[1].Name+", whose faults would fail its analysis", reasons["tax rare"])
}
