package compat

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/protocol/resp"
	"siteshift.example/siteshift/test/labtest"
)

// generatedPipelines each leave no MULTI open. A ? stands for a random digit.
var generatedPipelines = []string{
	"SET k? ?", "GET k?", "INCR k?", "DEL k?", "MGET k? k?", "RPUSH l? ? message", "LRANGE l? 0 -1", "LPOP l?", "INCR l?", "ZADD z ? m?",
	"ZRANGE z 0 -1 WITHSCORES", "ZSCAN z 0", "SCAN x", "HSCAN h", "SELECT ?", "SELECT 99", "HELLO 2", "HELLO 3", "RESET", "NOSUCH ?",
	"CLIENT SETNAME n?", "CLIENT GETNAME", "EVAL 'return 1' 0", "EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 0",
	"WATCH watched", "WATCH watched", "UNWATCH", "SET watched 1", "EXEC", "MULTI;INCR k?;EXEC", "MULTI;INCR k?;ZSCAN z 0;EXEC;MULTI;GET k?;EXEC",
	"MULTI;NOSUCH;EXEC", "MULTI;MULTI;UNWATCH;INCR k?;EXEC", "MULTI;INCR k?;DISCARD", "UNWATCH;MULTI;INCR k?;EXEC", "UNWATCH x;MULTI;INCR k?;EXEC",
	"SUBSCRIBE c? c?", "PSUBSCRIBE c*", "SSUBSCRIBE c?", "UNSUBSCRIBE c?", "PUNSUBSCRIBE", "SUNSUBSCRIBE c0 c1 c2", "SUBSCRIBE", "PING",
	"PUBLISH c? ?", "PUBLISH c? ?", "SPUBLISH c? ?",
}

// generatedChanges alter what Redis does not replicate, and stored code. Each is followed by stateQueries after a handoff.
var generatedChanges = []string{
	"CONFIG SET zset-max-listpack-entries 20?", "CONFIG SET timeout 100?", "ACL SETUSER u? reset on >p? ~k? +get", "ACL DELUSER u?",
	`FUNCTION LOAD REPLACE "#!lua name=shop\nredis.register_function('version', function() return ? end)"`,
}

const stateQueries = "CONFIG GET zset-max-listpack-entries;CONFIG GET timeout;ACL USERS;ACL DRYRUN u? GET k?;FCALL version 0;CLIENT GETNAME;MGET k0 k1 k2"

var redisSeed = flag.Uint64("redis-seed", 1, "the seed of the generated Redis sessions")

type rawConnection struct {
	net.Conn
	reader *bufio.Reader
}

func dialRaw(t *testing.T, address string) rawConnection {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return rawConnection{connection, bufio.NewReader(connection)}
}

// runPipeline returns every value that precedes the reply to a final PING, except for the server's
// description in the reply to HELLO.
func (c rawConnection) runPipeline(t *testing.T, pipeline string) []string {
	const delimiter = "end-of-pipeline"
	require.NoError(t, c.SetDeadline(time.Now().Add(labtest.Timeout)))
	_, err := io.WriteString(c, strings.ReplaceAll(pipeline+";PING "+delimiter+";", ";", "\r\n"))
	require.NoError(t, err)
	var values []string
	for {
		value, err := resp.ReadValue(c.reader)
		require.NoError(t, err, "%s has returned %q", pipeline, values)
		if strings.Contains(string(value), delimiter) {
			return slices.DeleteFunc(values, func(value string) bool { return strings.Contains(value, "standalone") })
		}
		values = append(values, string(value))
	}
}

func testGeneratedRedisSessions(t *testing.T, cluster *labtest.Lab) {
	const sessionCount, handoffCount, stepsPerHandoff = 24, 8, 400
	random, reference := rand.New(rand.NewPCG(*redisSeed, 0)), testserver.StartRedis(t)
	var direct, proxied []rawConnection
	for range sessionCount {
		direct = append(direct, dialRaw(t, reference.Address))
		proxied = append(proxied, dialRaw(t, strings.TrimPrefix(cluster.GetURL(cacheName, north), "redis://")))
	}
	proxied[0].runPipeline(t, "FLUSHALL;SCRIPT FLUSH")
	for step := range (handoffCount + 1) * stepsPerHandoff {
		requireSameReplies := func(index int, pipeline string) {
			for strings.Contains(pipeline, "?") {
				pipeline = strings.Replace(pipeline, "?", fmt.Sprint(random.IntN(3)), 1)
			}
			require.Equal(t, direct[index].runPipeline(t, pipeline), proxied[index].runPipeline(t, pipeline), "step %d, session %d: %s", step, index, pipeline)
		}
		if step > 0 && step%stepsPerHandoff == 0 {
			requireSameReplies(random.IntN(sessionCount), "RESET;"+strings.Join(generatedChanges, ";"))
			handOffToOtherSite(t, cluster)
			// A handoff counts as a change of every watched key.
			dialRaw(t, reference.Address).runPipeline(t, "SET watched 1;SELECT 1;SET watched 1;SELECT 2;SET watched 1")
			for index := range sessionCount {
				requireSameReplies(index, stateQueries)
			}
		}
		requireSameReplies(random.IntN(sessionCount), generatedPipelines[random.IntN(len(generatedPipelines))])
	}
}
