package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func buildConfirmation(shopWeight, accountsWeight domain.Weight) api.Command {
	return api.Command{Kind: api.CommandConfirm, Weights: map[string]domain.Weight{"shop": shopWeight, "accounts": accountsWeight}}
}

func (c *modelCluster) confirmShownWeights() {
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandConfirm, Weights: c.sites[c.getHomeSite()].state.GetWeights()})
}

func (c *modelCluster) requireProxyWeights(shopWeight, accountsWeight domain.Weight) {
	c.t.Helper()
	for name, site := range c.sites {
		require.Equal(c.t, buildConfirmation(shopWeight, accountsWeight).Weights, site.savedRouting.Weights, name)
	}
}

func TestRestoreOfBothStoresKeepsALaterAdvance(t *testing.T) {
	c := startClusterAt(t, 20)
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	restoreStores()
	c.runFor(time.Minute)
	c.requireProxyWeights(100, 0)
	const expectedCommand = "`siteshift control confirm accounts=0 shop=100`"
	require.Contains(t, c.requireOutcome(api.CommandDeclined, buildAdvance("accounts", 5)).NextAction, expectedCommand)
	require.Contains(t, c.requireOutcome(api.CommandDeclined, api.Command{Kind: api.CommandConfirm}).NextAction, expectedCommand)
	require.Contains(t, c.getBatchStatus(north, 0).Blocker, "the proxies of site ridge use 100; site ridge owns orders")

	c.confirmShownWeights()
	c.requireShop(api.BatchMoved, 100, ridge)
	c.requireOutcome(api.CommandDone, buildConfirmation(100, 0))
	c.requireOutcome(api.CommandDeclined, buildConfirmation(100, 100))
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	c.requireShop(api.BatchPending, 0, north)
}

func TestWipedProxiesGetNoWeightOfABackup(t *testing.T) {
	c := startClusterAt(t, 20)
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	restoreStores()
	c.sites[north].savedRouting, c.sites[ridge].savedRouting = SavedRouting{}, SavedRouting{}
	c.runFor(time.Minute)
	for _, site := range c.sites {
		require.Empty(t, site.savedRouting.Weights)
	}
	c.requireOutcome(api.CommandDone, buildConfirmation(0, 0))
	c.requireProxyWeights(0, 0)
}

func TestRollbackConfirmsOnlyItsOwnBatch(t *testing.T) {
	c := startCluster(t, 1).addHooksAndJob()
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.requireOutcome(api.CommandDone, buildAdvance("accounts", 20))
	restoreStores()
	c.runFor(5 * time.Second)
	require.Empty(t, c.requireOutcome(api.CommandDone, buildRollback("shop", 5)).UnroutedSites)
	c.requireShop(api.BatchShifting, 5, north)
	c.requireProxyWeights(5, 20)
	require.True(t, c.isJobRunning(north))
	c.requireOutcome(api.CommandDeclined, buildAdvance("shop", 20))
	c.requireOutcome(api.CommandDone, buildRollback("accounts", 0))
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 20))
}

func TestLossOfBothStoresIsNotTakenForANewDeployment(t *testing.T) {
	c := startClusterAt(t, 100)
	for name, site := range c.sites {
		site.state = SiteState{}
		c.crashLeader(name)
	}
	c.runFor(5 * time.Second)
	require.Contains(t, c.requireOutcome(api.CommandDeclined, api.Command{Kind: api.CommandConfirm}).NextAction, "siteshift apply")
	_, err := c.trySubmit(north, buildConfirmation(100, 0))
	require.ErrorContains(t, err, "is not in the plan")
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: buildPlan()})
	c.runFor(5 * time.Second)
	c.requireProxyWeights(100, 0)
	_, err = c.trySubmit(north, buildConfirmation(50, 0))
	require.ErrorContains(t, err, "expected one of")
	c.confirmShownWeights()
	c.requireShop(api.BatchMoved, 100, ridge)
}

func TestTheProxiesKeepTheFinalizationOfABatchWithoutAResource(t *testing.T) {
	c := startCluster(t, 1)
	c.inv.Services = append(c.inv.Services, inventory.Service{Name: "mailer"})
	plan := buildPlan()
	plan.Batches = append(plan.Batches, domain.Batch{Name: "mail", Members: []string{"mailer"}})
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, buildAdvance("mail", 100))
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandFinalizeBatch, Batch: "mail"})
	c.runFor(time.Second)
	restoreStores()
	c.runFor(5 * time.Second)
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	c.runFor(time.Second)
	require.Contains(t, c.requireOutcome(api.CommandDeclined, buildRollback("mail", 0)).Reason, "is finalized")
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandConfirm, Weights: map[string]domain.Weight{"accounts": 0, "mail": 100}})
	c.runFor(time.Second)
	require.Equal(t, []string{"mail"}, c.sites[north].state.Migration.FinalizedBatches)
}

func TestACommandIsNotResubmittedOnceItsResultMayBeEvicted(t *testing.T) {
	c := startCluster(t, 1)
	firstSentAt, pause := c.observeSite(north).WallTime, api.Command{ID: "evicted", Kind: api.CommandPause}
	for range maxFinishedOperations {
		require.NoError(t, c.sites[north].state.Migration.CheckResubmission(pause, firstSentAt.Add(time.Nanosecond)))
		c.runFor(tickInterval)
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandResume})
	}
	state := c.sites[north].state.Migration
	require.ErrorContains(t, state.CheckResubmission(pause, firstSentAt), "may have run")
	require.NoError(t, state.CheckResubmission(buildRollback("shop", 0), firstSentAt))
	require.NoError(t, state.CheckResubmission(pause, c.observeSite(north).WallTime))
}
