package gate_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	redissession "siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/protocol/resp"
)

const streamReply = "*1\r\n*2\r\n$1\r\ns\r\n*1\r\n*2\r\n$3\r\n%s\r\n*2\r\n$1\r\nf\r\n$1\r\nv\r\n"

func (f redisFixture) waitForBlockedClients(admin *redis.Conn, count int) {
	require.Eventually(f, func() bool {
		return admin.InfoMap(f.Context(), "clients").Item("Clients", "blocked_clients") == fmt.Sprint(count)
	}, testTimeout, time.Millisecond)
}

func TestRedisWorkersAreUnblockedWithoutOwnConnectionsOrPermissions(t *testing.T) {
	const workerCount = 100
	f := startRedisFixture(t, "--maxclients", "110", "--user", "worker", "on", ">pw", "~*", "+@list")
	admin := f.connect(redis.Options{Addr: f.server.Address})
	var workers [workerCount]net.Conn
	for index := range workers {
		workers[index] = f.dial(f.getAddress())
		f.exchange(workers[index], "AUTH worker pw\r\nBRPOP jobs 0\r\n", "+OK\r\n")
	}
	f.waitForBlockedClients(admin, workerCount)
	f.handOff()
	require.NoError(t, admin.RPush(t.Context(), "jobs", slices.Repeat([]any{"j"}, workerCount)...).Err())
	for _, worker := range workers {
		f.exchange(worker, "LLEN other\r\n", "*2\r\n$4\r\njobs\r\n$1\r\nj\r\n:0\r\n")
	}
	var listCount int
	_, err := fmt.Sscanf(admin.InfoMap(t.Context(), "commandstats").Item("Commandstats", "cmdstat_client|list"), "calls=%d", &listCount)
	require.NoError(t, err)
	require.Less(t, listCount, workerCount)
}

func TestRedisStreamReadMissesNoEntryAtAHold(t *testing.T) {
	f := startRedisFixture(t, "--user", "shop", "on", ">pw", "~*", "+@all", "--user", "default", "on", "nopass", "~other", "+@all")
	admin, reader := f.connect(redis.Options{Addr: f.server.Address, DB: 2, Username: "shop", Password: "pw"}), f.dial(f.getAddress())
	f.exchange(reader, "AUTH shop pw\r\n", "+OK\r\n")
	addEntry := func(id string) { require.NoError(t, admin.Do(t.Context(), "XADD", "s", id, "f", "v").Err()) }
	for index, endHold := range []func(){func() { f.handOff() }, func() { f.getPrimary().Open(f.epoch) }} {
		f.exchange(reader, "SELECT 2\r\nXREAD BLOCK 0 STREAMS other s $ $\r\n", "+OK\r\n")
		f.waitForBlockedClients(admin, 1)
		f.handOff()
		f.waitForBlockedClients(admin, 1)
		require.NoError(t, f.drain(testTimeout))
		id := fmt.Sprint("1-", index)
		addEntry(id)
		f.exchange(reader, "PING\r\n", "")
		endHold()
		f.exchange(reader, "", fmt.Sprintf(streamReply, id)+"+PONG\r\n")
	}
}

func TestRedisStreamReadInAPipelineMissesNoEntryAtAHold(t *testing.T) {
	f := startRedisFixture(t)
	admin := f.connect(redis.Options{Addr: f.server.Address})
	const read = "XREAD BLOCK 0 STREAMS s $\r\n"
	for index, test := range []struct{ requests, earlierReplies, laterReplies string }{
		{read + "PING\r\n", "", "+PONG\r\n"},
		{"WATCH s\r\n" + read, "+OK\r\n", ""},
		{"WATCH s\r\n" + read + "MULTI\r\nEXEC\r\n", "+OK\r\n", "+OK\r\n*-1\r\n"},
	} {
		reader, id := f.dial(f.getAddress()), fmt.Sprint("1-", index)
		f.exchange(reader, test.requests, test.earlierReplies)
		f.waitForBlockedClients(admin, 1)
		f.handOff()
		f.waitForBlockedClients(admin, 1)
		require.NoError(t, f.drain(testTimeout))
		require.NoError(t, admin.Do(t.Context(), "XADD", "s", id, "f", "v").Err())
		f.handOff()
		f.exchange(reader, "", fmt.Sprintf(streamReply, id)+test.laterReplies)
	}

	reader := f.dial(f.getAddress())
	f.exchange(reader, read+"DEL s\r\n", "")
	f.waitForBlockedClients(admin, 1)
	require.NoError(t, reader.Close())
	f.waitForBlockedClients(admin, 0)
	require.EqualValues(t, 1, f.countKeys())
}

func TestRedisStreamReadThatCannotResumeGetsAnError(t *testing.T) {
	f := startRedisFixture(t, "--user", "default", "on", "nopass", "~*", "+@all", "-xrevrange")
	reader := f.dial(f.getAddress())
	f.exchange(reader, "XREAD BLOCK 0 STREAMS s $\r\nPING\r\n", "")
	f.waitForBlockedClients(f.connect(redis.Options{Addr: f.server.Address}), 1)
	f.handOff()
	f.exchange(reader, "", "-UNBLOCKED client unblocked via CLIENT UNBLOCK\r\n+PONG\r\n")
}

func TestRedisReplyModesAnswerAsTheServerDoes(t *testing.T) {
	f := startRedisFixture(t)
	for _, address := range []string{f.server.Address, f.getAddress()} {
		client := f.dial(address)
		f.exchange(client, "SET n 0\r\nCLIENT REPLY OFF\r\nINCR n\r\nNOSUCH\r\nCLIENT REPLY SKIP\r\nINCR n\r\nINCR n\r\nCLIENT REPLY ON\r\nINCR n\r\n", "+OK\r\n+OK\r\n:4\r\n")
		f.exchange(client, "CLIENT REPLY SKIP\r\nclient reply skip\r\nINCR n\r\nINCR n\r\nCLIENT REPLY OFF\r\nRESET\r\n", ":6\r\n+RESET\r\n")
		f.handOff()
		f.exchange(client, "INCR n\r\n", ":7\r\n")
	}
}

func TestRedisSubscriberThatReadsNothingDoesNotBlockTheDrain(t *testing.T) {
	f := startRedisFixture(t)
	subscriber, admin := f.dial(f.getAddress()), f.connect(redis.Options{Addr: f.server.Address})
	f.exchange(subscriber, "SUBSCRIBE a\r\n", "*3\r\n$9\r\nsubscribe\r\n$1\r\na\r\n:1\r\n")
	message := strings.Repeat("m", 1<<20)
	require.Eventually(t, func() bool { return admin.Publish(t.Context(), "a", message).Val() == 0 }, testTimeout, time.Millisecond)
	require.NoError(t, f.drain(testTimeout))
}

func TestRedisNameFromHelloNeedsNoPermissionAtAHandoff(t *testing.T) {
	f := startRedisFixture(t, "--user", "reader", "on", ">pw", "~*", "+client|getname")
	client := f.connect(redis.Options{Protocol: 2, DisableIdentity: true})
	require.NoError(t, client.Hello(t.Context(), 2, "reader", "pw", "shop").Err())
	f.handOff()
	require.Equal(t, "shop", client.ClientGetName(t.Context()).Val())
}

func TestRedisWorkerDoesNotDelayASwitchover(t *testing.T) {
	f := startRedisFixture(t)
	f.exchange(f.dial(f.getAddress()), "BRPOP jobs 0\r\n", "")
	f.waitForBlockedClients(f.connect(redis.Options{Addr: f.server.Address}), 1)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, f.getPrimary().AwaitRestartGap(ctx))
	f.exchange(f.dial(f.getAddress()), "PING\r\n", "+PONG\r\n")
}

func TestRedisStreamReadIsNotTimedOutInPlaceOfAnEarlierCommand(t *testing.T) {
	var sessions redissession.Driver
	f := startConfiguredRedisFixture(t, gate.Config{Driver: &sessions})
	// BLPOP ends after the gate has decided to unblock it.
	sessions.AdminClient.Options().OnConnect = func(ctx context.Context, admin *redis.Conn) error { return admin.LPush(ctx, "q", "v").Err() }
	admin, reader := f.connect(redis.Options{Addr: f.server.Address}), f.dial(f.getAddress())
	f.exchange(reader, "BLPOP q 0\r\n"+string(resp.EncodeCommand("XREAD", "BLOCK", "0", "STREAMS", "s", "$")), "")
	f.waitForBlockedClients(admin, 1)
	f.handOff()
	f.exchange(reader, "", "*2\r\n$1\r\nq\r\n$1\r\nv\r\n")
	f.waitForBlockedClients(admin, 1)
	require.NoError(t, admin.Do(t.Context(), "XADD", "s", "1-0", "f", "v").Err())
	f.exchange(reader, "", fmt.Sprintf(streamReply, "1-0"))
}

func TestRedisSubscriberWithABlockingCommandDrains(t *testing.T) {
	ctx, f := t.Context(), startRedisFixture(t)
	admin, subscriber := f.connect(redis.Options{Addr: f.server.Address}), f.dial(f.getAddress())
	f.exchange(subscriber, "HELLO 3\r\n", "")
	_, err := resp.ReadValue(bufio.NewReader(subscriber))
	require.NoError(t, err)
	f.exchange(subscriber, "SUBSCRIBE a\r\nBLPOP jobs 0\r\n", ">3\r\n$9\r\nsubscribe\r\n$1\r\na\r\n:1\r\n")
	f.waitForBlockedClients(admin, 1)
	require.NoError(t, f.drain(testTimeout))
	f.getPrimary().Open(f.epoch)
	require.NoError(t, admin.RPush(ctx, "jobs", "j").Err())
	f.exchange(subscriber, "XREAD BLOCK 0 STREAMS s $\r\n", "*2\r\n$4\r\njobs\r\n$1\r\nj\r\n")
	f.waitForBlockedClients(admin, 1)
	require.NoError(t, f.drain(testTimeout))
	require.NoError(t, admin.Do(ctx, "XADD", "s", "1-0", "f", "v").Err())
	f.getPrimary().Open(f.epoch)
	f.exchange(subscriber, "", "%1\r\n"+strings.TrimPrefix(fmt.Sprintf(streamReply, "1-0"), "*1\r\n*2\r\n"))
}
