package redis

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func awaitValue(t *testing.T, e *Engine, expected string) {
	require.Eventually(t, func() bool {
		progress, err := e.ReadProgress(t.Context())
		return err == nil && progress.IsSynchronized && e.client.Get(t.Context(), "key").Val() == expected
	}, testTimeout, startPollDelay)
}

func TestStandbyKeepsItsDataUntilItsUpstreamHasCaughtUp(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprintf("restarted %t", isRestarted), func(t *testing.T) {
			t.Parallel()
			p := startDataPair(t, "")
			lagging, stopLagging := startStandby(t, p.primary, p.host+":20004")
			awaitValue(t, lagging, "first")
			stopLagging()
			p.saveValue("second")
			p.stopFollowing()
			if isRestarted {
				restartServer(t, p.standby)
			}
			ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
			defer cancel()
			require.ErrorIs(t, p.standby.Follow(ctx, localUpstream{primary: lagging}), errUpstreamBehind)
			require.Equal(t, "second", p.standby.client.Get(ctx, "key").Val())

			followPrimary(t, p.standby, lagging)
			followPrimary(t, lagging, p.primary)
			p.saveValue("third")
			awaitValue(t, p.standby, "third")
		})
	}
}

func TestStandbyDiscardsAHigherRankThatTheOwnerLacks(t *testing.T) {
	t.Parallel()
	earlier, current := startDataPair(t, ""), startDataPair(t, "")
	for range 5 {
		earlier.saveValue("discarded")
	}
	earlier.stopFollowing()
	followPrimary(t, earlier.standby, current.standby)
	awaitValue(t, earlier.standby, "first")
}
