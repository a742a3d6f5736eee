package ownership_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestATargetThatOpensBeforeItsMarkerIsSavedNeitherRepliesNorReportsWritable(t *testing.T) {
	leasedCount := 0
	for seed := range uint64(10) {
		s := startHandoff(t, seed, isReleased)
		target := s.findMachine(s.stores["ridge"].record.Primary)
		require.True(t, s.runUntil(orderTimeout, func() bool { return target.output.Gate.Mode == ownership.GateOpen }))
		if status := target.node.GetStatus(); status.Leased && target.getMajorityLength() < target.markerLength {
			leasedCount++
			require.False(t, status.Writable)
			require.False(t, target.canReply())
		}
	}
	require.NotZero(t, leasedCount)
}
