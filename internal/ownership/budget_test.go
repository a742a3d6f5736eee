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
