package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestTheServersOfAClosedSiteStayStoppedWithoutTheLink(t *testing.T) {
	s := newSimulation(1)
	s.applyTransition("north", "control", ownership.Transition{Kind: ownership.Finalize})
	for range 2 {
		s.runFor(2 * time.Second)
		s.isCutFrom["north"] = true
		for _, m := range s.machines[3:] {
			require.Equal(t, ownership.ModeStop, m.output.Goal.Mode)
			m.startAgent()
		}
	}
}

func TestAResourceThatIsFinalizedAloneClosesItsFollowerAndNotTheSite(t *testing.T) {
	s := newSimulation(1)
	s.applyTransition("north", "control", ownership.Transition{Kind: ownership.FinalizeAlone})
	s.runFor(2 * time.Second)
	for _, m := range s.machines[:3] {
		require.True(t, m.output.Tunnel.IsFinalized)
		require.False(t, m.output.Tunnel.IsSourceSiteClosed)
	}
	for _, m := range s.machines[3:] {
		require.Equal(t, ownership.ModeStop, m.output.Goal.Mode)
	}

	for _, m := range s.machines {
		m.node = nil
		if m.site == "north" {
			m.startAgent()
		}
	}
	s.replaceRecord("north", ownership.NewRecord(false))
	s.requireOwner(t, "north")
	require.Equal(t, []bool{false, true}, []bool{s.stores["north"].record.Finalized, s.stores["north"].record.FinalizedAlone})
}
