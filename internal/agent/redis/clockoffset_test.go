package redis

import (
	"context"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
)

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

func TestAPeerWithAClockOffsetFailsThePreflight(t *testing.T) {
	t.Parallel()
	ctx := t.Context()
	primary, peer := startFromFile(t, testserver.StartRedis(t).Host, `rename-command TIME ""`), startFromFile(t, testserver.StartRedis(t).Host, "")
	checkClock := func(own, other *Engine) error {
		return own.CheckPeerClock(ctx, "peer", own.ReadTime(ctx), other.ReadVersions(ctx).Time)
	}
	require.NoError(t, checkClock(primary, peer))
	require.NoError(t, primary.CheckPeerClock(ctx, "peer", time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)), "a delay is no offset")
	peer.client.AddHook(clockOffsetHook{func() {}})
	require.ErrorContains(t, checkClock(primary, peer), "ahead of the primary's")
	require.ErrorContains(t, checkClock(peer, primary), "behind the primary's")
	primary.Resource.WaivedFindings = []string{clockOffsetWaiver}
	require.NoError(t, checkClock(primary, peer))
}

func TestAReturnIsDeclinedIfItsTranslationWouldExceedTheStallLimit(t *testing.T) {
	t.Parallel()
	ctx, e := t.Context(), startFromFile(t, testserver.StartRedis(t).Host, "enable-debug-command yes")
	checkReturn := func(offset time.Duration) error {
		return e.CheckTranslation(ctx, "peer", time.Now(), time.Now().Add(offset))
	}
	require.NoError(t, e.client.Do(ctx, "DEBUG", "POPULATE", maxShiftedKeyCount).Err())
	require.NoError(t, e.client.Set(ctx, "lock", 1, 0).Err())
	require.NoError(t, checkReturn(time.Hour), "no key expires")
	require.NoError(t, e.client.Expire(ctx, "lock", time.Hour).Err())
	require.ErrorContains(t, checkReturn(time.Hour), "250001 keys")
	require.NoError(t, checkReturn(0))
	e.Resource.WaivedFindings = []string{clockOffsetWaiver}
	require.NoError(t, checkReturn(time.Hour))
}
