package redis

import (
	"context"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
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
	ctx := t.Context()
	primary, peer := startFromFile(t, testserver.StartRedis(t).Host, `rename-command TIME ""`), startFromFile(t, testserver.StartRedis(t).Host, "")
	checkClock := func(own, other *Engine) error {
		return own.CheckPeerClock(ctx, "peer", own.ReadTime(ctx), other.ReadVersions(ctx).Time)
	}
	require.NoError(t, checkClock(primary, peer))
	require.NoError(t, primary.CheckPeerClock(ctx, "peer", time.Now().Add(-time.Hour), time.Now().Add(-time.Minute)), "a delay is no offset")
	require.NoError(t, primary.CheckPeerClock(ctx, "peer", time.Now(), time.Time{}), "an earlier release sends no time")
	peer.client.AddHook(clockOffsetHook{func() {}})
	require.ErrorContains(t, checkClock(primary, peer), "ahead of the primary's")
	require.ErrorContains(t, checkClock(peer, primary), "behind the primary's")
	primary.Resource.WaivedFindings = []string{clockOffsetWaiver}
	require.NoError(t, checkClock(primary, peer))
}

func TestKnownBugAPromotionIgnoresAClockOffset(t *testing.T) {
	ctx, p := t.Context(), startDataPair(t, "")
	require.NoError(t, p.primary.client.Set(ctx, "lock", 1, time.Hour).Err())
	p.writeMarker()
	p.stopFollowing()
	p.standby.client.AddHook(clockOffsetHook{func() {}})
	p.primary = p.standby
	p.promoteServer(ownership.FirstEpoch + 1)
	expiry, err := p.primary.client.PExpireTime(ctx, "lock").Result()
	require.NoError(t, err)
	require.Positive(t, expiry)
	remaining := time.UnixMilli(expiry.Milliseconds()).Sub(p.primary.ReadTime(ctx))
	knownbug.Expect(t, "L66", remaining < time.Hour-time.Minute, "by the clock of the new primary, a key expires 120 s early")
}
