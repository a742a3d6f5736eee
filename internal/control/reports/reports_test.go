package reports

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
)

const testProxyCount = 100

func newTestReportTable() *Table {
	inv := &inventory.Inventory{}
	for index := range testProxyCount {
		inv.Proxies = append(inv.Proxies, inventory.Proxy{Node: inventory.Node{Name: fmt.Sprint(index)}})
	}
	return NewTable(inv, inventory.Control{})
}

// storeFromProxies stores report for the first count proxies.
func storeFromProxies(t *testing.T, table *Table, count int, report api.ProxyReport) {
	for index := range count {
		report.Proxy = fmt.Sprint(index)
		require.NoError(t, table.StoreReports(SharedReports{Proxies: map[string]api.ProxyReport{report.Proxy: report}}, nil))
	}
}

func TestOnlyTheLastAcknowledgementWakesTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, state := newTestReportTable(), rollout.SiteState{RoutingVersion: 7}
		acknowledged := table.Acknowledged.GetChannel()
		storeFromProxies(t, table, testProxyCount-1, api.ProxyReport{RoutingVersion: 7})
		require.Equal(t, []string{"99"}, table.SummarizeSite(state).PendingProxies)
		require.Equal(t, acknowledged, table.Acknowledged.GetChannel())
		storeFromProxies(t, table, testProxyCount, api.ProxyReport{RoutingVersion: 7})
		require.Empty(t, table.SummarizeSite(state).PendingProxies)
		<-acknowledged
	})
}

func TestTotalsAreReusedButNeverAcrossRoutingVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, state := newTestReportTable(), rollout.SiteState{RoutingVersion: 7}
		sumAfterReports := func(count uint64) int {
			storeFromProxies(t, table, testProxyCount, api.ProxyReport{RoutingVersion: 7, Traffic: map[string]api.BatchTraffic{"shop": {PinnedCount: count}}})
			return int(table.SummarizeSite(state).Traffic["shop"].PinnedCount)
		}
		require.Equal(t, testProxyCount, sumAfterReports(1))
		require.Equal(t, testProxyCount, sumAfterReports(2))
		time.Sleep(testProxyCount * totalsLifetimePerProxy)
		require.Equal(t, 2*testProxyCount, sumAfterReports(2))
		state.RoutingVersion++
		require.Zero(t, sumAfterReports(2))
	})
}

func TestInstanceCountsCrossTheLinkOnlyWhenTheyChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sender, receiver := newTestReportTable(), newTestReportTable()
		var sentInstances map[string]api.InstanceCount
		for _, step := range []struct{ healthyCount, expectedSentCount int }{{3, 1}, {3, 0}, {2, 1}} {
			counts := map[string]api.InstanceCount{"orders": {Total: 3, Healthy: step.healthyCount}}
			storeFromProxies(t, sender, 1, api.ProxyReport{Instances: counts})
			time.Sleep(time.Second)
			summary := sender.SummarizeSite(rollout.SiteState{})
			sent := BuildPeerReport(summary, sentInstances)
			sentInstances = summary.Instances
			require.Len(t, sent.Instances, step.expectedSentCount)
			require.NoError(t, receiver.StoreReports(SharedReports{Peer: &sent}, nil))
			received, _ := receiver.GetPeerReport()
			require.Equal(t, counts, received.Instances)
		}
	})
}

func TestSiblingKeepsAChangedCountThatALaterReportOmits(t *testing.T) {
	sender, receiver, recipient := newTestReportTable(), newTestReportTable(), &sibling{}
	counts := InstanceCounts{"orders": {Total: 3, Healthy: 2}}
	var shared sharedCounts
	for _, step := range []struct {
		reports           []api.ProxyReport
		expectedSentCount int
	}{
		{[]api.ProxyReport{{Instances: counts}, {KeepsInstances: true}}, 1},
		{[]api.ProxyReport{{KeepsInstances: true}}, 0},
	} {
		for _, report := range step.reports {
			require.NoError(t, sender.StoreReports(SharedReports{Proxies: map[string]api.ProxyReport{"0": report}}, []*sibling{recipient}))
		}
		sent := sender.takeUnsent(recipient)
		shared.omitSharedCounts(&sent)
		require.Len(t, sent.Proxies["0"].Instances, step.expectedSentCount)
		require.NoError(t, receiver.StoreReports(sent, nil))
		require.Equal(t, counts, receiver.proxies["0"].report.Instances)
	}
}

func TestSavedRoutingIsIncompleteUntilEveryProxyHasReportedItsWeights(t *testing.T) {
	table, weights := newTestReportTable(), map[string]domain.Weight{"shop": 0}
	storeFromProxies(t, table, testProxyCount, api.ProxyReport{RoutingVersion: 7})
	require.Equal(t, rollout.SavedRouting{IsIncomplete: true}, table.GetSavedRouting())
	storeFromProxies(t, table, testProxyCount, api.ProxyReport{RoutingVersion: 7, SavedWeights: weights})
	require.Equal(t, rollout.SavedRouting{RoutingVersion: 7, Weights: weights}, table.GetSavedRouting())
}
