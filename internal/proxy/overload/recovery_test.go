package overload

import (
	"math/rand/v2"
	"testing"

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
