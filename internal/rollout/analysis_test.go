package rollout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

func editReplicas(edit func(*api.ReplicaStatus)) func(*Observation) {
	return func(observation *Observation) {
		for _, replicas := range observation.Health.Replicas {
			for index := range replicas {
				edit(&replicas[index])
			}
		}
	}
}

func TestAnalysisVerdicts(t *testing.T) {
	answerQueries := func(verdict api.Verdict) func(*modelCluster) {
		return func(c *modelCluster) {
			c.inv.Analysis.Prometheus.Queries = []inventory.Query{{Name: "sales"}}
			c.editObservation = func(observation *Observation) {
				observation.Queries = QueryResults{}
				for _, request := range c.sites[north].machine.ListQueryRequests(c.sites[north].state.Migration) {
					observation.Queries[request.ID] = []api.Check{{Verdict: verdict, Detail: "query sales"}}
				}
			}
		}
	}
	for name, test := range map[string]struct {
		arrange       func(c *modelCluster)
		expected      api.CommandOutcome
		expectedBasis string
	}{
		"errors fail":         {func(c *modelCluster) { c.trafficPerTick.Target.ErrorCount = 1 }, api.CommandAborted, "errors in"},
		"slow calls fail":     {func(c *modelCluster) { c.trafficPerTick.Target.TotalLatency = time.Second }, api.CommandAborted, "calls took over 11ms"},
		"too few calls block": {func(c *modelCluster) { c.inv.Analysis.MinRequestCount = 5000 }, api.CommandIncomplete, "needs 5000 shifted calls"},
		"pinned calls alone never pass": {func(c *modelCluster) {
			c.trafficPerTick = api.BatchTraffic{PinnedCount: 50}
		}, api.CommandIncomplete, "calls were pinned"},
		"pinned calls do not shorten the sample": {func(c *modelCluster) {
			c.trafficPerTick.PinnedCount, c.inv.Analysis.MinRequestCount = 90, 300
		}, api.CommandDone, "0 errors in 3"},
		"spillover blocks": {func(c *modelCluster) { c.trafficPerTick.SpilloverCount = 3 }, api.CommandIncomplete, "calls spilled over"},
		"lag blocks":       {func(c *modelCluster) { c.lag = time.Minute }, api.CommandIncomplete, "orders lags by 1m0s (60 MB) at site ridge"},
		"a loaded link blocks": {func(c *modelCluster) {
			c.editObservation = func(observation *Observation) { observation.Health.Link.QueueDelay = time.Second }
		}, api.CommandIncomplete, "the link queues for 1s"},
		"a cold cache blocks": {func(c *modelCluster) {
			c.editObservation = editReplicas(func(replica *api.ReplicaStatus) {
				if !replica.Writable {
					replica.KeyCount = 800
				}
			})
		}, api.CommandIncomplete, "carts holds 800 of its 1000 keys at site ridge"},
		"a query in range passes":     {answerQueries(api.VerdictPass), api.CommandDone, "0 errors"},
		"a query out of range fails":  {answerQueries(api.VerdictFail), api.CommandAborted, "query sales"},
		"a query without data blocks": {answerQueries(api.VerdictInsufficientData), api.CommandIncomplete, "query sales"},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1)
			test.arrange(c)
			require.Contains(t, c.requireOutcome(test.expected, buildAdvance("shop", 5)).Analyses[0].Basis, test.expectedBasis)
		})
	}
}

func TestSlowCallsLateInTheWatchRollBackAgainstTheBaseline(t *testing.T) {
	c := startClusterAt(t, 20)
	c.inv.Analysis.Watch = time.Minute
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntil("the weight is 100", func() bool { return c.getBatchStatus(north, 0).Weight == 100 })
	c.trafficPerTick.Source = api.CohortTraffic{}
	c.runFor(30 * time.Second)
	c.trafficPerTick.Target.TotalLatency = 10 * time.Second
	require.Contains(t, c.waitForResult(commandID).Reason, "analysis at weight 100: fail")
	c.requireShop(api.BatchPending, 0, north)
}

func TestShortOverloadEarlyInTheWatchDoesNotRollBack(t *testing.T) {
	c := startClusterAt(t, 20)
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntil("the weight is 100", func() bool { return c.getBatchStatus(north, 0).Weight == 100 })
	c.trafficPerTick.Target.TotalLatency = 200 * time.Millisecond
	c.runFor(2 * time.Second)
	require.Contains(t, c.getBatchStatus(north, 0).Blocker, "calls took over")
	c.trafficPerTick.Target.TotalLatency = 0
	require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
}

func TestPauseOfTheTargetAfterTheWarmUpDelaysThePassAndDoesNotRollBack(t *testing.T) {
	for _, weight := range []domain.Weight{20, 100} {
		c := startClusterAt(t, 5)
		c.inv.Analysis.Soak = 30 * time.Second
		commandID := c.submitCommand(north, buildAdvance("shop", weight))
		c.runUntil("the stage has started", func() bool { return c.getBatchStatus(north, 0).Weight == weight })
		c.runFor(20 * time.Second)
		slowCount := c.sites[north].traffic["shop"].Target.RequestCount / 2
		backlog := api.Stratum{Target: buildSample(api.CohortTraffic{RequestCount: slowCount, TotalLatency: time.Duration(slowCount) * time.Second})}
		c.editObservation = func(observation *Observation) {
			if strata := observation.Reports[north].Strata["shop"]; strata != nil {
				strata.AddStratum(api.EntryStratum, backlog)
			}
		}
		c.runFor(15 * time.Second)
		require.Contains(t, c.getBatchStatus(north, 0).Blocker, "which may be temporary")
		require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
	}
}

func TestCutoverWithoutABaselineAnalyzesTheStageBeforeIt(t *testing.T) {
	c := startClusterAt(t, 100)
	c.trafficPerTick = api.BatchTraffic{}
	c.requireOutcome(api.CommandDone, buildRollback("shop", 20))
	require.Contains(t, c.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 100)).Reason, "analysis at weight 20")
}

func TestEachStepNeedsItsShareOfTheInstances(t *testing.T) {
	c := startCluster(t, 1)
	c.instanceCounts[ridge] = 0
	advance := buildAdvance("shop", 100)
	advance.SkipAnalysis = true
	c.requireOutcome(api.CommandDeclined, advance)
	c.instanceCounts[ridge] = 2
	require.Contains(t, c.requireOutcome(api.CommandIncomplete, advance).Reason, "checkout has 2 healthy instances at site ridge and needs 10 for 100%")
	c.requireShop(api.BatchShifting, 20, north)
	c.inv.Analysis.RequiredInstances = map[string]int{"checkout": 2}
	c.requireOutcome(api.CommandDone, advance)
}

func TestRollbackWarnsAboutCapacityAndDoesNotWait(t *testing.T) {
	c := startClusterAt(t, 100)
	c.instanceCounts[north] = 0
	commandID := c.submitCommand(north, buildRollback("shop", 0))
	require.Zero(t, c.getBatchStatus(north, 0).Weight)
	require.Contains(t, fmt.Sprint(c.waitForResult(commandID).Warnings), "checkout has 0 healthy instances at site north")
}

func TestFailedAnalysisDoesNotRollBackToStoppedServices(t *testing.T) {
	c := startClusterAt(t, 20)
	c.instanceCounts[north], c.trafficPerTick.Target.ErrorCount = 0, 3
	require.Contains(t, c.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 100)).Reason, "not rolled back")
	require.EqualValues(t, 100, c.getBatchStatus(north, 0).Weight)
}

func TestCutoverWaitsWhileTheLagFallsAndSaysSo(t *testing.T) {
	c := startClusterAt(t, 20)
	c.lag = 5 * time.Minute
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	for ; c.lag > 5*time.Second; c.lag /= 2 {
		c.runFor(8 * time.Second)
		require.Contains(t, c.getBatchStatus(ridge, 0).Blocker,
			"the cutover waits, with writes flowing, because orders lags by "+c.lag.Round(100*time.Millisecond).String())
		require.Empty(t, c.history.operationIDs, "no handoff was ordered")
	}
	c.lag = 0
	require.Contains(t, fmt.Sprint(c.getProgress(north, commandID).Events), "waiting: the cutover waits")
	require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
}

func TestAResourceThatKeepsLaggingDoesNotSplitItsBatch(t *testing.T) {
	c := startClusterAt(t, 20)
	c.lag, c.forcedOutcomes["north/orders"] = time.Minute, ownership.OutcomeDeclined
	// The model fails a declined command that has held or released any resource.
	require.NotEmpty(t, c.requireOutcome(api.CommandDeclined, buildAdvance("shop", 100)).Handoffs)
}

func TestPauseHoldsTheNextStepUntilAResume(t *testing.T) {
	for _, skipsAnalysis := range []bool{false, true} {
		c := startCluster(t, 1)
		commandID := c.submitCommand(north, api.Command{Kind: api.CommandAdvance, Batch: "shop", Weight: new(fullWeight), SkipAnalysis: skipsAnalysis})
		c.runUntil("the weight is 5", func() bool { return c.getBatchStatus(north, 0).Weight == 5 })
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandPause})
		c.runFor(time.Minute)
		c.requireShop(api.BatchShifting, 5, north)
		require.Contains(t, c.getBatchStatus(ridge, 0).Blocker, "paused")
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandResume})
		require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
	}
}

func TestAbortRollsBackTheMovingBatchAtEveryStep(t *testing.T) {
	runAtEveryTick(t, buildAdvance("shop", 100), func(c *modelCluster, commandID string) {
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAbort})
		require.Equal(t, api.CommandAborted, c.waitForResult(commandID).Outcome)
		c.requireShop(api.BatchPending, 0, north)
	})
}

func TestAbortBetweenBatchesEndsOnlyThatMigration(t *testing.T) {
	c := startClusterAt(t, 100)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAbort})
	c.requireOutcome(api.CommandAborted, api.Command{Kind: api.CommandAdvance, Batch: "accounts", ContinuesMigration: true})
	c.requireShop(api.BatchMoved, 100, ridge)
	require.Equal(t, domain.Weight(5), *c.requireOutcome(api.CommandDone, buildAdvance("accounts", 5)).Weight)
}

func TestStatusIdentifiesEachAbort(t *testing.T) {
	c := startCluster(t, 1)
	for range 2 {
		commandID := c.submitCommand(north, api.Command{Kind: api.CommandAbort})
		require.Equal(t, commandID, c.sites[north].machine.GetStatus(c.sites[north].state, c.observeSite(north)).AbortID)
	}
}

func TestStatusExplainsTheEffectiveWeight(t *testing.T) {
	c := startCluster(t, 1)
	c.trafficPerTick = api.BatchTraffic{Source: api.CohortTraffic{RequestCount: 98}, Target: api.CohortTraffic{RequestCount: 2}, PinnedCount: 3}
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 5))
	status := c.getBatchStatus(north, 0)
	require.InDelta(t, 2, *status.EffectiveWeight, 0.01)
	require.Contains(t, status.EffectiveWeightReason, "owner affinity")
}

func TestAnalysisThatLacksInstancesAdvisesARollbackAndNoSkip(t *testing.T) {
	c := startCluster(t, 1)
	commandID := c.submitCommand(north, buildAdvance("shop", 20))
	c.runUntil("the batch is at 5", func() bool { return c.sites[north].state.GetWeights()["shop"] == 5 })
	c.instanceCounts[ridge] = 0
	const expected = "start the instances at site ridge, and repeat `siteshift batch advance shop --to 20`; or run `siteshift batch rollback shop --to 0`"
	require.Equal(t, expected, c.waitForResult(commandID).NextAction)
}
