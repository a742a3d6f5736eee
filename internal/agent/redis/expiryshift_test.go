package redis

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/redis/session"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/resp"
)

// requireExpiry checks the expiry time of the key "lock" in the database of client.
func requireExpiry(t *testing.T, client *goredis.Client, expected time.Time) {
	t.Helper()
	require.WithinDuration(t, expected, time.UnixMilli(client.PExpireTime(t.Context(), "lock").Val().Milliseconds()), 10*time.Second)
}

// switchPrimary hands the resource to the standby, and returns once the old primary has followed it.
func (p *dataPair) switchPrimary(epoch domain.Epoch) {
	_, err := p.primary.Seal(p.Context())
	require.NoError(p, err)
	p.stopFollowing()
	p.primary, p.standby = p.standby, p.primary
	require.NoError(p, p.primary.client.ConfigResetStat(p.Context()).Err())
	p.promoteServer(epoch)
	p.stopFollowing = followPrimary(p.T, p.standby, p.primary)
	p.writeMarker()
}

func TestPromotionTranslatesExpiryTimesOnEveryReplicaWithoutACopy(t *testing.T) {
	t.Parallel()
	ctx, p, expiry := t.Context(), startDataPair(t, ""), time.Now().Add(time.Hour)
	p.standby.client.AddHook(clockOffsetHook{func() {}})
	require.NoError(t, p.primary.client.SetArgs(ctx, "lock", 1, goredis.SetArgs{ExpireAt: expiry}).Err())
	require.NoError(t, p.primary.client.Copy(ctx, "lock", "lock", 3, false).Err())
	for index, expected := range []time.Time{expiry.Add(2 * time.Minute), expiry} {
		p.switchPrimary(ownership.FirstEpoch + 1 + domain.Epoch(index))
		require.Equal(t, "0", p.primary.client.InfoMap(ctx, "stats").Item("Stats", "sync_full"))
		for _, client := range []*goredis.Client{p.primary.createClient(0), p.primary.createClient(3), p.standby.createClient(3)} {
			requireExpiry(t, client, expected)
			require.NoError(t, client.Close())
		}
		require.EqualValues(t, -1, p.primary.client.TTL(ctx, "key").Val())
	}
}

func TestExpiryTimesAreTranslatedOnceAfterAReboot(t *testing.T) {
	t.Parallel()
	p, expiry := startDataPair(t, ""), time.Now().Add(time.Hour)
	p.stopFollowing()
	p.standby.client.AddHook(clockOffsetHook{func() {}})
	p.stopFollowing = followPrimary(t, p.standby, p.primary)
	require.NoError(t, p.primary.client.SetArgs(t.Context(), "lock", 1, goredis.SetArgs{ExpireAt: expiry}).Err())
	p.writeMarker()
	p.stopFollowing()
	p.primary = p.standby
	for index := range domain.Epoch(2) {
		p.primary.Reset()
		p.primary = restartAgent(t, p.primary, nil)
		p.primary.dataClock.clearSamples()
		p.promoteServer(ownership.FirstEpoch + 1 + index)
		requireExpiry(t, p.primary.client, expiry.Add(2*time.Minute))
	}
}

func TestRestartedAgentTranslatesExpiryTimesToAClockThatIsBehind(t *testing.T) {
	t.Parallel()
	p, expiry := startDataPair(t, ""), time.Now().Add(time.Hour)
	require.NoError(t, p.primary.client.SetArgs(t.Context(), "lock", 1, goredis.SetArgs{ExpireAt: expiry}).Err())
	p.standby.client.AddHook(clockOffsetHook{func() {}})
	p.switchPrimary(ownership.FirstEpoch + 1)
	p.stopFollowing()
	p.standby.Reset()
	p.primary = restartAgent(t, p.standby, nil)
	p.primary.recordDataTime(t.Context(), time.Time{}, 0) // from an upstream without an estimate
	p.promoteServer(ownership.FirstEpoch + 2)
	requireExpiry(t, p.primary.client, expiry)
}

func TestShiftReachesKeysAndFieldsThatTheStandbyTakesForExpired(t *testing.T) {
	t.Parallel()
	t.Run("script", func(t *testing.T) { testShiftOfExpiredKeys(t, nil) })
	t.Run("function", func(t *testing.T) { testShiftOfExpiredKeys(t, [][]string{{"EVAL", ""}}) })
}

func testShiftOfExpiredKeys(t *testing.T, renames [][]string) {
	p := startDataPair(t, "")
	p.stopFollowing()
	p.standby.Driver.Renames.Store(session.NewRenames(renames))
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	// These are the writes of a primary whose clock is an hour behind.
	expiry := strconv.FormatInt(time.Now().Add(-time.Minute).UnixMilli(), 10)
	writes := resp.EncodeCommand("SET", "lock", "held", "PXAT", expiry)
	canExpireFields := p.standby.client.Do(ctx, "HPEXPIRETIME", "hash", "FIELDS", 1, "field").Err() == nil
	if canExpireFields {
		writes = slices.Concat(writes, resp.EncodeCommand("HSET", "hash", "field", "held"), resp.EncodeCommand("HPEXPIREAT", "hash", expiry, "FIELDS", "1", "field"))
	}
	connection, err := p.standby.tunnelListener.AwaitConnection(ctx)
	require.NoError(t, err)
	require.ErrorIs(t, p.standby.injectTransaction(ctx, connection, slices.Concat(resp.EncodeCommand("MULTI"), writes, resp.EncodeCommand("EXEC"))), errInjectionEnded)
	require.ErrorIs(t, p.standby.client.Get(ctx, "lock").Err(), goredis.Nil)

	require.NoError(t, p.standby.shiftExpiryTimes(ctx, time.Hour, time.Hour))
	require.Equal(t, "held", p.standby.client.Get(ctx, "lock").Val())
	require.Equal(t, canExpireFields, p.standby.client.HExists(ctx, "hash", "field").Val())
}

func TestAServerThatCannotTranslateItsExpiryTimesRefusesThePromotion(t *testing.T) {
	t.Parallel()
	for _, renames := range [][][]string{{{"SCAN", ""}}, {{"EVAL", ""}, {"FCALL", ""}}} {
		ctx, p, expiry := t.Context(), startDataPair(t, ""), time.Now().Add(time.Hour)
		p.primary.Resource.WaivedFindings = []string{clockOffsetWaiver}
		checkClock := func() error {
			p.primary.Driver.Renames.Store(session.NewRenames(renames))
			return p.primary.CheckPeerClock(ctx, "peer", time.Now(), time.Now().Add(time.Hour))
		}
		require.NoError(t, checkClock(), "no key expires")
		require.NoError(t, p.primary.client.SetArgs(ctx, "lock", 1, goredis.SetArgs{ExpireAt: expiry}).Err())
		require.ErrorIs(t, checkClock(), errDisabledCommand)
		p.writeMarker()
		p.stopFollowing()

		p.primary = p.standby
		p.primary.client.AddHook(clockOffsetHook{func() {}})
		p.primary.Driver.Renames.Store(session.NewRenames(renames))
		err := p.primary.Promote(ctx, ownership.Goal{Epoch: ownership.FirstEpoch + 1})
		require.ErrorIs(t, err, engine.ErrReplayStalled)
		require.ErrorContains(t, err, translationWaiver)
		require.ErrorContains(t, p.primary.client.Del(ctx, "lock").Err(), "READONLY")
		p.primary.Resource.WaivedFindings = []string{translationWaiver}
		p.promoteServer(ownership.FirstEpoch + 2)
		requireExpiry(t, p.primary.client, expiry)
	}
}
