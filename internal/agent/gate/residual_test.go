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
