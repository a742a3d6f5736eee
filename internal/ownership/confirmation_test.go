package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestAnOrderThatFailsFastWaitsForABusyStoreAndNamesOneThatIsDown(t *testing.T) {
	for _, outage := range []time.Duration{300 * time.Millisecond, time.Second} {
		s := newSimulation(1)
		source := s.findWritable()
		require.True(t, s.orderHandoff(ownership.HandoffOrder{FailFast: true}))
		require.True(t, s.runUntil(orderTimeout, func() bool { return isSealing(source) }))
		s.stores["north"].isDown = true
		s.runFor(outage)
		s.stores["north"].isDown = false
		if result := s.waitForResult(t); outage < time.Second {
			require.Equal(t, ownership.OutcomeMoved, result.Outcome, result.Reason)
		} else {
			require.Contains(t, result.Reason, "the site store of north has not answered within")
		}
	}
}

func TestAStreamThatBreaksBeforeTheHoldLosesNoSavedWrite(t *testing.T) {
	for seed := range uint64(20) {
		s := startHandoff(t, seed, func(source *machine) bool { return source.output.Phase == "arm" })
		s.findMachine(s.stores["ridge"].record.Primary).cannotConnectAcrossLink = true
		s.waitForResult(t)
		s.runFor(time.Second)
		assert.Empty(t, s.violation, "seed %d", seed)
		assert.NotEqual(t, ownership.OutcomeMoved, s.results[0].Outcome, "seed %d", seed)
	}
}
