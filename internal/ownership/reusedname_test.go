package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAnEmptyRedisOpensUnderAReusedNameButNotAfterALostSite(t *testing.T) {
	for _, isAdoptedAgain := range []bool{true, false} {
		s := newStoppedSimulation(1)
		s.isRedis = true
		s.openResource()
		next := newStoppedSimulation(1)
		next.isRedis = true
		for index, m := range next.machines {
			m.lastRoute = s.machines[index].lastRoute
		}
		for _, site := range sites {
			if isAdoptedAgain {
				s.applyTransition(site, "operator", ownership.Transition{Kind: ownership.Detach, Basis: s.stores[site].record})
				s.applyTransition(site, "operator", ownership.Transition{Kind: ownership.Reset})
				next.stores[site].record = s.stores[site].record
			}
		}
		next.startAgents()
		require.Equal(t, isAdoptedAgain, next.runUntil(10*time.Second, func() bool { return next.stores[sites[0]].record.Primary != "" }))
		require.Greater(t, next.stores[sites[0]].record.Epoch, ownership.FirstEpoch)
	}
}
