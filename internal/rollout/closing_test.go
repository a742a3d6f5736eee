package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

var (
	finalizeCommand = api.Command{Kind: api.CommandFinalize}
	rehearseCommand = api.Command{Kind: api.CommandRehearse, Duration: 10 * time.Second}
)

func (c *modelCluster) moveAllBatches() *modelCluster {
	for _, batch := range []string{"shop", "accounts"} {
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAdvance, Batch: batch, Weight: new(fullWeight), SkipAnalysis: true})
	}
	c.runFor(time.Second)
	return c
}

// checkFinalized requires that a finalized state has left nothing at the source site.
func (c *modelCluster) checkFinalized() {
	for _, site := range c.sites {
		if site.state.Migration.IsFinalized && !c.hasMissedTakeover(site.state.Migration) {
			require.Equal(c.t, map[string]domain.Weight{"shop": 100, "accounts": 100}, site.state.GetWeights())
			require.False(c.t, c.effects.leaseEnds[north].After(c.now), "the job runs at the closed site")
			for _, resource := range resourceNames {
				require.Equal(c.t, ridge, c.getOwner(resource), resource)
			}
		}
	}
}

func TestRandomClosingsAreSafeAndConverge(t *testing.T) {
	finalizedCount := uint64(0)
	for seed := range *scheduleCount / 10 {
		c := startCluster(t, seed).addHooksAndJob().moveAllBatches()
		c.faultRate = []float64{0, 0.03, 0.15}[seed%3]
		for range faultTickCount / 2 {
			switch site, draw := bothSites[c.random.IntN(2)], c.random.IntN(100); {
			case draw < 12:
				command := []api.Command{finalizeCommand, finalizeCommand, rehearseCommand, {Kind: api.CommandEndRehearsal}}[c.random.IntN(4)]
				_, _ = c.trySubmit(c.getHomeSite(), command)
			case draw < 14:
				_, _ = c.trySubmit(site, buildRollback("shop", 20))
			case draw < 15:
				_, _ = c.trySubmit(site, api.Command{Kind: api.CommandHandoff, Resource: "users", Site: north})
			case draw < 18:
				c.crashLeader(site)
			case draw < 20, draw < 28 && c.isCut:
				c.isCut = !c.isCut
			}
			c.runTick()
		}
		c.isCut, c.faultRate = false, 0
		c.waitUntilIdle()
		if c.sites[north].state.Migration.IsFinalized {
			finalizedCount++
		}
		c.moveAllBatches().requireOutcome(api.CommandDone, finalizeCommand)
	}
	require.Greater(t, finalizedCount, *scheduleCount/100)
	require.Less(t, finalizedCount, *scheduleCount/10)
}

func TestClosingNamesWhatIsLeftAtTheSource(t *testing.T) {
	c := startClusterAt(t, 100)
	c.inv.Services, c.inv.Jobs = append(c.inv.Services, inventory.Service{Name: "fax"}), []inventory.Job{{Name: "backup"}}
	c.effects.leaseEnds = map[domain.Site]time.Time{}
	for _, command := range []api.Command{finalizeCommand, rehearseCommand} {
		require.Equal(t, "batches that have not moved: accounts; services that are in no batch: fax; "+
			"resources that site ridge does not own: users; jobs that do not run at site ridge: backup",
			c.requireOutcome(api.CommandDeclined, command).Reason)
	}
}

func TestFinalizeNeedsAHealthyMajorityAtTheTarget(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	c.editObservation = editReplicas(func(replica *api.ReplicaStatus) { replica.Healthy = replica.Agent != "ridge-1" })
	require.Contains(t, c.requireOutcome(api.CommandIncomplete, finalizeCommand).Reason, "orders has 1 healthy replicas of 2 at site ridge")
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
}

func TestNothingReturnsAfterFinalize(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandFinalize, DryRun: true})
	c.requireShop(api.BatchMoved, 100, ridge)
	for range 2 {
		c.requireOutcome(api.CommandDone, finalizeCommand)
	}
	c.requireShop(api.BatchFinalized, 100, ridge)
	require.True(t, c.getRecord(ridge, "users").Finalized)
	for _, command := range []api.Command{buildRollback("shop", 0), rehearseCommand, {
		Kind: api.CommandHandoff, Resource: "users", Site: north,
	}, {Kind: api.CommandMoveControl, Site: north}, {Kind: api.CommandApply, Plan: buildPlan()}} {
		require.Equal(t, finalizedReason, c.requireOutcome(api.CommandDeclined, command).Reason)
	}
	_, err := c.trySubmit(north, buildRollback("shop", 0))
	require.ErrorIs(t, err, ErrNotWriter)
}

func TestFinalizedStateOutranksAForcedMove(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandMoveControl, Site: ridge})
	c.isCut, c.history.allowsTwoWriters = true, true
	c.requireOutcome(api.CommandDone, finalizeCommand)
	c.submitCommand(north, api.Command{Kind: api.CommandMoveControl, Site: north, Force: true})
	c.submitCommand(north, buildRollback("shop", 0))
	c.isCut = false
	c.runFor(3 * time.Second)
	c.requireShop(api.BatchFinalized, 100, ridge)
}

func TestRehearsalEndsByTimeoutStopOrRollback(t *testing.T) {
	for name, test := range map[string]struct {
		end      func(c *modelCluster)
		expected api.CommandOutcome
	}{
		"timeout":  {func(c *modelCluster) { c.crashLeader(ridge); c.runFor(9 * time.Second) }, api.CommandDone},
		"stop":     {func(c *modelCluster) { c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandEndRehearsal}) }, api.CommandDone},
		"rollback": {func(c *modelCluster) { c.isCut = true; c.submitCommand(north, buildRollback("shop", 0)) }, api.CommandAborted},
	} {
		c := startCluster(t, 1).moveAllBatches()
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandMoveControl, Site: ridge})
		commandID := c.submitCommand(ridge, rehearseCommand)
		c.runFor(3 * time.Second)
		refusing := c.sites[north].state
		require.True(t, refusing.IsSourceRefusing(), name)
		test.end(c)
		require.False(t, c.sites[north].state.IsSourceRefusing(), name)
		require.Greater(t, c.sites[north].state.RoutingVersion, refusing.RoutingVersion, name)
		c.isCut = false
		require.Equal(t, test.expected, c.waitForResult(commandID).Outcome, name)
	}
}

func TestStatusSaysWhyABatchIsNotReversible(t *testing.T) {
	for expected, arrange := range map[string]func(c *modelCluster){
		"orders lags by 1m0s":                            func(c *modelCluster) { c.lag = time.Minute },
		"checkout has 4 healthy instances at site north": func(c *modelCluster) { c.instanceCounts[north] = 4 },
		"so orders, carts cannot return":                 func(c *modelCluster) { c.isCut = true },
		"orders: unlogged": func(c *modelCluster) {
			c.editObservation = editReplicas(func(replica *api.ReplicaStatus) {
				replica.Findings = []domain.Finding{{Name: "waived"}, {Name: "unlogged", Blocking: true}}
			})
		},
		"orders has 0 healthy replicas of 2 at site north": func(c *modelCluster) {
			c.editObservation = editReplicas(func(replica *api.ReplicaStatus) { replica.Healthy = replica.Site == ridge })
		},
	} {
		c := startClusterAt(t, 100)
		require.True(t, c.getBatchStatus(north, 0).IsReversible)
		arrange(c)
		c.runFor(3 * time.Second)
		status := c.getBatchStatus(north, 0)
		require.False(t, status.IsReversible, expected)
		require.Contains(t, status.IrreversibleReasons[0], expected)
		require.True(t, c.getBatchStatus(north, 1).IsReversible, "a pending batch")
	}
}

// finalizeRecords does the leader's part once the state is finalized.
func (c *modelCluster) finalizeRecords(name domain.Site) {
	for _, resource := range resourceNames {
		records := map[string]ownership.Record{resource: c.getRecord(name, resource)}
		if kind, isDue := (Machine{Inventory: c.inv, Site: name}).ListFinalizations(c.sites[name].state.Migration, records)[resource]; isDue && !c.drawFault() {
			c.applyTransition(name, resource, ownership.Transition{Kind: kind})
		}
	}
}

func TestFinalizedBatchNeverLeavesFullWeight(t *testing.T) {
	c := startClusterAt(t, 20)
	c.requireOutcome(api.CommandDone, buildAdvance("accounts", 100))
	c.runFor(time.Second)
	c.trafficPerTick = api.BatchTraffic{}
	c.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 100))
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandFinalize})
	c.trafficPerTick.Target = api.CohortTraffic{RequestCount: 10, ErrorCount: 10}
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.requireShop(api.BatchFinalized, 100, ridge)

	// An earlier build could store an automatic rollback after the finalization.
	site := c.sites[ridge]
	stored := site.machine.beginChange(site.state, c.observeSite(ridge))
	stored.startAutomaticRollback(stored.createOperation(buildAdvance("shop", 100)), "analysis")
	repaired, _ := site.machine.Step(stored.finishChange(), c.observeSite(ridge))
	require.Equal(t, Batch{Weight: fullWeight}, repaired.Migration.Batches["shop"])
	require.Empty(t, repaired.Migration.listRunning())
}

func TestRestoreOfBothStoresRestartsNoStoppedRehearsal(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	c.submitCommand(north, api.Command{Kind: api.CommandRehearse, Duration: time.Hour})
	c.runFor(3 * time.Second)
	require.True(t, c.sites[north].state.IsSourceRefusing())
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandEndRehearsal})
	restoreStores()
	c.runFor(3 * time.Second)
	require.False(t, c.sites[north].state.IsSourceRefusing())
}

func TestFinalizeNeedsTheNameOfEachUnmanagedMember(t *testing.T) {
	c, plan := startCluster(t, 1), buildPlan()
	plan.Batches[0].Members = append(plan.Batches[0].Members, "billing-mysql", "queue")
	c.inv.Planning.Pinned = []string{"mainframe"}
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	c.moveAllBatches()
	c.requireOutcome(api.CommandDone, rehearseCommand)
	command := finalizeCommand
	require.Contains(t, c.requireOutcome(api.CommandDeclined, command).Reason, ": billing-mysql, mainframe, queue")
	command.MovedMembers = []string{"queue", "mainframe", "billing"}
	require.Regexp(t, ": billing-mysql$", c.requireOutcome(api.CommandDeclined, command).Reason)
	command.MovedMembers[2] = "billing-mysql"
	c.requireOutcome(api.CommandDone, command)
}

func TestARehearsalAttachesOnlyToOneOfItsDuration(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	running := api.Command{Kind: api.CommandRehearse, Duration: 8 * time.Second}
	c.submitCommand(north, running)
	c.runFor(time.Second)
	result := c.requireOutcome(api.CommandDeclined, api.Command{Kind: api.CommandRehearse, Duration: time.Hour})
	require.Equal(t, "`siteshift rehearse --duration 8s` is running", result.Reason)
	c.requireOutcome(api.CommandDone, running)
}
