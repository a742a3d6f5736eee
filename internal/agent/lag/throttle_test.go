package lag

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestAThrottledLagFallsByHalfOfTheStreamAndThenStaysSmall(t *testing.T) {
	const linkRate, minLag, initialLag = 1000, 5000, 1_000_000
	for _, writeRate := range []domain.LSN{900, 1100, 5000} {
		var throttle Throttle
		replayed, primary := domain.LSN(1), domain.LSN(1+initialLag)
		runSteps := func(count int) (writtenCount domain.LSN) {
			for range count {
				if throttle.AllowsWrites(primary, replayed, minLag) {
					primary, writtenCount = primary+writeRate, writtenCount+writeRate
				}
				replayed = min(replayed+linkRate, primary)
			}
			return writtenCount
		}
		require.InDelta(t, initialLag, int(runSteps(2*initialLag/linkRate)), 2*minLag)
		require.InDelta(t, 1000*int(min(writeRate, linkRate)), int(runSteps(1000)), 2*minLag)
		require.LessOrEqual(t, primary-replayed, minLag+writeRate)
	}
}

func TestOnlyALagThatGrowsWithTheLinkIsFutile(t *testing.T) {
	var detector FutilityDetector
	now := time.Now()
	observeLag := func(elapsed time.Duration, lag uint64, hasLink bool) bool {
		now = now.Add(elapsed)
		return detector.ObserveLag(now, lag, hasLink)
	}
	require.False(t, observeLag(0, 100, false))
	require.False(t, observeLag(futilityTimeout, 200, true))
	require.False(t, observeLag(futilityTimeout, 150, true))
	require.True(t, observeLag(futilityTimeout, 160, true))
	require.True(t, observeLag(futilityPause-1, 300, false))
	require.False(t, observeLag(1, 300, false))
}
