package redis

import (
	"context"
	"sync"
	"testing"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

// replyHook calls afterReply after each single command.
type replyHook struct {
	pipelineHook
	afterReply func()
}

func (h replyHook) ProcessHook(next goredis.ProcessHook) goredis.ProcessHook {
	return func(ctx context.Context, command goredis.Cmder) error {
		defer h.afterReply()
		return next(ctx, command)
	}
}

func TestUnsealEndsAPauseThatTheServerReadsAfterItsFirstCommand(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	e := startFromFile(t, testserver.StartRedis(t).Host, "")
	sealer := e.createClient(0)
	defer sealer.Close()
	e.client.AddHook(replyHook{func() {}, sync.OnceFunc(func() {
		require.NoError(t, sealer.Do(ctx, "CLIENT", "PAUSE", sealDuration.Milliseconds(), "WRITE").Err())
	})})
	require.NoError(t, e.unsealServer(ctx))
	require.NoError(t, e.client.Set(ctx, "key", 1, 0).Err())
}
