package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
)

// fillOperations ends as many commands as the state keeps.
func (c *modelCluster) fillOperations() {
	for range maxFinishedOperations {
		c.submitCommand(c.getHomeSite(), api.Command{Kind: api.CommandResume})
	}
}

func (c *modelCluster) restoreTargetStore(backup SiteState) {
	c.sites[ridge].state = backup
	c.sites[ridge].restoreID += "x"
	c.crashLeader(ridge)
}

func TestRestoreRepeatsNoExecutedRollbackAndKeepsANewOne(t *testing.T) {
	c := startClusterAt(t, 20)
	c.isCut = true
	c.submitCommand(ridge, buildRollback("shop", 0))
	backup := c.sites[ridge].state
	c.restoreTargetStore(backup)
	c.isCut = false
	c.runFor(3 * time.Second)
	c.requireShop(api.BatchPending, 0, north)

	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.requireOutcome(api.CommandDone, buildAdvance("accounts", 20))
	c.fillOperations()
	c.restoreTargetStore(backup)
	c.submitCommand(ridge, buildRollback("accounts", 5))
	c.runFor(5 * time.Second)
	c.requireShop(api.BatchMoved, 100, ridge)
	require.EqualValues(t, 5, c.getBatchStatus(north, 1).Weight)
}

func TestForcedMoveKeepsEveryLowerWeightOfTheFormerHome(t *testing.T) {
	c := startClusterAt(t, 20)
	c.isCut, c.history.allowsTwoWriters = true, true
	c.requireOutcome(api.CommandDone, buildRollback("shop", 5))
	c.fillOperations()
	c.submitCommand(ridge, api.Command{Kind: api.CommandMoveControl, Site: ridge, Force: true})
	c.fillOperations()
	c.isCut = false
	c.runFor(3 * time.Second)
	c.requireShop(api.BatchShifting, 5, north)
}

func TestResultOutlastsTheCommandsThatEndedBeforeIt(t *testing.T) {
	c := startCluster(t, 1)
	commandID := c.submitCommand(north, buildAdvance("shop", 5))
	c.fillOperations()
	require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)

	commandID = c.submitCommand(north, buildAdvance("shop", 20))
	c.submitCommand(north, buildRollback("shop", 0))
	c.fillOperations()
	require.Equal(t, api.CommandAborted, c.waitForResult(commandID).Outcome)
}

func TestFinalizedRecordsFinalizeAnOlderState(t *testing.T) {
	c := startCluster(t, 1)
	backups := []SiteState{c.sites[ridge].state, {}}
	for _, command := range []api.Command{buildAdvance("shop", 100), buildAdvance("accounts", 100), {Kind: api.CommandFinalize}} {
		c.requireOutcome(api.CommandDone, command)
	}
	c.inv.Jobs = []inventory.Job{{Name: "billing", Follows: "orders"}}
	for _, backup := range backups {
		c.restoreTargetStore(backup)
		site := c.sites[ridge]
		state, _ := site.machine.Step(site.state, c.observeSite(ridge))
		require.True(t, state.Migration.IsFinalized)
		require.Equal(t, ridge, site.machine.GetHomeSite(state.Migration))
		for _, member := range []string{"checkout", "login", "orders"} {
			require.Equal(t, fullWeight, state.GetWeights()[c.inv.IndexBatches(*state.Migration.Plan)[member]], member)
		}
		require.True(t, site.machine.GetJobSignal(state, site.restoreID, c.inv.Jobs[0]).IsActive)
	}
}

// backUpStores returns a function that restores the current state of both sites.
func (c *modelCluster) backUpStores() (restoreStores func()) {
	northBackup, ridgeBackup := c.sites[north].state, c.sites[ridge].state
	return func() {
		c.restoreTargetStore(ridgeBackup)
		c.sites[north].state, c.sites[north].restoreID = northBackup, c.sites[north].restoreID+"x"
		c.crashLeader(north)
	}
}

func requireRollbackSurvivesRestore(t *testing.T, c *modelCluster) {
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	restoreStores()
	for range 3 * time.Second / tickInterval {
		c.runTick()
		for _, site := range c.sites {
			require.Zero(t, site.savedRouting.Weights["shop"])
		}
	}
	c.confirmShownWeights()
	c.requireShop(api.BatchPending, 0, north)
}

func TestRestoreOfBothStoresKeepsALaterRollbackOfAShiftingBatch(t *testing.T) {
	c := startClusterAt(t, 20)
	requireRollbackSurvivesRestore(t, c)
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	c.requireShop(api.BatchPending, 0, north)
}

func TestRestoreOfBothStoresKeepsALaterRollback(t *testing.T) {
	c := startClusterAt(t, 100)
	c.requireOutcome(api.CommandDone, buildAdvance("accounts", 20))
	requireRollbackSurvivesRestore(t, c)
	require.EqualValues(t, 20, c.getBatchStatus(north, 1).Weight)
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
}

func TestRestoreOfBothStoresResumesNoPreemptedAdvance(t *testing.T) {
	c := startCluster(t, 1)
	c.submitCommand(north, buildAdvance("shop", 100))
	restoreStores := c.backUpStores()
	c.runUntil("the proxy has weight 5", func() bool { return c.sites[north].savedRouting.Weights["shop"] == 5 })
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	restoreStores()
	c.runFor(10 * time.Second)
	c.requireShop(api.BatchPending, 0, north)
}

func TestRestoreIgnoresAProxyThatMissedAnAdvance(t *testing.T) {
	c := startClusterAt(t, 5)
	backup, outdated := c.sites[north].state, c.sites[north].savedRouting
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.runFor(time.Second)
	c.sites[north].state, c.sites[north].restoreID, c.sites[north].savedRouting = backup, "restored", outdated
	c.crashLeader(north)
	c.runFor(3 * time.Second)
	c.requireShop(api.BatchMoved, 100, ridge)
}

func TestRestoreIgnoresAProxyThatMissedAnAdvanceOfAnEarlierRelease(t *testing.T) {
	for _, laterCommandCount := range []int{0, maxFinishedOperations} {
		c := startClusterAt(t, 5)
		outdated := c.sites[north].savedRouting
		c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
		for range laterCommandCount {
			c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandResume})
		}
		c.runFor(time.Second)
		for _, site := range c.sites {
			site.state.Migration.Batches["shop"] = Batch{Weight: 100}
		}
		c.sites[north].restoreID, c.sites[north].savedRouting = "restored", outdated
		c.crashLeader(north)
		c.runFor(3 * time.Second)
		c.requireShop(api.BatchMoved, 100, ridge)
	}
}

func TestRestoreOfBothStoresKeepsTheRollbackOfAnAdvanceOfAnEarlierRelease(t *testing.T) {
	c := startClusterAt(t, 100)
	c.runFor(time.Second)
	for _, site := range c.sites {
		site.state.Migration.Batches["shop"] = Batch{Weight: 100}
	}
	requireRollbackSurvivesRestore(t, c)
}

func TestRestoredSiteWaitsForItsProxiesUntilATimeout(t *testing.T) {
	c := startClusterAt(t, 20)
	site := c.sites[ridge]
	c.restoreTargetStore(site.state)
	site.savedRouting = SavedRouting{IsIncomplete: true}
	c.runFor(savedRoutingTimeout - time.Second)
	require.False(t, site.state.IsVerified(site.restoreID))
	c.runFor(2 * time.Second)
	require.True(t, site.state.IsVerified(site.restoreID))
	c.requireShop(api.BatchShifting, 20, north)
}
