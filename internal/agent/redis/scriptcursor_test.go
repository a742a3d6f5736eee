package redis

import (
	"bufio"
	"net"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// runInSession pipelines commands through a new session to the primary, partSize bytes at a time, and returns the last reply.
func (p *dataPair) runInSession(partSize int, commands ...[]string) (reply resp.Value) {
	s, err := p.primary.Driver.NewSession(p.Context(), driver.Endpoints{Epoch: p.primary.primaryEpoch}, nil)
	require.NoError(p, err)
	server, err := net.Dial("tcp", p.primary.Replica.Address)
	require.NoError(p, err)
	defer server.Close()
	for _, command := range commands {
		for input, size := resp.EncodeCommand(command...), partSize; len(input) > 0; size += partSize {
			consumedCount, output, err := s.ScanRequest(input[:min(size, len(input))])
			require.NoError(p, err)
			_, err = server.Write(output)
			require.NoError(p, err)
			input, size = input[consumedCount:], size-consumedCount
		}
	}
	reader := bufio.NewReader(server)
	for range commands {
		reply, err = resp.ReadValue(reader)
		require.NoError(p, err)
		_, err = s.ScanReplies(reply)
		require.NoError(p, err)
		reply = s.(driver.ReplyRewriter).TakeRewrittenReplies(reply)
		require.False(p, resp.IsErrorMarker(reply[0]), "%s", reply)
	}
	return reply
}

func TestLuaCursorsCarryTheEpoch(t *testing.T) {
	t.Parallel()
	const script = "#!lua flags=no-writes\nreturn redis.pcall('sscan', 'set', tonumber(ARGV[1]))"
	const library = `#!lua name=shop
local function scan(_, arguments) redis.sha1hex('') return redis.call('SSCAN', 'set', arguments[1]) end
redis.register_function('positional', scan)
redis.register_function{function_name='named', callback=scan, flags={'no-writes'}}`
	ctx, p, digest := t.Context(), startDataPair(t, ""), session.HashScript(script)
	// The repetitions complete the rehashing, which would change the replies.
	require.NoError(t, p.primary.client.Eval(ctx, "for i = 1, 9000 do redis.call('SREM', 'set', 'e' .. i % 1000) redis.call('SADD', 'set', 'e' .. i % 1000) end return 1", nil).Err())
	load := []string{"SCRIPT", "LOAD", script}
	require.Equal(t, "*2\r\n$40\r\n"+digest+"\r\n*1\r\n:1\r\n", string(p.runInSession(7, []string{"MULTI"}, load, []string{"SCRIPT", "EXISTS", digest}, []string{"EXEC"})))
	require.Equal(t, digest, p.runInSession(1000, []string{"FUNCTION", "LOAD", "REPLACE", library}, load).GetText())
	scan := func(command []string, cursor string) resp.Value { return p.runInSession(7, append(command, cursor)) }
	plainScan := []string{"SSCAN", "set"}
	requireReplies := func(cursor string, expected resp.Value) {
		for _, command := range [][]string{
			{"EVALSHA", digest, "0"}, {"EVAL", "return redis.call(unpack(ARGV))", "0", "SSCAN", "set"}, {"FCALL", "positional", "0"}, {"FCALL_RO", "named", "0"},
			{"EVAL", "local run = redis.call return run(unpack(ARGV))", "0", "SSCAN", "set"},
		} {
			require.Equal(t, string(expected), string(scan(command, cursor)), command)
		}
	}
	cursor := scan(plainScan, "0").ListElements()[0].GetText()
	requireReplies(cursor, scan(plainScan, cursor))
	p.switchPrimary(ownership.FirstEpoch + 1)
	requireReplies(cursor, scan(plainScan, "0"))

	require.NoError(t, p.primary.rewriteLibraries(ctx, session.CursorPrefix{}))
	require.Contains(t, string(p.runInSession(1000, []string{"FUNCTION", "LIST", "WITHCODE"})), strconv.Itoa(len(library))+"\r\n"+library)
}

func TestCursorsOfLargeAndComputedLuaCodeCarryTheEpoch(t *testing.T) {
	t.Parallel()
	body := "--" + strings.Repeat("x", 2<<20) + "\nlocal function scan(_, arguments) return redis.call('SSCAN', 'set', arguments[1]) end\n"
	script, library := body+"return scan(KEYS, ARGV)", "#!lua name=shop\n"+body+"redis.register_function('scan', scan)"
	p, digest := startDataPair(t, ""), session.HashScript(script)
	require.NoError(t, p.primary.client.Eval(t.Context(), "for i = 1, 9000 do redis.call('SREM', 'set', 'e' .. i % 1000) redis.call('SADD', 'set', 'e' .. i % 1000) end return 1", nil).Err())
	cursor := p.runInSession(1000, []string{"SSCAN", "set", "0"}).ListElements()[0].GetText()
	p.switchPrimary(ownership.FirstEpoch + 1)
	expected := string(p.runInSession(1000, []string{"SSCAN", "set", "0"}))
	for _, partSize := range []int{4099, 4 << 20} {
		require.Equal(t, digest, p.runInSession(partSize, []string{"FUNCTION", "LOAD", "REPLACE", library}, []string{"SCRIPT", "LOAD", script}).GetText())
		for index, command := range [][]string{
			{"EVALSHA", digest}, {"EVAL", script}, {"FCALL", "scan"}, {"EVAL", "return redis.call('SSC' .. 'AN', 'set', ARGV[1])"},
		} {
			require.Equal(t, expected, string(p.runInSession(partSize, append(command, "0", cursor))), "command %d", index)
		}
	}
}

func TestLuaCodeCannotKeepAWriteFromTheReplicas(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	for _, statement := range []string{
		"redis.set_repl(redis.REPL_AOF)", "redis.set_repl(redis.REPL_REPLICA)", "redis['set_' .. 'repl'](0)",
		"local api = redis api['set_' .. 'repl'](0)", "_G.redis.set_repl(0)", "rawget(_G, 'red' .. 'is')['set_' .. 'repl'](0)",
		"loadstring('redis.set_repl(0)')()", "loadstring('red' .. 'is.set_' .. 'repl(0)')()", "loadstring([[loadstring('redis.set_repl(0)')()]])()",
		"local parts = {'.set_repl(0)', 'redis'} load(function() return table.remove(parts) end)()",
		"pcall(function() getfenv()['red' .. 'is']['set_' .. 'repl'](0) end)", // Valkey has no getfenv.
		"_G._G.redis.set_repl(0)", "pcall(function() getmetatable(redis).__index.set_repl(0) end)", "pcall(function() getmetatable(_G).__index.redis.set_repl(0) end)",
	} {
		body := statement + " return redis.call('INCR', 'count')"
		library := "#!lua name=shop\nredis.register_function('count', function() " + body + " end)"
		p.runInSession(1000, []string{"EVAL", body, "0"}, []string{"EVALSHA", session.HashScript(body), "0"})
		expected := p.runInSession(1000, []string{"FUNCTION", "LOAD", "REPLACE", library}, []string{"FCALL", "count", "0"}).GetText()
		p.writeMarker()
		require.Equal(t, expected, p.standby.client.Get(t.Context(), "count").Val(), statement)
	}
	p.stopFollowing()
	restartServer(t, p.primary)
	require.Equal(t, "42", p.primary.client.Get(t.Context(), "count").Val())
}

func TestCompiledLuaCodeGetsTheRepliesOfADirectConnection(t *testing.T) {
	t.Parallel()
	p := startDataPair(t, "")
	for _, expression := range []string{
		"loadstring('return select(2, ...) -- comment')('a', 'b')", "select(2, loadstring('end'))", "select(2, loadstring('return 1 end', 'name'))",
		`select(2, pcall(loadstring('\nerror("failure")')))`, "loadstring('return redis.call([[GET]], [[key]])')()", "load(function() end)()",
		"loadstring('return ARGV[1]')()", "select('#', loadstring(''))", "pcall(function() return getfenv(1).tostring(getfenv(0).math.pi) end)",
	} {
		script := "return tostring((" + expression + "))"
		expected, err := p.primary.client.Eval(t.Context(), script, nil, "argument").Text()
		require.NoError(t, err, expression)
		require.Equal(t, expected, p.runInSession(1000, []string{"EVAL", script, "0", "argument"}).GetText(), expression)
	}
}
