package gate_test

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/protocol/resp"
)

func TestRedisPipelineRunsToItsEndBeforeItsClientReads(t *testing.T) {
	const valueCount, batchCount = 40, 100
	value := string(resp.AppendBulkString(nil, strings.Repeat("v", 1<<20)))
	for name, test := range map[string]struct{ requests, replies string }{
		"transactions":      {strings.Repeat("MULTI\r\nEXEC\r\n", 6000), strings.Repeat("+OK\r\n*0\r\n", 6000)},
		"blocking commands": {"WAIT 0 0\r\n", ":0\r\n"},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRedisFixture(t)
			admin, client := f.connect(redis.Options{Addr: f.server.Address}), f.dial(f.getAddress())
			repeatExchange := func(count int, request, expectedReply string) {
				for range count {
					require.NoError(t, client.SetDeadline(time.Now().Add(testTimeout)))
					f.exchange(client, request, expectedReply)
				}
			}
			repeatExchange(valueCount, "*2\r\n$4\r\nECHO\r\n"+value, "") // their replies fill every buffer
			for range batchCount {
				repeatExchange(1, test.requests+"RPUSH done x\r\n", "")
				require.NoError(t, admin.BLPop(t.Context(), testTimeout, "done").Err())
			}
			f.getPrimary().Hold(f.epoch)
			repeatExchange(valueCount, "", value)
			repeatExchange(batchCount, "", test.replies+":1\r\n")
			f.handOff()
			f.exchange(client, "QUIT\r\n", "+OK\r\n")
			rest, _ := io.ReadAll(client)
			require.Empty(t, rest)
		})
	}
}
