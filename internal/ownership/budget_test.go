package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestADeferralAndTheHoldsStayWithinTheTotalBudget(t *testing.T) {
	for _, totalBudget := range []time.Duration{ownership.StallLimit / 2, ownership.StallLimit * 3 / 4} {
		for isBlocked, expected := range map[bool]ownership.Outcome{false: ownership.OutcomeMoved, true: ownership.OutcomeAborted} {
			s := newSimulation(1)
			s.findWritable().defersTransactions, s.findWritable().hasLongTransaction = true, isBlocked
			require.True(t, s.orderHandoff(ownership.HandoffOrder{TotalBudget: totalBudget, AwaitsTransactions: true}))
			result := s.waitForResult(t)
			require.Equal(t, expected, result.Outcome, result.Reason)
			require.Equal(t, min(ownership.MaxDeferral, totalBudget-ownership.MinStallBudget), result.DeferralDuration)
			require.LessOrEqual(t, result.DeferralDuration+result.HoldDuration, totalBudget)
		}
	}
}

func TestAnUndoIsChargedTheDeferralOfAMoveWhoseResultWasLost(t *testing.T) {
	const holdBudget = ownership.StallLimit / 2
	for _, defersTransactions := range []bool{false, true} {
		s := newSimulation(1)
		source, orderedAt := s.findWritable(), s.now
		source.defersTransactions, source.hasLongTransaction = defersTransactions, true
		require.True(t, s.orderHandoff(ownership.HandoffOrder{StallBudget: holdBudget, TotalBudget: ownership.StallLimit * 3 / 4, AwaitsTransactions: true, IsUrgent: true}))
		require.True(t, s.runUntil(orderTimeout, func() bool { return isHolding(source) }))
		s.runFor(100 * time.Millisecond)
		source.node.ObserveDrained(source.output.Gate.DrainID)
		move := s.waitForResult(t)
		require.Equal(t, ownership.OutcomeMoved, move.Outcome, move.Reason)
		s.requireOwner(t, "ridge")
		s.results = nil
		// The model's deferral takes no time.
		lost := ownership.LostOrders{Age: s.now - orderedAt + move.DeferralDuration, Charge: holdBudget}
		require.True(t, s.orderHandoff(ownership.HandoffOrder{TotalBudget: ownership.StallLimit - lost.Charge, IsReturn: true, Lost: lost}))
		undo := s.waitForResult(t)
		require.Equal(t, ownership.OutcomeMoved, undo.Outcome, undo.Reason)
		require.Equal(t, defersTransactions, undo.UnchargedDuration > 0)
		require.InDelta(t, max(holdBudget, move.DeferralDuration+move.HoldDuration).Seconds(), (lost.Charge + undo.UnchargedDuration).Seconds(), 0.03)
	}
}

func TestAnUrgentReturnHoldsWritesOnce(t *testing.T) {
	s := newSimulation(1)
	s.findWritable().hasLongTransaction = true
	require.True(t, s.orderHandoff(ownership.HandoffOrder{StallBudget: 3 * time.Second, IsReturn: true, IsUrgent: true}))
	result := s.waitForResult(t)
	require.Equal(t, ownership.OutcomeAborted, result.Outcome)
	require.InDelta(t, 2, result.HoldDuration.Seconds(), 0.25)
	for _, phase := range result.Phases {
		require.NotEqual(t, "back_off", phase.Phase)
	}
}
