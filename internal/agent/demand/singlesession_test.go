package demand

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// simulateSession returns the longest wait of a lone session whose round trips take 2 ms until it has reached age,
// and then, for 10 s, slowLatency. getDueTime returns when the next request is due.
func simulateSession(age, slowLatency time.Duration, getDueTime func(dueAt, repliedAt time.Time) time.Time) (actual, estimated time.Duration) {
	var meter Meter
	now, slowAt := epoch, epoch.Add(age)
	session := meter.AddSession("", Pace{}, true, now)
	for dueAt := now; now.Sub(slowAt) < 10*time.Second; dueAt = getDueTime(dueAt, now) {
		latency := 2 * time.Millisecond
		if now.After(slowAt) {
			latency = slowLatency
			if !meter.IsMeasuring() {
				meter.StartMeasurement(now)
			}
		}
		now = now.Add(max(0, dueAt.Sub(now)))
		meter.ObserveRequest(session, Request{ArrivedAt: now, SentAt: now, StartsTransaction: true, HasKey: meter.NeedsKey(session)})
		now = now.Add(latency)
		meter.ObserveReply(session, now)
		actual = max(actual, now.Sub(dueAt))
	}
	return actual, meter.GetWaits(now).Longest
}

func TestTheEstimatedQueueOfAPoissonClientIsWithinAFactorOfTwo(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		interval := time.Duration(15+random.IntN(85)) * time.Millisecond
		actual, estimated := simulateSession(time.Minute, time.Duration(2+random.IntN(4))*interval, func(dueAt, _ time.Time) time.Time {
			return dueAt.Add(time.Duration(random.ExpFloat64() * float64(interval)))
		})
		assert.Greater(t, estimated, actual/2, "seed %d", seed)
		assert.Less(t, estimated, 2*actual, "seed %d", seed)
	}
}

func TestAClosedLoopClientHasNoQueue(t *testing.T) {
	for _, thinkTime := range []time.Duration{0, time.Millisecond, 10 * time.Millisecond, time.Second} {
		actual, estimated := simulateSession(time.Minute, 45*time.Millisecond, func(_, repliedAt time.Time) time.Time { return repliedAt.Add(thinkTime) })
		require.Equal(t, actual, estimated, thinkTime)
	}
}

func TestTheBacklogOfANewSessionDoesNotBecomeItsUsualPace(t *testing.T) {
	const interval = 50 * time.Millisecond
	actual, estimated := simulateSession(2*time.Second, 2*interval, func(dueAt, _ time.Time) time.Time { return dueAt.Add(interval) })
	require.InEpsilon(t, actual, estimated, 0.2)
}

func TestTheQueueOfAClientWithAScheduleShowsAtTheNextGate(t *testing.T) {
	const interval, replyDelay, requestCount = 100 * time.Millisecond, 400 * time.Millisecond, 10
	for _, pause := range []time.Duration{0, time.Millisecond, 5 * time.Millisecond} {
		var source, target Meter
		now := epoch
		pace := source.ExportPace(source.AddSession("", Pace{SampleCount: 2048, Interval: interval, Pause: interval}, false, now), time.Time{}, 0)
		target.StartMeasurement(now)
		target.AddShortKinds(ShortKinds{Keys: []uint64{0}})
		session := target.AddSession("", pace, false, now)
		for range requestCount {
			target.ObserveRequest(session, Request{ArrivedAt: now, SentAt: now, StartsTransaction: true, HasKey: true})
			target.ObserveReply(session, now.Add(replyDelay))
			now = now.Add(replyDelay + pause)
		}
		assert.Greater(t, target.GetWaits(now).Longest, requestCount*(replyDelay-interval)/2, "pauses of %s", pause)
	}
}
