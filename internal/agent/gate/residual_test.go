package gate_test

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestSubscriberIsResidualTrafficWhenItReceivesAMessageOrARehearsalClosesIt(t *testing.T) {
	f := startRedisFixture(t)
	client := f.dial(f.getAddress())
	f.exchange(client, "SUBSCRIBE a\r\n", "*3\r\n$9\r\nsubscribe\r\n$1\r\na\r\n:1\r\n")
	// A message counts only if the session has not been counted for a second.
	time.Sleep(time.Second)
	streamCount := f.table.Inbound.GetEdgeCounter(api.CallerOpenStream, resourceName)
	require.Zero(t, streamCount.Load())

	require.NoError(t, f.connect(redis.Options{Addr: f.server.Address}).Publish(t.Context(), "a", "b").Err())
	f.exchange(client, "", "*3\r\n$7\r\nmessage\r\n$1\r\na\r\n$1\r\nb\r\n")
	require.Positive(t, streamCount.Swap(0))

	f.table.Refusal.SetActive(true)
	require.Eventually(t, func() bool { return streamCount.Load() > 0 }, testTimeout, time.Millisecond)
}

func TestBlockedWorkerIsResidualTrafficUntilItsReply(t *testing.T) {
	f := startRedisFixture(t)
	worker, streamCount := f.dial(f.getAddress()), f.table.Inbound.GetEdgeCounter(api.CallerOpenStream, resourceName)
	// The first request opens the connection to the gate, and the second uses it.
	for range 2 {
		f.exchange(worker, "BLPOP jobs 0\r\n", "")
		streamCount.Store(0)
		require.Eventually(t, func() bool { return streamCount.Load() > 1 }, testTimeout, time.Millisecond)
		require.NoError(t, f.connect(redis.Options{Addr: f.server.Address}).RPush(t.Context(), "jobs", "a").Err())
		f.exchange(worker, "", "*2\r\n$4\r\njobs\r\n$1\r\na\r\n")
	}
	require.Eventually(t, func() bool {
		streamCount.Store(0)
		time.Sleep(2 * time.Second)
		return streamCount.Load() == 0
	}, testTimeout, time.Millisecond, "an idle connection is counted")
}

func TestABlockedWorkerBehindAnAnsweredCommandIsResidualTraffic(t *testing.T) {
	f := startRedisFixture(t)
	streamCount := f.table.Inbound.GetEdgeCounter(api.CallerOpenStream, resourceName)
	f.exchange(f.dial(f.getAddress()), "PING\r\nBLPOP jobs 0\r\n", "+PONG\r\n")
	streamCount.Store(0)
	require.Eventually(t, func() bool { return streamCount.Load() > 1 }, testTimeout, time.Millisecond)
}
