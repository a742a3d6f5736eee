package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/test/knownbug"
)

func TestEachChangeOfPrimaryDoublesTheCooldownAndLongWaitsOnlyShortenIt(t *testing.T) {
	var cooldown Cooldown
	now, route := time.Second, domain.Route{Site: "north", Epoch: 3}
	cooldown.ObserveRoute(now, route)
	require.True(t, cooldown.AllowsMove(now, MinDelay, 0))
	requireCooldown := func(expected, expectedUrgent time.Duration) {
		for range 2 {
			route.Epoch++
			cooldown.ObserveRoute(now, route)
			cooldown.ObserveRoute(now, domain.Route{})
		}
		require.Equal(t, expectedUrgent == 0, cooldown.AllowsMove(now+max(0, expectedUrgent-1), time.Hour, 0))
		require.True(t, cooldown.AllowsMove(now+expectedUrgent, urgentDelay, 0))
		require.False(t, cooldown.AllowsMove(now+expected-1, forcedDelay, 0))
		now += expected
		require.True(t, cooldown.AllowsMove(now, MinDelay, 0))
	}
	requireCooldown(minCooldown, 0)
	for _, minutes := range []time.Duration{10, 20, 40, 40} {
		requireCooldown(minutes*time.Minute, minutes*time.Minute/4)
	}
	now += maxCooldown
	requireCooldown(minCooldown, 0)
	route.Site = "ridge"
	requireCooldown(minCooldown, handoffWindow)
}

func TestNoMoveAddsToTheHoldOfAnAbortedHandoff(t *testing.T) {
	var cooldown Cooldown
	cooldown.ObserveHold(time.Hour)
	require.False(t, cooldown.AllowsMove(time.Hour+handoffWindow-1, time.Hour, 0))
	require.True(t, cooldown.AllowsMove(time.Hour+handoffWindow, MinDelay, 0))
}

func TestOnlyALongWaitMovesAPrimaryBetweenTheStagesOfItsBatch(t *testing.T) {
	var cooldown Cooldown
	for weight, isAllowed := range map[domain.Weight]bool{0: true, 5: false, 20: false, 100: true} {
		require.Equal(t, isAllowed, cooldown.AllowsMove(time.Hour, forcedDelay, weight), weight)
		require.True(t, cooldown.AllowsMove(time.Hour, urgentDelay, weight), weight)
	}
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

func TestKnownBugAPrimaryStaysOnASlowHostWhileItsClientsWaitInTheirPools(t *testing.T) {
	var cooldown Cooldown
	cooldown.ObserveRoute(0, domain.Route{Site: "north", Epoch: 1})
	cooldown.ObserveRoute(time.Hour, domain.Route{Site: "north", Epoch: 2})
	knownbug.Expect(t, "T48", !cooldown.AllowsMove(time.Hour+3*time.Minute, 900*time.Millisecond, 0), "calls of 0.9 s each end no cooldown")
}
