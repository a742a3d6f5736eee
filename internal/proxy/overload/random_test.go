package overload

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/test/knownbug"
)

var scenarioCount = flag.Int("scenarios", 30, "random scenarios of each kind")

// drawBetween draws log-uniformly.
func drawBetween(random *rand.Rand, low, high float64) float64 {
	return low * math.Pow(high/low, random.Float64())
}

// drawSlowdown returns a service of unlimited concurrency whose load and latency grow at once. Nearly all calls stay within their timeout.
func drawSlowdown(random *rand.Rand) scenario {
	usual, factor, sigma := scaleDuration(millisecond, drawBetween(random, 10, 400)), drawBetween(random, 3, 10), drawBetween(random, 0.05, 0.5)
	rampSeconds, rate, jump := drawBetween(random, 0.1, 5), drawBetween(random, 50, 400), drawBetween(random, 2, 5)
	delay := delayLogNormally(usual, sigma, func(elapsed time.Duration) float64 { return 1 + (factor-1)*min(elapsed.Seconds()/rampSeconds, 1) })
	timeout := scaleDuration(usual, factor*math.Exp(2*sigma)*drawBetween(random, 1.15, 3))
	steady := flow{name: "GET /items", rate: rate, start: changeTime - 10*second, end: changeTime + 20*second, timeout: timeout, delay: delay}
	added := steady
	added.rate, added.start = rate*(jump-1), changeTime
	return scenario{proxyCount: []int{1, 1, 4, 10}[random.IntN(4)], flows: []flow{steady, added}}
}

// drawBurst returns up to 9 s of excess work, which the clients wait for.
func drawBurst(random *rand.Rand) scenario {
	latency := scaleDuration(millisecond, drawBetween(random, 5, 200)).Round(millisecond)
	load, backlogSeconds, baseLoad := drawBetween(random, 1.5, 30), drawBetween(random, 0.2, 9), drawBetween(random, 0.2, 0.8)
	timeout := scaleDuration(second, (backlogSeconds+8*latency.Seconds())*drawBetween(random, 1.2, 4))
	burst := newFlow(load-baseLoad, overloadStart, overloadStart+scaleDuration(second, backlogSeconds/(load-1)), 0)
	s := scenario{proxyCount: []int{1, 1, 4, 10}[random.IntN(4)], flows: []flow{newFlow(baseLoad, 0, 30*second, 0), burst}}
	withLatency(latency, timeout)(&s)
	return s
}

const suddenOverloadEnd = overloadStart + 15*second

func drawOverload(random *rand.Rand) scenario {
	latency, load := scaleDuration(millisecond, drawBetween(random, 5, 100)).Round(millisecond), []float64{2, 4}[random.IntN(2)]
	baseLoad, timeout := drawBetween(random, 0.2, 0.9), scaleDuration(second, drawBetween(random, 1, 3))
	s := scenario{
		proxyCount: []int{1, 4, 10, 50}[random.IntN(4)],
		flows:      []flow{newFlow(baseLoad, 0, suddenOverloadEnd+5*second, 0), newFlow(load-baseLoad, overloadStart, suddenOverloadEnd, 0)},
	}
	withLatency(latency, timeout)(&s)
	return s
}

func drawScenario(draw func(*rand.Rand) scenario, seed uint64) scenario {
	return draw(rand.New(rand.NewPCG(seed, 7)))
}

// measureHarm returns the share of the calls that succeed only without the limiters.
func measureHarm(config scenario, seed uint64) float64 {
	limited := runSimulation(config, seed).summarize("", 0, time.Hour)
	if limited.queuedCount == 0 || limited.goodCount == limited.callCount {
		return 0
	}
	config.isUnlimited = true
	unlimited := runSimulation(config, seed).summarize("", 0, time.Hour)
	return float64(unlimited.goodCount)/float64(unlimited.callCount) - float64(limited.goodCount)/float64(limited.callCount)
}

// measureUnusedCapacity returns a share of the capacity during the overload.
func measureUnusedCapacity(config scenario, seed uint64) float64 {
	return 1 - runSimulation(config, seed).summarize("", overloadStart, suddenOverloadEnd).goodput/capacity
}

func TestFewRandomScenariosLoseCalls(t *testing.T) {
	for name, kind := range map[string]struct {
		draw        func(*rand.Rand) scenario
		measureLoss func(scenario, uint64) float64
		maxLoss     float64
	}{"slowdown": {drawSlowdown, measureHarm, 0.01}, "burst": {drawBurst, measureHarm, 0.01}, "overload": {drawOverload, measureUnusedCapacity, 0.1}} {
		t.Run(name, func(t *testing.T) {
			var failureCount atomic.Int64
			var group errgroup.Group
			group.SetLimit(min(4, runtime.GOMAXPROCS(0)))
			for seed := range uint64(*scenarioCount) {
				group.Go(func() error {
					if loss := kind.measureLoss(drawScenario(kind.draw, seed), seed); loss > kind.maxLoss {
						t.Logf("seed %d loses %.1f%%", seed, 100*loss)
						failureCount.Add(1)
					}
					return nil
				})
			}
			assert.NoError(t, group.Wait())
			assert.LessOrEqual(t, int(failureCount.Load()), *scenarioCount/25)
		})
	}
}

func TestSteepSlowdownBehindManyProxiesLosesNoCall(t *testing.T) {
	const seed = 38
	harm := measureHarm(drawScenario(drawSlowdown, seed), seed)
	knownbug.Expect(t, "H121", harm > 0, fmt.Sprintf("%.0f%% of the calls are lost during the trial of a limit", 100*harm))
}
