package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestASwitchoverStartsNoElectionUnlessItsSealCheckPasses(t *testing.T) {
	for _, outcome := range []string{"passes", "fails", "is late"} {
		s := newSimulation(1)
		s.runFor(ownership.LeaseDuration)
		primary, original := s.findWritable(), s.stores["north"].record
		primary.startSwitchover(t, true)
		primary.node.RequireSealCheck()
		require.True(t, s.runUntil(time.Second, func() bool { return primary.node.GetSwitchoverPhase() == ownership.SwitchoverSealed }), s.violation)
		s.runFor(ownership.LeaseDuration / 2)
		require.Equal(t, original, s.stores["north"].record)
		if outcome == "is late" {
			s.runFor(ownership.StallLimit)
		}
		primary.node.ObserveSealCheck(outcome != "fails")
		s.runFor(ownership.StallLimit)
		require.NotNil(t, s.findWritable(), "the check %s", outcome)
		require.Equal(t, outcome != "passes", s.stores["north"].record == original, "the check %s", outcome)
	}
}
