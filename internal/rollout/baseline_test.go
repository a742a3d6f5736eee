package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

// startClusterWithUnjudgedWatch stops the traffic during the first watch. Both sites fail errorShare of their calls.
func startClusterWithUnjudgedWatch(t *testing.T, errorShare float64) *modelCluster {
	c := startCluster(t, 1)
	c.inv.Analysis.MinRequestCount = 100
	cohort := api.CohortTraffic{RequestCount: 10, ErrorCount: uint64(10 * errorShare)}
	c.trafficPerTick = api.BatchTraffic{Source: cohort, Target: cohort}
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntil("the weight is 100", func() bool { return c.getBatchStatus(north, 0).Weight == 100 })
	c.trafficPerTick = api.BatchTraffic{}
	require.Equal(t, api.CommandIncomplete, c.waitForResult(commandID).Outcome)
	c.trafficPerTick.Target = cohort
	return c
}

func TestRepeatedWatchRollsASlowTargetBack(t *testing.T) {
	c := startClusterWithUnjudgedWatch(t, 0)
	c.trafficPerTick.Target.TotalLatency = 10 * time.Second
	require.Contains(t, c.requireOutcome(api.CommandAborted, buildAdvance("shop", 100)).Reason, "calls took over")
	require.Empty(t, c.sites[north].state.Migration.Baselines)
}

func TestRepeatedWatchPassesTheSourcesOwnErrorRate(t *testing.T) {
	c := startClusterWithUnjudgedWatch(t, 0.1)
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	require.Empty(t, c.sites[north].state.Migration.Baselines)
}

func TestRepeatedWatchWithoutAStoredBaselineHasNoVerdict(t *testing.T) {
	c := startClusterWithUnjudgedWatch(t, 0.1)
	clear(c.sites[north].state.Migration.Baselines)
	advance := buildAdvance("shop", 100)
	require.Contains(t, c.requireOutcome(api.CommandIncomplete, advance).Reason, "siteshift batch rollback shop --to 20")
	advance.SkipAnalysis = true
	c.requireOutcome(api.CommandDone, advance)
}
