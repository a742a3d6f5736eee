package redis

import (
	"context"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugAConfigurationChangeClosesACopy(t *testing.T) {
	e := startFromFile(t, testserver.StartRedis(t).Host, "")
	require.NoError(t, e.publishConfiguration(t.Context()))
	copyContext, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.NotNil(t, e.Downstreams.Register(false, true, cancel))
	require.NoError(t, e.client.ConfigSet(t.Context(), "timeout", "300").Err())
	require.NoError(t, e.publishConfiguration(t.Context()))
	knownbug.Expect(t, "H94", copyContext.Err() != nil, "a configuration change closes the connection of a full copy")
}

// clockOffsetHook adds two minutes to the reply to TIME.
type clockOffsetHook struct{ pipelineHook }

func (clockOffsetHook) ProcessHook(next goredis.ProcessHook) goredis.ProcessHook {
	return func(ctx context.Context, command goredis.Cmder) error {
		err := next(ctx, command)
		if reply, isTime := command.(*goredis.TimeCmd); isTime {
			reply.SetVal(reply.Val().Add(2 * time.Minute))
		}
		return err
	}
}

func TestKnownBugAPeerWithAClockOffsetPassesThePreflight(t *testing.T) {
	primary, peer := startFromFile(t, testserver.StartRedis(t).Host, ""), startFromFile(t, testserver.StartRedis(t).Host, "")
	peer.client.AddHook(clockOffsetHook{func() {}})
	err := primary.CheckPeerVersions(t.Context(), "peer", peer.ReadVersions(t.Context()))
	knownbug.Expect(t, "L66", err == nil, "a server whose clock is 120 s ahead passes the checks of a handoff")
}
