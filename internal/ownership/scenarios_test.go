package ownership_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

const orderTimeout = 45 * time.Second

func (s *simulation) waitForResult(t *testing.T) ownership.HandoffResult {
	t.Helper()
	require.True(t, s.runUntil(orderTimeout, func() bool { return len(s.results) > 0 }), s.violation)
	return s.results[0]
}

func (s *simulation) requireOwner(t *testing.T, site domain.Site) {
	t.Helper()
	s.runFor(ownership.TickInterval)
	require.True(t, s.runUntil(10*time.Second, func() bool { return s.lastSavedAt == s.now }), s.violation)
	require.Equal(t, site, s.findWritable().site)
}

// startHandoff orders a handoff from north, and runs it until condition holds for north's primary.
func startHandoff(t *testing.T, seed uint64, condition func(source *machine) bool) *simulation {
	t.Helper()
	s := newSimulation(seed)
	source := s.findWritable()
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	require.True(t, s.runUntil(orderTimeout, func() bool { return condition(source) }), s.violation)
	return s
}

func isHolding(source *machine) bool { return source.output.Gate.Mode == ownership.GateHold }
func isSealing(source *machine) bool { return source.output.Goal.Mode == ownership.ModeSeal }
func isReleased(source *machine) bool {
	return source.stores["north"].record.Role == ownership.RoleReleased
}

func TestAHandoffMovesTheResourceAndARollbackTakesAHigherEpoch(t *testing.T) {
	s := startHandoff(t, 1, isReleased)
	moved := s.waitForResult(t)
	require.Equal(t, ownership.OutcomeMoved, moved.Outcome)
	s.requireOwner(t, "ridge")

	s.results = nil
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	require.Greater(t, s.waitForResult(t).Route.Epoch, moved.Route.Epoch)
	s.requireOwner(t, "north")
}

func TestAHandoffThatCannotStartHoldsNoWrite(t *testing.T) {
	for name, test := range map[string]struct {
		prepare func(*simulation)
		reason  string
	}{
		"cut link":           {func(s *simulation) { s.isCutFrom["north"], s.isCutFrom["ridge"] = true, true }, "site ridge has not answered"},
		"source store down":  {func(s *simulation) { s.stores["north"].isDown = true }, "the site store of north has not answered"},
		"target store down":  {func(s *simulation) { s.stores["ridge"].isDown = true }, "site ridge has not armed"},
		"no target majority": {func(s *simulation) { s.machines[4].isPaused, s.machines[5].isPaused = true, true }, "site ridge lags"},
		"older generation": {func(s *simulation) {
			s.applyTransition("north", "control", ownership.Transition{Kind: ownership.RaiseGeneration, Generation: 1})
		}, "the generation is now 1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(1)
			test.prepare(s)
			s.runFor(100 * time.Millisecond)
			require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
			result := s.waitForResult(t)
			require.Equal(t, ownership.OutcomeDeclined, result.Outcome)
			require.Contains(t, result.Reason, test.reason)
			require.Less(t, s.longestStall, 2*ownership.TickInterval)
		})
	}
}

func TestALongTransactionAbortsAHandoffUnlessStragglersAreTerminated(t *testing.T) {
	for terminate, expected := range map[bool]ownership.Outcome{false: ownership.OutcomeAborted, true: ownership.OutcomeMoved} {
		s := newSimulation(1)
		s.findWritable().hasLongTransaction = true
		require.True(t, s.orderHandoff(ownership.HandoffOrder{TerminateStragglers: terminate}))
		result := s.waitForResult(t)
		require.Equal(t, expected, result.Outcome)
		require.Less(t, result.HoldDuration, ownership.StallLimit/2)
	}
}

func TestTheSourceReopensAloneBeforeTheRelease(t *testing.T) {
	s := startHandoff(t, 1, isSealing)
	s.isCutFrom["north"], s.isCutFrom["ridge"], s.stores["north"].isDown = true, true, true
	require.Equal(t, ownership.OutcomeAborted, s.waitForResult(t).Outcome)
	s.requireOwner(t, "north")
	require.Less(t, s.longestStall, ownership.StallLimit/2)
}

func TestARaisedGenerationStopsTheRelease(t *testing.T) {
	s := startHandoff(t, 1, isSealing)
	// The agents do not hear of the change, so only the store can enforce it.
	s.stores["north"].record, _ = s.stores["north"].record.Apply(ownership.Transition{Kind: ownership.RaiseGeneration, Generation: 1})
	require.Equal(t, ownership.OutcomeAborted, s.waitForResult(t).Outcome)
	s.requireOwner(t, "north")
}

func TestAOneWayCutAfterTheReleaseEndsWithinTheStallLimit(t *testing.T) {
	for cutSite, expectedOwner := range map[domain.Site]domain.Site{"north": "north", "ridge": "ridge"} {
		s := startHandoff(t, 1, isReleased)
		s.isCutFrom[cutSite] = true
		s.requireOwner(t, expectedOwner)
		require.Less(t, s.longestStall, ownership.StallLimit)
	}
}

func TestAFullCutAfterTheReleaseWaitsForAVerdictCarriedByHand(t *testing.T) {
	s := startHandoff(t, 1, isReleased)
	s.isCutFrom["north"], s.isCutFrom["ridge"] = true, true
	require.Equal(t, ownership.OutcomeUnsettled, s.waitForResult(t).Outcome)
	s.runFor(time.Minute)
	require.Nil(t, s.findWritable())

	s.machines[1].node.ObserveStatus(s.now, s.machines[4].node.GetStatus())
	s.requireOwner(t, "north")
}

func TestTheLossOfAnyOneAgentDuringAHandoffStaysWithinTheStallLimit(t *testing.T) {
	t.Parallel()
	for seed := range uint64(120) {
		s := startHandoff(t, seed, isHolding)
		s.runFor(s.drawDuration(200 * time.Millisecond))
		s.machines[seed%6].node = nil
		s.runFor(2 * ownership.StallLimit)
		require.Empty(t, s.violation, "seed %d", seed)
		require.Less(t, max(s.longestStall, s.now-s.lastSavedAt), ownership.StallLimit, "seed %d", seed)
	}
}

func TestAFailedPrimaryIsReplacedInTimeWhileTheLinkIsCut(t *testing.T) {
	for name, test := range map[string]struct {
		injectFault func(*machine)
		maxStall    time.Duration
	}{
		"crashed server":  {(*machine).crashServer, time.Second},
		"restarted agent": {(*machine).startAgent, 2 * time.Second},
		"crashed server of an agent that receives nothing": {func(m *machine) { m.crashServer(); m.dropsInbound = true }, 2 * time.Second},
		"dead host": {func(m *machine) { m.node = nil }, 3 * time.Second},
	} {
		s := newSimulation(1)
		s.isCutFrom["north"], s.isCutFrom["ridge"] = true, true
		s.runFor(ownership.LeaseDuration)
		test.injectFault(s.findWritable())
		s.requireOwner(t, "north")
		require.Less(t, s.longestStall, test.maxStall, name)
	}
}

func TestAnIsolatedStandbyDoesNotDeposeThePrimary(t *testing.T) {
	s := newSimulation(1)
	epoch := s.stores["north"].record.Epoch
	s.machines[2].isIsolated = true
	s.runFor(5 * time.Second)
	s.machines[2].isIsolated = false
	s.runFor(5 * time.Second)
	require.Equal(t, epoch, s.stores["north"].record.Epoch)
}

func TestAnElectionNamesTheReplicaThatItNeeds(t *testing.T) {
	s := newSimulation(1)
	s.machines[0].node = nil
	s.machines[1].startAgent()
	s.runFor(10 * time.Second)
	require.Nil(t, s.findWritable())
	require.Contains(t, s.machines[2].node.GetBlocker(), "needs a promise from [north-1]")

	s.machines[0].startAgent()
	s.requireOwner(t, "north")
}

func TestRestoringAnOldStoreDoesNotTakeTheResourceBack(t *testing.T) {
	s := newSimulation(1)
	s.stores["north"].backup = s.stores["north"].record
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	require.Equal(t, ownership.OutcomeMoved, s.waitForResult(t).Outcome)
	s.restoreStore("north")
	for _, m := range s.machines[:3] {
		m.startAgent()
	}
	require.True(t, s.runUntil(10*time.Second, s.isHealthy), s.violation)
	s.requireOwner(t, "ridge")
}

func TestARestoredSiteDoesNotTrustAStaleRecordOfTheOtherSite(t *testing.T) {
	s := newSimulation(1)
	stale := s.machines[5]
	stale.isIsolated = true
	require.True(t, s.orderHandoff(ownership.HandoffOrder{}))
	require.Equal(t, ownership.OutcomeMoved, s.waitForResult(t).Outcome)
	s.isCutFrom["ridge"] = true
	s.runFor(time.Second)

	s.machines[3].isPaused, s.machines[4].isPaused, s.stores["ridge"].isDown = true, true, true
	s.runFor(time.Second)
	stale.isIsolated, s.isCutFrom["ridge"] = false, false
	s.replaceRecord("north", ownership.NewRecord(true))
	for _, m := range s.machines[:3] {
		m.startAgent()
	}
	s.runFor(10 * time.Second)
	require.Empty(t, s.violation)
	require.Nil(t, s.findWritable())
}

func TestAnElectionWaitsOutTheLeaseOfAPrimaryThatHasNotHeardOfIt(t *testing.T) {
	s := newSimulation(1)
	s.runFor(2 * ownership.LeaseDuration)
	s.machines[0].isIsolated = true
	s.applyTransition("north", "test", ownership.Transition{Kind: ownership.StartElection, Basis: s.stores["north"].record})
	s.runFor(2 * ownership.LeaseDuration)
	require.Empty(t, s.violation)
	require.Contains(t, s.machines[1:3], s.findWritable())
}

func TestADrainThatEndsTooLateIsNotFollowedByASeal(t *testing.T) {
	s := newSimulation(1)
	source := s.findWritable()
	require.True(t, s.orderHandoff(ownership.HandoffOrder{StallBudget: ownership.MinStallBudget}))
	require.True(t, s.runUntil(orderTimeout, func() bool { return isHolding(source) }))
	goal := source.output.Goal
	source.isPaused = true
	s.runFor(300 * time.Millisecond)
	source.node.ObserveDrained(source.output.Gate.DrainID)
	source.isPaused = false
	require.Equal(t, ownership.OutcomeAborted, s.waitForResult(t).Outcome)
	require.Equal(t, goal, source.output.Goal)
}

func TestAPrimaryThatSendsButDoesNotReceiveIsReplacedWithinThreeAndAHalfSeconds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(50) {
		s := newSimulation(seed)
		s.runFor(ownership.LeaseDuration + s.drawDuration(time.Second))
		oldPrimary := s.findWritable()
		oldPrimary.dropsInbound = true
		s.runFor(5 * time.Second)
		s.requireOwner(t, "north")
		require.NotEqual(t, oldPrimary.name, s.findWritable().name)
		require.Less(t, s.longestStall, 3500*time.Millisecond, "seed %d", seed)
	}
}

func TestALateGrantDoesNotRenewALeaseThatWasReportedAsLapsed(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(seed)
		s.runFor(2 * ownership.LeaseDuration)
		oldPrimary := s.findWritable()
		oldPrimary.dropsInbound = true
		require.True(t, s.runUntil(5*time.Second, func() bool { return s.savedLog[len(s.savedLog)-1].timeline > domain.Timeline(oldPrimary.primaryEpoch) }))
		for _, status := range oldPrimary.droppedStatuses {
			if status.Record.Epoch == oldPrimary.primaryEpoch {
				oldPrimary.node.ObserveStatus(s.now, status)
			}
		}
		oldPrimary.runStep()
		s.runFor(time.Second)
		require.Empty(t, s.violation, "seed %d", seed)
	}
}
