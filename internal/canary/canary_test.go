package canary

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

var testLimits = Limits{ErrorRateIncrease: 0.01, LatencyRatio: 1.25, LatencyMargin: 36 * time.Millisecond}

// behavior describes the calls of one site: log-normal latency with a median of 20 ms, plus delay
// for delayedShare of them.
type behavior struct {
	errorRate, delayedShare float64
	delay                   time.Duration
}

func (b behavior) recordCall(random *rand.Rand, sample *api.CallSample) {
	latency := time.Duration(float64(20*time.Millisecond) * math.Exp(0.7*random.NormFloat64()))
	if random.Float64() < b.delayedShare {
		latency += b.delay
	}
	sample.RecordCall(random.Float64() < b.errorRate, latency)
}

// listFailureSizes runs analyses at weight 5 that are evaluated after every fifth shifted call. It
// returns the number of shifted calls after which each failed one did.
func listFailureSizes(analysisCount, maxCallCount int, source, target behavior, limits Limits) (callCounts []int) {
	for seed := range uint64(analysisCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		var stratum api.Stratum
		for callCount := 1; callCount <= maxCallCount; callCount++ {
			target.recordCall(random, &stratum.Target)
			for range 19 {
				source.recordCall(random, &stratum.Source)
			}
			strata := api.Strata{api.EntryStratum: stratum}
			if callCount%5 == 0 && (CompareErrors(strata, limits).Verdict == api.VerdictFail || CompareLatency(strata, limits).Verdict == api.VerdictFail) {
				callCounts = append(callCounts, callCount)
				break
			}
		}
	}
	slices.Sort(callCounts)
	return callCounts
}

func TestEqualSitesStayWithinTheFalseAlarmRateWithoutAnyTolerance(t *testing.T) {
	const analysisCount = 400
	for _, errorRate := range []float64{0.001, 0.02, 0.3} {
		both := behavior{errorRate: errorRate}
		failures := listFailureSizes(analysisCount, 500, both, both, Limits{LatencyRatio: 1})
		t.Logf("error rate %g: %d of %d analyses failed", errorRate, len(failures), analysisCount)
		require.LessOrEqual(t, float64(len(failures)), 2*falseAlarmRate*analysisCount)
	}
}

func TestTheLinksRoundTripsDoNotFail(t *testing.T) {
	require.Empty(t, listFailureSizes(100, 1000, behavior{}, behavior{delayedShare: 1, delay: 27 * time.Millisecond}, testLimits))
}

func TestRegressionsFail(t *testing.T) {
	const analysisCount = 200
	for name, test := range map[string]struct {
		source, target behavior
		maxCallCount   int
	}{
		"5% errors":                 {behavior{}, behavior{errorRate: 0.05}, 500},
		"5% errors on top of 1%":    {behavior{errorRate: 0.01}, behavior{errorRate: 0.06}, 1500},
		"every call is 100 ms late": {behavior{}, behavior{delayedShare: 1, delay: 100 * time.Millisecond}, 50},
		"a tenth is 1 s late":       {behavior{}, behavior{delayedShare: 0.1, delay: time.Second}, 500},
	} {
		failures := listFailureSizes(analysisCount, test.maxCallCount, test.source, test.target, testLimits)
		require.Len(t, failures, analysisCount, name)
		t.Logf("%s: median %d, worst %d shifted calls", name, failures[analysisCount/2], failures[analysisCount-1])
	}
}

func TestErrorVerdicts(t *testing.T) {
	buildStratum := func(targetErrorCount, targetCount, sourceErrorCount, sourceCount uint64) api.Stratum {
		return api.Stratum{Target: api.CallSample{CallCount: targetCount, ErrorCount: targetErrorCount}, Source: api.CallSample{CallCount: sourceCount, ErrorCount: sourceErrorCount}}
	}
	for name, test := range map[string]struct {
		strata   api.Strata
		expected api.Verdict
	}{
		"one error passes":                      {api.Strata{api.EntryStratum: buildStratum(1, 30, 0, 600)}, api.VerdictPass},
		"three errors are insufficient":         {api.Strata{api.EntryStratum: buildStratum(3, 100, 0, 2000)}, api.VerdictInsufficientData},
		"the source's own error rate passes":    {api.Strata{api.EntryStratum: buildStratum(10, 100, 200, 2000)}, api.VerdictPass},
		"a significant but tolerated rate":      {api.Strata{api.EntryStratum: buildStratum(500, 1e5, 0, 2e6)}, api.VerdictPass},
		"errors fail without a source sample":   {api.Strata{api.EntryStratum: buildStratum(5, 20, 0, 0)}, api.VerdictFail},
		"a busy service does not hide another":  {api.Strata{"busy": buildStratum(0, 1e5, 0, 2e6), "rare": buildStratum(10, 20, 0, 400)}, api.VerdictFail},
		"pinned errors do not excuse the shift": {api.Strata{"pinned": buildStratum(0, 0, 900, 1000), "free": buildStratum(10, 50, 0, 1000)}, api.VerdictFail},
	} {
		require.Equal(t, test.expected, CompareErrors(test.strata, testLimits).Verdict, name)
	}
}

func TestBacklogOfTheWarmUpBlocksButDoesNotFail(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var stratum api.Stratum
	for range 1000 {
		behavior{errorRate: 0.05}.recordCall(random, &stratum.Source)
	}
	for range 30 {
		stratum.WarmUp.RecordCall(true, 0)
		stratum.WarmUp.RecordCall(false, time.Second)
	}
	for _, expected := range []api.Verdict{api.VerdictInsufficientData, api.VerdictPass} {
		strata := api.Strata{"checkout": stratum}
		require.Equal(t, []api.Verdict{expected, expected}, []api.Verdict{CompareErrors(strata, testLimits).Verdict, CompareLatency(strata, testLimits).Verdict})
		for range 540 {
			stratum.WarmUp.RecordCall(false, time.Second)
		}
		for range minRecoveredCount {
			behavior{}.recordCall(random, &stratum.Target)
		}
	}
}
