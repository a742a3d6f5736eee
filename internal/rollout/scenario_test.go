package rollout

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

func startClusterAt(t *testing.T, weight domain.Weight) *modelCluster {
	c := startCluster(t, 1)
	c.requireOutcome(api.CommandDone, buildAdvance("shop", weight))
	c.runFor(time.Second)
	return c
}

func (c *modelCluster) runUntilHandoffStep(step handoffStep) {
	c.runUntil("a handoff has reached its step", func() bool {
		return slices.ContainsFunc(c.handoffs, func(handoff *modelHandoff) bool { return handoff.step == step })
	})
}

func TestAdvancePassesAndAnalyzesEachStage(t *testing.T) {
	c := startCluster(t, 1)
	result := c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	var analyzedWeights []domain.Weight
	for _, analysis := range result.Analyses {
		require.Equal(t, api.VerdictPass, analysis.Verdict)
		analyzedWeights = append(analyzedWeights, analysis.Weight)
	}
	require.Equal(t, []domain.Weight{5, 20, 100}, analyzedWeights)
	require.Len(t, result.Handoffs, 2)
	c.requireShop(api.BatchMoved, 100, ridge)
	require.Equal(t, north, c.getOwner("users"))
}

func TestAdvanceDefaultsToTheNextStageAndRepeatsDoNothing(t *testing.T) {
	c := startCluster(t, 1)
	for _, expected := range []domain.Weight{5, 20, 100, 100} {
		require.Equal(t, expected, *c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAdvance, Batch: "shop"}).Weight)
		require.Empty(t, c.requireOutcome(api.CommandDone, buildAdvance("shop", expected)).Handoffs)
	}
	c.requireOutcome(api.CommandDeclined, buildAdvance("shop", 20))
}

func TestWeightFollowsTheMajorityOfResources(t *testing.T) {
	c := startClusterAt(t, 20)
	c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntil("the weight is 100", func() bool { return c.getBatchStatus(north, 0).Weight == 100 })
	require.Equal(t, []domain.Site{ridge, ridge}, []domain.Site{c.getOwner("orders"), c.getOwner("carts")})
}

func TestSecondAdvanceAttachesOrIsDeclined(t *testing.T) {
	c := startCluster(t, 1)
	first, second := c.submitCommand(north, buildAdvance("shop", 20)), c.submitCommand(north, buildAdvance("shop", 20))
	c.requireOutcome(api.CommandDeclined, buildAdvance("shop", 100))
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAdvance, Batch: "accounts", Weight: new(domain.Weight(5)), SkipAnalysis: true})
	c.requireOutcome(api.CommandDeclined, api.Command{Kind: api.CommandMoveControl, Site: ridge})
	require.Equal(t, c.waitForResult(first), c.waitForResult(second))
	c.requireShop(api.BatchShifting, 20, north)
}

func TestAnalysisWithoutTrafficBlocksUntilRepeated(t *testing.T) {
	c := startCluster(t, 1)
	healthyTraffic := c.trafficPerTick
	c.trafficPerTick = api.BatchTraffic{}
	c.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 100))
	c.requireShop(api.BatchShifting, 5, north)
	require.Contains(t, c.getBatchStatus(ridge, 0).Blocker, "insufficient_data")
	require.Contains(t, c.getBatchStatus(ridge, 0).NextAction, "--skip-analysis")
	c.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 20))

	c.trafficPerTick = healthyTraffic
	require.EqualValues(t, 5, *c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAdvance, Batch: "shop"}).Weight)
	require.Empty(t, c.getBatchStatus(north, 0).Blocker)
}

func TestFailedAnalysisRollsBackRoutingAndOwnership(t *testing.T) {
	for _, weight := range []domain.Weight{5, 20} {
		c := startClusterAt(t, weight)
		c.trafficPerTick.Target.ErrorCount = 3
		result := c.requireOutcome(api.CommandAborted, api.Command{Kind: api.CommandAdvance, Batch: "shop"})
		require.Equal(t, api.VerdictFail, result.Analyses[0].Verdict)
		c.requireShop(api.BatchPending, 0, north)
	}
}

func TestDeclinedHandoffsChangeNothing(t *testing.T) {
	c := startClusterAt(t, 20)
	c.forcedOutcomes = map[string]ownership.Outcome{"north/orders": ownership.OutcomeDeclined, "north/carts": ownership.OutcomeDeclined}
	c.requireOutcome(api.CommandDeclined, buildAdvance("shop", 100))
	c.requireShop(api.BatchShifting, 20, north)
}

func TestAbortedHandoffBringsTheOtherResourcesBack(t *testing.T) {
	c := startClusterAt(t, 5)
	c.forcedOutcomes["north/orders"] = ownership.OutcomeAborted
	result := c.requireOutcome(api.CommandAborted, buildAdvance("shop", 100))
	require.True(t, slices.ContainsFunc(result.Handoffs, func(handoff api.HandoffReport) bool {
		return handoff.Resource == "carts" && handoff.Destination == north
	}))
	c.requireShop(api.BatchShifting, 5, north)
}

func TestBlockedUndoShowsSplitAndCompletesByItself(t *testing.T) {
	c := startClusterAt(t, 20)
	c.forcedOutcomes = map[string]ownership.Outcome{"north/orders": ownership.OutcomeDeclined, "ridge/carts": ownership.OutcomeDeclined}
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runFor(time.Minute)
	status := c.getBatchStatus(north, 0)
	require.Equal(t, api.BatchSplit, status.State)
	require.Contains(t, status.Blocker, "carts: handoff declined")
	require.True(t, c.getProgress(north, commandID).IsStalled)

	clear(c.forcedOutcomes)
	require.Equal(t, api.CommandAborted, c.waitForResult(commandID).Outcome)
	c.requireShop(api.BatchShifting, 20, north)
}

func TestRollbackStopsAtTheStallLimitUntilRepeated(t *testing.T) {
	c := startClusterAt(t, 100)
	c.forcedOutcomes["ridge/orders"] = ownership.OutcomeAborted
	result := c.requireOutcome(api.CommandIncomplete, buildRollback("shop", 0))
	require.Contains(t, result.NextAction, "batch rollback shop --to 0")
	require.Equal(t, api.BatchSplit, c.getBatchStatus(north, 0).State)

	clear(c.forcedOutcomes)
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	c.requireShop(api.BatchPending, 0, north)
}

// runAtEveryTick interrupts command, in a fresh cluster each time, after 0, 1, 2... ticks.
func runAtEveryTick(t *testing.T, command api.Command, interrupt func(c *modelCluster, commandID string)) {
	for tickCount := 0; ; tickCount++ {
		c := startCluster(t, 1)
		commandID := c.submitCommand(north, command)
		c.runFor(time.Duration(tickCount) * tickInterval)
		if c.getProgress(north, commandID).Result.Outcome != "" {
			require.Positive(t, tickCount)
			return
		}
		interrupt(c, commandID)
	}
}

func TestRollbackPreemptsAnAdvanceAtEveryStep(t *testing.T) {
	runAtEveryTick(t, buildAdvance("shop", 100), func(c *modelCluster, commandID string) {
		c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
		require.Equal(t, api.CommandAborted, c.waitForResult(commandID).Outcome)
		c.requireShop(api.BatchPending, 0, north)
	})
}

func TestNewLeaderResumesAnAdvanceAtEveryStep(t *testing.T) {
	runAtEveryTick(t, buildAdvance("shop", 100), func(c *modelCluster, commandID string) {
		c.now = c.now.Add(time.Minute)
		c.crashLeader(north)
		require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
		c.requireShop(api.BatchMoved, 100, ridge)
	})
}

func TestCutoverWaitsForAnElection(t *testing.T) {
	c := startClusterAt(t, 20)
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntilHandoffStep(stepHold)
	c.startElection(north, "orders")
	require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
}

func TestEarlyBatchRollsBackAfterLaterOnesMoved(t *testing.T) {
	c := startClusterAt(t, 100)
	c.requireOutcome(api.CommandDone, buildAdvance("accounts", 100))
	result := c.requireOutcome(api.CommandDone, buildRollback("shop", 20))
	require.Positive(t, result.RoutingDuration)
	require.Greater(t, result.OwnershipDuration, result.RoutingDuration)
	c.requireShop(api.BatchShifting, 20, north)
	require.Equal(t, api.BatchMoved, c.getBatchStatus(north, 1).State)
	c.requireOutcome(api.CommandDone, buildRollback("shop", 5))
	c.requireOutcome(api.CommandDeclined, buildRollback("shop", 20))
}

func TestCutLinkDeclinesAnAdvance(t *testing.T) {
	c := startCluster(t, 1)
	c.isCut = true
	require.Contains(t, c.requireOutcome(api.CommandDeclined, buildAdvance("shop", 5)).Reason, "cannot reach")
	c.requireShop(api.BatchPending, 0, north)
}

func TestCutDuringAReleaseIsSettledFromTheRecords(t *testing.T) {
	c := startClusterAt(t, 20)
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntilHandoffStep(stepDecide)
	c.isCut = true
	c.runFor(10 * time.Second)
	require.Equal(t, api.BatchSplit, c.getBatchStatus(north, 0).State)
	c.isCut = false
	require.Equal(t, api.CommandAborted, c.waitForResult(commandID).Outcome)
	c.requireShop(api.BatchShifting, 20, north)
}

func TestLowerWeightWinsAndOwnershipReturnsOnHeal(t *testing.T) {
	for _, weights := range [][2]domain.Weight{{20, 5}, {5, 20}} {
		c := startClusterAt(t, 100)
		c.isCut = true
		for index, site := range bothSites {
			commandID := c.submitCommand(site, buildRollback("shop", weights[index]))
			c.runFor(3 * time.Second)
			progress, status := c.getProgress(site, commandID), c.getBatchStatus(site, 0)
			require.True(t, progress.IsStalled)
			require.Equal(t, []domain.Site{c.inv.GetOtherSite(site)}, progress.Result.UnroutedSites)
			require.Equal(t, []any{api.BatchSplit, weights[index]}, []any{status.State, status.Weight})
		}
		c.isCut = false
		c.runFor(5 * time.Second)
		c.requireShop(api.BatchShifting, 5, north)
		require.Empty(t, c.sites[ridge].state.LocalRollbacks)
	}
}

func TestDryRunChangesNothing(t *testing.T) {
	c := startCluster(t, 1)
	command := buildAdvance("shop", 100)
	command.DryRun = true
	require.Len(t, c.requireOutcome(api.CommandDone, command).Handoffs, 2)
	c.forcedOutcomes["north/orders"] = ownership.OutcomeDeclined
	require.Contains(t, c.requireOutcome(api.CommandDeclined, command).Reason, "orders")
	c.requireShop(api.BatchPending, 0, north)
}

func TestResourceHandoffKeepsTheWeight(t *testing.T) {
	c := startCluster(t, 1)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandHandoff, Resource: "orders/archive", Site: ridge})
	status := c.getBatchStatus(north, 0)
	require.Equal(t, []any{api.BatchSplit, domain.Weight(0), ridge}, []any{status.State, status.Weight, c.getOwner("orders")})
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	c.requireShop(api.BatchPending, 0, north)
}

func TestControlMoveSurvivesACutAndCrashesAtEveryStep(t *testing.T) {
	runAtEveryTick(t, api.Command{Kind: api.CommandMoveControl, Site: ridge}, func(c *modelCluster, commandID string) {
		c.isCut = true
		c.crashLeader(north)
		c.crashLeader(ridge)
		c.runFor(3 * time.Second)
		c.isCut = false
		require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
		_, err := c.trySubmit(north, buildAdvance("shop", 5))
		require.ErrorIs(t, err, ErrNotWriter)
		c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	})
}

func TestForcedMoveWinsWhenTheFormerHomeReturns(t *testing.T) {
	c := startClusterAt(t, 20)
	c.isCut, c.history.allowsTwoWriters = true, true
	c.runFor(3 * time.Second)
	_, err := c.trySubmit(ridge, api.Command{Kind: api.CommandMoveControl, Site: ridge})
	require.ErrorIs(t, err, ErrNotWriter)
	c.submitCommand(ridge, api.Command{Kind: api.CommandMoveControl, Site: ridge, Force: true})
	c.submitCommand(north, buildRollback("shop", 5))
	c.runFor(3 * time.Second)
	c.isCut = false
	c.runFor(3 * time.Second)
	c.requireShop(api.BatchShifting, 5, north)
	require.Equal(t, ridge, c.sites[north].machine.GetHomeSite(c.sites[north].state.Migration))
}

func TestRestoredHomeAdoptsTheMirrorBeforeItWrites(t *testing.T) {
	c := startCluster(t, 1)
	for _, backup := range []SiteState{c.sites[north].state, {}} {
		c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
		c.runFor(time.Second)
		epoch := c.sites[north].state.Migration.Version.Epoch
		c.isCut, c.sites[north].state = true, backup
		c.sites[north].restoreID += "x"
		c.crashLeader(north)
		c.runFor(5 * time.Second)
		_, err := c.trySubmit(north, buildAdvance("shop", 5))
		require.ErrorIs(t, err, ErrNotWriter)

		c.isCut = false
		c.requireShop(api.BatchMoved, 100, ridge)
		require.Greater(t, c.sites[north].state.Migration.Version.Epoch, epoch)
	}
}

func TestGenerationNeverFallsBelowTheRecords(t *testing.T) {
	c := startClusterAt(t, 100)
	c.submitCommand(north, buildRollback("shop", 0))
	c.applyTransition(ridge, "orders", ownership.Transition{Kind: ownership.RaiseGeneration, Generation: 70})
	c.runFor(5 * time.Second)
	c.requireShop(api.BatchPending, 0, north)
	require.Greater(t, c.sites[north].state.Migration.Generation, domain.Generation(70))
}

func TestHistoryIsBounded(t *testing.T) {
	c := startCluster(t, 1)
	for range maxAuditLogLength {
		c.requireOutcome(api.CommandDeclined, buildRollback("shop", 20))
	}
	require.Len(t, c.sites[north].state.Migration.AuditLog, maxAuditLogLength)
	require.Len(t, c.sites[north].state.Migration.Operations, maxFinishedOperations)
}

func TestRollbackOutlastsLostOrdersToACrashedPrimary(t *testing.T) {
	c := startClusterAt(t, 100)
	commandID := c.submitCommand(north, buildRollback("shop", 0))
	for range 2 * time.Second / tickInterval {
		for _, handoff := range c.handoffs {
			c.endHandoff(handoff, "")
		}
		c.now = c.now.Add(tickInterval)
		for _, site := range bothSites {
			c.mirrorPeer(site)
			c.stepLeader(site)
		}
	}
	c.startElection(ridge, "orders")
	c.applyTransition(ridge, "orders", ownership.Transition{Kind: ownership.Appoint, Basis: c.getRecord(ridge, "orders"), Agent: "ridge-1"})
	require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
}

func TestSoakIgnoresClockStepsAndOutlastsALeaderChange(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		for _, isLeaderChanged := range []bool{false, true} {
			c := startCluster(t, 1)
			c.inv.Analysis.Soak = 10 * time.Second
			startedAt, commandID := c.now, c.submitCommand(north, buildAdvance("shop", 5))
			c.runFor(3 * time.Second)
			c.sites[north].wallOffset = step
			if isLeaderChanged {
				c.crashLeader(north)
			}
			require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
			require.WithinRange(t, c.now, startedAt.Add(10*time.Second), startedAt.Add(14*time.Second))
		}
	}
}
