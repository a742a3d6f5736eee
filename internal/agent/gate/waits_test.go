package gate_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/platform/clock"
)

func TestTheLongestWaitSpansBothGatesAndExcludesAQueryThatIsSlowByItself(t *testing.T) {
	t.Parallel()
	const replyDelay, queryDuration = 300 * time.Millisecond, 3 * time.Second
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	client, target := f.connect(), f.gates[(f.epoch+1)%2]
	stop := target.MeasureWaits()
	require.NoError(t, f.drain(testTimeout))
	result := runAsync(func() error { return f.execute(client, "SELECT 1") })
	requirePending(t, result)
	requirePending(t, result)
	f.setBarrier(func(ctx context.Context) error { return clock.Sleep(ctx, replyDelay) })
	f.handOff()
	require.NoError(t, <-result)
	f.setBarrier(nil)
	for range 20 {
		require.NoError(t, f.execute(client, "SELECT 1"))
	}
	require.NoError(t, f.execute(client, "SELECT pg_sleep(3)"))
	stop()
	longest := target.GetWaits().Longest
	require.Greater(t, longest, observationTime+replyDelay)
	require.Less(t, longest, queryDuration)

	f.setBarrier(func(ctx context.Context) error { return clock.Sleep(ctx, longest) })
	require.NoError(t, f.execute(client, "SELECT 1"))
	require.Equal(t, longest, target.GetWaits().Longest, "after the measurement")
}

func TestTheLongestWaitIncludesTheQueueOfAClientWithASchedule(t *testing.T) {
	t.Parallel()
	const interval, replyDelay, requestCount = 100 * time.Millisecond, 400 * time.Millisecond, 10
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	client, source, target := f.connect(), f.getPrimary(), f.gates[(f.epoch+1)%2]
	defer source.MeasureWaits()()
	defer target.MeasureWaits()()
	measureRoundTrip := func() time.Duration {
		startedAt := time.Now()
		require.NoError(t, f.execute(client, "SELECT 1"))
		return time.Since(startedAt)
	}
	for count := 0; source.GetLoad().SessionCount == 0 || len(source.ListShortKinds().Keys) == 0; count++ {
		require.Less(t, count, 30*requestCount, "the source has not learned the pace")
		time.Sleep(max(interval, 2*measureRoundTrip()))
	}
	// The pace that the source has learned depends on the load of the host. So do the pauses between the requests below, which
	// show a queue only if they are far shorter than the usual one.
	source.SetPace(interval, time.Minute)
	target.AddShortKinds(source.ListShortKinds())
	f.handOff()
	f.setBarrier(func(ctx context.Context) error { return clock.Sleep(ctx, replyDelay) })
	// A client that is descheduled between two requests appears to have emptied its queue, which restarts the estimate.
	var longestRoundTrip time.Duration
	for count := 0; target.GetWaits().Longest <= max(requestCount*(replyDelay-interval)/2, longestRoundTrip+replyDelay); count++ {
		require.Less(t, count, 10*requestCount, "the longest wait is only %s", target.GetWaits().Longest)
		longestRoundTrip = max(longestRoundTrip, measureRoundTrip())
	}
}
