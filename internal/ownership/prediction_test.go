package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestAStallThatWouldNotFitDeclinesACutoverButNoReturn(t *testing.T) {
	for isReturn, expected := range map[bool]ownership.Outcome{false: ownership.OutcomeDeclined, true: ownership.OutcomeMoved} {
		s := newSimulation(1)
		s.findWritable().clientDelay = 3 * time.Second
		require.True(t, s.orderHandoff(ownership.HandoffOrder{IsReturn: isReturn}))
		result := s.waitForResult(t)
		require.Equal(t, expected, result.Outcome, result.Reason)
		require.Greater(t, result.PredictedStall, 3*time.Second)
	}
}

func TestAPromotionBeyondTheStallLimitDeclinesAReturnUnlessItThrottlesWrites(t *testing.T) {
	for throttlesWrites, expected := range map[bool]ownership.Outcome{false: ownership.OutcomeDeclined, true: ownership.OutcomeMoved} {
		s := newSimulation(1)
		s.findWritable().hasSlowTargetDisk = true
		require.True(t, s.orderHandoff(ownership.HandoffOrder{IsReturn: true, ThrottlesWrites: throttlesWrites}))
		result := s.waitForResult(t)
		require.Equal(t, expected, result.Outcome, result.Reason)
	}
}

func TestOnlyAReturnAcceptsALagThatDoesNotFall(t *testing.T) {
	for isReturn, expected := range map[bool]ownership.Outcome{false: ownership.OutcomeDeclined, true: ownership.OutcomeMoved} {
		s := newSimulation(1)
		s.findMachine(s.stores["ridge"].record.Primary).receiveDelay = 300 * time.Millisecond
		require.True(t, s.orderHandoff(ownership.HandoffOrder{IsReturn: isReturn}))
		require.True(t, s.runUntil(2*time.Minute, func() bool { return len(s.results) > 0 }))
		require.Equal(t, expected, s.results[0].Outcome, s.results[0].Reason)
		require.Less(t, s.results[0].HoldDuration, ownership.StallLimit/2)
	}
}

func TestAMoveSaysWhetherItsTargetHasOpened(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		s := startHandoff(t, 1, isReleased)
		for _, m := range s.machines {
			if isStalled && m.site == "ridge" {
				m.promotionFault = stallsInReplay
			}
		}
		result := s.waitForResult(t)
		require.Equal(t, ownership.OutcomeMoved, result.Outcome)
		require.Equal(t, isStalled, result.IsTargetClosed)
	}
}
