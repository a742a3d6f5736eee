package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestAnalysisVerdicts(t *testing.T) {
	for name, test := range map[string]struct {
		requestCount, errorCount, sourceErrorCount, pinnedCount, spilloverCount uint64
		expected                                                                api.Verdict
		expectedBasis                                                           string
	}{
		"no errors pass":                     {requestCount: 20, expected: api.VerdictPass},
		"two calls are insufficient":         {requestCount: 2, expected: api.VerdictInsufficientData, expectedBasis: "needs 20 shifted calls"},
		"one error passes":                   {requestCount: 30, errorCount: 1, expected: api.VerdictPass},
		"a few errors are insufficient":      {requestCount: 100, errorCount: 3, expected: api.VerdictInsufficientData},
		"a higher error rate fails":          {requestCount: 100, errorCount: 10, expected: api.VerdictFail, expectedBasis: "10 errors in 100 calls"},
		"five errors in five calls fail":     {requestCount: 5, errorCount: 5, expected: api.VerdictFail},
		"the source's own error rate passes": {requestCount: 100, errorCount: 10, sourceErrorCount: 100, expected: api.VerdictPass},
		"pinned calls pass and are named":    {pinnedCount: 50, expected: api.VerdictPass, expectedBasis: "50 calls were pinned"},
		"pinned calls do not hide errors":    {requestCount: 1, errorCount: 1, pinnedCount: 50, expected: api.VerdictInsufficientData},
		"spillover is insufficient":          {requestCount: 100, spilloverCount: 30, expected: api.VerdictInsufficientData, expectedBasis: "30 calls spilled over"},
	} {
		traffic := api.BatchTraffic{Target: api.CohortTraffic{RequestCount: test.requestCount, ErrorCount: test.errorCount}, PinnedCount: test.pinnedCount, SpilloverCount: test.spilloverCount}
		verdict, basis := judgeTraffic(traffic, api.CohortTraffic{RequestCount: 1000, ErrorCount: test.sourceErrorCount}, defaultMinRequestCount)
		require.Equal(t, test.expected, verdict, name)
		require.Contains(t, basis, test.expectedBasis, name)
	}
}

func TestStatusExplainsTheEffectiveWeight(t *testing.T) {
	c := startCluster(t, 1)
	c.trafficPerTick = api.BatchTraffic{Source: api.CohortTraffic{RequestCount: 98}, Target: api.CohortTraffic{RequestCount: 2}, PinnedCount: 3}
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 5))
	status := c.getBatchStatus(north, 0)
	require.InDelta(t, 2, *status.EffectiveWeight, 0.01)
	require.Contains(t, status.EffectiveWeightReason, "owner affinity")
}
