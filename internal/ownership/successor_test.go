package ownership_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAPrimaryThatLeavesIsSucceededByAReplicaOfItsSite(t *testing.T) {
	s := newSimulation(1)
	s.runFor(ownership.LeaseDuration)
	s.machines[0].node.Leave(s.now)
	s.runFor(ownership.LeaseDuration)
	require.Nil(t, s.machines[0].node)
	s.runFor(ownership.RestartTimeout)
	require.True(t, slices.Contains(s.machines[1:3], s.findWritable()))
	require.Less(t, s.longestStall, ownership.RestartTimeout+ownership.LeaseDuration/2)
}

func TestAPrimaryThatSwitchesOverPassesOnItsDutiesWithoutWaitingOutTheLease(t *testing.T) {
	s := newSimulation(1)
	s.runFor(ownership.LeaseDuration)
	s.machines[0].startSwitchover(t, true)
	s.runFor(ownership.LeaseDuration)
	require.True(t, slices.Contains(s.machines[1:3], s.findWritable()))
	require.Less(t, s.longestStall, ownership.LeaseDuration/2)
}

func TestADamagedPrimaryPassesItsDutiesOnlyToAnIntactStandbyWithItsWholeLog(t *testing.T) {
	for seed := range uint64(4) {
		s := newSimulation(seed)
		for _, m := range s.machines[:2] {
			m.state.Damaged = true
		}
		s.runFor(ownership.LeaseDuration)
		s.machines[2].isIsolated = true
		s.runFor(5 * ownership.TickInterval)
		s.machines[0].startSwitchover(t, true)
		s.runFor(ownership.LeaseDuration / 2)
		require.Equal(t, s.machines[0].name, s.stores["north"].record.Primary, "no election may begin that only a damaged replica could win")
		s.machines[2].isIsolated = false
		s.runFor(ownership.LeaseDuration)
		require.Equal(t, s.machines[2].name, s.stores["north"].record.Primary)
	}
}
