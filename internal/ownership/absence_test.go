package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAStandbyIsAbsentOnlyWhileItsSiteCanDoWithoutIt(t *testing.T) {
	for name, disturb := range map[string]func(s *simulation){
		"the other standby is absent":          func(s *simulation) { s.machines[2].state.Restart = ownership.RestartRunning },
		"the other standby requests a restart": func(s *simulation) { s.machines[2].state.Restart = ownership.RestartRequested },
		"the other standby fails":              func(s *simulation) { s.machines[2].killAgent() },
		"the primary fails":                    func(s *simulation) { s.machines[0].killAgent() },
	} {
		s := newSimulation(1)
		s.runFor(2 * ownership.LeaseDuration)
		require.False(t, s.machines[0].node.CanBeAbsent(), "the owner's primary")
		require.False(t, s.machines[3].node.CanBeAbsent(), "the follower's primary")
		standby := s.machines[1]
		standby.state.Restart, s.machines[0].state.Disconnected = ownership.RestartRunning, true
		s.runFor(ownership.LeaseDuration)
		require.True(t, standby.node.CanBeAbsent())
		require.False(t, s.machines[2].node.CanBeAbsent())
		disturb(s)
		require.True(t, s.runUntil(2*ownership.LeaseDuration, func() bool { return !standby.node.CanBeAbsent() }), name)
	}
}

func TestAStandbyGetsNoChecksumsBesideAnAgentOfAnEarlierRelease(t *testing.T) {
	for _, index := range []int{0, 3, 5} {
		s := newSimulation(1)
		s.runFor(2 * ownership.LeaseDuration)
		standby, earlier := s.machines[4], s.machines[index]
		require.True(t, standby.node.CanBeAbsent())
		var status ownership.Status
		require.True(t, s.runUntil(5*ownership.LeaseDuration, func() bool {
			if len(earlier.output.Messages) > 0 {
				status = earlier.output.Messages[0].Status
			}
			return status.Agent != ""
		}))
		status.HandlesChecksums, status.Sequence = false, status.Sequence+1000
		standby.node.ObserveStatus(s.now, status)
		require.False(t, standby.node.CanBeAbsent(), status.Agent)
	}
}
