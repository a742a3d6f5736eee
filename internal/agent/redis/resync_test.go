package redis

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/platform/clock"
)

// Any number of standbys may therefore resynchronize at once, unlike those of PostgreSQL.
func TestAStandbyThatCrashesDuringAFullResynchronizationKeepsItsSavedWrites(t *testing.T) {
	p := startDataPair(t, "")
	p.saveValue("saved")
	p.stopFollowing()
	expected := restartServer(t, p.standby)
	expectedKeyCount := p.standby.client.DBSize(t.Context()).Val()
	require.NoError(t, p.primary.client.ConfigSet(t.Context(), "repl-backlog-size", "16384").Err())
	require.NoError(t, p.primary.client.Eval(t.Context(), "for i = 1, 100000 do redis.call('SET', i, 1) end return 1", nil).Err())
	upstream := &narrowUpstream{localUpstream: localUpstream{primary: p.primary}}
	clock.RunUntil(t.Context(), func() bool { return upstream.readSize.Load() > 32<<10 }, func(ctx context.Context) { followRepeatedly(ctx, p.standby, upstream) })
	require.Equal(t, "2", p.primary.client.InfoMap(t.Context(), "stats").Item("Stats", "sync_full"))
	require.Equal(t, expected, restartServer(t, p.standby))
	require.Equal(t, expectedKeyCount, p.standby.client.DBSize(t.Context()).Val())
	require.NotZero(t, expectedKeyCount)
}
