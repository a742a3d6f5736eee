package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestElectionsBackOffWhileTheOnlyCandidateIsTooSlowToRenewItsLease(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newStoppedSimulation(seed)
		s.machines[0].log, s.machines[0].receiveDelay = []logEntry{{timeline: 1}}, 600*time.Millisecond
		s.startAgents()
		s.runFor(time.Minute)
		require.InDelta(t, 6, int(s.stores["north"].record.Epoch), 3, "seed %d", seed)
		s.machines[0].receiveDelay = 0
		require.True(t, s.runUntil(2*time.Second, func() bool { return s.findWritable() != nil }), "seed %d", seed)
	}
}

func TestAFollowerStartsWithItsFirstAgentAsThePrimary(t *testing.T) {
	for seed := range uint64(10) {
		s := newStoppedSimulation(seed)
		s.machines[0].log, s.firstAgent = []logEntry{{timeline: 1}}, "ridge-3"
		s.startAgents()
		require.True(t, s.runUntil(10*time.Second, s.isHealthy), "seed %d", seed)
		require.Equal(t, "ridge-3", s.stores["ridge"].record.Primary, "seed %d", seed)
	}
}
