package gate_test

import (
	"bufio"
	"context"
	"io"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	redissession "siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// abortHandoff drains the sessions, detaches them as a seal does, and opens the gate again.
func (f redisFixture) abortHandoff() {
	require.NoError(f, f.drain(testTimeout))
	f.getPrimary().DetachSessions()
	f.getPrimary().Open(f.epoch)
}

func TestRedisHoldDoesNotEndAnyBlockingCommand(t *testing.T) {
	f := startRedisFixture(t)
	admin, producer := f.connect(redis.Options{Addr: f.server.Address}), f.dial(f.server.Address)
	f.exchange(producer, "XGROUP CREATE group block $ MKSTREAM\r\n", "+OK\r\n")
	var readers []*bufio.Reader
	for _, request := range []string{
		"BLPOP list 0", "BRPOP list 600.5", "BRPOPLPUSH list moved 0", "BLMOVE list moved LEFT LEFT 6e2", "BLMPOP 600 1 list LEFT",
		"BZPOPMIN set1 0", "BZPOPMAX set2 600", "BZMPOP 600 1 set3 MIN",
		"XREAD BLOCK 600000 STREAMS group 0", "XREADGROUP GROUP block streams BLOCK 600000 STREAMS group >",
	} {
		client := f.dial(f.getAddress())
		f.exchange(client, "PING\r\n"+request+"\r\nINCR count\r\n", "+PONG\r\n")
		readers = append(readers, bufio.NewReader(client))
	}
	for _, interrupt := range []func(){func() { f.handOff() }, f.abortHandoff, func() { f.handOff() }} {
		f.waitForBlockedClients(admin, len(readers))
		interrupt()
	}
	f.waitForBlockedClients(admin, len(readers))
	f.exchange(producer, "EXISTS count\r\nRPUSH list job job job job job\r\nZADD set1 1 job\r\nZADD set2 1 job\r\nZADD set3 1 job\r\nXADD group * f job\r\n", ":0\r\n")
	for _, reader := range readers {
		for _, expected := range []string{"job", ":"} {
			reply, err := resp.ReadValue(reader)
			require.NoError(t, err)
			require.Contains(t, string(reply), expected)
		}
	}
}

func TestRedisHoldCountsTowardATimeoutAndNeverShortensIt(t *testing.T) {
	f := startRedisFixture(t)
	admin, client, monitor := f.connect(redis.Options{Addr: f.server.Address}), f.dial(f.getAddress()), f.dial(f.server.Address)
	startedAt := time.Now()
	f.exchange(client, "PING\r\nBLPOP jobs 1\r\nWAIT 1 1000\r\n", "+PONG\r\n")
	for index, expected := range []string{"*-1\r\n", ":0\r\n"} {
		f.handOff()
		f.exchange(client, "", expected)
		require.GreaterOrEqual(t, time.Since(startedAt), time.Duration(index+1)*time.Second)
	}

	f.exchange(client, "BLPOP jobs 600\r\n", "")
	f.waitForBlockedClients(admin, 1)
	require.NoError(t, f.drain(testTimeout))
	f.exchange(monitor, "MONITOR\r\n", "+OK\r\n")
	time.Sleep(time.Second)
	f.handOff()
	for reader := bufio.NewReader(monitor); ; {
		line, err := reader.ReadString('\n')
		require.NoError(t, err)
		if _, argument, isRepeated := strings.Cut(line, `"BLPOP" "jobs" `); isRepeated {
			timeout, err := strconv.ParseFloat(strings.Trim(argument, "\"\r\n"), 64)
			require.NoError(t, err)
			require.Less(t, timeout, 599.01)
			return
		}
	}
}

func TestRedisWaitCountsOnlyReplicasWithTheWriteAcrossAHold(t *testing.T) {
	ctx, f := t.Context(), startRedisFixture(t, "--repl-diskless-sync-delay", "0", "--appendonly", "yes", "--user", "shop", "on", ">pw", "~*", "+@all")
	server := testserver.StartRedis(t, "--replicaof", f.server.Host, strconv.Itoa(f.server.Port), "--appendonly", "yes", "--appendfsync", "always")
	admin, replica, client := f.connect(redis.Options{Addr: f.server.Address}), f.connect(redis.Options{Addr: server.Address}), f.dial(f.getAddress())
	f.exchange(client, "AUTH shop pw\r\nSET key 0\r\nWAIT 1 0\r\n", "+OK\r\n+OK\r\n:1\r\n")
	replies := map[string]string{"WAIT 1 0": ":1\r\n"}
	if admin.Do(ctx, "WAITAOF", 0, 0, 1).Err() == nil {
		replies["WAITAOF 1 1 0"] = "*2\r\n:1\r\n:1\r\n"
	}
	for request, expected := range replies {
		require.NoError(t, replica.Do(ctx, "CLIENT", "PAUSE", 600000, "WRITE").Err())
		f.exchange(client, "SET key 1\r\n"+request+"\r\nACL WHOAMI\r\n", "+OK\r\n")
		for _, interrupt := range []func(){func() { f.handOff() }, f.abortHandoff} {
			f.waitForBlockedClients(admin, 1)
			interrupt()
		}
		f.waitForBlockedClients(admin, 1)
		require.NoError(t, replica.ClientUnpause(ctx).Err())
		f.exchange(client, "", expected+"$4\r\nshop\r\n")
	}

	// The replica has the write, and is disconnected when the timeout ends.
	f.exchange(client, "SET key 2\r\nWAIT 1 0\r\nPING\r\nWAIT 2 1000\r\n", "+OK\r\n:1\r\n+PONG\r\n")
	require.NoError(t, f.drain(testTimeout))
	require.NoError(t, replica.ReplicaOf(ctx, "NO", "ONE").Err())
	f.handOff()
	f.exchange(client, "", ":1\r\n")
}

func TestRedisInterruptedCommandOfAClientThatLeftTakesNoElement(t *testing.T) {
	ctx, f := t.Context(), startRedisFixture(t)
	admin, client := f.connect(redis.Options{Addr: f.server.Address}), f.dial(f.getAddress())
	f.exchange(client, "BLPOP jobs 0\r\nDEL jobs\r\n", "")
	f.waitForBlockedClients(admin, 1)
	require.NoError(t, f.drain(testTimeout))
	require.NoError(t, client.(interface{ CloseWrite() error }).CloseWrite())
	require.Eventually(t, f.getPrimary().HasSessionWithEndedInput, testTimeout, time.Millisecond)
	require.NoError(t, admin.RPush(ctx, "jobs", "job").Err())
	f.getPrimary().Open(f.epoch)
	_, err := io.ReadAll(client)
	require.NoError(t, err)
	require.EqualValues(t, 1, admin.LLen(ctx, "jobs").Val())
}

func TestRedisPipelinedCommandDoesNotWaitForTheBarrierOfABlockingOne(t *testing.T) {
	f := startRedisFixture(t)
	f.setBarrier(func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() })
	f.exchange(f.dial(f.getAddress()), "WAIT 0 0\r\nSET key 1\r\n", "")
	require.Eventually(t, func() bool { return f.countKeys() == 1 }, testTimeout, time.Millisecond)
}

func TestRedisWaitOfAMovedSubscriberCountsOnlyReplicasWithItsWrite(t *testing.T) {
	var sessions redissession.Driver
	ctx, f := t.Context(), startConfiguredRedisFixture(t, gate.Config{Driver: &sessions}, "--repl-diskless-sync-delay", "0")
	server := testserver.StartRedis(t, "--replicaof", f.server.Host, strconv.Itoa(f.server.Port))
	replica, client := f.connect(redis.Options{Addr: server.Address}), f.dial(f.getAddress())
	_, err := io.WriteString(client, "HELLO 3\r\n")
	require.NoError(t, err)
	_, err = resp.ReadValue(bufio.NewReader(client))
	require.NoError(t, err)
	f.exchange(client, "SUBSCRIBE a\r\nSET key 0\r\nWAIT 1 0\r\n", ">3\r\n$9\r\nsubscribe\r\n$1\r\na\r\n:1\r\n+OK\r\n:1\r\n")
	require.NoError(t, replica.Do(ctx, "CLIENT", "PAUSE", 600000, "WRITE").Err())
	f.exchange(client, "SET key 1\r\n", "+OK\r\n")
	go sessions.Subscribers.AdmitSubscribers(ctx, f.epoch+1, sessions.Subscribers.ListIDs())
	f.handOff()
	f.exchange(client, "WAIT 1 50\r\n", ":0\r\n")
	require.NoError(t, replica.ClientUnpause(ctx).Err())
	f.exchange(client, "WAIT 1 0\r\n", ":1\r\n")
}
