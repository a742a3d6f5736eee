package canary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/test/knownbug"
)

const (
	modelHostCount    = 70
	modelStratumCount = 300
	modelSoak         = time.Minute
	modelTimeout      = 10 * modelSoak
)

var unevenHostLimits = Limits{LatencyRatio: unevenHostRatio, LatencyMargin: testLimits.LatencyMargin}

// modelHost is up to twice as slow as another. About once a minute it pauses, for a median of 0.3 s and at most 5 s.
type modelHost struct {
	slowness float64
	// stolenShare of its calls wait for a processor, for 300 ms on average.
	stolenShare float64
	pauseEnd    time.Duration
}

func (h *modelHost) drawPause(random *rand.Rand, now time.Duration) {
	if now >= h.pauseEnd && random.IntN(60) == 0 {
		h.pauseEnd = now + min(5*time.Second, time.Duration(float64(300*time.Millisecond)*math.Exp(random.NormFloat64())))
	}
}

// recordCalls adds the calls of the second that starts at now.
func (h *modelHost) recordCalls(random *rand.Rand, build behavior, sample *api.CallSample, callCount int, now time.Duration) {
	for range callCount {
		outcome, latency := build.drawCall(random)
		if random.Float64() < h.stolenShare {
			latency += time.Duration(random.ExpFloat64() * float64(300*time.Millisecond) / h.slowness)
		}
		startedAt := now + time.Duration(random.Int64N(int64(time.Second)))
		sample.RecordCall(outcome, time.Duration(float64(latency)*h.slowness)+max(0, h.pauseEnd-startedAt))
	}
}

// analyzeUnevenHosts judges strata with Zipf rates, each of which depends on one host at each site.
// One in ten takes as long as a checkout. Stratum 9 runs build at the target site.
func analyzeUnevenHosts(seed uint64, build behavior, limits Limits) (api.Verdict, time.Duration) {
	random := rand.New(rand.NewPCG(seed, 3))
	var hosts [2 * modelHostCount]modelHost
	for index := range hosts {
		hosts[index].slowness = float64(1 + random.IntN(2))
	}
	hosts[modelHostCount+1].stolenShare = 0.25
	strata := api.Strata{}
	var check api.Check
	var slowdownStarts map[string]time.Time
	for now := time.Duration(0); now < modelTimeout; now += time.Second {
		for index := range hosts {
			hosts[index].drawPause(random, now)
		}
		for index := range modelStratumCount {
			name, callCount, sourceBuild := fmt.Sprint(index), 2+300/(index+1), behavior{}
			if index%10 == 0 {
				sourceBuild = behavior{delayedShare: 1, delay: 200 * time.Millisecond}
			}
			targetBuild := sourceBuild
			if index == 9 {
				targetBuild = build
			}
			stratum := strata[name]
			hosts[index%modelHostCount].recordCalls(random, sourceBuild, &stratum.Source, callCount, now)
			hosts[modelHostCount+index%modelHostCount].recordCalls(random, targetBuild, &stratum.Target, callCount, now)
			strata[name] = stratum
		}
		check, slowdownStarts = CompareLatency(strata, limits, slowdownStarts, time.Unix(0, 0).Add(now))
		if check.Verdict == api.VerdictFail || check.Verdict == api.VerdictPass && now >= modelSoak {
			return check.Verdict, now
		}
	}
	return check.Verdict, modelTimeout
}

func TestLatencyVerdictsOnUnevenHosts(t *testing.T) {
	for name, test := range map[string]struct {
		build         behavior
		analysisCount uint64
		expected      api.Verdict
	}{
		"healthy":                   {behavior{}, 20, api.VerdictPass},
		"every call is 150 ms late": {behavior{delayedShare: 1, delay: 150 * time.Millisecond}, 5, api.VerdictFail},
		"a fifth is 2 s late":       {behavior{delayedShare: 0.2, delay: 2 * time.Second}, 5, api.VerdictFail},
	} {
		var durations []time.Duration
		for seed := range test.analysisCount {
			verdict, duration := analyzeUnevenHosts(seed, test.build, unevenHostLimits)
			require.Equal(t, test.expected, verdict, "%s, seed %d", name, seed)
			durations = append(durations, duration)
		}
		slices.Sort(durations)
		t.Logf("%s: a verdict after a median of %s, and at most %s", name, durations[len(durations)/2], slices.Max(durations))
	}
}

func TestKnownBugDefaultLatencyRatioFailsAHealthyBuildOnUnevenHosts(t *testing.T) {
	verdict, _ := analyzeUnevenHosts(0, behavior{}, Limits{LatencyRatio: DefaultLatencyRatio, LatencyMargin: testLimits.LatencyMargin})
	knownbug.Expect(t, "R36", verdict == api.VerdictFail, "both sites have the same mix of hosts and the same build, and the analysis fails")
}
