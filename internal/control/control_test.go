package control_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control"
	"siteshift.example/siteshift/internal/control/store"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/linkemulator"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

var (
	cutLink  = linkemulator.Change{Cut: &linkemulator.Selector{}}
	healLink = linkemulator.Change{Heal: &linkemulator.Selector{}}
)

func TestOtherSiteForwardsCommandsAndBothSitesRouteAlike(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	operator := c.newClient(ridge)
	require.Len(t, c.requireOutcome(api.CommandDone, operator, buildAdvance(100)).Handoffs, 1)
	c.waitForShop(api.BatchMoved, 100, ridge, bothSites...)
	require.Positive(t, c.requireOutcome(api.CommandDone, operator, rollbackShop).OwnershipDuration)
	c.waitForShop(api.BatchPending, 0, north, bothSites...)

	c.waitForStatus(operator, func(t *assert.CollectT, status *api.Status) {
		assert.Equal(t, 2, status.Resources[0].HealthyReplicaCount)
		assert.Equal(t, []string{"north-agent: copying", "ridge-agent: copying"}, status.Resources[1].Blockers)
	})
}

// The test is not parallel, because the new leader has only 2 s to connect to the other site.
func TestCutoverSurvivesTheRestartOfEveryControlNode(t *testing.T) {
	c := startCluster(t, 3)
	started, resume := c.blockHandoffs()
	requireOutcome := c.startCommand(t.Context(), c.newClient(bothSites...), buildAdvance(100))
	<-started
	c.stopControls(north)
	c.startControls(north)
	resume()
	requireOutcome(api.CommandDone)
	c.waitForShop(api.BatchMoved, 100, ridge, bothSites...)
}

func TestDetachedCommandContinuesAndItsRepeatAttaches(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	operator := c.newClient(bothSites...)
	started, resume := c.blockHandoffs()
	ctx, detach := context.WithCancel(t.Context())
	requireDetached := c.startCommand(ctx, operator, buildAdvance(100))
	<-started
	detach()
	requireDetached(api.CommandIncomplete)
	c.waitForShop(api.BatchCuttingOver, 20, north, bothSites...)
	c.requireOutcome(api.CommandDeclined, operator, buildAdvance(20))
	c.requireOutcome(api.CommandDone, operator, api.Command{Kind: api.CommandAdvance, Batch: "accounts"})

	result, err := operator.RunCommand(t.Context(), buildAdvance(100), func(api.Event) { resume() })
	require.NoError(t, err)
	require.NoError(t, result.GetError())
	require.Len(t, result.Handoffs, 1)
}

func TestRollbackFencesARunningHandoff(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	operator := c.newClient(bothSites...)
	started, resume := c.blockHandoffs()
	requireAdvance := c.startCommand(t.Context(), operator, buildAdvance(100))
	<-started
	c.requireOutcome(api.CommandDone, operator, rollbackShop)
	requireAdvance(api.CommandAborted)

	resume()
	read := ownership.Transition{Kind: ownership.Read}
	require.Eventually(t, func() bool { return c.applyTransition(ridge, "orders", read).Reservation.Epoch > 0 }, waitTimeout, pollInterval)
	require.EqualValues(t, 2, c.applyTransition(north, "orders", read).Generation)
	c.waitForShop(api.BatchPending, 0, north, bothSites...)
}

func TestSilentProxyDelaysNoStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.stops["ridge-proxy"]()
	result := c.requireOutcome(api.CommandDone, c.newClient(north), buildAdvance(5))
	require.Contains(t, result.Warnings[0], "ridge-proxy")
}

func TestMirrorAndOrdersMoveToTheBackupPath(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.changeLink(linkemulator.Change{Cut: &linkemulator.Selector{Path: linkemulator.PathPrimary}})
	c.requireOutcome(api.CommandDone, c.newClient(north), buildAdvance(100))
	c.requireOutcome(api.CommandDone, c.newClient(north), rollbackShop)
	c.waitForShop(api.BatchPending, 0, north, bothSites...)
}

func TestRollbackDuringACutRestoresRoutingAtBothSites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	operator := c.newClient(bothSites...)
	c.requireOutcome(api.CommandDone, operator, buildAdvance(20))
	c.changeLink(cutLink)
	c.requireOutcome(api.CommandDeclined, operator, buildAdvance(100))
	c.requireOutcome(api.CommandDone, operator, rollbackShop)
	c.requireProxyWeight(0, bothSites...)
}

func TestRollbackIsIncompleteWhileASilentProxyHasTheOldWeight(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]linkemulator.Change{"link up": healLink, "link cut": cutLink} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 1)
			operator := c.newClient(bothSites...)
			c.requireOutcome(api.CommandDone, operator, buildAdvance(20))
			c.stops["ridge-proxy"]()
			c.waitForStatus(operator, func(t *assert.CollectT, status *api.Status) { assert.NotEmpty(t, status.Sites[1].DownProxies) })
			c.changeLink(change)
			require.Equal(t, []domain.Site{ridge}, c.requireOutcome(api.CommandIncomplete, operator, rollbackShop).UnroutedSites)
			c.requireProxyWeight(20, ridge)
			c.startTask("ridge-proxy", func(ctx context.Context) error { return c.runProxy(ctx, ridge) })
			c.requireOutcome(api.CommandDone, operator, rollbackShop)
			c.requireProxyWeight(0, bothSites...)
		})
	}
}

func TestLocalRollbackCompletesByItselfOnHeal(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.requireOutcome(api.CommandDone, c.newClient(north), buildAdvance(100))
	c.waitForShop(api.BatchMoved, 100, ridge, bothSites...)
	c.changeLink(cutLink)
	for _, site := range bothSites {
		c.waitForStatus(c.newClient(site), func(t *assert.CollectT, status *api.Status) { assert.False(t, status.IsLinkUp) })
	}
	require.True(t, c.requireOutcome(api.CommandDeclined, c.newClient(bothSites...), rollbackShop).IsHarmful)
	c.requireProxyWeight(100, bothSites...)
	confirmed := rollbackShop
	confirmed.AcceptsOutage = true
	require.Equal(t, []domain.Site{north}, c.requireOutcome(api.CommandIncomplete, c.newClient(ridge), confirmed).UnroutedSites)
	c.requireProxyWeight(0, ridge)
	c.requireProxyWeight(100, north)
	c.waitForStatus(c.newClient(bothSites...), func(t *assert.CollectT, status *api.Status) {
		assert.Equal(t, []any{false, api.BatchSplit}, []any{status.IsLinkUp, status.Batches[0].State})
	})
	c.changeLink(healLink)
	c.waitForShop(api.BatchPending, 0, north, bothSites...)
}

func TestRollbackWorksWhileTheHomeSiteIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	operator := c.newClient(bothSites...)
	c.requireOutcome(api.CommandDone, operator, buildAdvance(20))
	c.stopControls(north)
	c.requireOutcome(api.CommandIncomplete, operator, rollbackShop)
	c.requireProxyWeight(0, ridge)
	c.startControls(north)
	c.waitForShop(api.BatchPending, 0, north, bothSites...)
}

func TestTargetSiteAnswersAloneAfterControlMove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	operator := c.newClient(bothSites...)
	c.requireOutcome(api.CommandDone, operator, api.Command{Kind: api.CommandMoveControl, Site: ridge})
	c.requireOutcome(api.CommandDone, operator, buildAdvance(100))
	c.stopControls(north)
	c.waitForShop(api.BatchMoved, 100, ridge, ridge)
	c.waitForStatus(operator, func(t *assert.CollectT, status *api.Status) {
		assert.Equal(t, []any{ridge, false, ""}, []any{status.HomeSite, status.IsLinkUp, status.Blocker})
	})
}

func TestRestoredSiteAdoptsTheMirrorAndNeverRoutesByItsBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	node := c.inv.Controls[0]
	backup, err := rpc.BackupStore.Call(t.Context(), c.newClient().API(), node.API.Address, &api.Empty{})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, store.WriteBackupFile(path, *backup))
	c.requireOutcome(api.CommandDone, c.newClient(north), buildAdvance(20))

	c.stopControls(north)
	c.changeLink(cutLink)
	require.NoError(t, os.RemoveAll(node.StateDirectory))
	_, err = store.StageRestore(t.Context(), c.inv, identitytest.ForNode(t, c.inv, node.Name), node.Name, path)
	require.NoError(t, err)
	c.startControls(north)
	c.waitForStatus(c.newClient(north), func(t *assert.CollectT, status *api.Status) {
		assert.Contains(t, status.Blocker, "restored")
		assert.Nil(t, c.snapshots[north].Load().Plan)
	})
	c.changeLink(healLink)
	c.waitForShop(api.BatchShifting, 20, north, bothSites...)
}

func TestAgentSnapshotHoldsOnlyItsResourcesAndEndsWithTheQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	address := c.inv.Controls[0].API.Address
	ignore := func(*api.Snapshot) error { return nil }
	require.ErrorContains(t, rpc.WatchSnapshot.Call(ctx, c.clients["ridge-agent"], address, &api.WatchSnapshotRequest{Node: "ridge-agent"}, ignore),
		`no proxy or agent "ridge-agent"`)

	var first *api.Snapshot
	err := rpc.WatchSnapshot.Call(ctx, c.clients["north-agent"], address, &api.WatchSnapshotRequest{Node: "north-agent"}, func(delta *api.Snapshot) error {
		if first == nil {
			first = delta
			c.stops["north-control-1"]()
			c.stops["north-control-2"]()
		}
		return nil
	})
	require.ErrorContains(t, err, "quorum")
	require.Len(t, first.Records, 2)
	require.Equal(t, api.Snapshot{Records: first.Records, ResourceWeights: map[string]domain.Weight{"orders": 0, "users": 0}}, *first)
}

func TestRollbackIsIncompleteUntilTheOtherSiteHasItsRouting(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	operator := c.newClient(bothSites...)
	c.requireOutcome(api.CommandDone, operator, buildAdvance(20))
	c.stopControls(ridge)
	require.Equal(t, []domain.Site{ridge}, c.requireOutcome(api.CommandIncomplete, operator, rollbackShop).UnroutedSites)
	c.requireProxyWeight(0, north)
	c.startControls(ridge)
	c.waitForShop(api.BatchPending, 0, north, bothSites...)
}

func (c *testCluster) readInventory(site domain.Site) (*inventory.Document, error) {
	admin := rpc.NewClient(identitytest.NewUser(identity.RoleAdmin))
	defer admin.Close()
	return rpc.GetInventory.Call(c.t.Context(), admin, c.inv.ListControlAddresses(site, site)[0], &api.Empty{})
}

// commitService returns the digest of the inventory that site has stored, or "" if it does not number versions.
func (c *testCluster) commitService(site domain.Site, name string, version uint64) (digest string) {
	base, err := c.readInventory(site)
	require.NoError(c.t, err)
	added := inventory.Inventory{Services: []inventory.Service{{Name: name}}}
	update := base.MergeUpdate(&inventory.Update{Document: *added.Encode(), BaseDigest: base.Digest}).BuildUpdate(base)
	update.Version = version
	receipt, err := control.CommitInventoryProcedure.Call(c.t.Context(), c.clients[c.listControlNames(site)[0]], c.inv.ListControlAddresses(site, site)[0], update)
	require.NoError(c.t, err)
	if !receipt.IsCommitted {
		return ""
	}
	return update.Digest
}

// takeOver is incomplete, since the agents have no data.
func (c *testCluster) takeOver(survivor domain.Site) {
	c.requireOutcome(api.CommandIncomplete, c.newClient(survivor), api.Command{Kind: api.CommandTakeover, Site: c.inv.GetOtherSite(survivor)})
}

func (c *testCluster) waitForInventory(expectedDigest string) {
	require.NotEmpty(c.t, expectedDigest)
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		for _, site := range bothSites {
			actual, err := c.readInventory(site)
			require.NoError(t, err)
			require.Equal(t, expectedDigest, actual.Digest, site)
		}
	}, waitTimeout, pollInterval)
}

func TestSourceSiteNumbersInventoryVersionsWhileTheTargetSiteIsTakenOver(t *testing.T) {
	c := startCluster(t, 1)
	require.Empty(t, c.commitService(north, "early", 1))
	c.changeLink(cutLink)
	require.NotEmpty(t, c.commitService(ridge, "unmirrored", 1))
	c.stopControls(ridge)
	c.takeOver(north)
	expectedDigest := c.commitService(north, "added", 100)
	c.changeLink(healLink)
	c.startControls(ridge)
	c.waitForInventory(expectedDigest)
}

func TestInventoryOfTheSurvivorPrevailsAfterMutualTakeovers(t *testing.T) {
	for home, survivor := range map[domain.Site]domain.Site{north: ridge, ridge: north} {
		t.Run(string(survivor), func(t *testing.T) {
			c := startCluster(t, 1)
			if home == ridge {
				c.requireOutcome(api.CommandDone, c.newClient(north), api.Command{Kind: api.CommandMoveControl, Site: ridge})
			}
			c.changeLink(cutLink)
			c.takeOver(north)
			c.takeOver(ridge)
			digests := map[domain.Site]string{north: c.commitService(north, "at-north", 100), ridge: c.commitService(ridge, "at-ridge", 1)}
			c.changeLink(healLink)
			for _, site := range bothSites {
				c.waitForStatus(c.newClient(site), func(t *assert.CollectT, status *api.Status) {
					require.NotNil(t, status.Takeover)
					require.Equal(t, survivor, status.Takeover.Survivor)
				})
			}
			c.waitForInventory(digests[survivor])
		})
	}
}
