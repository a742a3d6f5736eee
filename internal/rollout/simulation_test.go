package rollout

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const faultTickCount = 150

var scheduleCount = flag.Uint64("schedules", 2000, "number of simulated schedules")

// Replay one schedule with: go test ./internal/rollout -run 'TestRandomSchedules.*/^seed=17$' -v
func TestRandomSchedulesAreSafeAndConverge(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, seed)
		})
	}
}

func TestRandomSchedulesReachEveryOutcome(t *testing.T) {
	outcomeCounts := map[string]int{}
	for seed := range uint64(100) {
		for outcome, count := range runSchedule(t, seed).history.outcomeCounts {
			outcomeCounts[outcome] += count
		}
	}
	for _, outcome := range []string{
		"advance done", "advance declined", "advance aborted", "advance incomplete", "rollback done", "rollback declined",
		"handoff done", "handoff aborted", "move_control done", "move_control declined", "pause done", "abort done",
	} {
		require.Positive(t, outcomeCounts[outcome], outcome)
	}
}

// runSchedule calls each of extraEvents before each tick with faults.
func runSchedule(t *testing.T, seed uint64, extraEvents ...func(*modelCluster)) *modelCluster {
	c := startCluster(t, seed)
	t.Cleanup(func() {
		for _, event := range c.sites[c.getHomeSite()].state.Migration.AuditLog {
			if t.Failed() {
				t.Log(event.Time.Format("04:05.0"), event.OperationID, event.Message)
			}
		}
	})
	c.faultRate = []float64{0, 0.03, 0.15}[seed%3]
	if seed%2 == 1 {
		c.addHooksAndJob()
	}
	if seed%4 >= 2 {
		c.addPinnedCalls(modelPinnedCalls{callsPerSecond: 1250, isTrialDelivered: true, outcome: []api.Outcome{api.OutcomeSuccess, api.OutcomeReset}[seed/4%2]})
	}
	healthyTraffic := c.trafficPerTick
	// weightLimits holds the weight of each batch's rollbacks since its last advance was submitted.
	weightLimits := map[string]domain.Weight{}
	for range faultTickCount {
		site := bothSites[c.random.IntN(2)]
		switch draw := c.random.IntN(100); {
		case draw < 7:
			c.submitRandomCommand(site, weightLimits)
		case draw < 9:
			c.crashLeader(site)
		case draw < 10, draw < 13 && c.isCut:
			c.isCut = !c.isCut
		case draw == 13:
			c.startElection(site, resourceNames[c.random.IntN(len(resourceNames))])
		case draw == 15, draw == 16:
			c.sites[site].wallOffset = c.drawClockOffset()
		case draw == 17:
			c.lag = []time.Duration{0, 0, time.Minute, c.lag / 2}[c.random.IntN(4)]
		case draw == 18:
			c.instanceCounts[site] = []int{10, 10, 1, 0}[c.random.IntN(4)]
		case draw == 19:
			_, _ = c.trySubmit(c.getHomeSite(), api.Command{Kind: []api.CommandKind{api.CommandPause, api.CommandResume, api.CommandAbort}[c.random.IntN(3)]})
		case draw == 14:
			c.trafficPerTick = []api.BatchTraffic{healthyTraffic, {}, {Target: api.CohortTraffic{RequestCount: 10, ErrorCount: 5}}}[c.random.IntN(3)]
		}
		for _, addEvent := range extraEvents {
			addEvent(c)
		}
		c.runTick()
	}

	c.isCut, c.faultRate, c.trafficPerTick = false, 0, healthyTraffic
	c.lag, c.instanceCounts = 0, map[domain.Site]int{north: 10, ridge: 10}
	c.runUntil("a site accepts the resume", func() bool {
		_, err := c.trySubmit(c.getHomeSite(), api.Command{Kind: api.CommandResume})
		return err == nil
	})
	c.waitUntilIdle()
	c.waitForEffects()
	require.Equal(t, c.sites[north].state.GetWeights(), c.sites[ridge].state.GetWeights())
	for batch, limit := range weightLimits {
		require.LessOrEqual(t, c.sites[north].state.GetWeights()[batch], limit, "a rollback of %s was lost", batch)
	}
	c.runFor(time.Second)
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAdvance, Batch: "shop", Weight: new(fullWeight), SkipAnalysis: true})
	return c
}

func (c *modelCluster) submitRandomCommand(site domain.Site, weightLimits map[string]domain.Weight) {
	batch := []string{"shop", "shop", "accounts"}[c.random.IntN(3)]
	switch draw := c.random.IntN(10); {
	case draw < 5:
		command := buildAdvance(batch, []domain.Weight{5, 20, 100, 100}[c.random.IntN(4)])
		command.SkipAnalysis, command.DryRun = c.random.IntN(2) == 0, c.random.IntN(10) == 0
		if _, err := c.trySubmit(c.getHomeSite(), command); err == nil {
			delete(weightLimits, batch)
		}
	case draw < 8:
		command := buildRollback(batch, []domain.Weight{0, 5, 20}[c.random.IntN(3)])
		isRaising := *command.Weight > c.sites[c.getHomeSite()].state.GetWeights()[batch]
		command.ID = c.submitCommand(site, command)
		require.LessOrEqual(c.t, c.sites[site].state.GetWeights()[batch], *command.Weight, "routing is restored at once")
		if c.random.IntN(2) == 0 {
			c.submitCommand(c.inv.GetOtherSite(site), command)
		}
		// A rollback that would raise the weight is declined, and does not stop a running advance.
		if limit, found := weightLimits[batch]; !isRaising && (!found || *command.Weight < limit) {
			weightLimits[batch] = *command.Weight
		}
	case draw < 9:
		_, _ = c.trySubmit(c.getHomeSite(), api.Command{Kind: api.CommandHandoff, Resource: resourceNames[c.random.IntN(len(resourceNames))], Site: site})
	default:
		_, _ = c.trySubmit(c.getHomeSite(), api.Command{Kind: api.CommandMoveControl, Site: site})
	}
}

func (c *modelCluster) waitUntilIdle() {
	c.runUntil("both sites are idle and equal", func() bool {
		first, second := c.sites[north].state, c.sites[ridge].state
		return first.Migration.Version == second.Migration.Version &&
			len(first.Migration.listRunning())+len(first.LocalRollbacks)+len(second.LocalRollbacks)+len(c.handoffs) == 0
	})
}
