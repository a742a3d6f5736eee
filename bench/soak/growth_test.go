package main

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/load"
)

func buildSamples(count int, quantity string, computeValue func(cycle int) int) (samples []sample) {
	for cycle := range count {
		samples = append(samples, sample{quantity: {"constant": 1, "varying": float64(computeValue(cycle))}})
	}
	return samples
}

func TestLeakOfOneGoroutineForEachCycleIsGrowth(t *testing.T) {
	_, err := findTrends(buildSamples(90, "agent goroutines", func(cycle int) int { return 100 + cycle }))
	require.EqualError(t, err, "goroutines of varying has grown from 145.0 to 175.0")
}

func TestWarmUpAndSpikesAreNoGrowth(t *testing.T) {
	_, err := findTrends(buildSamples(90, "agent goroutines", func(cycle int) int { return 10*min(cycle, 25) + 500*(cycle/88) }))
	require.NoError(t, err)
}

func TestAuditLogMayGrowUpToItsLimit(t *testing.T) {
	_, err := findTrends(buildSamples(90, auditLogQuantity, func(cycle int) int { return cycle / 6 }))
	require.NoError(t, err)
	_, err = findTrends(buildSamples(90, "store audit_log_mib", func(cycle int) int { return cycle / 3 }))
	require.Error(t, err)
}

func TestShortRunGetsNoVerdict(t *testing.T) {
	_, err := findTrends(buildSamples(minSampleCount-1, "agent goroutines", func(int) int { return 1 }))
	require.ErrorContains(t, err, "judging growth needs 9")
}

func TestAQuantityThatOnlyTwoSamplesHaveIsCompared(t *testing.T) {
	samples := make([]sample, 90)
	samples[36], samples[89] = sample{"store other_content_mib": {"north": 0.4}}, sample{"store other_content_mib": {"north": 0.5}}
	_, err := findTrends(samples)
	require.EqualError(t, err, "other_content_mib of north has grown from 0.4 to 0.5")
}

func TestWALMayOscillateButNeitherGrowNorExceedItsLimit(t *testing.T) {
	_, err := findTrends(buildSamples(180, walQuantity, func(cycle int) int { return 80 + 32*(cycle%4) }))
	require.NoError(t, err)
	_, err = findTrends(buildSamples(180, walQuantity, func(cycle int) int { return 80 + 32*(cycle%4) + cycle/3 }))
	require.ErrorContains(t, err, "has grown")
	_, err = findTrends(buildSamples(180, walQuantity, func(cycle int) int { return 80 + 208*(1/(cycle+1)) }))
	require.EqualError(t, err, "wal_mib has reached 288.0, expected at most 272.0")
}

func TestPreallocatedWALMayBurstUpToItsLimit(t *testing.T) {
	_, err := findTrends(buildSamples(180, preallocatedQuantity, func(cycle int) int { return 32 + 400*(cycle/170) }))
	require.NoError(t, err)
	_, err = findTrends(buildSamples(180, preallocatedQuantity, func(cycle int) int { return 16 * cycle }))
	require.ErrorContains(t, err, "expected at most 656.0")
}

func TestOnlyAFaultExcusesAnErrorOrALongStall(t *testing.T) {
	buildOperation := func(start, end time.Duration, outcome load.Outcome) load.Operation {
		return load.Operation{IntendedStart: start * time.Second, Start: start * time.Second, End: end * time.Second, Outcome: outcome}
	}
	report := &load.Report{ViolationCounts: map[load.ViolationKind]int{}}
	checkAvailability(io.Discard, []load.Operation{
		buildOperation(1, 7, load.OutcomeOK), buildOperation(8, 9, load.OutcomeFailed),
		buildOperation(9, 16, load.OutcomeOK), buildOperation(24, 25, load.OutcomeUnknown),
		buildOperation(26, 27, load.OutcomeUnknown), buildOperation(30, 31, load.OutcomeOK),
	}, []faultWindow{{"link", 10 * time.Second, 20 * time.Second}}, report)
	require.Equal(t, map[load.ViolationKind]int{load.ClientError: 2, slowAnswer: 1}, report.ViolationCounts)
}
