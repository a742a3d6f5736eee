package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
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
