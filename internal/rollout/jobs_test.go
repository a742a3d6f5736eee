package rollout

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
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
		c.sites[north].state, c.sites[north].restoreID, c.sites[north].savedRouting = backup, "restored", SavedRouting{}
		c.crashLeader(north)
		command := buildForcedMove(north)
		result := c.getProgress(north, c.submitCommand(north, command)).Result
		c.runFor(5 * time.Second)
		require.Empty(t, c.sites[north].savedRouting.Weights)
		c.requireOutcome(api.CommandDone, buildConfirmation(20, 0))
		c.runFor(time.Minute)
		require.Equal(t, []bool{false, true}, []bool{c.isJobRunning(north), c.isJobRunning(ridge)})
		require.Len(t, result.Warnings, 1)
		require.Contains(t, result.Warnings[0], "--start-jobs")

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
		backupWeight, finalWeight domain.Weight
		laterCommands             []api.Command
		expectedSite              domain.Site
	}{
		"advance":              {20, 100, []api.Command{advance}, ridge},
		"rollback":             {100, 0, []api.Command{rollback}, north},
		"advance and rollback": {20, 0, []api.Command{advance, rollback}, north},
		"rollback and advance": {100, 100, []api.Command{rollback, advance}, ridge},
		"current backups":      {100, 100, nil, ridge},
	} {
		for _, variant := range []string{"plain", "wiped proxies", "late proxies at the home site", "older backup of the home site", "empty home store"} {
			t.Run(name+"/"+variant, func(t *testing.T) {
				c := startClusterAt(t, 5).addHooksAndJob()
				c.inv.Hooks = nil
				olderBackup := c.sites[north].state
				c.requireOutcome(api.CommandDone, buildAdvance("shop", test.backupWeight))
				c.runFor(time.Second)
				restoreStores := c.backUpStores()
				for _, command := range test.laterCommands {
					c.requireOutcome(api.CommandDone, command)
				}
				// The second restore uses the same backups.
				for range 2 {
					c.runFor(time.Second)
					previousRun := c.effects.lastRun
					restoreStores()
					switch variant {
					case "wiped proxies":
						c.sites[north].savedRouting, c.sites[ridge].savedRouting = SavedRouting{}, SavedRouting{}
					case "late proxies at the home site":
						c.sites[north].savedRouting.IsIncomplete = true
					case "older backup of the home site":
						c.sites[north].state = olderBackup
					case "empty home store":
						c.sites[north].state, c.sites[north].restoreID = SiteState{}, ""
					}
					c.runFor(20 * time.Second)
					require.False(t, c.isJobRunning(north) || c.isJobRunning(ridge))
					c.requireOutcome(api.CommandDone, buildConfirmation(test.finalWeight, 0))
					c.runFor(10 * time.Second)
					require.True(t, c.isJobRunning(test.expectedSite))
					require.Greater(t, c.effects.lastRun.Epoch, previousRun.Epoch)
					require.Less(t, c.effects.lastRun.Epoch, domain.Epoch(math.MaxInt32))
				}
			})
		}
	}
}
