package reports

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/rollout"
)

func buildTrafficReport(routingVersion, callCount, errorCount uint64) api.ProxyReport {
	traffic := api.BatchTraffic{Target: api.CohortTraffic{RequestCount: callCount, ErrorCount: errorCount}}
	return api.ProxyReport{RoutingVersion: routingVersion, Traffic: map[string]api.BatchTraffic{"shop": traffic}}
}

func TestRecentTrafficOmitsOldCallsAndSilentProxies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, state := newTestReportTable(), rollout.SiteState{RoutingVersion: 7}
		for second := range uint64(30) {
			time.Sleep(time.Second)
			storeFromProxies(t, table, testProxyCount, buildTrafficReport(7, 1e6+second, max(second, 15)-15))
		}
		summary := table.SummarizeSite(state)
		require.Equal(t, api.OutcomeCount{RequestCount: 9 * testProxyCount, ErrorCount: 9 * testProxyCount}, summary.RecentTraffic["shop"].Target)
		require.Empty(t, summary.DownProxies)
		time.Sleep(proxySilenceTimeout)
		summary = table.SummarizeSite(state)
		require.Empty(t, summary.RecentTraffic)
		require.Len(t, summary.DownProxies, testProxyCount)
	})
}

func TestTrafficWindowNeverCountsMoreCallsThanItsLengthAllows(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), time.Now()
	var window trafficWindow
	var routingVersion, callCount uint64
	for range 10000 {
		now = now.Add(time.Second)
		callCount++
		switch random.IntN(40) {
		case 0:
			routingVersion, callCount = routingVersion+1, 1
		case 1: // The proxy restarts.
			callCount = 1
		case 2: // Its reports are lost for a minute.
			now, callCount = now.Add(time.Minute), callCount+60
		}
		window = window.addReport(new(buildTrafficReport(routingVersion, callCount, 0)), now)
		require.LessOrEqual(t, sumRecentTraffic([]trafficWindow{window})["shop"].Target.RequestCount, uint64(2*trafficWindowStep/time.Second))
	}
}

func TestRoutingChangeOfAnotherBatchKeepsTheSampleAndAddsNoOldCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, state := newTestReportTable(), rollout.SiteState{RoutingVersion: 8}
		state.Migration.Batches = map[string]rollout.Batch{"shop": {Weight: 5, RaisedRoutingVersion: 7}}
		steps := state.ListSteps()
		storeReport := func(routingVersion, callCount uint64) rollout.SiteReport {
			time.Sleep(time.Second)
			report := buildTrafficReport(routingVersion, callCount, 0)
			report.Steps = steps
			storeFromProxies(t, table, testProxyCount, report)
			return table.SummarizeSite(state)
		}
		require.EqualValues(t, 1000*testProxyCount, storeReport(7, 1000).Traffic["shop"].Target.RequestCount, "before the proxies have the change")
		require.EqualValues(t, 3*testProxyCount, storeReport(8, 1003).RecentTraffic["shop"].Target.RequestCount)

		// The proxies have missed a rollback and the next advance to the same weight.
		state.RoutingVersion, state.Migration.Batches = 10, map[string]rollout.Batch{"shop": {Weight: 5, RaisedRoutingVersion: 10}}
		require.Empty(t, storeReport(8, 1006).Traffic)
	})
}

func TestProxyThatCannotSaveIsNotDownAndDelaysNoAdvance(t *testing.T) {
	table := newTestReportTable()
	storeFromProxies(t, table, testProxyCount, api.ProxyReport{RoutingVersion: 6, SaveError: "no space left on device"})
	summary := table.SummarizeSite(rollout.SiteState{RoutingVersion: 7})
	require.Equal(t, []int{0, 0, testProxyCount, testProxyCount}, []int{len(summary.DownProxies), len(summary.PendingProxies), len(summary.SilentProxies), len(summary.UnsavedProxies)})
}
