package gate_test

import (
	"io"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/internal/agent/gate"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/internal/transport/rawsocket"
)

var largeCommand = resp.EncodeCommand("SET", "key", strings.Repeat("v", 64<<10))

// startBulkRedisFixture runs the subtests of t's parent one at a time under the race detector. There each takes seconds
// of the event loop's thread, which all tests share, so concurrent ones would use up each other's timeouts.
func startBulkRedisFixture(t *testing.T) redisFixture {
	if hasRaceDetector() {
		return startSerialRedisFixture(t, gate.Config{})
	}
	return startRedisFixture(t)
}

// abandonPipeline calls interrupt, writes until a timeout, closes the connection, and calls resume.
func (f redisFixture) abandonPipeline(interrupt, resume func()) {
	f.abandonPipelineOf(f.dial(f.getAddress()), interrupt, resume)
}

func (f redisFixture) abandonPipelineOf(abandoning net.Conn, interrupt, resume func()) {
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

// listInterruptions maps a name to the functions that begin and end it.
func (f *redisFixture) listInterruptions() map[string][2]func() {
	hold := func() { require.NoError(f, f.drain(testTimeout)) }
	open := func() { f.getPrimary().Open(f.epoch) }
	return map[string][2]func(){
		"an aborted hold":  {hold, open},
		"a handoff":        {hold, func() { f.switchPrimary() }},
		"a slow promotion": {func() { hold(); f.beginPromotion() }, open},
		"a short cut":      {func() { f.requestCut.Lock() }, func() { f.requestCut.Unlock() }},
	}
}

func TestALargeAbandonedPipelineDoesNotStart(t *testing.T) {
	t.Parallel()
	for name := range new(redisFixture).listInterruptions() {
		t.Run("after "+name, func(t *testing.T) {
			f := startBulkRedisFixture(t)
			steps := f.listInterruptions()[name]
			f.abandonPipeline(steps[0], steps[1])
			f.exchange(f.dial(f.getAddress()), "PING\r\n", "+PONG\r\n")
			time.Sleep(observationTime)
			require.Zero(t, f.countKeys())
		})
	}
}

// completePipeline calls interrupt, writes more than the proxy spools, calls resume after duration, and reads every reply.
func (f redisFixture) completePipeline(duration time.Duration, interrupt, resume func()) {
	const commandCount = 600
	waiting := f.dial(f.getAddress())
	f.exchange(waiting, "PING\r\n", "+PONG\r\n")
	interrupt()
	written := runAsync(func() (err error) {
		// Under the race detector, one buffer of this size stalls the process, and is not ready before the interruption ends.
		for index := 0; index < commandCount && err == nil; index++ {
			_, err = waiting.Write(largeCommand)
		}
		return err
	})
	time.Sleep(duration)
	resume()
	require.NoError(f, <-written)
	f.exchange(waiting, "", strings.Repeat("+OK\r\n", commandCount))
}

func TestALargePipelineOfAWaitingClientRuns(t *testing.T) {
	t.Parallel()
	for name := range new(redisFixture).listInterruptions() {
		t.Run("after "+name, func(t *testing.T) {
			f := startBulkRedisFixture(t)
			steps := f.listInterruptions()[name]
			f.completePipeline(2*gatewire.AbandonAge, steps[0], steps[1])
		})
	}
	t.Run("after an election", func(t *testing.T) {
		f := startBulkRedisFixture(t)
		f.completePipeline(2*gatewire.AbandonAge, f.startElection, f.switchPrimary)
	})
	t.Run("after a long cut", func(t *testing.T) {
		f := startBulkRedisFixture(t)
		f.completePipeline(gatewire.SilenceTimeout+detectedCutDuration, f.requestCut.Lock, f.requestCut.Unlock)
	})
}

func TestASlowServerReceivesTheWholeUploadOfAHalfClosedClient(t *testing.T) {
	const commandCount = 400
	f := startRedisFixture(t)
	client := f.dial(f.getAddress())
	f.exchange(client, "PING\r\n", "+PONG\r\n")
	f.getPrimary().ExtendConfirmationAge(testTimeout)
	const busyScript = `local function now() local t = redis.call('TIME') return t[1] + t[2] / 1e6 end
		local start = now() while now() - start < 1.5 do end`
	_, err := client.Write(resp.EncodeCommand("EVAL", busyScript, "0"))
	for index := 0; index < commandCount && err == nil; index++ {
		_, err = client.Write(resp.EncodeCommand("SET", strconv.Itoa(index), strings.Repeat("v", 64<<10)))
	}
	require.NoError(t, err)
	gatewire.CloseWrite(client)
	_, err = io.Copy(io.Discard, client)
	require.NoError(t, err)
	require.EqualValues(t, commandCount, f.countKeys())
}

func TestAnAbandonedPipelineInALargeSendBufferDoesNotStart(t *testing.T) {
	f := startRedisFixture(t)
	abandoning := f.dial(f.getAddress())
	require.NoError(t, rawsocket.Control(abandoning, func(descriptor int) {
		// The kernel doubles the size. Without root, the buffer keeps its default.
		_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_SNDBUFFORCE, 16<<20)
	}))
	steps := f.listInterruptions()["an aborted hold"]
	f.abandonPipelineOf(abandoning, steps[0], steps[1])
	require.Zero(t, f.countKeys())
}
