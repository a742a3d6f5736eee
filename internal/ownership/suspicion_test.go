package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
)

// slowHostFaults each end the lease of a primary for as long as isActive is set.
var slowHostFaults = map[string]func(m *machine, isActive bool){
	"starved agent": func(m *machine, isActive bool) { m.isPaused = isActive },
	"late grants": func(m *machine, isActive bool) {
		if m.receiveDelay = 0; isActive {
			m.receiveDelay = 600 * time.Millisecond
		}
	},
}

func TestALapsedLeaseStartsNoElection(t *testing.T) {
	t.Parallel()
	for name, setFault := range slowHostFaults {
		for seed := range uint64(3) {
			s := newSimulation(seed)
			s.runFor(ownership.LeaseDuration)
			north, ridge := s.stores["north"].record, s.stores["ridge"].record
			primary, follower := s.findWritable(), s.findMachine(ridge.Primary)
			for range 3 {
				setFault(primary, true)
				setFault(follower, true)
				s.runFor(2 * time.Second)
				require.False(t, primary.canReply(), name)
				setFault(primary, false)
				setFault(follower, false)
				s.runFor(ownership.LeaseDuration)
			}
			s.requireOwner(t, "north")
			require.Equal(t, north, s.stores["north"].record, name)
			require.Equal(t, ridge, s.stores["ridge"].record, name)
		}
	}
}

func TestALapsedLeaseStartsNoElectionAfterAShortHandoff(t *testing.T) {
	for name, setFault := range slowHostFaults {
		s := startHandoff(t, 1, isReleased)
		require.Equal(t, ownership.OutcomeMoved, s.waitForResult(t).Outcome)
		s.runFor(ownership.LeaseDuration)
		record, primary := s.stores["ridge"].record, s.findWritable()
		setFault(primary, true)
		s.runFor(1800 * time.Millisecond)
		setFault(primary, false)
		s.requireOwner(t, "ridge")
		require.Equal(t, record.Epoch, s.stores["ridge"].record.Epoch, name)
	}
}

func TestSlowStandbysDoNotDeposeAPrimary(t *testing.T) {
	for _, followsHandoff := range []bool{false, true} {
		s := newSimulation(1)
		if followsHandoff {
			require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
			require.Equal(t, ownership.OutcomeMoved, s.waitForResult(t).Outcome)
		}
		s.runFor(ownership.LeaseDuration)
		primary := s.findWritable()
		epoch := s.stores[primary.site].record.Epoch
		setStandbyFault := func(name string, isActive bool) {
			for _, m := range s.machines {
				slowHostFaults[name](m, isActive && m.site == primary.site && m != primary)
			}
		}
		setStandbyFault("late grants", true)
		for range 6 {
			setStandbyFault("starved agent", true)
			s.runFor(250 * time.Millisecond)
			setStandbyFault("starved agent", false)
			s.runFor(750 * time.Millisecond)
		}
		require.False(t, primary.canReply())
		setStandbyFault("late grants", false)
		s.runFor(ownership.LeaseDuration)
		setStandbyFault("starved agent", true)
		s.runFor(ownership.StallLimit)
		setStandbyFault("starved agent", false)
		s.requireOwner(t, primary.site)
		require.Equal(t, epoch, s.stores[primary.site].record.Epoch)
	}
}

func TestAPrimaryWhoseOwnPathDelaysItsGrantsIsSuspected(t *testing.T) {
	s := newSimulation(1)
	s.runFor(ownership.LeaseDuration)
	slowHostFaults["late grants"](s.findWritable(), true)
	require.True(t, s.runUntil(ownership.SuspicionTimeout+ownership.LeaseDuration, s.stores["north"].isElecting))
}

func (s *siteStore) isElecting() bool { return s.record.IsElecting() }

func TestAFailoverDuringAHandoffFitsTheBudgetOfItsOrder(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	source.hangingTask = ownership.TaskWarm
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	s.runFor(2 * ownership.LeaseDuration)
	source.node = nil
	s.requireOwner(t, "north")
	require.Less(t, s.longestStall, ownership.StallLimit/2)
}

func TestALongHoldShortensTheSuspicionTimeout(t *testing.T) {
	for _, site := range sites {
		s := newSimulation(1)
		source := s.findWritable()
		source.hasLongTransaction = true
		require.True(t, s.orderHandoff(ownership.HandoffOrder{IsUrgent: true, StallBudget: ownership.StallLimit}))
		require.True(t, s.runUntil(orderTimeout, func() bool { return isHolding(source) }))
		s.runFor(1800 * time.Millisecond)
		var holdDuration time.Duration
		if site != source.site {
			source.node.ObserveDrained(source.output.Gate.DrainID)
			s.requireOwner(t, site)
			holdDuration, s.longestStall = s.longestStall, 0
		}
		s.findMachine(s.stores[site].record.Primary).node = nil
		s.requireOwner(t, site)
		require.Less(t, holdDuration+s.longestStall, ownership.StallLimit-ownership.MinStallBudget, "no time is left for an undo at %s", site)
	}
}

func TestALongHoldDoesNotShortenTheTimeoutOfAPrimaryThatIsOnlySlow(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	source.hasLongTransaction = true
	require.True(t, s.orderHandoff(ownership.HandoffOrder{IsUrgent: true, StallBudget: ownership.StallLimit}))
	require.True(t, s.runUntil(orderTimeout, func() bool { return isHolding(source) }))
	s.runFor(1800 * time.Millisecond)
	source.node.ObserveDrained(source.output.Gate.DrainID)
	s.requireOwner(t, "ridge")
	primary, store := s.findWritable(), s.stores["ridge"]
	for _, duration := range []time.Duration{2 * time.Second, ownership.SuspicionTimeout + ownership.LeaseDuration} {
		slowHostFaults["late grants"](primary, true)
		require.Equal(t, duration > ownership.SuspicionTimeout, s.runUntil(duration, store.isElecting), duration)
		slowHostFaults["late grants"](primary, false)
		s.runFor(ownership.LeaseDuration)
	}
}

func TestKnownBugASlowTargetKeepsItsWholeTimeoutAfterLongHolds(t *testing.T) {
	s := newSimulation(1)
	source, target := s.findWritable(), s.findMachine(s.stores["ridge"].record.Primary)
	source.hasLongTransaction = true
	require.True(t, s.orderHandoff(ownership.HandoffOrder{IsUrgent: true}))
	aborted := s.waitForResult(t)
	s.requireOwner(t, "north")
	s.longestStall = 0
	require.True(t, s.orderHandoff(ownership.HandoffOrder{IsUrgent: true}))
	require.True(t, s.runUntil(orderTimeout, func() bool { return isHolding(source) }))
	s.runFor(1300 * time.Millisecond)
	source.node.ObserveDrained(source.output.Gate.DrainID)
	require.True(t, s.runUntil(orderTimeout, func() bool { return target.output.Goal.Mode == ownership.ModeLead }))
	slowHostFaults["late grants"](target, true)
	s.requireOwner(t, "ridge")
	knownbug.Expect(t, "T62", aborted.HoldDuration+s.longestStall > ownership.StallLimit, "the holds and the failover of the target exceed the stall limit")
}

func TestOnlyTheHoldsOfItsOwnCommandShortenTheTimeoutOfANewPrimary(t *testing.T) {
	// The reservation of an aborted attempt stays for 2 s, in which the source takes writes.
	for name, earlierOrder := range map[string]ownership.HandoffOrder{"short attempt": {Generation: 1, StallBudget: ownership.MinStallBudget * 2}, "earlier command": {IsUrgent: true}} {
		s := newSimulation(1)
		source := s.findWritable()
		raiseGeneration := func(generation domain.Generation) {
			for _, site := range sites {
				s.applyTransition(site, "control", ownership.Transition{Kind: ownership.RaiseGeneration, Generation: generation})
			}
			s.runFor(ownership.LeaseDuration)
		}
		raiseGeneration(earlierOrder.Generation)
		source.hasLongTransaction = true
		require.True(t, s.orderHandoff(earlierOrder))
		require.Equal(t, ownership.OutcomeAborted, s.waitForResult(t).Outcome, name)
		s.runFor(ownership.LeaseDuration)
		raiseGeneration(1)
		source.hasLongTransaction, s.results = false, nil
		require.True(t, s.orderHandoff(ownership.HandoffOrder{Generation: 1}))
		require.Equal(t, ownership.OutcomeMoved, s.waitForResult(t).Outcome, name)
		s.runFor(ownership.LeaseDuration)
		s.findWritable().isPaused = true
		require.False(t, s.runUntil(1800*time.Millisecond, s.stores["ridge"].isElecting), name)
	}
}
