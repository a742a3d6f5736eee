package canary

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

var testLimits = Limits{ErrorRateIncrease: 0.01, LatencyRatio: DefaultLatencyRatio, LatencyMargin: 36 * time.Millisecond}

// behavior describes the calls of one site: log-normal latency with a median of 20 ms, plus delay
// for delayedShare of them.
type behavior struct {
	errorRate, delayedShare float64
	delay                   time.Duration
	errorOutcome            api.Outcome
}

func (b behavior) drawCall(random *rand.Rand) (api.Outcome, time.Duration) {
	latency := time.Duration(float64(20*time.Millisecond) * math.Exp(0.7*random.NormFloat64()))
	if random.Float64() < b.delayedShare {
		latency += b.delay
	}
	outcome := api.OutcomeSuccess
	if random.Float64() < b.errorRate {
		outcome = cmp.Or(b.errorOutcome, api.OutcomeServerError)
	}
	return outcome, latency
}

func (b behavior) recordCall(random *rand.Rand, sample *api.CallSample) {
	sample.RecordCall(b.drawCall(random))
}

// listFailureSizes runs analyses at weight 5, with 5 shifted calls and one evaluation a second. It
// returns the number of shifted calls after which each failed one did, and the most with which any latency check still passed.
func listFailureSizes(analysisCount, maxCallCount int, source, target behavior, limits Limits) (callCounts []int, maxPassingCount int) {
	for seed := range uint64(analysisCount) {
		random := rand.New(rand.NewPCG(seed, 1))
		var stratum api.Stratum
		var slowdownStarts map[string]time.Time
		for callCount := 1; callCount <= maxCallCount; callCount++ {
			target.recordCall(random, &stratum.Target)
			for range 19 {
				source.recordCall(random, &stratum.Source)
			}
			if callCount%5 != 0 {
				continue
			}
			strata := api.Strata{api.EntryStratum: stratum}
			var latency api.Check
			latency, slowdownStarts = CompareLatency(strata, limits, slowdownStarts, time.Unix(int64(callCount/5), 0))
			if CompareErrors(strata, limits).Verdict == api.VerdictFail || latency.Verdict == api.VerdictFail {
				callCounts = append(callCounts, callCount)
				break
			}
			if latency.Verdict == api.VerdictPass {
				maxPassingCount = max(maxPassingCount, callCount)
			}
		}
	}
	slices.Sort(callCounts)
	return callCounts, maxPassingCount
}

func TestEqualSitesStayWithinTheFalseAlarmRateWithoutAnyTolerance(t *testing.T) {
	const analysisCount = 400
	for _, errorRate := range []float64{0.001, 0.02, 0.3} {
		both := behavior{errorRate: errorRate}
		failures, _ := listFailureSizes(analysisCount, 500, both, both, Limits{LatencyRatio: 1})
		t.Logf("error rate %g: %d of %d analyses failed", errorRate, len(failures), analysisCount)
		require.LessOrEqual(t, float64(len(failures)), 2*falseAlarmRate*analysisCount)
	}
}

func TestTheLinksRoundTripsDoNotFail(t *testing.T) {
	failures, _ := listFailureSizes(100, 1000, behavior{}, behavior{delayedShare: 1, delay: 27 * time.Millisecond}, testLimits)
	require.Empty(t, failures)
}

// A slowdown must block the step from maxDetectionCount shifted calls on, until it has outlasted MaxDisturbance and fails.
func TestRegressionsFail(t *testing.T) {
	const analysisCount = 200
	buildDelayed := func(share float64, delay time.Duration) behavior { return behavior{delayedShare: share, delay: delay} }
	for name, test := range map[string]struct {
		source, target                  behavior
		maxDetectionCount, maxCallCount int
	}{
		"5% errors":                          {behavior{}, behavior{errorRate: 0.05}, 500, 500},
		"5% errors on top of 1%":             {behavior{errorRate: 0.01}, behavior{errorRate: 0.06}, 1500, 1500},
		"every call is 100 ms late":          {behavior{}, buildDelayed(1, 100*time.Millisecond), 50, 100},
		"a tenth is 1 s late":                {behavior{}, buildDelayed(0.1, time.Second), 500, 1500},
		"a third is 150 ms late":             {behavior{}, buildDelayed(0.33, 150*time.Millisecond), 200, 400},
		"every call takes 1.8 times as long": {buildDelayed(1, 500*time.Millisecond), buildDelayed(1, 916*time.Millisecond), 50, 100},
	} {
		failures, maxPassingCount := listFailureSizes(analysisCount, test.maxCallCount, test.source, test.target, testLimits)
		require.Len(t, failures, analysisCount, name)
		require.Less(t, maxPassingCount, test.maxDetectionCount, name)
		t.Logf("%s: passed up to %d, and failed after a median of %d and at most %d shifted calls", name, maxPassingCount, failures[analysisCount/2], failures[analysisCount-1])
	}
}

func TestErrorVerdicts(t *testing.T) {
	buildStratum := func(targetErrorCount, targetCount, sourceErrorCount, sourceCount uint64) api.Stratum {
		return api.Stratum{
			Target: api.CallSample{CallCount: targetCount, ErrorCount: targetErrorCount}, Source: api.CallSample{CallCount: sourceCount, ErrorCount: sourceErrorCount},
		}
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
		stratum.WarmUp.RecordCall(api.OutcomeReset, 0)
		stratum.WarmUp.RecordCall(api.OutcomeSuccess, time.Second)
	}
	for _, expected := range []api.Verdict{api.VerdictInsufficientData, api.VerdictPass} {
		strata := api.Strata{"checkout": stratum}
		latency, _ := CompareLatency(strata, testLimits, nil, time.Time{})
		require.Equal(t, []api.Verdict{expected, expected}, []api.Verdict{CompareErrors(strata, testLimits).Verdict, latency.Verdict})
		for range 540 {
			stratum.WarmUp.RecordCall(api.OutcomeSuccess, time.Second)
		}
		for range minRecoveredCount {
			behavior{}.recordCall(random, &stratum.Target)
		}
	}
}

func TestOutcomeVerdicts(t *testing.T) {
	for name, test := range map[string]struct {
		outcome                                   api.Outcome
		targetCount, sourceCount, sourceCallCount uint64
		expected                                  api.Verdict
	}{
		"only 404":                         {api.OutcomeNotFound, 100, 20, 2000, api.VerdictFail},
		"redirects to a login page":        {api.OutcomeRedirect, 40, 100, 2000, api.VerdictFail},
		"a gRPC code":                      {"gRPC PermissionDenied", 30, 0, 2000, api.VerdictFail},
		"the source's own share":           {api.OutcomeClientError, 33, 600, 2000, api.VerdictPass},
		"one client's bad requests":        {api.OutcomeClientError, 8, 0, 2000, api.VerdictPass},
		"only 404, and nothing to compare": {api.OutcomeNotFound, 100, 0, 0, api.VerdictInsufficientData},
	} {
		strata := api.Strata{"reads from cart": {
			Target: api.CallSample{CallCount: 100, OutcomeCounts: map[api.Outcome]uint64{test.outcome: test.targetCount}},
			Source: api.CallSample{CallCount: test.sourceCallCount, OutcomeCounts: map[api.Outcome]uint64{test.outcome: test.sourceCount}},
		}}
		require.Equal(t, test.expected, CompareOutcomes(strata, testLimits).Verdict, name)
	}
}
