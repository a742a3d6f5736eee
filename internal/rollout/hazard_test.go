package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

func TestOnlyARollbackThatBreaksWorkingCallsNeedsConfirmation(t *testing.T) {
	cutLink := func(c *modelCluster) { c.isCut = true }
	for name, test := range map[string]struct {
		weight         domain.Weight
		causeFault     func(*modelCluster)
		expectedHazard string
	}{
		"moved, healthy":                 {100, func(*modelCluster) {}, ""},
		"moved, link cut":                {100, cutLink, "without their data"},
		"shifting, link cut":             {20, cutLink, ""},
		"moved, few instances at north":  {100, func(c *modelCluster) { c.instanceCounts[north] = 1 }, ""},
		"moved, no instance at north":    {100, func(c *modelCluster) { c.instanceCounts[north] = 0 }, "no healthy instance"},
		"moved, no instance at any site": {100, func(c *modelCluster) { c.instanceCounts[north], c.instanceCounts[ridge] = 0, 0 }, ""},
	} {
		c := startClusterAt(t, test.weight)
		test.causeFault(c)
		c.runFor(3 * time.Second)
		isHarmful := test.expectedHazard != ""
		for _, site := range bothSites {
			checkRollback := func(command api.Command) (api.CommandResult, bool) {
				command.ID = "checked"
				return c.sites[site].machine.CheckRollback(c.sites[site].state, command, c.observeSite(site))
			}
			command := buildRollback("shop", 0)
			result, isDecided := checkRollback(command)
			require.Equal(t, []bool{isHarmful, isHarmful}, []bool{isDecided, result.IsHarmful}, name)
			require.Contains(t, result.Reason, test.expectedHazard, name)
			require.Equal(t, result.Reason, c.getBatchStatus(site, 0).RollbackHazard, name)

			dryRun, _ := checkRollback(buildRollbackDryRun("shop"))
			require.Equal(t, isHarmful, dryRun.Outcome == api.CommandDeclined, name)
			require.Equal(t, c.isCut && !isHarmful, dryRun.Outcome == api.CommandDone, name)

			command.AcceptsOutage = true
			_, isDecided = checkRollback(command)
			require.False(t, isDecided, name)
			c.submitCommand(site, command)
			_, isDecided = checkRollback(buildRollback("shop", 0))
			require.False(t, isDecided, "%s: a repeated rollback must reattach without the flag", name)
		}
	}
}

func TestAbortThatBreaksWorkingCallsNeedsConfirmation(t *testing.T) {
	c := startClusterAt(t, 20)
	c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntil("the weight is 100", func() bool { return c.getBatchStatus(north, 0).Weight == 100 })
	isDeclined := func(acceptsOutage bool) bool {
		command := api.Command{ID: "abort", Kind: api.CommandAbort, AcceptsOutage: acceptsOutage}
		result, _ := c.sites[north].machine.CheckRollback(c.sites[north].state, command, c.observeSite(north))
		return result.IsHarmful && result.Kind == api.CommandAbort
	}
	require.False(t, isDeclined(false))
	c.instanceCounts[north] = 0
	require.True(t, isDeclined(false))
	require.False(t, isDeclined(true))
}

func TestBatchIsNotReversibleWithoutAProxyAtTheSourceSite(t *testing.T) {
	c := startClusterAt(t, 20)
	for proxyCount, isReversible := range map[int]bool{1: false, 2: true} {
		c.editObservation = func(observation *Observation) {
			observation.Reports[north] = SiteReport{ProxyCount: proxyCount, DownProxies: []string{"proxy"}}
		}
		require.Equal(t, isReversible, c.getBatchStatus(north, 0).IsReversible)
	}
}

func TestBatchIsNotReversibleWhileAPrimaryCannotReachItsStore(t *testing.T) {
	c := startClusterAt(t, 100)
	for _, agent := range c.inv.Agents {
		c.editObservation = func(observation *Observation) {
			for index, replica := range observation.Health.Replicas["orders"] {
				observation.Health.Replicas["orders"][index].IsStoreUnreachable = replica.Agent == agent.Name
			}
		}
		require.Equal(t, agent.Name != c.getRecord(agent.Site, "orders").Primary, c.getBatchStatus(north, 0).IsReversible, agent.Name)
	}
}

func TestBatchIsNotReversibleWhileItsOwnerHasADirectClient(t *testing.T) {
	c := startClusterAt(t, 100)
	for _, isAtOwner := range []bool{false, true} {
		c.editObservation = func(observation *Observation) {
			for index, replica := range observation.Health.Replicas["orders"] {
				observation.Health.Replicas["orders"][index].HasBlockingClient = replica.Writable == isAtOwner
			}
		}
		require.Equal(t, !isAtOwner, c.getBatchStatus(north, 0).IsReversible)
	}
}

func TestBatchIsNotReversibleBeforeThePreflightOfAnElectedPrimary(t *testing.T) {
	c := startClusterAt(t, 20)
	c.editResult = func(order Order, result *ownership.HandoffResult) {
		result.Route.Epoch = c.getRecord(ridge, order.ID.Resource).Epoch
	}
	c.requireOutcome(api.CommandDone, buildUnanalyzedAdvance(100))
	c.editObservation = func(observation *Observation) {
		for index, replica := range observation.Health.Replicas["orders"] {
			observation.Health.Replicas["orders"][index].AwaitsPreflight = replica.Writable
		}
	}
	require.True(t, c.getBatchStatus(north, 0).IsReversible, "the handoff has run the checks")
	c.startElection(ridge, "orders")
	c.runFor(ownership.StallLimit)
	require.Regexp(t, `^\[orders: agent \S+ has not run the preflight checks yet]$`, c.getBatchStatus(north, 0).IrreversibleReasons)
}

func TestRollbackToASourceSiteThatMayBeDeadNeedsConfirmation(t *testing.T) {
	for name, editReport := range map[string]func(*SiteReport){
		"its proxies do not answer": func(report *SiteReport) { report.Routing.IsOtherSiteUnreachable = true },
		"every call to it spills over": func(report *SiteReport) {
			report.RecentTraffic = map[string]api.RecentTraffic{"shop": {SpilloverCount: 8}}
		},
	} {
		c := startClusterAt(t, 20)
		c.isCut = true
		c.runFor(3 * time.Second)
		observation, site, command := c.observeSite(ridge), c.sites[ridge], buildRollback("shop", 0)
		report := observation.Reports[ridge]
		editReport(&report)
		observation.Reports[ridge], command.ID = report, "checked"
		result, _ := site.machine.CheckRollback(site.state, command, observation)
		require.True(t, result.IsHarmful, name)
		require.Equal(t, result.Reason, site.machine.GetStatus(site.state, observation).Batches[0].RollbackHazard, name)
		command.IsAcceptedElsewhere = true
		_, isDecided := site.machine.CheckRollback(site.state, command, observation)
		require.False(t, isDecided, name)
	}
}

func TestSourceSiteChecksItsInstancesDuringALinkCut(t *testing.T) {
	c := startClusterAt(t, 20)
	c.isCut, c.instanceCounts[north] = true, 0
	c.runFor(3 * time.Second)
	require.Contains(t, c.getBatchStatus(north, 0).RollbackHazard, "no healthy instance")
}

func TestRollbackHandsOverOnlyItsConfirmedResources(t *testing.T) {
	c := startClusterAt(t, 100)
	command := buildRollback("shop", 0)
	command.ConfirmedResources = []string{}
	commandID := c.submitCommand(north, command)
	c.crashLeader(north)
	result := c.waitForResult(commandID)
	require.Equal(t, api.CommandIncomplete, result.Outcome)
	require.Contains(t, result.Reason, "orders, carts")
	c.runFor(3 * time.Minute)
	c.requireShop(api.BatchSplit, 0, ridge)

	command.ConfirmedResources = []string{"carts", "orders"}
	c.requireOutcome(api.CommandDone, command)
	c.requireShop(api.BatchPending, 0, north)
}

func TestRollbackWithConfirmedResourcesLimitsNoOtherRollback(t *testing.T) {
	limited := buildRollback("shop", 0)
	limited.ConfirmedResources = []string{}
	for _, commands := range [][2]api.Command{{buildRollback("shop", 5), limited}, {buildRollback("shop", 0), limited}, {limited, buildRollback("shop", 0)}} {
		c := startClusterAt(t, 100)
		c.submitCommand(north, commands[0])
		c.requireOutcome(api.CommandDone, commands[1])
		c.requireShop(api.BatchPending, 0, north)
	}
}

func TestRollbackToASiteWithoutProxiesNeedsConfirmationWhileCallsEnterAtTheTarget(t *testing.T) {
	c := startClusterAt(t, 20)
	for _, callCount := range []uint64{0, 20} {
		c.editObservation = func(observation *Observation) {
			report := observation.Reports[ridge]
			report.Routing.IsOtherSiteUnreachable = true
			report.RecentTraffic = map[string]api.RecentTraffic{"shop": {Target: api.OutcomeCount{RequestCount: callCount}}}
			observation.Reports[ridge] = report
		}
		status := c.getBatchStatus(north, 0)
		require.Equal(t, []bool{callCount == 0, callCount == 0}, []bool{status.RollbackHazard == "", status.IsReversible})
	}
}
