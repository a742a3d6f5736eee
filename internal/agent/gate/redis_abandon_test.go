package gate_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/test/knownbug"
)

var largeCommand = resp.EncodeCommand("SET", "key", strings.Repeat("v", 64<<10))

// abandonPipeline calls interrupt, writes until a timeout, closes the connection, and calls resume.
func (f redisFixture) abandonPipeline(interrupt, resume func()) {
	abandoning := f.dial(f.getAddress())
	f.exchange(abandoning, "PING\r\n", "+PONG\r\n")
	interrupt()
	for err := error(nil); err == nil; {
		_ = abandoning.SetWriteDeadline(time.Now().Add(detectedCutDuration))
		_, err = abandoning.Write(largeCommand)
	}
	_ = abandoning.Close()
	resume()
	f.waitUntilSessionsEnd()
}

func (f redisFixture) waitUntilSessionsEnd() {
	require.Eventually(f, func() bool { return f.getPrimary().CountSessions() == 0 }, testTimeout, time.Millisecond)
}

func (f redisFixture) startElection() {
	require.NoError(f, f.drain(testTimeout))
	f.getPrimary().Redirect(domain.Route{})
	f.waitUntilSessionsEnd()
}

func TestALargeAbandonedPipelineDoesNotStartAfterACut(t *testing.T) {
	f := startRedisFixture(t)
	// The gate's silence begins once the proxy has read the heartbeat in flight. A pause of this process uses up only one step of that wait.
	const stepCount, stepDuration = 10, 10 * time.Millisecond
	f.abandonPipeline(func() {
		f.requestCut.Lock()
		for range stepCount {
			time.Sleep(stepDuration)
		}
	}, func() {
		time.Sleep(detectedCutDuration - stepCount*stepDuration)
		f.requestCut.Unlock()
	})
	require.Zero(t, f.countKeys())
}

func TestALargeAbandonedPipelineDoesNotStartAfterAnElection(t *testing.T) {
	f := startRedisFixture(t)
	f.abandonPipeline(f.startElection, func() {
		f.switchPrimary()
		time.Sleep(detectedCutDuration)
	})
	require.Zero(t, f.countKeys())
}

func TestALargePipelineOfAWaitingClientRunsAfterAnElection(t *testing.T) {
	const commandCount = 400
	f := startRedisFixture(t)
	waiting := f.dial(f.getAddress())
	f.exchange(waiting, "PING\r\n", "+PONG\r\n")
	f.startElection()
	written := runAsync(func() (err error) {
		// Under the race detector, one buffer of this size stalls the process, and is not ready before the election ends.
		for index := 0; index < commandCount && err == nil; index++ {
			_, err = waiting.Write(largeCommand)
		}
		return err
	})
	time.Sleep(2 * gatewire.AbandonAge)
	f.switchPrimary()
	require.NoError(t, <-written)
	f.exchange(waiting, "", strings.Repeat("+OK\r\n", commandCount))
}

func TestKnownBugALargeAbandonedPipelineStartsAfterAnAbortedHold(t *testing.T) {
	f := startRedisFixture(t)
	// On a slow host a write can time out before the buffers are full, and the close then arrives.
	for deadline := time.Now().Add(testTimeout); f.countKeys() == 0 && time.Now().Before(deadline); {
		f.abandonPipeline(func() { require.NoError(t, f.drain(testTimeout)) }, func() { f.getPrimary().Open(f.epoch) })
	}
	knownbug.Expect(t, "W44", f.countKeys() > 0, "a write starts after its client has closed the connection")
}
