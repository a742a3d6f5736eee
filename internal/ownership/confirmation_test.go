package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAnEarlyConfirmationTakesARoundTripOutOfTheStall(t *testing.T) {
	shortest := time.Hour
	for seed := range uint64(10) {
		result := startHandoff(t, seed, isSealing).waitForResult(t)
		require.Equal(t, ownership.OutcomeMoved, result.Outcome)
		for _, phase := range result.Phases {
			if phase.Phase == "confirm" {
				shortest = min(shortest, phase.Duration)
			}
		}
	}
	require.Less(t, shortest, 2*oneWayLinkDelay)
}

func TestAnExpiredEarlyConfirmationDoesNotReleaseAcrossACutLink(t *testing.T) {
	for seed := range uint64(10) {
		var source *machine
		s := startHandoff(t, seed, func(m *machine) bool {
			source, m.goalDelay = m, 200*time.Millisecond
			return isSealing(m)
		})
		s.runFor(100 * time.Millisecond)
		s.isCutFrom["north"], s.isCutFrom["ridge"] = true, true
		require.Equal(t, ownership.OutcomeAborted, s.waitForResult(t).Outcome)
		require.Equal(t, source, s.findWritable())
	}
}

func TestOnlyAnOrderThatFailsFastAbortsBeforeItsBudgetEnds(t *testing.T) {
	for _, failsFast := range []bool{true, false} {
		s := newSimulation(1)
		require.True(t, s.runUntil(10*time.Second, s.isHealthy))
		source := s.findWritable()
		require.True(t, s.orderHandoff(ownership.HandoffOrder{FailFast: failsFast}))
		require.True(t, s.runUntil(orderTimeout, func() bool { return isSealing(source) }))
		s.isCutFrom["ridge"] = true
		result := s.waitForResult(t)
		require.Equal(t, ownership.OutcomeAborted, result.Outcome)
		require.Equal(t, failsFast, result.HoldDuration < time.Second, "writes were held for %s", result.HoldDuration)
	}
}
