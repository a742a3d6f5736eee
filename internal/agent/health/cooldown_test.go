package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
)

func TestEachChangeOfPrimaryDoublesTheCooldownUnlessTheCallersWaitLong(t *testing.T) {
	var cooldown Cooldown
	now, epoch := time.Second, domain.Epoch(3)
	cooldown.ObserveEpoch(now, epoch)
	require.True(t, cooldown.AllowsMove(now, MinDelay))
	requireCooldown := func(expected time.Duration) {
		for range 2 {
			epoch++
			cooldown.ObserveEpoch(now, epoch)
			cooldown.ObserveEpoch(now, 0)
		}
		require.True(t, cooldown.AllowsMove(now, urgentDelay))
		require.False(t, cooldown.AllowsMove(now+expected-1, forcedDelay))
		now += expected
		require.True(t, cooldown.AllowsMove(now, MinDelay))
	}
	for _, minutes := range []time.Duration{5, 10, 20, 40, 40} {
		requireCooldown(minutes * time.Minute)
	}
	now += maxCooldown
	requireCooldown(minCooldown)
}

func TestStolenTimeThatComesAndGoesMovesNoPrimaryWhoseCallersWaitBriefly(t *testing.T) {
	runSeeds(t, func(s *simulatedSite, a *simulatedHost, orders *simulatedDatabase) {
		orders.coreDemand, orders.requestRate = 1, 100
		for range 20 {
			a.stolenShare = 0.5
			s.runFor(minStolenDuration / 2)
			require.True(t, s.isSlow("a"))
			a.stolenShare = 0
			s.runFor(5 * time.Second)
		}
		require.Zero(t, s.attemptCount)
		a.stolenShare = 0.5
		s.runFor(minStolenDuration + leaveLimit)
		require.Equal(t, 1, s.moveCount)
	})
}
