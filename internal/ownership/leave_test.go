package ownership_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

// stopPrimaryAgent returns a cluster whose primary's agent has just exited.
func stopPrimaryAgent(t *testing.T, hasLongTransaction bool) (*simulation, *machine) {
	s := newSimulation(1)
	s.runFor(ownership.LeaseDuration)
	primary := s.findWritable()
	primary.hasLongTransaction = hasLongTransaction
	primary.node.Leave(s.now)
	require.True(t, s.runUntil(ownership.RestartTimeout, func() bool { return primary.node == nil }), s.violation)
	return s, primary
}

func TestARestartedAgentResumesItsPrimaryInTheSameEpoch(t *testing.T) {
	for _, downtime := range []time.Duration{0, ownership.RestartTimeout - 300*time.Millisecond} {
		s, primary := stopPrimaryAgent(t, false)
		expected := s.stores["north"].record
		s.runFor(downtime)
		primary.startAgent()
		s.runFor(ownership.StallLimit)
		require.Empty(t, s.violation)
		require.True(t, primary.canReply())
		require.Equal(t, expected, s.stores["north"].record)
		require.Less(t, s.longestStall, downtime+ownership.LeaseDuration/2)
	}
}

func TestAnAgentThatDoesNotReturnIsReplacedWithinTheStallLimit(t *testing.T) {
	s, primary := stopPrimaryAgent(t, true)
	s.runFor(ownership.StallLimit)
	require.NotNil(t, s.findWritable())
	require.Less(t, s.longestStall, ownership.RestartTimeout+ownership.LeaseDuration/2)
	primary.startAgent()
	require.True(t, s.runUntil(10*time.Second, s.isHealthy), s.violation)
	require.False(t, primary.canReply())
}

func (m *machine) startSwitchover(t *testing.T, passesCheck bool) {
	require.NoError(t, m.node.StartSwitchover(m.now, true))
	require.True(t, m.runUntil(time.Second, func() bool { return m.node.GetSwitchoverPhase() == ownership.SwitchoverChecking }), m.violation)
	m.node.ObserveSwitchoverCheck(passesCheck)
}

func TestAPrimaryThatSwitchesOverDoesNotDivergeFromItsSuccessor(t *testing.T) {
	for seed := range uint64(50) {
		s := newSimulation(seed)
		s.runFor(ownership.LeaseDuration)
		primary := s.findWritable()
		primary.startSwitchover(t, true)
		require.True(t, s.runUntil(time.Second, func() bool { return s.stores["north"].record.IsElecting() }), s.violation)
		sealedLog := primary.log
		mayKeepCache := func(m *machine) bool {
			return m != primary && m.state.Incarnation == s.stores["north"].record.SealedIncarnation && isPrefix(sealedLog, m.log)
		}
		require.True(t, slices.ContainsFunc(s.machines, mayKeepCache), "seed %d", seed)
		s.runFor(ownership.LeaseDuration)
		successor := s.findWritable()
		require.NotNil(t, successor)
		require.NotEqual(t, primary.name, successor.name, "seed %d", seed)
		require.True(t, isPrefix(sealedLog, successor.log), "seed %d", seed)
		require.Less(t, s.longestStall, ownership.LeaseDuration/2)
	}
}

func TestASwitchoverReopensInTheSameEpochIfItsCheckFailsOrTheStoreIsDown(t *testing.T) {
	for _, isStoreDown := range []bool{false, true} {
		s := newSimulation(1)
		s.runFor(ownership.LeaseDuration)
		primary, expected := s.findWritable(), s.stores["north"].record
		s.stores["north"].isDown = isStoreDown
		primary.startSwitchover(t, isStoreDown)
		s.runFor(ownership.StallLimit)
		require.True(t, primary.canReply())
		require.Equal(t, expected, s.stores["north"].record)
	}
}

func TestSavedWritesSurviveFaultsDuringASwitchover(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s := newSimulation(seed)
		s.runFor(ownership.LeaseDuration)
		s.findWritable().startSwitchover(t, true)
		s.runFor(s.drawDuration(100 * time.Millisecond))
		s.injectFault()
		s.runFaultRounds(1)
		require.Empty(t, s.violation, "seed %d", seed)
	}
}

func TestASwitchoverThatMayTerminateNoSessionReopensBehindALongTransaction(t *testing.T) {
	s := newSimulation(1)
	primary := s.findWritable()
	primary.hasLongTransaction = true
	require.NoError(t, primary.node.StartSwitchover(s.now, false))
	s.runFor(2 * time.Second)
	require.Equal(t, ownership.SwitchoverDraining, primary.node.GetSwitchoverPhase(), "the transaction was terminated")
	s.runFor(ownership.StallLimit - 2*time.Second)
	require.Equal(t, primary.name, s.findWritable().name)
}
