package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
)

func TestASiteWithOldDisksWaitsWhileTheOtherSiteHoldsMore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		s := newSimulation(seed)
		north, oldDisk := s.machines[:3], s.savedLog
		s.runFor(time.Second + s.drawDuration(time.Second))
		currentDisk := s.findWritable().log
		for _, m := range north {
			m.replaceLog(oldDisk)
			m.startAgent()
		}
		if seed%2 == 1 {
			s.replaceRecord("north", ownership.NewRecord(true))
		}
		s.runFor(5 * time.Second)
		s.isCutFrom["ridge"] = true
		s.runFor(10 * time.Second)
		require.Empty(t, s.violation, "seed %d", seed)
		require.Regexp(t, "ridge-. has saved writes up to", north[0].node.GetBlocker())
		north[2].replaceLog(currentDisk)
		north[2].startAgent()
		s.requireOwner(t, "north")
	}
}

func TestASiteThatRestartsWithCurrentDisksOpensWithoutTheOtherSite(t *testing.T) {
	s := newSimulation(1)
	s.isCutFrom["north"], s.isCutFrom["ridge"] = true, true
	for _, m := range s.machines[:3] {
		m.startAgent()
	}
	s.requireOwner(t, "north")
	require.Less(t, s.longestStall, 3*time.Second)
}
