package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestOnlyAnOrderThatFailsFastAbortsBeforeItsBudgetEnds(t *testing.T) {
	for _, failsFast := range []bool{true, false} {
		s := newSimulation(1)
		require.True(t, s.runUntil(10*time.Second, s.isHealthy))
		source := s.findWritable()
		require.True(t, s.orderHandoff(ownership.HandoffOrder{FailFast: failsFast}))
		require.True(t, s.runUntil(orderTimeout, func() bool { return isSealing(source) }))
		s.isCutFrom["ridge"] = true
		result := s.waitForResult(t)
		require.Equal(t, ownership.OutcomeAborted, result.Outcome)
		require.Equal(t, failsFast, result.HoldDuration < time.Second, "writes were held for %s", result.HoldDuration)
	}
}
