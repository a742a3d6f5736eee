package gate

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulateSession returns the longest wait of a client whose round trips take 2 ms and then, for 10 s, slowLatency.
// getDueTime returns when the next request is due.
func simulateSession(slowLatency time.Duration, getDueTime func(dueAt, repliedAt time.Time) time.Time) (actual, estimated time.Duration) {
	return simulateSessionOfAge(time.Minute, slowLatency, getDueTime)
}

// simulateSessionOfAge is simulateSession for round trips that become slow at age.
func simulateSessionOfAge(age, slowLatency time.Duration, getDueTime func(dueAt, repliedAt time.Time) time.Time) (actual, estimated time.Duration) {
	var pace roundTripMeter
	var wait time.Duration
	now := time.Now()
	slowAt := now.Add(age)
	for dueAt := now; now.Sub(slowAt) < 10*time.Second; dueAt = getDueTime(dueAt, now) {
		latency := 2 * time.Millisecond
		if now.After(slowAt) {
			latency = slowLatency
		}
		now = now.Add(max(0, dueAt.Sub(now)))
		pause, _ := pace.observeRequest(now)
		wait = pace.estimateClientWait(wait, pause) + latency
		now = now.Add(latency)
		pace.repliedAt = now
		actual, estimated = max(actual, now.Sub(dueAt)), max(estimated, wait)
	}
	return actual, estimated
}

func TestTheEstimatedQueueOfAPoissonClientIsWithinAFactorOfTwo(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		interval := time.Duration(15+random.IntN(85)) * time.Millisecond
		actual, estimated := simulateSession(time.Duration(2+random.IntN(4))*interval, func(dueAt, _ time.Time) time.Time {
			return dueAt.Add(time.Duration(random.ExpFloat64() * float64(interval)))
		})
		require.Greater(t, estimated, actual/2, "seed %d", seed)
		require.Less(t, estimated, 2*actual, "seed %d", seed)
	}
}

func TestAClosedLoopClientHasNoQueue(t *testing.T) {
	for _, thinkTime := range []time.Duration{0, time.Millisecond, 10 * time.Millisecond, time.Second} {
		actual, estimated := simulateSession(45*time.Millisecond, func(_, repliedAt time.Time) time.Time { return repliedAt.Add(thinkTime) })
		require.Equal(t, actual, estimated, thinkTime)
	}
}

func TestTheBacklogOfANewSessionDoesNotBecomeItsUsualPace(t *testing.T) {
	const interval = 50 * time.Millisecond
	actual, estimated := simulateSessionOfAge(2*time.Second, 2*interval, func(dueAt, _ time.Time) time.Time { return dueAt.Add(interval) })
	require.InEpsilon(t, actual, estimated, 0.2)
}
