package rollout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/test/knownbug"
)

func buildForcedMove(site domain.Site) api.Command {
	return api.Command{Kind: api.CommandMoveControl, Site: site, Force: true}
}

func (c *modelCluster) isJobRunning(site domain.Site) bool {
	return c.effects.leaseEnds[site].After(c.now)
}

// renewJobLease fails this test at an overlap.
func TestForcedMoveAtAnyStepOfAJobMoveRunsTheJobAtOneSite(t *testing.T) {
	for tickCount := range 15 {
		t.Run(fmt.Sprint(tickCount), func(t *testing.T) {
			c := startClusterAt(t, 20).addHooksAndJob()
			c.inv.Hooks = nil
			c.submitCommand(north, buildAdvance("shop", 100))
			c.runUntil("the job is revoked", func() bool { return c.sites[north].state.Migration.Jobs["billing"].isRevoked() })
			c.runFor(time.Duration(tickCount) * tickInterval)
			c.isCut, c.history.allowsTwoWriters = true, true
			hasSourceStopped := !c.sites[ridge].state.Migration.Jobs["billing"].LeaseEnd.IsZero()
			c.submitCommand(north, buildRollback("shop", 0))
			c.runFor(modelLinkTimeout)
			c.submitCommand(ridge, buildForcedMove(ridge))
			c.runFor(5 * time.Second)
			if hasSourceStopped {
				require.True(t, c.isJobRunning(ridge))
			}
			c.isCut = false
			c.runUntil("the job has followed the rollback", func() bool { return c.isJobRunning(north) })
		})
	}
}

func TestForcedMoveOfALostStoreStartsNoJobWithoutTheOtherSite(t *testing.T) {
	for _, isOtherSiteGone := range []bool{false, true} {
		c := startClusterAt(t, 20).addHooksAndJob()
		c.inv.Hooks = nil
		backup := c.sites[north].state
		c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
		c.isCut, c.history.allowsTwoWriters = true, true
		c.sites[north].state, c.sites[north].restoreID = backup, "restored"
		c.crashLeader(north)
		command := buildForcedMove(north)
		result := c.getProgress(north, c.submitCommand(north, command)).Result
		c.runFor(time.Minute)
		require.Equal(t, []bool{false, true}, []bool{c.isJobRunning(north), c.isJobRunning(ridge)})
		require.Len(t, result.Warnings, 1)
		require.Contains(t, result.Warnings[0], "--start-jobs")

		// The backup does not know the epochs that followed it.
		c.effects.lastRun = api.JobStatus{}
		c.isCut = isOtherSiteGone
		if isOtherSiteGone {
			c.restoreTargetStore(SiteState{})
			command.StartsJobs = true
			require.Empty(t, c.getProgress(north, c.submitCommand(north, command)).Result.Warnings)
		}
		c.runUntil("the job runs at the home site", func() bool { return c.isJobRunning(north) })
	}
}

// renewJobLease fails this test at an overlap or a lower epoch.
func TestRestoreOfBothStoresRunsAJobAtOneSiteInAHigherEpoch(t *testing.T) {
	advance, rollback := buildAdvance("shop", 100), buildRollback("shop", 0)
	for name, test := range map[string]struct {
		backupWeight  domain.Weight
		laterCommands []api.Command
		expectedSite  domain.Site
	}{
		"advance":              {20, []api.Command{advance}, north},
		"rollback":             {100, []api.Command{rollback}, north},
		"advance and rollback": {20, []api.Command{advance, rollback}, north},
		"current backups":      {100, nil, ridge},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1).addHooksAndJob()
			c.inv.Hooks = nil
			c.requireOutcome(api.CommandDone, buildAdvance("shop", test.backupWeight))
			restoreStores := c.backUpStores()
			for _, command := range test.laterCommands {
				c.requireOutcome(api.CommandDone, command)
			}
			c.runFor(time.Second)
			previousEpoch := c.effects.lastRun.Epoch
			restoreStores()
			c.runFor(10 * time.Second)
			require.True(t, c.isJobRunning(test.expectedSite))
			require.Equal(t, test.laterCommands != nil, c.effects.lastRun.Epoch > previousEpoch)
		})
	}
}

func TestKnownBugRestoreOfBothStoresWithoutProxiesLowersAJobsEpoch(t *testing.T) {
	c := startClusterAt(t, 20).addHooksAndJob()
	c.inv.Hooks = nil
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	restoreStores()
	previousEpoch := c.effects.lastRun.Epoch
	for _, site := range c.sites {
		site.savedRouting = SavedRouting{}
	}
	// renewJobLease would otherwise fail the test.
	c.effects.lastRun = api.JobStatus{}
	clear(c.effects.leaseEnds)
	c.runUntil("the job runs", func() bool { return c.isJobRunning(north) })
	knownbug.Expect(t, "W56", c.effects.lastRun.Epoch < previousEpoch, "the job starts in the epoch of the backups")
}

func TestKnownBugNewerBackupOfTheOtherSiteLowersAJobsEpoch(t *testing.T) {
	c := startClusterAt(t, 5).addHooksAndJob()
	c.inv.Hooks = nil
	olderBackup := c.sites[north].state
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 20))
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	restoreStores()
	previousEpoch := c.effects.lastRun.Epoch
	c.sites[north].state, c.effects.lastRun = olderBackup, api.JobStatus{}
	c.runUntil("the job runs", func() bool { return c.effects.lastRun.Epoch > 0 })
	knownbug.Expect(t, "W56", c.effects.lastRun.Epoch < previousEpoch, "the job starts in the epoch of the newer backup")
}

func TestKnownBugRestoredSiteStartsAJobBeforeTheHomeSiteRevokesIt(t *testing.T) {
	c := startCluster(t, 1).addHooksAndJob()
	c.inv.Hooks = nil
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.runFor(time.Second)
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	restoreStores()
	previousEpoch := c.effects.lastRun.Epoch
	c.sites[north].savedRouting.IsIncomplete, c.effects.lastRun = true, api.JobStatus{}
	c.runUntil("the job runs", func() bool { return c.effects.lastRun.Epoch > 0 })
	knownbug.Expect(t, "W56", c.effects.lastRun.Epoch < previousEpoch, "the other site starts the job in the epoch of the backups")
}
