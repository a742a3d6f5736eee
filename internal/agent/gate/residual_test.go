package gate_test

import (
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab/testserver"
)

// requireResidualUntil requires counts of an open stream, and none after stop.
func (f *fixture) requireResidualUntil(stop func()) {
	streamCount := f.table.Inbound.GetEdgeCounter(api.CallerOpenStream, resourceName)
	streamCount.Store(0)
	require.Eventually(f, func() bool { return streamCount.Load() > 1 }, testTimeout, time.Millisecond)
	stop()
	require.Eventually(f, func() bool {
		streamCount.Store(0)
		time.Sleep(2 * time.Second)
		return streamCount.Load() == 0
	}, testTimeout, time.Millisecond, "an idle connection is counted")
}

func TestASubscriberThatReceivesNothingIsResidualTraffic(t *testing.T) {
	f := startRedisFixture(t)
	client := f.dial(f.getAddress())
	f.exchange(client, "SUBSCRIBE a\r\n", "*3\r\n$9\r\nsubscribe\r\n$1\r\na\r\n:1\r\n")
	f.requireResidualUntil(func() { f.exchange(client, "UNSUBSCRIBE a\r\n", "*3\r\n$11\r\nunsubscribe\r\n$1\r\na\r\n:0\r\n") })

	streamCount := f.table.Inbound.GetEdgeCounter(api.CallerOpenStream, resourceName)
	f.table.Refusal.SetActive(true)
	require.Eventually(t, func() bool { return streamCount.Load() > 0 }, testTimeout, time.Millisecond, "a session that a rehearsal closes counts")
}

func TestAListenerThatReceivesNothingIsResidualTraffic(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	client := f.connect("UNLISTEN *", "LISTEN jobs")
	f.requireResidualUntil(func() { require.NoError(t, f.execute(client, "UNLISTEN jobs")) })
	require.NoError(t, f.execute(client, "LISTEN jobs; LISTEN mail"))
	f.handOff()
	f.requireResidualUntil(func() { require.NoError(t, f.execute(client, "DISCARD ALL")) })
}

func TestAListenerIsResidualTrafficUntilItsLastChannelHasEnded(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	client := f.connect("LISTEN jobs; UNLISTEN mail", "BEGIN; UNLISTEN *; ROLLBACK")
	f.requireResidualUntil(func() { require.NoError(t, f.execute(client, "LISTEN mail; LISTEN news; UNLISTEN *")) })
}

func TestAListenerOfStoredCodeIsResidualTraffic(t *testing.T) {
	t.Parallel()
	f := startPostgresFixture(t, testserver.StartPostgres(t))
	f.connectTo(f.server.SocketURL, "CREATE FUNCTION subscribe(channel text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('LISTEN %I', channel); END $$")
	client := f.connect()
	f.handOff() // The gates have read the stored code by its end.
	require.NoError(t, f.execute(client, "SELECT subscribe('jobs')"))
	f.requireResidualUntil(func() { require.NoError(t, f.execute(client, "DO $$ BEGIN UNLISTEN jobs; END $$")) })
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
