package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

// The operator names the primary before the event, and its agent decides some time after it.
func TestADetachKeepsOnlyAPrimaryThatHasEverySavedWrite(t *testing.T) {
	t.Parallel()
	events := []func(*machine){
		func(m *machine) { m.orderHandoff(ownership.HandoffOrder{}) },
		func(m *machine) { m.startSwitchover(t, true) },
		func(m *machine) { m.isIsolated = true },
		func(m *machine) {
			m.replaceLog(m.log[:1])
			m.crashServer()
			m.isPaused = true
		},
	}
	const seedCount = 120
	detachedCount := 0
	for seed := range uint64(seedCount) {
		s := newSimulation(seed)
		primary := s.findWritable()
		events[s.random.IntN(len(events))](primary)
		s.runFor(s.drawDuration(2 * time.Second >> s.random.IntN(6)))
		order := ownership.DetachOrder{Primary: primary.name, IsPrimary: true, IsAtOwningSite: true, Incarnation: primary.state.Incarnation}
		transition, err := order.ChooseTransition(s.stores["north"].record)
		s.runFor(s.drawDuration(50 * time.Millisecond))
		if err != nil || !s.applyTransition("north", primary.name, *transition).Detached {
			continue
		}
		detachedCount++
		primary.node = nil
		s.runFor(ownership.StallLimit)
		require.Empty(t, s.violation, "seed %d", seed)
		require.True(t, isPrefix(s.savedLog, primary.log), "seed %d", seed)
		require.Equal(t, primary.name, s.stores["north"].record.Primary, "seed %d", seed)
		require.Equal(t, ownership.RoleFollower, s.stores["ridge"].record.Role, "seed %d", seed)
	}
	require.Greater(t, detachedCount, seedCount/4)
}

func TestAnOwnerThatWaitsForBothSitesIsDetachedOnlyAfterTheFollower(t *testing.T) {
	s := startWaitingSimulation(1)
	primary, follower := s.findWritable(), ownership.DetachOrder{PrecedesOwner: true}
	order := ownership.DetachOrder{Primary: primary.name, IsPrimary: true, IsAtOwningSite: true, Incarnation: primary.state.Incarnation}
	_, err := order.ChooseTransition(s.stores["north"].record)
	require.ErrorContains(t, err, "waits for both sites")
	beforeWait := s.stores["north"].record
	beforeWait.WaitsForBothSites = false
	transition, err := order.ChooseTransition(beforeWait)
	require.NoError(t, err)
	require.False(t, s.applyTransition("north", primary.name, *transition).Detached)

	transition, err = follower.ChooseTransition(s.stores["ridge"].record)
	require.NoError(t, err)
	require.Empty(t, s.applyTransition("ridge", "follower", *transition).FindTakeoverBlocker())
	s.runFor(3 * time.Second)
	s.requireOwner(t, "north")
	require.Equal(t, []bool{true, false}, []bool{s.stores["north"].record.WaitsForBothSites, s.stores["ridge"].record.WaitsForBothSites})

	order.FollowsOtherSite = true
	transition, err = order.ChooseTransition(s.stores["north"].record)
	require.NoError(t, err)
	require.True(t, s.applyTransition("north", primary.name, *transition).Detached)
}
