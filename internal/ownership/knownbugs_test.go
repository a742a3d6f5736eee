package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
)

func TestKnownBugAPrimaryThatLosesMostPacketsOutlastsTheStallLimit(t *testing.T) {
	t.Parallel()
	var longestDelay time.Duration
	for seed := uint64(0); seed < 20 && longestDelay <= ownership.StallLimit; seed++ {
		s := newSimulation(seed)
		s.runFor(ownership.LeaseDuration)
		longestDelay = s.runWithPacketLoss(s.findWritable(), 0.6, time.Minute)
	}
	knownbug.Expect(t, "H167", longestDelay > ownership.StallLimit, "the election begins after the stall limit")
}

func TestKnownBugWritesStopWhileTheLinkIsCutInTheReleaseWindow(t *testing.T) {
	s := startHandoff(t, 1, isReleased)
	s.isCutFrom["north"], s.isCutFrom["ridge"] = true, true
	s.runFor(2 * ownership.StallLimit)
	knownbug.Expect(t, "T42", s.findWritable() == nil, "neither site accepts writes")
	clear(s.isCutFrom)
	s.requireOwner(t, "north")
}

func TestKnownBugTwoRestartedAgentsWaitForTheThird(t *testing.T) {
	s := newSimulation(1)
	s.machines[0].node = nil
	s.machines[1].startAgent()
	s.machines[2].startAgent()
	s.runFor(2 * ownership.StallLimit)
	knownbug.Expect(t, "H132", s.findWritable() == nil, "a majority runs on intact disks, and elects no primary")
}

// starveStandbys lets the standbys of primary run for 250 ms in each second, with late messages, until isDone or for a minute.
func (s *simulation) starveStandbys(primary *machine, isDone func() bool) {
	for deadline := s.now + time.Minute; s.now < deadline && !isDone(); {
		for _, isPaused := range []bool{true, true, true, false} {
			for _, m := range s.machines {
				if m.site == primary.site && m != primary {
					m.isPaused = isPaused
					slowHostFaults["late grants"](m, true)
				}
			}
			s.runFor(250 * time.Millisecond)
		}
	}
}

func TestKnownBugStarvedStandbysStopWritesAndDelayAFailover(t *testing.T) {
	for bugID, isPrimaryDead := range map[string]bool{"T38": false, "T43": true} {
		s := newSimulation(1)
		s.runFor(ownership.LeaseDuration)
		primary, startedAt := s.findWritable(), s.now
		if isPrimaryDead {
			primary.node = nil
		}
		s.starveStandbys(primary, func() bool { return s.now-startedAt > ownership.StallLimit+2*ownership.LeaseDuration })
		require.Empty(t, s.violation)
		knownbug.Expect(t, bugID, max(s.longestStall, s.now-s.lastSavedAt) > ownership.StallLimit, "no write is saved for longer than the stall limit")
	}
}

func TestKnownBugAnUndoWhosePrimaryDiesExceedsTheStallLimit(t *testing.T) {
	s := newSimulation(1)
	s.findWritable().hasLongTransaction = true
	require.True(t, s.orderHandoff(ownership.HandoffOrder{IsUrgent: true}))
	aborted := s.waitForResult(t)
	s.requireOwner(t, "north")
	s.results = nil
	holdWrites := func(order ownership.HandoffOrder) (source *machine) {
		source = s.findWritable()
		source.hasLongTransaction = true
		require.True(t, s.orderHandoff(order))
		require.True(t, s.runUntil(orderTimeout, func() bool { return isHolding(source) }))
		s.runFor(time.Second)
		return source
	}
	source := holdWrites(ownership.HandoffOrder{IsUrgent: true})
	source.node.ObserveDrained(source.output.Gate.DrainID)
	move := s.waitForResult(t)
	s.requireOwner(t, "ridge")
	s.longestStall = 0
	for _, site := range sites {
		s.applyTransition(site, "leader", ownership.Transition{Kind: ownership.RaiseGeneration, Generation: 1})
	}
	s.runFor(ownership.LeaseDuration)
	holdWrites(ownership.HandoffOrder{Generation: 1, IsReturn: true, IsUrgent: true}).node = nil
	s.requireOwner(t, "ridge")
	knownbug.Expect(t, "T33", aborted.HoldDuration+move.HoldDuration+s.longestStall > ownership.StallLimit, "the holds and the failover exceed the stall limit")
}
