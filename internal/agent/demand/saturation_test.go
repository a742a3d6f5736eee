package demand

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
