package overload

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// changeTime is when something happens to a service whose concurrency is unlimited.
const changeTime = 30 * second

// delayLogNormally multiplies the median by factor(now - changeTime) from changeTime on.
func delayLogNormally(median time.Duration, sigma float64, factor func(elapsed time.Duration) float64) func(*rand.Rand, time.Duration) time.Duration {
	return func(random *rand.Rand, now time.Duration) time.Duration {
		scale := math.Exp(sigma * random.NormFloat64())
		if factor != nil && now >= changeTime {
			scale *= factor(now - changeTime)
		}
		return scaleDuration(median, scale)
	}
}

func stepTo(factor float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return factor }
}

func TestServiceWithoutAQueueLosesNoCall(t *testing.T) {
	newSource := func(name string, rate float64, start, timeout time.Duration, delay func(*rand.Rand, time.Duration) time.Duration) flow {
		return flow{name: name, rate: rate, start: start, end: time.Minute, timeout: timeout, delay: delay}
	}
	ramp := delayLogNormally(50*millisecond, 0.2, func(elapsed time.Duration) float64 { return 1 + 3*min(elapsed.Seconds(), 3) })
	step := delayLogNormally(50*millisecond, 0.3, stepTo(5))
	hold := delayLogNormally(40*millisecond, 0, func(elapsed time.Duration) float64 { return 1 + 25*max(3-elapsed.Seconds(), 0) })
	healthy := newSource("healthy", 60, 0, 2*second, delayLogNormally(150*millisecond, 0.3, nil))
	// Every call of the operation "healthy" is answered in time without a limiter.
	runScenarios(t, map[string]scenario{
		"slower dependency":        {flows: []flow{newSource("healthy", 300, 0, 3*second, ramp)}},
		"slower, 30% more load":    {flows: []flow{newSource("healthy", 300, 0, 3*second, ramp), newSource("healthy", 100, changeTime, 3*second, ramp)}},
		"slower, 5 times the load": {flows: []flow{newSource("healthy", 100, 0, 3*second, step), newSource("healthy", 400, changeTime, 3*second, step)}},
		"cold start":               {flows: []flow{newSource("healthy", 500, 0, 30*second, delayLogNormally(second, 0.6, nil))}},
		"beside a hung operation":  {flows: []flow{healthy, newSource("hung", 300, 0, 2*second, delayLogNormally(60*millisecond, 0.3, stepTo(1000)))}},
		"beside a short timeout":   {flows: []flow{healthy, newSource("slowed", 400, 0, 200*millisecond, delayLogNormally(60*millisecond, 0.2, stepTo(5)))}},
		"beside a hold":            {flows: []flow{healthy, newSource("held", 300, 0, second, hold)}},
	}, func(t *testing.T, s *simulation) {
		calls := s.summarize("healthy", 0, time.Hour)
		assert.Equal(t, calls.callCount, calls.goodCount)
		assert.Zero(t, s.summarize("", 0, time.Hour).shedCount)
	})
}

func TestJumpOfLoadAndLatencyLosesNoCall(t *testing.T) {
	jump := delayLogNormally(250*millisecond, 0.05, func(elapsed time.Duration) float64 { return 1 + 5*min(elapsed.Seconds(), 1) })
	usual := flow{name: "GET /items", rate: 100, end: time.Minute, timeout: 2 * second, delay: jump}
	added := usual
	added.rate, added.start = 400, changeTime
	calls := runSimulation(scenario{flows: []flow{usual, added}}, 0).summarize("", 0, time.Hour)
	assert.Equal(t, calls.callCount, calls.goodCount)
}
