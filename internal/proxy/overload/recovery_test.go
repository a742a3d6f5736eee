package overload

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const recoveryEnd = 50 * second

// drawRecovery returns a brief overload, after which the service is slower than before but has twice the capacity that it needs.
// A cutover does that to the target site: the held calls arrive at once, and the hosts then have more work.
func drawRecovery(random *rand.Rand) scenario {
	latency, factor := scaleDuration(millisecond, drawBetween(random, 100, 400)).Round(millisecond), drawBetween(random, 1.5, 4)
	s := scenario{
		proxyCount: []int{4, 10, 32}[random.IntN(3)],
		flows:      []flow{newFlow(0.5, 0, recoveryEnd, 0), newFlow(3.5, overloadStart, overloadStart+2*second, 0)},
		adjustWork: slowWork(1/factor, 0, overloadStart),
	}
	withLatency(latency, 15*second)(&s)
	return s
}

func TestLimitEndsAfterAnOverloadAlthoughTheServiceStaysSlower(t *testing.T) {
	// In each of these, some of 32 proxies once kept a queue of 7 to 15 s.
	for _, seed := range []uint64{8, 48, 49, 81} {
		late := runSimulation(drawScenario(drawRecovery, seed), seed).summarize("", recoveryEnd-10*second, recoveryEnd)
		assert.Equal(t, late.callCount, late.goodCount, "seed %d: %s", seed, late)
		assert.Less(t, late.p99, second, "seed %d: %s", seed, late)
	}
}

// drawStarvedHost returns a service without a queue and with few calls. Its load triples, and its latency peaks and then stays far higher.
func drawStarvedHost(random *rand.Rand) scenario {
	usual, lastingSeconds := scaleDuration(millisecond, drawBetween(random, 20, 100)), drawBetween(random, 0.3, 1.5)
	rate, factor := drawBetween(random, 10, 60), lastingSeconds/usual.Seconds()
	delay := delayLogNormally(usual, drawBetween(random, 0.1, 0.5), func(elapsed time.Duration) float64 {
		if elapsed < 3*second {
			return 1 + elapsed.Seconds()*factor
		}
		return factor
	})
	steady := flow{name: "GET /items", rate: rate / 3, start: changeTime - 20*second, end: changeTime + 40*second, timeout: 12 * second, delay: delay}
	added := steady
	added.rate, added.start = rate*2/3, changeTime
	return scenario{flows: []flow{steady, added}}
}

func TestALimitAtItsFloorRecoversOnceAProbeFindsNoQueue(t *testing.T) {
	// In each of these, half of the calls or more were once shed.
	for _, seed := range []uint64{0, 6, 28} {
		calls := runSimulation(drawScenario(drawStarvedHost, seed), seed).summarize("", changeTime, time.Hour)
		assert.NotZero(t, calls.queuedCount, "seed %d", seed)
		assert.Greater(t, calls.goodCount, calls.callCount*95/100, "seed %d: %s", seed, calls)
	}
}
