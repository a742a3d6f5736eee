package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// startWithNotice returns a simulation whose agents give notice of a hold, and whose primary has a
// transaction that never ends.
func startWithNotice(t *testing.T) (s *simulation, source *machine) {
	s = newStoppedSimulation(1)
	s.machines[0].log, s.noticeTimeout = []logEntry{{timeline: 1}}, gatewire.NoticeTimeout
	s.startAgents()
	require.True(t, s.runUntil(10*time.Second, s.isHealthy))
	source = s.findWritable()
	source.hasLongTransaction = true
	return s, source
}

func TestNoticesThatExpireStayWithinTheStallBudget(t *testing.T) {
	for _, budget := range []time.Duration{ownership.MinStallBudget + 100*time.Millisecond, ownership.StallLimit / 2, ownership.StallLimit} {
		for terminate, expected := range map[bool]ownership.Outcome{false: ownership.OutcomeAborted, true: ownership.OutcomeMoved} {
			s, _ := startWithNotice(t)
			require.True(t, s.orderHandoff(ownership.HandoffOrder{StallBudget: budget, TerminateStragglers: terminate}))
			result := s.waitForResult(t)
			require.Equal(t, expected, result.Outcome, result.Reason)
			require.Less(t, result.HoldDuration, budget)
		}
	}
}

func TestTheDrainTimeoutStartsWhenTheNoticeEnds(t *testing.T) {
	const firstDrainTimeout, margin = 150 * time.Millisecond, 60 * time.Millisecond
	for _, noticeDuration := range []time.Duration{0, 200 * time.Millisecond} {
		s, source := startWithNotice(t)
		require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
		require.True(t, s.runUntil(orderTimeout, func() bool { return isHolding(source) }))
		s.runFor(noticeDuration)
		source.node.ObserveHolding(s.now, source.output.Gate.DrainID)
		s.runFor(firstDrainTimeout - margin)
		require.True(t, isHolding(source), "after a notice of %s", noticeDuration)
		s.runFor(2 * margin)
		require.False(t, isHolding(source), "after a notice of %s", noticeDuration)
	}
}

func TestADeferralLeavesARetryALongerDrainThanTheFirstAttempt(t *testing.T) {
	s, source := startWithNotice(t)
	require.True(t, s.orderHandoff(ownership.HandoffOrder{TotalBudget: ownership.StallLimit * 3 / 4, AwaitsTransactions: true}))
	require.True(t, s.runUntil(orderTimeout, func() bool { return isHolding(source) }))
	source.defersTransactions = true
	result := s.waitForResult(t)
	var holdDurations []time.Duration
	for _, phase := range result.Phases {
		if phase.Phase == "hold" {
			holdDurations = append(holdDurations, phase.Duration)
		}
	}
	require.Positive(t, result.DeferralDuration)
	require.Len(t, holdDurations, 2)
	require.Greater(t, holdDurations[1], holdDurations[0], result.Reason)
}
