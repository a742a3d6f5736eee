package gate_test

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate"
	redissession "siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/protocol/resp"
)

func TestAFailoverClosesAnIdleConnectionThatHasLoadedAScript(t *testing.T) {
	f := startRedisFixture(t)
	scripting := f.dial(f.getAddress())
	f.exchange(scripting, "EVAL 'return 1' 0\r\n", ":1\r\n")
	f.handOff()
	f.exchange(scripting, "PING\r\n", "+PONG\r\n")
	// The gate finishes a reply shortly after its client has read it, and a failover closes a session in flight.
	require.Eventually(t, func() bool { return f.getPrimary().HasAnswered(len("PING\r\n")) }, testTimeout, time.Millisecond)
	f.switchPrimary()
	reply, err := io.ReadAll(scripting)
	require.NoError(t, err)
	require.Empty(t, reply)
}

func TestASessionDoesNotMoveWithoutAScriptThatIsEvictedAfterItsCapture(t *testing.T) {
	const maxScriptCount = 4096 + 128 // The cache also has room for unused scripts.
	var sessions redissession.Driver
	f := startConfiguredRedisFixture(t, gate.Config{Driver: &sessions})
	scripting := f.connect(redis.Options{})
	require.NoError(t, scripting.Eval(t.Context(), "return 'first'", nil).Err())
	require.NoError(t, f.drain(testTimeout))
	for index := range maxScriptCount {
		sessions.Scripts.AddScript(fmt.Sprint("return ", index))
	}
	f.switchPrimary()
	require.Error(t, scripting.Ping(t.Context()).Err())
}

func TestAHandoffClosesOnlySessionsThatRelyOnADirectlyLoadedScript(t *testing.T) {
	ctx, f := t.Context(), startRedisFixture(t)
	direct := f.connect(redis.Options{Addr: f.server.Address}).ScriptLoad(ctx, "return 1").Val()
	carried, absent := redis.NewScript("return 2").Hash(), redis.NewScript("return 3").Hash()
	encodeCommand := func(arguments ...string) string { return string(resp.EncodeCommand(arguments...)) }
	for _, test := range []struct {
		requests, replies string
		isClosed          bool
	}{
		{encodeCommand("SCRIPT", "EXISTS", absent, direct), "*2\r\n:0\r\n:1\r\n", true},
		{"SCRIPT EXISTS " + absent + " " + direct + "\r\n", "*2\r\n:0\r\n:1\r\n", true},
		{"MULTI\r\n" + encodeCommand("EVALSHA", direct, "0") + "EXEC\r\n", "+OK\r\n+QUEUED\r\n*1\r\n:1\r\n", true},
		{"MULTI\r\nEXEC\r\n" + encodeCommand("EVALSHA", direct, "0"), "+OK\r\n*0\r\n:1\r\n", false},
		{encodeCommand("SCRIPT", "EXISTS", absent, carried) + "EVAL 'return 2' 0\r\n", "*2\r\n:0\r\n:0\r\n:2\r\n", false},
		{"MULTI\r\n" + encodeCommand("EVALSHA", carried, "1", direct) + "EXEC\r\n", "+OK\r\n+QUEUED\r\n*1\r\n:2\r\n", false},
		{encodeCommand("SCRIPT", "EXISTS", direct) + "EVAL 'return 1' 0\r\n", "*1\r\n:1\r\n:1\r\n", false},
	} {
		client := f.dial(f.getAddress())
		f.exchange(client, test.requests, test.replies)
		f.handOff()
		_, _ = io.WriteString(client, "PING\r\n")
		reply, _ := io.ReadAll(io.LimitReader(client, int64(len("+PONG"))))
		require.Equal(t, test.isClosed, string(reply) != "+PONG", test.requests)
	}
}
