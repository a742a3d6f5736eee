package demand

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

// The gate reads a request only when its own process runs, and so takes its scheduling delay for a pause of the client.
func TestKnownBugAStarvedGateMissesTheQueueOfSessionsWithShortPauses(t *testing.T) {
	s := buildHandoff(modelPool, 64, 0.4)
	s.getRate, s.getCapacity, s.jitter = holdConstant(1280), changeAt(handoffAt, 1600, 640), 150*time.Millisecond
	result := simulate(s)
	knownbug.Expect(t, "T30", result.reported < result.actual/2, "the reported wait is less than half of the clients'")
}

// These are the cases that TestAStarvedGateFindsTheQueuesOfSessionsWithShortPauses omits.
func TestKnownBugAStarvedGateMisjudgesPoolsAndRandomThinkTimes(t *testing.T) {
	simulateStarvedGate := func(model clientModel) outcome {
		s := buildHandoff(model, 64, 0.4)
		s.getRate, s.getCapacity, s.schedulingPeriod = holdConstant(2400), changeAt(handoffAt, 4000, 1600), 80*time.Millisecond
		return simulate(s)
	}
	for _, model := range []clientModel{modelPeriodic, modelPool} {
		result := simulateStarvedGate(model)
		knownbug.Expect(t, "T30", result.reported < result.actual/2, "the reported wait is less than half of the clients'")
	}
	result := simulateStarvedGate(modelExponentialThinkTime)
	knownbug.Expect(t, "T30", result.reported > 2*result.actual, "the reported wait of closed-loop clients is over twice theirs")
}

func TestClosedLoopClientsOfAStarvedGateNeverDiverge(t *testing.T) {
	for _, sessionCount := range []int{24, 64, 200} {
		for _, period := range []time.Duration{30, 50, 80, 200} {
			s := buildHandoff(modelExponentialThinkTime, sessionCount, 0.4)
			s.getRate, s.getCapacity, s.schedulingPeriod = holdConstant(2400), changeAt(handoffAt, 4000, 1600), period*time.Millisecond
			require.Equal(t, TrendBounded, simulate(s).trend, "%d sessions, period %s", sessionCount, s.schedulingPeriod)
		}
	}
}

func TestAQueueDivergesAtAStarvedGateIfItsUsualPausesAreLongerThanTheSchedulingDelay(t *testing.T) {
	s := buildHandoff(modelPoisson, 1000, 0.4)
	s.schedulingPeriod = 80 * time.Millisecond
	require.Equal(t, TrendDiverging, simulate(s).trend)
}
