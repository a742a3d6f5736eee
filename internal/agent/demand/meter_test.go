package demand

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const handoffAt = 10 * time.Second

var (
	openLoopModels   = []clientModel{modelPoisson, modelPeriodic, modelPool}
	closedLoopModels = []clientModel{modelFixedThinkTime, modelExponentialThinkTime, modelNoThinkTime}
)

// buildHandoff returns a load of 80% whose server stops for 0.5 s, moves 9 ms away, and keeps capacityShare of its speed.
func buildHandoff(model clientModel, sessionCount int, capacityShare float64) scenario {
	capacity := min(3000, 25*float64(sessionCount))
	return scenario{
		model: model, sessionCount: sessionCount, getRate: holdConstant(0.8 * capacity), getCapacity: changeAt(handoffAt, capacity, capacity*capacityShare),
		pathDelay: 9 * time.Millisecond, jitter: 3 * time.Millisecond, measuredFrom: handoffAt, holdDuration: 500 * time.Millisecond, duration: 12 * time.Second,
	}
}

func runForEachShape(t *testing.T, models []clientModel, run func(*testing.T, clientModel, int)) {
	for _, model := range models {
		for _, sessionCount := range []int{20, 200, 1000} {
			t.Run(fmt.Sprintf("model=%d/sessions=%d", model, sessionCount), func(t *testing.T) { run(t, model, sessionCount) })
		}
	}
}

func requireWithinFactorOfTwo(t *testing.T, actual, estimated time.Duration) {
	t.Helper()
	require.Greater(t, estimated, actual/2)
	require.Less(t, estimated, 2*actual)
}

func TestTheLongestWaitOfOpenLoopClientsIsWithinAFactorOfTwo(t *testing.T) {
	runForEachShape(t, openLoopModels, func(t *testing.T, model clientModel, sessionCount int) {
		for _, capacityShare := range []float64{1, 0.7, 0.4} {
			result := simulate(buildHandoff(model, sessionCount, capacityShare))
			requireWithinFactorOfTwo(t, result.actual, result.reported)
		}
	})
}

func TestABacklogOutlastsTheConnectionsOfItsClients(t *testing.T) {
	runForEachShape(t, openLoopModels, func(t *testing.T, model clientModel, sessionCount int) {
		s := buildHandoff(model, sessionCount, 0.4)
		s.lifetime = time.Second
		result := simulate(s)
		requireWithinFactorOfTwo(t, result.actual, result.reported)
	})
}

func TestASessionThatIsBusyMostOfTheTimeStillHasAQueue(t *testing.T) {
	s := buildHandoff(modelPeriodic, 1, 0.4)
	s.pathDelay = 0
	result := simulate(s)
	require.Less(t, result.before.Headroom, 0.25)
	require.InEpsilon(t, result.actual, result.reported, 0.1)
}

func TestClosedLoopClientsHaveNoQueue(t *testing.T) {
	runForEachShape(t, closedLoopModels, func(t *testing.T, model clientModel, sessionCount int) {
		for _, capacityShare := range []float64{1, 0.4} {
			result := simulate(buildHandoff(model, sessionCount, capacityShare))
			require.InEpsilon(t, result.actual, result.reported, 0.05)
			require.Equal(t, TrendBounded, result.trend)
		}
	})
}

func TestOnlyAServerThatIsTooSlowDivergesAndThatIsKnownBeforeTheLimit(t *testing.T) {
	runForEachShape(t, openLoopModels, func(t *testing.T, model clientModel, sessionCount int) {
		result := simulate(buildHandoff(model, sessionCount, 0.4))
		require.Equal(t, TrendDiverging, result.trend)
		require.Less(t, result.actualAtTrend, 4*time.Second)

		for _, holdDuration := range []time.Duration{500 * time.Millisecond, 4 * time.Second} {
			outage := buildHandoff(model, sessionCount, 2)
			outage.holdDuration = holdDuration
			require.Equal(t, TrendBounded, simulate(outage).trend, holdDuration)
		}
	})
}

func TestDemandAboveTheCapacityIsAnOverloadUnlessItsClientsWaitForReplies(t *testing.T) {
	for _, model := range append(openLoopModels, closedLoopModels...) {
		for rate, isAboveCapacity := range map[float64]bool{2400: false, 3600: true} {
			result := simulate(scenario{
				model: model, sessionCount: 200, getRate: changeAt(5*time.Second, 1500, rate), getCapacity: holdConstant(3000),
				jitter: 3 * time.Millisecond, measuredFrom: 15 * time.Second,
			})
			overload := result.before.DescribeOverload(2500 * time.Millisecond)
			require.Equal(t, isAboveCapacity && model < modelFixedThinkTime, overload != "", "model %d at %.0f/s: %s", model, rate, overload)
		}
	}
}

func TestTheDelayIsKnownWithoutAMeasurement(t *testing.T) {
	runForEachShape(t, openLoopModels, func(t *testing.T, model clientModel, sessionCount int) {
		s := buildHandoff(model, sessionCount, 0.4)
		s.measuredFrom, s.duration = 3*handoffAt, 0
		result := simulate(s)
		requireWithinFactorOfTwo(t, result.actualBefore, result.before.Delay)
		require.Contains(t, result.before.DescribeOverload(2500*time.Millisecond), "behind")
	})
}

func TestARequestThatIsSlowByItselfCountsOnlyUntilItReachesTheServer(t *testing.T) {
	var meter Meter
	now := epoch
	session := meter.AddSession("", Pace{}, true, now)
	runRequest := func(key uint64, holdDuration, serverDuration time.Duration) {
		meter.ObserveRequest(session, Request{ArrivedAt: now, SentAt: now.Add(holdDuration), StartsTransaction: true, Key: key, HasKey: true})
		now = now.Add(holdDuration + serverDuration)
		meter.ObserveReply(session, now)
	}
	runRequest(1, 0, time.Millisecond)
	id := meter.StartMeasurement(now)
	runRequest(2, 300*time.Millisecond, time.Minute)
	require.Equal(t, 300*time.Millisecond, meter.GetWaits(now).Longest)
	runRequest(1, 0, time.Second)
	require.Greater(t, meter.GetWaits(now).Longest, 999*time.Millisecond)
	meter.StopMeasurement(id, now)
	longest := meter.GetWaits(now).Longest
	runRequest(1, time.Minute, 0)
	require.Equal(t, longest, meter.GetWaits(now).Longest)
}

func TestAServerThatRecoversWithinItsWarmUpDoesNotDiverge(t *testing.T) {
	s := buildHandoff(modelPool, 200, 0.4)
	s.warmUp = 8 * time.Second
	require.NotEqual(t, TrendBounded, simulate(s).trend)
	s.getCapacity = func(now time.Duration) float64 {
		if now > handoffAt && now < handoffAt+5*time.Second {
			return 1200
		}
		return 3000
	}
	require.Equal(t, TrendBounded, simulate(s).trend)
}

func TestARareKindOfRequestIsUsedByFewSessions(t *testing.T) {
	var meter Meter
	session := meter.AddSession("", Pace{}, true, epoch)
	for index := range uint64(1000) {
		meter.ObserveRequest(session, Request{ArrivedAt: epoch, SentAt: epoch, StartsTransaction: true, Key: min(index, 1), HasKey: true})
		meter.ObserveReply(session, epoch)
	}
	require.InDelta(t, 101, meter.CountFirstUses(Status{SessionCount: 100, RequestsPerSecond: 100}, 10*time.Second), 0.1)
}

func TestABatchJobOnAPooledSessionHasNoQueue(t *testing.T) {
	var source, target Meter
	now := epoch
	runRequests := func(meter *Meter, session *Session, count int, key uint64, pause, duration time.Duration) {
		for index := range count {
			now = now.Add(pause)
			meter.ObserveRequest(session, Request{ArrivedAt: now, SentAt: now, StartsTransaction: true, Key: key, HasKey: meter.NeedsKey(session)})
			now = now.Add(duration + time.Duration(index%3)*duration/4)
			meter.ObserveReply(session, now)
		}
	}
	session := source.AddSession("", Pace{}, true, now)
	runRequests(&source, session, 1000, 1, 9*time.Millisecond, time.Millisecond)
	runRequests(&source, session, 1000, 2, 0, 25*time.Millisecond)
	require.Less(t, source.GetStatus(now).Delay, ShortDuration)

	target.StartMeasurement(now)
	target.AddShortKinds(source.ListShortKinds())
	runRequests(&target, target.AddSession("", source.ExportPace(session, time.Time{}, 0), false, now), 1000, 2, 0, 25*time.Millisecond)
	require.Less(t, target.GetWaits(now).Longest, 2*ShortDuration)
}

// The gate reads a request only when its own process runs, which may be later than the client's usual pause has ended.
func TestAStarvedGateFindsTheQueuesOfSessionsWithShortPauses(t *testing.T) {
	for _, model := range []clientModel{modelPoisson, modelFixedThinkTime, modelExponentialThinkTime, modelNoThinkTime} {
		for _, period := range []time.Duration{40 * time.Millisecond, 80 * time.Millisecond} {
			if model == modelExponentialThinkTime && period > 40*time.Millisecond {
				continue // Nearly all of its think times end within one period, so that it sends the same bytes as modelPoisson.
			}
			t.Run(fmt.Sprintf("model=%d/period=%s", model, period), func(t *testing.T) {
				s := buildHandoff(model, 64, 0.4)
				s.getRate, s.getCapacity, s.schedulingPeriod = holdConstant(2400), changeAt(handoffAt, 4000, 1600), period
				result := simulate(s)
				requireWithinFactorOfTwo(t, result.actual, result.reported)
			})
		}
	}
}

func TestTheLongestWaitFollowsARecentRiseOfTheDemand(t *testing.T) {
	for _, model := range openLoopModels {
		s := buildHandoff(model, 200, 0.8)
		s.getRate = changeAt(handoffAt-3*time.Second, 1800, 2700)
		result := simulate(s)
		requireWithinFactorOfTwo(t, result.actual, result.reported)
		require.InEpsilon(t, 2700, result.before.RequestsPerSecond, 0.1)
	}
}

func TestTheSchedulingDelayOfABusyGateDoesNotHideAnOverload(t *testing.T) {
	for _, model := range []clientModel{modelPoisson, modelFixedThinkTime, modelExponentialThinkTime} {
		result := simulate(scenario{
			model: model, sessionCount: 200, getRate: changeAt(10*time.Second, 2400, 3600), getCapacity: holdConstant(3000),
			jitter: 32 * time.Millisecond, measuredFrom: time.Minute,
		})
		require.Equal(t, model == modelPoisson, result.before.DescribeOverload(2500*time.Millisecond) != "", model)
	}
}

func TestABatchJobThatHasPausedOnceHasNoQueue(t *testing.T) {
	var meter Meter
	now := epoch
	session := meter.AddSession("", Pace{}, true, now)
	runRequests := func(count int, pause, duration time.Duration) {
		for range count {
			now = now.Add(pause)
			meter.ObserveRequest(session, Request{ArrivedAt: now, SentAt: now, StartsTransaction: true, HasKey: true})
			now = now.Add(duration)
			meter.ObserveReply(session, now)
		}
	}
	runRequests(20, 3*time.Millisecond, time.Millisecond)
	runRequests(1, time.Second, time.Millisecond)
	meter.StartMeasurement(now)
	runRequests(100, 0, 200*time.Millisecond)
	require.Equal(t, 200*time.Millisecond, meter.GetWaits(now).Longest)
}

func TestAFollowUpIsRecognizedDespiteTheSharedDelay(t *testing.T) {
	var meter Meter
	pace := Pace{Interval: time.Second, Pause: time.Second, SampleCount: 100}
	sessions := []*Session{meter.AddSession("", pace, false, epoch), meter.AddSession("", pace, false, epoch), meter.AddSession("", Pace{}, false, epoch)}
	for _, session := range sessions {
		meter.ObserveRequest(session, Request{ArrivedAt: epoch, SentAt: epoch, StartsTransaction: true})
		meter.ObserveReply(session, epoch)
	}
	require.Equal(t, time.Second, meter.FindFollowUpInterval(sessions[0], epoch.Add(60*time.Millisecond), 0))
	require.Equal(t, time.Second, meter.FindFollowUpInterval(sessions[1], epoch.Add(70*time.Millisecond), 0))
	require.Zero(t, meter.FindFollowUpInterval(sessions[1], epoch.Add(100*time.Millisecond), 0))
	require.Zero(t, meter.FindFollowUpInterval(sessions[2], epoch, 0), "a session that never pauses has no queue")
}

func BenchmarkRoundTrip(b *testing.B) {
	var meter Meter
	b.RunParallel(func(loop *testing.PB) {
		session := meter.AddSession("", Pace{}, true, epoch)
		for loop.Next() {
			now := time.Now()
			meter.ObserveRequest(session, Request{ArrivedAt: now, SentAt: now, StartsTransaction: true, HasKey: meter.NeedsKey(session)})
			meter.ObserveReply(session, now)
		}
	})
}
