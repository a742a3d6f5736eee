package ownership_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestOnlyARepeatedOrderJoinsTheRunningHandoff(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	require.True(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{DryRun: true}))
	require.True(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{DryRun: true}))
	require.False(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{}))
	require.False(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{DryRun: true, Generation: 1}))
	require.Equal(t, ownership.OutcomeReady, s.waitForResult(t).Outcome)
	require.True(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{}))
}

func TestAHandoffIsDeclinedFromTheStartOfASwitchover(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	require.NoError(t, source.node.StartSwitchover(s.now, false))
	require.True(t, source.node.StartHandoff(s.now, ownership.HandoffOrder{}))
	require.Equal(t, ownership.OutcomeDeclined, s.waitForResult(t).Outcome)
}

func TestANewPrimaryChargesAnOrderTheFailoverThatEndedALostOne(t *testing.T) {
	for name, test := range map[string]struct {
		storeOutage, delay time.Duration
		isReturn           bool
		expected           ownership.Outcome
	}{
		"short failover":            {expected: ownership.OutcomeMoved},
		"long failover":             {storeOutage: 3 * time.Second, expected: ownership.OutcomeDeclined},
		"long failover of a return": {storeOutage: 3 * time.Second, isReturn: true, expected: ownership.OutcomeMoved},
		"before the lost order":     {storeOutage: 3 * time.Second, delay: 2 * time.Second, expected: ownership.OutcomeMoved},
	} {
		s := newSimulation(1)
		source, lostAt := s.findWritable(), s.now
		source.hangingTask = ownership.TaskWarm
		require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
		s.runFor(2 * ownership.LeaseDuration)
		source.node, s.stores["north"].isDown = nil, true
		s.runFor(test.storeOutage + ownership.LeaseDuration/2)
		s.stores["north"].isDown = false
		s.requireOwner(t, "north")
		outage := s.longestStall
		s.runFor(ownership.LeaseDuration)
		lost := ownership.LostOrders{Age: cmp.Or(test.delay, s.now-lostAt), Charge: ownership.StallLimit / 2}
		require.True(t, s.orderHandoff(ownership.HandoffOrder{StallBudget: ownership.StallLimit / 4, TotalBudget: ownership.StallLimit / 4, IsReturn: test.isReturn, Lost: lost}))
		result := s.waitForResult(t)
		require.Equal(t, test.expected, result.Outcome, "%s: %s", name, result.Reason)
		if test.delay == 0 {
			require.InDelta(t, max(0, outage-lost.Charge), result.UnchargedDuration, float64(200*time.Millisecond), name)
		}
	}
}

func TestAnOrderIsChargedTheDeferralOfALostOne(t *testing.T) {
	s := newSimulation(1)
	source, lostAt := s.findWritable(), s.now
	source.hasLongTransaction, source.defersTransactions = true, true
	require.True(t, s.orderHandoff(ownership.HandoffOrder{AwaitsTransactions: true, TotalBudget: ownership.StallLimit * 3 / 4}))
	first := s.waitForResult(t)
	s.results = nil
	// A deferral takes no simulated time.
	lost := ownership.LostOrders{Age: s.now - lostAt + first.DeferralDuration, Charge: ownership.StallLimit / 2}
	require.True(t, s.orderHandoff(ownership.HandoffOrder{StallBudget: ownership.StallLimit / 4, TotalBudget: ownership.StallLimit / 4, Lost: lost}))
	second := s.waitForResult(t)
	require.Equal(t, ownership.OutcomeDeclined, second.Outcome)
	require.Equal(t, first.HoldDuration+first.DeferralDuration, lost.Charge+second.UnchargedDuration)
}
