package overload

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"siteshift.example/siteshift/test/knownbug"
)

var seedCount = flag.Uint64("seeds", 2, "simulations of each scenario")

const (
	second      = time.Second
	millisecond = time.Millisecond
	// Most scenarios have a service with this capacity, in calls per second.
	capacity    = 1000
	workerCount = 10
	work        = 10 * millisecond
	// Overloads last from overloadStart to overloadEnd.
	overloadStart = 5 * second
	overloadEnd   = 65 * second
)

func newFlow(load float64, start, end, timeout time.Duration) flow {
	return flow{name: "GET /items", rate: load * capacity, start: start, end: end, work: work, timeout: timeout}
}

// newOverload runs at half of the capacity before and after an overload.
func newOverload(load float64, options ...func(*scenario)) scenario {
	s := scenario{workerCount: workerCount, flows: []flow{newFlow(0.5, 0, overloadEnd+5*second, second), newFlow(load-0.5, overloadStart, overloadEnd, second)}}
	for _, option := range options {
		option(&s)
	}
	return s
}

func withProxies(count int) func(*scenario) { return func(s *scenario) { s.proxyCount = count } }

func withFlow(f flow) func(*scenario) { return func(s *scenario) { s.flows = append(s.flows, f) } }

// withLatency keeps the capacity.
func withLatency(latency, timeout time.Duration) func(*scenario) {
	return func(s *scenario) {
		s.workerCount = int(capacity * latency.Seconds())
		for index := range s.flows {
			s.flows[index].work, s.flows[index].timeout = latency, timeout
		}
	}
}

func delayBy(delay time.Duration) func(*rand.Rand, time.Duration) time.Duration {
	return func(*rand.Rand, time.Duration) time.Duration { return delay }
}

func delayRandomly(mean time.Duration) func(*rand.Rand, time.Duration) time.Duration {
	return func(random *rand.Rand, _ time.Duration) time.Duration {
		return scaleDuration(mean, random.ExpFloat64())
	}
}

func holdWork(start, end time.Duration) func(now, work time.Duration) time.Duration {
	return func(now, work time.Duration) time.Duration {
		if now >= start && now < end {
			return end - now + work
		}
		return work
	}
}

func slowWork(factor float64, start, end time.Duration) func(now, work time.Duration) time.Duration {
	return func(now, work time.Duration) time.Duration {
		if now >= start && now < end {
			return scaleDuration(work, factor)
		}
		return work
	}
}

func runScenarios(t *testing.T, scenarios map[string]scenario, check func(*testing.T, *simulation)) {
	for name, config := range scenarios {
		for seed := range *seedCount {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				check(t, runSimulation(config, seed))
			})
		}
	}
}

func TestOverloadKeepsGoodputAndEndsWithTheLoad(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"1.2x":               newOverload(1.2),
		"2x":                 newOverload(2),
		"4x":                 newOverload(4),
		"4x from the start":  {workerCount: workerCount, flows: []flow{newFlow(4, 0, overloadEnd, second), newFlow(0.5, overloadEnd, overloadEnd+5*second, second)}},
		"2x, 10 proxies":     newOverload(2, withProxies(10)),
		"4x, 4 proxies":      newOverload(4, withProxies(4)),
		"4x, 50 proxies":     newOverload(4, withProxies(50)),
		"skewed clocks":      newOverload(2, withProxies(4), func(s *scenario) { s.clockSkew = 450 * millisecond }),
		"200 ms service":     newOverload(2, withLatency(200*millisecond, 2*second)),
		"200 ms, 10 proxies": newOverload(4, withLatency(200*millisecond, 2*second), withProxies(10)),
		"2 s service":        newOverload(2, withLatency(2*second, 20*second)),
		"250 ms timeout":     newOverload(4, withLatency(work, 250*millisecond)),
		"30 s timeout":       newOverload(2, withLatency(work, 30*second)),
		"late proxy": newOverload(2, withProxies(2), func(s *scenario) { s.flows[0].proxies, s.flows[1].proxies = []int{0}, []int{0} },
			withFlow(flow{name: "GET /items", rate: 2 * capacity, start: 15 * second, end: overloadEnd, work: work, timeout: second, proxies: []int{1}})),
		"long polls":       newOverload(2, withFlow(flow{name: "GET /events", rate: 200, end: overloadEnd, delay: delayRandomly(10 * second), timeout: time.Minute})),
		"cached operation": newOverload(2, withFlow(flow{name: "GET /cached", rate: 5000, end: overloadEnd, delay: delayBy(millisecond), timeout: second})),
		"latency grows fivefold": newOverload(2, func(s *scenario) {
			withLatency(200*millisecond, 2*second)(s)
			s.adjustWork = slowWork(0.2, 0, 20*second)
			s.flows = append(s.flows, flow{name: "GET /items", rate: 5 * capacity, start: overloadStart, end: 20 * second, work: 200 * millisecond, timeout: 2 * second})
		}),
	}, func(t *testing.T, s *simulation) {
		latency := s.flows[0].work
		during, late := s.summarize("GET /items", overloadStart, overloadEnd), s.summarize("GET /items", overloadEnd-10*second, overloadEnd)
		after := s.summarize("GET /items", overloadEnd+second+latency, time.Hour)
		t.Logf("during: %s; last 10 s: p99 %s; after: %s; longest queue %d", during, late.p99.Round(millisecond), after, s.maxQueuedCount)
		assert.GreaterOrEqual(t, during.goodput, 0.9*capacity)
		assert.Greater(t, float64(late.goodCount+late.shedCount), 0.99*float64(late.callCount), "calls are answered or refused in time")
		assert.Equal(t, after.callCount, after.goodCount)
		assert.Zero(t, s.summarize("GET /cached", 0, time.Hour).shedCount)
	})
}

func TestCriticalCallsAreShedLast(t *testing.T) {
	checkout := flow{name: "POST /checkout", rate: 0.6 * capacity, end: overloadEnd, work: work, timeout: 2 * second, isCritical: true}
	separate := checkout
	separate.proxies = []int{0}
	runScenarios(t, map[string]scenario{
		"one proxy":  {workerCount: workerCount, flows: []flow{checkout, newFlow(3.4, overloadStart, overloadEnd, second)}},
		"10 proxies": {workerCount: workerCount, proxyCount: 10, flows: []flow{checkout, newFlow(3.4, overloadStart, overloadEnd, second)}},
		"at a proxy of their own": {workerCount: workerCount, proxyCount: 4, flows: []flow{
			separate, {name: "GET /items", rate: 3.4 * capacity, start: overloadStart, end: overloadEnd, work: work, timeout: second, proxies: []int{1, 2, 3}},
		}},
	}, func(t *testing.T, s *simulation) {
		critical := s.summarize(checkout.name, overloadStart+5*second, overloadEnd)
		t.Logf("critical: %s; all: %s", critical, s.summarize("", overloadStart, overloadEnd))
		assert.Equal(t, critical.callCount, critical.goodCount)
		assert.GreaterOrEqual(t, s.summarize("", overloadStart, overloadEnd).goodput, 0.9*capacity)
	})
}

func TestLoadThatTheServiceCanAbsorbIsNotShed(t *testing.T) {
	const end, timeout = 40 * second, 30 * second
	steady := func(load float64) flow { return newFlow(load, 0, end, timeout) }
	poll := func(delay func(*rand.Rand, time.Duration) time.Duration, timeout time.Duration) flow {
		return flow{name: "GET /events", rate: 500, start: 2 * second, end: end, delay: delay, timeout: timeout}
	}
	stepUp := func(random *rand.Rand, now time.Duration) time.Duration {
		return scaleDuration(map[bool]time.Duration{false: 5 * millisecond, true: 500 * millisecond}[now > 10*second], 0.9+random.Float64()/5)
	}
	scenarios := map[string]scenario{
		"95% load":             {flows: []flow{steady(0.95)}},
		"hold of 5 s":          {flows: []flow{steady(0.7)}, adjustWork: holdWork(10*second, 15*second)},
		"hold, 10 proxies":     {flows: []flow{steady(0.7)}, adjustWork: holdWork(10*second, 15*second), proxyCount: 10},
		"hold, short timeouts": {flows: []flow{newFlow(0.5, 0, end, second)}, adjustWork: holdWork(10*second, 14*second)},
		"burst of 3,000 calls": {flows: []flow{steady(0.5), newFlow(300, 10*second, 10*second+10*millisecond, timeout)}},
		"burst of 9,000 calls": {flows: []flow{steady(0.5), newFlow(2.5, 10*second, 14500*millisecond, timeout)}},
		"3x for 800 ms":        {flows: []flow{steady(0.5), newFlow(2.5, 10*second, 10*second+800*millisecond, timeout)}},
		"host 50 times slower": {flows: []flow{steady(0.1)}, adjustWork: slowWork(50, 10*second, 20*second)},
		"slower dependency":    {flows: []flow{{name: "GET /items", rate: capacity, end: end, delay: stepUp, timeout: timeout}}},
		"polls with events":    {flows: []flow{steady(0.5), poll(delayRandomly(10*second), time.Hour)}},
		"only polls":           {flows: []flow{poll(delayRandomly(3*second), time.Hour)}},
		"polls that time out":  {flows: []flow{steady(0.5), poll(delayBy(10*second), time.Hour)}},
		"abandoned polls":      {flows: []flow{steady(0.5), poll(delayRandomly(20*second), 2*second)}},
		"streams without data": {flows: []flow{poll(delayBy(time.Hour), 2*second)}},
	}
	for name, config := range scenarios {
		config.workerCount = workerCount
		scenarios[name] = config
	}
	runScenarios(t, scenarios, func(t *testing.T, s *simulation) {
		all := s.summarize("", 0, time.Hour)
		t.Log(all)
		assert.Zero(t, all.shedCount)
		assert.Zero(t, s.summarize("GET /events", 0, time.Hour).queuedCount)
	})
}

func TestLossOfCapacityKeepsTheRemainingGoodput(t *testing.T) {
	loss := scenario{workerCount: workerCount, flows: []flow{newFlow(0.8, 0, overloadEnd, second)}, adjustWork: slowWork(2.5, 2*overloadStart, time.Hour)}
	shared := loss
	shared.proxyCount = 4
	runScenarios(t, map[string]scenario{"one proxy": loss, "4 proxies": shared}, func(t *testing.T, s *simulation) {
		assert.GreaterOrEqual(t, s.summarize("", 2*overloadStart, overloadEnd).goodput, 0.9*capacity/2.5)
	})
}

// measureRemainingGoodput returns the share of its remaining capacity that a service uses once its work takes factor times as long.
func measureRemainingGoodput(factor float64) float64 {
	loss := scenario{workerCount: workerCount, proxyCount: 10, flows: []flow{newFlow(0.5, 0, overloadEnd, second)}, adjustWork: slowWork(factor, 2*overloadStart, time.Hour)}
	return runSimulation(loss, 1).summarize("", 2*overloadStart, overloadEnd).goodput / (capacity / factor)
}

func TestLossOfThreeQuartersOfTheCapacityKeepsTheRemainingGoodput(t *testing.T) {
	assert.GreaterOrEqual(t, measureRemainingGoodput(4), 0.9)
}

func TestKnownBugLossOfNineTenthsOfTheCapacityLooksLikeAHungDependency(t *testing.T) {
	share := measureRemainingGoodput(10)
	knownbug.Expect(t, "H136", share < 0.5, fmt.Sprintf("the goodput is %.0f%% of the remaining capacity", 100*share))
}

func TestSuddenOverloadKeepsGoodputFromItsStart(t *testing.T) {
	start := runSimulation(newOverload(4, withProxies(50)), 0).summarize("", overloadStart, overloadStart+15*second)
	assert.GreaterOrEqual(t, start.goodput, 0.9*capacity)
}

func TestResponsesThatSendTheirHeadersFirstKeepGoodput(t *testing.T) {
	withHeadFirst := func(s *scenario) { s.flows[0].sendsHeadFirst, s.flows[1].sendsHeadFirst = true, true }
	newWatches := func(name string, rate float64) func(*scenario) {
		return withFlow(flow{name: name, rate: rate, end: overloadEnd, timeout: time.Minute, sendsHeadFirst: true, delay: func(random *rand.Rand, _ time.Duration) time.Duration {
			return 8*second + scaleDuration(32*second, random.Float64())
		}})
	}
	checkGoodput := func(periodEnds ...time.Duration) func(*testing.T, *simulation) {
		return func(t *testing.T, s *simulation) {
			// The watches are the calls without work.
			s.calls = slices.DeleteFunc(s.calls, func(c *simulatedCall) bool { return c.flow.work == 0 })
			for _, end := range periodEnds {
				assert.GreaterOrEqual(t, s.summarize("", overloadStart, end).goodput, 0.9*capacity, "until %s", end)
			}
		}
	}
	runScenarios(t, map[string]scenario{
		"work after the headers":        newOverload(2, withHeadFirst),
		"watches of the same operation": newOverload(2, newWatches("GET /items", 70)),
		"watches of another operation":  newOverload(2, newWatches("GET /events", 70)),
		"watches beside work":           newOverload(2, withHeadFirst, newWatches("GET /events", 70)),
	}, checkGoodput(overloadStart+5*second, overloadEnd))
	runScenarios(t, map[string]scenario{
		"200 ms of work after the headers": newOverload(2, withLatency(200*millisecond, 2*second), withHeadFirst),
		"mostly watches":                   newOverload(2, newWatches("GET /items", 1000)),
	}, checkGoodput(overloadEnd))
}

func TestQueuesOfAllServicesShareOneLimit(t *testing.T) {
	const roomCount = 500
	s := runSimulation(newOverload(4, withLatency(work, time.Minute), func(s *scenario) { s.otherQueuedCount = MaxQueueLength - roomCount }), 0)
	assert.Equal(t, roomCount, s.maxQueuedCount)
}

func TestLastingOverloadIsShedAlthoughClientsWait(t *testing.T) {
	s := runSimulation(scenario{workerCount: 2, flows: []flow{newFlow(0.1, 0, overloadEnd, time.Hour), newFlow(0.3, overloadStart, overloadEnd, time.Hour)}}, 0)
	assert.Less(t, s.summarize("", overloadStart+25*second, overloadEnd).p99, second)
}
