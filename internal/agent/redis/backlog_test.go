package redis

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

func TestBacklogTakesLittleOfMaxMemoryOnEveryReplica(t *testing.T) {
	t.Parallel()
	for directive, expected := range map[string]int{
		"": 16 << 20, "maxmemory 64mb": 1 << 20, "maxmemory 400mb": 4 << 20, "maxmemory 4gb": 16 << 20, "repl-backlog-size 32mb": 32 << 20,
	} {
		t.Run(directive, func(t *testing.T) {
			ctx, host := t.Context(), testserver.StartRedis(t).Host
			// The agent never lowers the server's own size, whose default is 1 MiB in Redis and 10 MiB in Valkey.
			primary := startFromFile(t, host, "repl-backlog-size 1mb\n"+directive)
			defer primary.Process.Forget()
			require.NoError(t, primary.AttachPrimary(ctx))
			standby, _ := startStandby(t, primary, host+":20003")
			require.Eventually(t, standby.carried.isApplied.Load, testTimeout, startPollDelay)
			for _, e := range []*Engine{primary, standby} {
				require.Equal(t, strconv.Itoa(expected), e.client.ConfigGet(ctx, "repl-backlog-size").Val()["repl-backlog-size"])
			}
		})
	}
}

func TestALowMaxMemoryLeavesTheDefaultBacklogOnEveryReplica(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testserver.StartRedis(t).Host
	primary := startFromFile(t, host, "maxmemory 64mb")
	defer primary.Process.Forget()
	expected, err := primary.client.ConfigGet(ctx, "repl-backlog-size").Result()
	require.NoError(t, err)
	require.NoError(t, primary.AttachPrimary(ctx))
	standby, _ := startStandby(t, primary, host+":20003")
	require.Eventually(t, standby.carried.isApplied.Load, testTimeout, startPollDelay)
	for _, e := range []*Engine{primary, standby} {
		require.Equal(t, expected, e.client.ConfigGet(ctx, "repl-backlog-size").Val())
	}
}
