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
