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

func TestASwitchoverGoesToThePreferredSuccessorUnlessThatIsLate(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		for _, index := range []int{1, 2} {
			s := newSimulation(1)
			s.runFor(ownership.LeaseDuration)
			primary, preferred, other := s.machines[0], s.machines[index], s.machines[3-index]
			require.ElementsMatch(t, []string{preferred.name, other.name}, primary.node.ListSuccessors())
			primary.startSwitchover(t, true)
			primary.node.PreferSuccessor(preferred.name)
			preferred.isIsolated = isLate
			s.runFor(ownership.StallLimit)
			require.Equal(t, map[bool]string{false: preferred.name, true: other.name}[isLate], s.stores["north"].record.Primary)
			require.Less(t, s.longestStall, ownership.StallLimit)
		}
	}
}

func TestAFollowersPrimaryLeavesASlowHostAndDoesNotReturn(t *testing.T) {
	s := newSimulation(1)
	slow := s.findMachine(s.stores["ridge"].record.Primary)
	for _, m := range s.machines {
		m.balancer.ObserveCapacity(s.now, map[bool]float64{false: 8, true: 4}[m == slow], m == slow)
	}
	s.runFor(ownership.StallLimit)
	successor := s.stores["ridge"].record.Primary
	require.NotEqual(t, slow.name, successor)
	s.runFor(ownership.StallLimit)
	require.Equal(t, successor, s.stores["ridge"].record.Primary)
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
