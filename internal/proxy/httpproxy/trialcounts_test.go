package httpproxy_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

func TestTrialRunsPinnedOperationAtTargetOnlyWhileBatchShifts(t *testing.T) {
	const callCount = 1000
	f := newFixtureWithHandler(t, echoHeader("Baggage"))
	f.pinning.Trials = map[string]api.Trial{"check out": {ID: 1, IsActive: true}}
	f.setWeight(0)
	require.Empty(t, f.listCallsAtRidge(callCount))
	var expectedSource, expectedTarget api.OutcomeCount
	for _, weight := range []domain.Weight{5, 20} {
		f.setWeight(weight)
		trialCalls := f.listCallsAtRidge(callCount)
		require.NotEmpty(t, trialCalls)
		require.Equal(t, "ridge", f.sendRequest(newRequest(t, f.north.egress, "POST /pinned", nil, "Baggage", trialCalls[0].body)).instance)
		trialCount := uint64(len(trialCalls))
		require.Zero(t, f.waitForTraffic(callCount-trialCount).Target.RequestCount, "the cohorts omit trial calls")
		expectedSource.RequestCount += callCount - trialCount
		expectedTarget.RequestCount += trialCount + 1
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			operations := f.north.BuildRoutingReport().Operations
			require.Len(t, operations, 1)
			assert.Equal(t, []api.OutcomeCount{expectedSource, expectedTarget, {}}, []api.OutcomeCount{operations[0].Source, operations[0].Target, operations[0].Mirror})
		}, testTimeout, pollInterval)
	}
	f.setWeight(0)
	require.Empty(t, f.listCallsAtRidge(callCount))
	require.Empty(t, f.north.BuildRoutingReport().Operations)
}
