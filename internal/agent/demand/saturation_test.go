package demand

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/knownbug"
)

func TestAnOverloadOutlastsTheDeschedulingOfItsGate(t *testing.T) {
	for _, model := range append([]clientModel{modelPoisson}, closedLoopModels...) {
		for rate, isAboveCapacity := range map[float64]bool{5000: false, 8400: true} {
			result := simulate(scenario{
				model: model, sessionCount: 200, getRate: changeAt(5*time.Second, 4200, rate), getCapacity: holdConstant(8000),
				jitter: 16 * time.Millisecond, descheduledDuration: 80 * time.Millisecond, measuredFrom: 30*time.Second + 500*time.Millisecond,
			})
			overload := result.before.DescribeOverload(2500 * time.Millisecond)
			require.Equal(t, isAboveCapacity && model == modelPoisson, overload != "", "model %d at %.0f/s: %s", model, rate, overload)
		}
	}
}

func TestKnownBugAnOverloadIsMissedIfItsClientsHaveNeverPaused(t *testing.T) {
	result := simulate(scenario{
		model: modelPeriodic, sessionCount: 200, getRate: holdConstant(4500), getCapacity: holdConstant(3000), measuredFrom: 20 * time.Second,
	})
	require.Greater(t, result.actualBefore, 5*time.Second)
	knownbug.Expect(t, "T37", !result.before.HasBacklog(), "the gate finds no backlog, so a cutover is not declined")
}
