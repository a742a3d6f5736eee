package redis

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/ownership"
)

func TestLaterMarkerOutranksAnyTailOfAnEarlierOne(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.OneOf(rapid.Uint64Max(1<<46), rapid.Uint64Range(wideCount-2, wideCount+2)).Draw(t, "count")
		earlier := marker{epoch: 2, count: count, author: "a", isSealed: rapid.Bool().Draw(t, "isSealed"), isSynchronous: true}
		later := marker{epoch: 2, count: count + 1, author: "a", isSynchronous: true}
		require.Negative(t, earlier.getPosition("a", rapid.Uint64().Draw(t, "offset")).Compare(later.getPosition("b", 0)))
	})
}

func TestStandbyAcknowledgesNothingThatIsOnlyInItsMemory(t *testing.T) {
	t.Parallel()
	ctx, host := t.Context(), testserver.StartRedis(t).Host
	primary := createEngine(t, false, inventory.Replica{Address: host + ":20002", DataDirectory: t.TempDir()})
	require.NoError(t, primary.Promote(ctx, ownership.Goal{Epoch: ownership.FirstEpoch}))
	require.NoError(t, primary.client.Set(ctx, "key", 1, 0).Err())
	standby := createEngine(t, false, inventory.Replica{Address: host + ":20003", DataDirectory: t.TempDir()})
	standby.Resource.Settings = map[string]string{"rdb-key-save-delay": "2500000"} // in microseconds, for the rewrite after the copy
	followContext, stop := context.WithTimeout(ctx, time.Minute)
	stopped := make(chan struct{})
	go func() {
		for followContext.Err() == nil {
			_ = standby.Follow(followContext, localUpstream{primary: primary})
		}
		close(stopped)
	}()
	defer func() {
		stop()
		<-stopped
	}()

	saved, err := primary.WriteMarker(followContext)
	require.NoError(t, err)
	require.Equal(t, "0", standby.client.InfoMap(ctx, "persistence").Item("Persistence", "aof_rewrite_in_progress"))
	require.Equal(t, "1", standby.client.Get(ctx, "key").Val())
	require.Eventually(t, func() bool {
		previous := saved
		saved, err = primary.WriteMarker(followContext)
		return err == nil && saved == previous
	}, testTimeout, startPollDelay, "a barrier without a write adds no marker")
}
