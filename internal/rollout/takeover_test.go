package rollout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/test/knownbug"
)

// stepTakeovers models the leader's changes of the records, and the agents of a site that hears of a takeover.
func (c *modelCluster) stepTakeovers(name domain.Site) {
	site := c.sites[name]
	for resource, transition := range site.machine.ListTakeoverTransitions(site.state, site.restoreID, site.records) {
		c.applyTransition(name, resource, transition)
	}
	for _, resource := range resourceNames {
		if won := c.getRecord(c.inv.GetOtherSite(name), resource).Takeovers.Won; won.Epoch != 0 && !c.isCut {
			c.applyTransition(name, resource, ownership.Transition{Kind: ownership.AcceptTakeover, Takeover: won})
		}
	}
}

// hasMissedTakeover reports whether north has taken over without knowing of the finalization in state, which ridge keeps until it hears north.
func (c *modelCluster) hasMissedTakeover(state State) bool {
	survivor := c.sites[north].state.Migration
	return survivor.GetLostSite() == ridge && survivor.TakeoverVersion.Compare(state.Version) > 0 && !survivor.hasFinalizedBatch("shop")
}

// loseSite cuts the link. The lost site's leader keeps running, which is the worst case.
func (c *modelCluster) loseSite() *modelCluster {
	c.isCut, c.history.allowsTwoWriters, c.handoffs = true, true, nil
	c.runFor(modelLinkTimeout + tickInterval)
	return c
}

func (c *modelCluster) inspectTakeover(survivor domain.Site, isStatelessOnly bool, probe LostSiteProbe) api.TakeoverReport {
	site, observation := c.sites[survivor], c.observeSite(survivor)
	return site.machine.InspectTakeover(site.state, isStatelessOnly, probe, observation)
}

// submitTakeover returns the command's id, and its result if that is immediate.
func (c *modelCluster) submitTakeover(command api.Command, probe LostSiteProbe) (string, *api.CommandResult) {
	c.commandCount++
	command.ID, command.Kind = fmt.Sprintf("command-%d", c.commandCount), api.CommandTakeover
	survivor := c.inv.GetOtherSite(command.Site)
	site := c.sites[survivor]
	next, result, err := site.machine.SubmitTakeover(site.state, command, c.inspectTakeover(survivor, command.IsStatelessOnly, probe), c.observeSite(survivor))
	require.NoError(c.t, err)
	c.storeState(survivor, next)
	return command.ID, result
}

func (c *modelCluster) requireTakeover(expected api.CommandOutcome, command api.Command) api.CommandResult {
	c.t.Helper()
	commandID, result := c.submitTakeover(command, LostSiteProbe{})
	if survivor := c.inv.GetOtherSite(command.Site); result == nil {
		c.runUntil("the takeover has ended", func() bool { return c.getProgress(survivor, commandID).Result.Outcome != "" })
		result = new(c.getProgress(survivor, commandID).Result)
	}
	require.Equal(c.t, expected, result.Outcome, result.Reason)
	return *result
}

func TestATakeoverServesEverythingUntilTheLostSiteRejoins(t *testing.T) {
	for lostSite, weight := range map[domain.Site]domain.Weight{north: fullWeight, ridge: 0} {
		c := startCluster(t, 1)
		survivor := c.inv.GetOtherSite(lostSite)
		c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
		c.requireOutcome(api.CommandDone, buildAdvance("accounts", 20))
		c.loseSite()
		c.submitCommand(lostSite, buildRollback("accounts", 5))
		report := c.requireTakeover(api.CommandDone, api.Command{Site: lostSite}).Takeover
		for _, resource := range report.Resources {
			wasOwned := (resource.Name == "users") == (survivor == north)
			require.Equal(t, map[bool]api.Loss{true: api.LossNone, false: api.LossRecentWrites}[wasOwned], resource.Loss, resource.Name)
			require.Equal(t, ownership.RoleOwner, c.getRecord(survivor, resource.Name).Role)
			if !wasOwned {
				require.Equal(t, []any{domain.LSN(99), report.Time.Add(-2 * time.Second)}, []any{resource.Position.LSN, resource.CompleteUntil})
			}
		}
		require.Equal(t, report.Resources, c.requireTakeover(api.CommandDone, api.Command{Site: lostSite}).Takeover.Resources)
		rejoin := api.Command{Kind: api.CommandRejoinSite, Site: lostSite}
		c.requireOutcome(api.CommandDeclined, rejoin)

		c.isCut = false
		c.runFor(2 * time.Second)
		for _, site := range c.sites {
			require.Equal(t, map[string]domain.Weight{"shop": weight, "accounts": weight}, site.state.GetWeights())
		}
		returning := map[domain.Site]api.Command{north: buildRollback("shop", 0), ridge: buildAdvance("shop", 100)}[lostSite]
		for _, command := range []api.Command{returning, {Kind: api.CommandHandoff, Resource: "orders", Site: lostSite}, {Kind: api.CommandMoveControl, Site: lostSite}} {
			require.Contains(t, c.requireOutcome(api.CommandDeclined, command).Reason, "has not rejoined")
		}
		_, err := c.trySubmit(lostSite, buildRollback("shop", 0))
		require.ErrorIs(t, err, ErrNotWriter)
		require.NotEmpty(t, c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandOpenSite, Site: lostSite}).DivergentCopies)
		c.requireOutcome(api.CommandDone, rejoin)
		c.requireOutcome(api.CommandDeclined, rejoin)
		c.requireOutcome(api.CommandDone, returning)
		c.requireShop(map[domain.Site]api.BatchState{north: api.BatchPending, ridge: api.BatchMoved}[lostSite], fullWeight-weight, lostSite)
	}
}

func TestATakeoverThatIsDeclinedOrDryChangesNothing(t *testing.T) {
	c := startCluster(t, 1).loseSite()
	before := c.sites[ridge].state
	for expected, probe := range map[string]LostSiteProbe{"is not lost": {AnsweringNodes: []string{"north-0"}}, "upgrade": {OutdatedNodes: []string{"ridge-1"}}} {
		_, result := c.submitTakeover(api.Command{Site: north}, probe)
		require.Equal(t, api.CommandDeclined, result.Outcome)
		require.Contains(t, result.Reason, expected)
	}
	c.requireTakeover(api.CommandDone, api.Command{Site: north, DryRun: true})
	c.editObservation = func(observation *Observation) { observation.Health.Replicas["orders"] = nil }
	require.Contains(t, c.requireTakeover(api.CommandDeclined, api.Command{Site: north, DryRun: true}).Reason, "would not be taken over, such as orders")
	require.Equal(t, before, c.sites[ridge].state)
}

func TestATakeoverNeedsItsOwnApprovalAtTheSurvivor(t *testing.T) {
	c := startClusterWithApproval(t).loseSite()
	takeover := attributeTo("alice", api.Command{Site: north, IsStatelessOnly: true})
	require.Contains(t, c.requireTakeover(api.CommandDeclined, takeover).NextAction, "--approve-for alice")
	c.requireTakeover(api.CommandDone, buildApprovalForAlice("bob", takeover))
	require.Equal(t, north, c.sites[ridge].machine.GetHomeSite(c.sites[ridge].state.Migration))
	c.requireTakeover(api.CommandDeclined, attributeTo("alice", api.Command{Site: north}))
	c.requireTakeover(api.CommandDeclined, attributeTo("bob", takeover))
	c.requireTakeover(api.CommandDone, takeover)
	c.requireTakeover(api.CommandDeclined, takeover)
}

func TestATakeoverOfStatelessServicesMovesNoResourceOrJob(t *testing.T) {
	c := startCluster(t, 1).addHooksAndJob().loseSite()
	c.inv.SiteFence = &inventory.SiteFence{}
	c.inv.Services = append(c.inv.Services, inventory.Service{Name: "unplanned"})
	require.Contains(t, c.requireTakeover(api.CommandDone, api.Command{Site: north, IsStatelessOnly: true}).Warnings[0], "runs no hook")
	c.runFor(time.Minute)
	require.Equal(t, map[string]domain.Weight{"shop": 100, "accounts": 100, "takeover": 100}, c.sites[ridge].state.GetWeights())
	require.Equal(t, []any{north, ownership.RoleFollower}, []any{c.effects.lastRun.ActiveSite, c.getRecord(ridge, "orders").Role})
	c.isCut = false
	c.runFor(time.Second)
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	c.requireShop(api.BatchPending, 0, north)
}

func TestATakeoverWaitsForItsFenceAndStopsIfThatFails(t *testing.T) {
	c := startCluster(t, 1).loseSite()
	c.inv.SiteFence = &inventory.SiteFence{}
	site := c.sites[ridge]
	for index, expected := range []api.CommandOutcome{api.CommandIncomplete, api.CommandDeclined, api.CommandDone} {
		commandID, _ := c.submitTakeover(api.Command{Site: north}, LostSiteProbe{})
		c.runFor(time.Second)
		c.crashLeader(ridge)
		c.runFor(time.Second)
		calls := site.machine.ListFenceCalls(site.state.Migration, site.clockOffset.String())
		require.Equal(t, []any{north, ownership.RoleFollower, domain.Weight(0)}, []any{calls[0].From, c.getRecord(ridge, "orders").Role, site.state.GetWeights()["shop"]})
		site.hookResults[calls[0].Sequence] = []string{"exit status 1", "exit status 1", ""}[index]
		require.Equal(t, expected, c.waitForResult(commandID).Outcome)
	}
}

func TestATakeoverStartsTheJobsAboveEveryEpochOfTheLostSite(t *testing.T) {
	c := startCluster(t, 1).addHooksAndJob().loseSite()
	// The site is down, so its control nodes renew no lease.
	c.sites[north].restoreID = "down"
	c.requireTakeover(api.CommandDone, api.Command{Site: north})
	c.runUntil("the job runs at ridge", func() bool { return c.effects.lastRun.ActiveSite == ridge })
	require.Equal(t, domain.Epoch(3), c.effects.lastRun.Epoch)
}

func TestATakeoverPromotesAnExternalResourceAndFollowsOnlyAfterTheRejoin(t *testing.T) {
	b := startBrokerCluster(t, 1)
	b.loseSite()
	b.isWritable[north], b.writeCount[north] = false, 0
	report := b.requireTakeover(api.CommandDone, api.Command{Site: north}).Takeover
	require.Contains(t, report.Resources, api.ResourceTakeover{Name: brokerName, IsExternal: true, Loss: api.LossUnknown})
	b.isCut = false
	b.runFor(time.Minute)
	require.Equal(t, []string{"promote"}, b.hookLog)
	b.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandRejoinSite, Site: north})
	require.Equal(t, ridge, b.waitUntilSettled())
}

func TestATakeoverLeavesAFinalizedBatchAtTheLostSite(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	c.requireOutcome(api.CommandDone, finalizeShopCommand)
	c.runFor(time.Second)
	result := c.loseSite().requireTakeover(api.CommandIncomplete, api.Command{Site: ridge})
	require.Equal(t, "site north serves everything but carts, orders", result.Reason)
	require.Equal(t, map[string]domain.Weight{"shop": 100, "accounts": 0}, c.sites[north].state.GetWeights())
	require.Equal(t, []ownership.Role{ownership.RoleFollower, ownership.RoleOwner}, []ownership.Role{c.getRecord(north, "orders").Role, c.getRecord(north, "users").Role})
}

func TestAMigrationCanBeFinalizedAfterATakeoverFromTheSourceSite(t *testing.T) {
	c := startCluster(t, 1).loseSite()
	c.requireTakeover(api.CommandDone, api.Command{Site: north})
	// The model's checks read the lost site's records too.
	for _, resource := range resourceNames {
		c.applyTransition(north, resource, ownership.Transition{Kind: ownership.AcceptTakeover, Takeover: c.getRecord(ridge, resource).Takeovers.Won})
	}
	c.requireOutcome(api.CommandDone, finalizeCommand)
	require.Contains(t, c.requireTakeover(api.CommandDeclined, api.Command{Site: north}).Reason, "is finalized")
}

func TestATakeoverOutlastsARestoreOfTheSurvivorsStore(t *testing.T) {
	for _, isLostSiteBack := range []bool{false, true} {
		c := startCluster(t, 1)
		backup := c.sites[ridge].state
		c.loseSite().requireTakeover(api.CommandDone, api.Command{Site: north})
		c.sites[ridge].state, c.sites[ridge].restoreID, c.isCut = backup, "restored", !isLostSiteBack
		c.crashLeader(ridge)
		c.runFor(10 * time.Second)
		c.isCut = false
		c.requireShop(api.BatchMoved, 100, ridge)
		require.Equal(t, north, c.sites[north].state.Migration.GetLostSite())
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandRejoinSite, Site: north})
		c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	}
}

func TestASiteRejoinsAlthoughItHasDetachedAResourceDuringTheCut(t *testing.T) {
	c := startCluster(t, 1)
	detached := c.getRecord(north, "orders")
	detached.Detached = true
	c.loseSite().requireTakeover(api.CommandDone, api.Command{Site: north})
	c.isCut = false
	c.editObservation = func(observation *Observation) {
		observation.Records = maps.Clone(observation.Records)
		observation.Records[north] = maps.Clone(observation.Records[north])
		if observation.Records[north] != nil {
			observation.Records[north]["orders"] = detached
		}
	}
	c.runFor(2 * time.Second)
	result := c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandRejoinSite, Site: north})
	require.Len(t, result.Warnings, 1)
	require.Contains(t, result.Warnings[0], "site north has detached orders")
	require.False(t, slices.ContainsFunc(result.DivergentCopies, func(kept api.DivergentCopy) bool { return kept.Resource == "orders" }))
}

func TestTwoSitesThatTookEachOtherOverCanBothRejoin(t *testing.T) {
	c := startCluster(t, 1)
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.loseSite().requireTakeover(api.CommandDone, api.Command{Site: north})
	c.requireTakeover(api.CommandDone, api.Command{Site: ridge})
	c.isCut = false
	c.runFor(2 * time.Second)
	first := c.getHomeSite()
	second := c.inv.GetOtherSite(first)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandRejoinSite, Site: second})
	require.Contains(t, c.requireOutcome(api.CommandDeclined, api.Command{Kind: api.CommandRejoinSite, Site: first}).NextAction, "control move --to "+string(second))
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandMoveControl, Site: second})
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandRejoinSite, Site: first})
	c.moveAllBatches().requireShop(api.BatchMoved, 100, ridge)
}

func TestATakeoverIncludesAResourceWhoseReplicasAnswerLate(t *testing.T) {
	for delay, expected := range map[time.Duration]api.CommandOutcome{lateReplicaTimeout / 2: api.CommandDone, time.Hour: api.CommandIncomplete} {
		c := startCluster(t, 1).loseSite()
		answersAt := c.now.Add(delay)
		c.editObservation = func(observation *Observation) {
			if c.now.Before(answersAt) {
				observation.Health.Replicas["orders"] = observation.Health.Replicas["orders"][:1]
			}
		}
		c.requireTakeover(expected, api.Command{Site: north})
		require.Equal(t, expected == api.CommandDone, c.getRecord(ridge, "orders").Role == ownership.RoleOwner)
	}
}

func TestTheApprovalOfATakeoverEndsWithARestore(t *testing.T) {
	c := startClusterWithApproval(t).loseSite()
	takeover := attributeTo("alice", api.Command{Site: north, IsStatelessOnly: true})
	c.requireTakeover(api.CommandDone, buildApprovalForAlice("bob", takeover))
	backup := c.sites[ridge].state
	c.requireTakeover(api.CommandDone, takeover)
	c.sites[ridge].state, c.sites[ridge].restoreID = backup, "restored"
	require.Contains(t, c.requireTakeover(api.CommandDeclined, takeover).Reason, "needs the approval")
	// The store cannot be verified without the lost site.
	c.requireTakeover(api.CommandDone, buildApprovalForAlice("bob", takeover))
	c.requireTakeover(api.CommandDone, takeover)
}

func TestATakeoverInTwoRestoredStoresTakesNoResource(t *testing.T) {
	c := startCluster(t, 1)
	northBackup := c.sites[north].state
	c.loseSite().requireTakeover(api.CommandDone, api.Command{Site: north})
	ridgeBackup := c.sites[ridge].state
	c.isCut = false
	c.runFor(2 * time.Second)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandRejoinSite, Site: north})
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	for name, backup := range map[domain.Site]SiteState{north: northBackup, ridge: ridgeBackup} {
		// An adoption by release 8fd8432b has cleared the marks.
		record := c.getRecord(name, "orders")
		record.Takeovers = ownership.Takeovers{}
		c.sites[name].state, c.sites[name].restoreID, c.sites[name].records[name]["orders"] = backup, "restored", record
		c.crashLeader(name)
	}
	c.runFor(10 * time.Second)
	require.True(t, c.sites[ridge].state.Migration.IsUnconfirmed)
	require.Equal(t, ownership.RoleFollower, c.getRecord(ridge, "orders").Role)
}

func TestTheReportOfATakeoverNamesUnloggedTables(t *testing.T) {
	c := startCluster(t, 1).loseSite()
	c.applyTransition(ridge, "orders", ownership.Transition{Kind: ownership.StartWaiting, Basis: c.getRecord(ridge, "orders")})
	inspectOrders := func(hasUnloggedTables map[string]bool) (api.ResourceTakeover, string) {
		report := c.inspectTakeover(ridge, false, LostSiteProbe{HasUnloggedTables: hasUnloggedTables})
		index := slices.IndexFunc(report.Resources, func(resource api.ResourceTakeover) bool { return resource.Name == "orders" })
		return report.Resources[index], strings.Join(report.Warnings, "\n")
	}
	for hasUnloggedTables, expected := range map[bool]api.Loss{false: api.LossNone, true: api.LossUnloggedTables} {
		entry, warnings := inspectOrders(map[string]bool{"orders": hasUnloggedTables})
		require.Equal(t, []any{expected, hasUnloggedTables}, []any{entry.Loss, entry.LosesUnloggedTables})
		require.NotContains(t, warnings, "orders")
	}
	_, warnings := inspectOrders(nil)
	require.Regexp(t, "unlogged.*orders", warnings)
}

func TestATakeoverOfStatelessServicesMovesNoJobOnceTheLinkReturns(t *testing.T) {
	c := startCluster(t, 1).addHooksAndJob().loseSite()
	c.requireTakeover(api.CommandDone, api.Command{Site: north, IsStatelessOnly: true})
	c.isCut = false
	c.runFor(2 * time.Minute)
	require.Equal(t, []any{north, domain.Epoch(1)}, []any{c.effects.lastRun.ActiveSite, c.effects.lastRun.Epoch})
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	c.runUntil("the job runs at ridge", func() bool { return c.effects.lastRun.ActiveSite == ridge })
}

func TestATakeoverWhoseFenceFailsKeepsThePauseOfTheOtherSite(t *testing.T) {
	c := startCluster(t, 1).loseSite()
	c.inv.SiteFence = &inventory.SiteFence{}
	c.submitCommand(north, api.Command{Kind: api.CommandPause})
	commandID, _ := c.submitTakeover(api.Command{Site: north}, LostSiteProbe{})
	c.runFor(time.Second)
	site, pausedMode := c.sites[ridge], c.sites[north].state.Migration.Mode
	require.NotEmpty(t, pausedMode)
	site.hookResults[site.machine.ListFenceCalls(site.state.Migration, site.clockOffset.String())[0].Sequence] = "exit status 1"
	require.Contains(t, c.waitForResult(commandID).Warnings[0], "a pause or a command that only site north has stored is dropped")
	c.isCut = false
	c.runFor(5 * time.Second)
	knownbug.Expect(t, "R56", c.sites[north].state.Migration.Mode != pausedMode, "the migration is no longer paused")
}

func TestAServiceThatIsAddedAfterATakeoverIsRoutedToTheSurvivor(t *testing.T) {
	c := startCluster(t, 1).loseSite()
	c.requireTakeover(api.CommandDone, api.Command{Site: north})
	c.inv.Services = append(c.inv.Services, inventory.Service{Name: "added"})
	c.runFor(time.Second)
	require.Equal(t, map[string]domain.Weight{"shop": 100, "accounts": 100, "takeover": 100}, c.sites[ridge].state.GetWeights())
}

func TestATakeoverStartsAJobThatIsInNoBatch(t *testing.T) {
	for _, member := range []string{"", "orders/archive"} {
		c := startCluster(t, 1).addHooksAndJob().loseSite()
		orders := &c.inv.Resources[slices.IndexFunc(c.inv.Resources, func(resource inventory.Resource) bool { return resource.Name == "orders" })]
		c.inv.Jobs[0].Follows, orders.GraphNodes = member, append(orders.GraphNodes, "orders/archive")
		c.sites[north].restoreID = "down"
		c.requireTakeover(api.CommandDone, api.Command{Site: north})
		c.runUntil("the job runs at ridge", func() bool { return c.effects.lastRun.ActiveSite == ridge })
		_, err := c.sites[ridge].machine.checkPlan(*c.sites[ridge].state.Migration.Plan)
		require.NoError(t, err)
	}
}

func TestAJobOfABatchWithoutResourcesFollowsTheCommandAfterATakeoverOfTheServices(t *testing.T) {
	c := startCluster(t, 1).addHooksAndJob().loseSite()
	c.inv.Services, c.inv.Jobs[0].Follows = append(c.inv.Services, inventory.Service{Name: "unplanned"}), "unplanned"
	takeOver := func(lostSite domain.Site, command api.Command) {
		c.requireTakeover(api.CommandDone, api.Command{Site: lostSite, IsStatelessOnly: true})
		c.isCut = false
		c.runFor(time.Minute)
		survivor := c.inv.GetOtherSite(lostSite)
		require.Contains(t, c.getBatchStatus(survivor, 2).Blocker, "has left jobs at site "+string(lostSite))
		c.requireOutcome(api.CommandDone, command)
		c.runUntil("the job has moved", func() bool { return c.effects.lastRun.ActiveSite == survivor })
		require.Empty(t, c.getBatchStatus(survivor, 2).Blocker)
	}
	takeOver(north, buildAdvance("takeover", 100))
	c.loseSite()
	takeOver(ridge, buildRollback("takeover", 0))
}

func TestATakeoverEmptiesTheSurvivorsCachesOnceIfAWriteMayBeLost(t *testing.T) {
	for _, isLossless := range []bool{false, true} {
		c := startCluster(t, 1)
		c.inv.Resources[slices.IndexFunc(c.inv.Resources, func(resource inventory.Resource) bool { return resource.Name == "carts" })].Cache = true
		c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
		if isLossless {
			c.applyTransition(ridge, "users", ownership.Transition{Kind: ownership.StartWaiting, Basis: c.getRecord(ridge, "users")})
		}
		expectedEpoch, expectedLoss, databaseEpoch := c.getRecord(ridge, "carts").Epoch, api.LossNone, c.getRecord(ridge, "orders").Epoch
		if !isLossless {
			expectedEpoch, expectedLoss = expectedEpoch+1, api.LossCacheContents
		}
		c.loseSite()
		for range 2 {
			report := c.requireTakeover(api.CommandDone, api.Command{Site: north}).Takeover
			require.Contains(t, report.Resources, api.ResourceTakeover{Name: "carts", Loss: expectedLoss, IsOwned: true})
			require.Equal(t, []any{expectedEpoch, databaseEpoch}, []any{c.getRecord(ridge, "carts").Epoch, c.getRecord(ridge, "orders").Epoch})
		}
	}
}

func TestATakeoverUndoesAFinalizationThatTheSurvivorHasNotHeardOf(t *testing.T) {
	for _, command := range []api.Command{finalizeShopCommand, finalizeCommand} {
		c := startCluster(t, 1).moveAllBatches()
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandMoveControl, Site: ridge})
		c.submitCommand(ridge, command)
		c.runUntil("ridge has committed the finalization", func() bool { return c.sites[ridge].state.Migration.hasFinalizedBatch("shop") })
		c.loseSite()
		require.True(t, c.getRecord(ridge, "orders").IsFinal())
		require.False(t, c.sites[north].state.Migration.hasFinalizedBatch("shop"))
		c.requireTakeover(api.CommandDone, api.Command{Site: ridge})
		c.isCut = false
		c.runFor(5 * time.Second)
		for _, site := range c.sites {
			require.False(t, site.state.Migration.hasFinalizedBatch("shop"))
		}
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandRejoinSite, Site: ridge})
		c.moveAllBatches().requireShop(api.BatchMoved, 100, ridge)
		c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	}
}

func TestAFinalizationEndsNoWaitThatATakeoverWouldReport(t *testing.T) {
	for _, isCutFirst := range []bool{true, false} {
		c := startCluster(t, 1).moveAllBatches()
		c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandMoveControl, Site: ridge})
		for site := range c.sites {
			c.applyTransition(site, "orders", ownership.Transition{Kind: ownership.StartWaiting, Basis: c.getRecord(site, "orders")})
		}
		if isCutFirst {
			c.loseSite()
		}
		commandID := c.submitCommand(ridge, finalizeCommand)
		if !isCutFirst {
			c.runUntil("ridge has committed the finalization", func() bool { return c.sites[ridge].state.Migration.IsFinalized })
			c.loseSite()
		}
		c.runUntil("the command has ended", func() bool { return c.getProgress(ridge, commandID).Result.Outcome != "" })
		require.Equal(t, !isCutFirst, c.sites[ridge].state.Migration.IsFinalized)
		entries := c.inspectTakeover(north, false, LostSiteProbe{}).Resources
		entry := entries[slices.IndexFunc(entries, func(entry api.ResourceTakeover) bool { return entry.Name == "orders" })]
		require.Equal(t, map[bool]api.Loss{true: api.LossNone, false: api.LossRecentWrites}[isCutFirst], entry.Loss)
	}
}

func TestATakeoverReportsTheLossOfAFinalizationThatAnEarlierCommandHasEnded(t *testing.T) {
	for name, prepare := range map[string]func(*modelCluster){
		"late replicas": func(c *modelCluster) {
			answersAt := c.now.Add(lateReplicaTimeout / 2)
			c.editObservation = func(observation *Observation) {
				if c.now.Before(answersAt) {
					observation.Health.Replicas["orders"] = nil
				}
			}
		},
		"stateless takeover": func(c *modelCluster) {
			c.requireTakeover(api.CommandDone, api.Command{Site: ridge, IsStatelessOnly: true})
		},
		"forced move": func(c *modelCluster) {
			c.submitCommand(north, api.Command{Kind: api.CommandMoveControl, Site: north, Force: true})
			c.runFor(2 * fenceTimeout)
		},
	} {
		for _, command := range []api.Command{finalizeShopCommand, finalizeCommand} {
			t.Run(name+"/"+string(command.Kind), func(t *testing.T) {
				c := startWaitingCluster(t)
				c.submitCommand(ridge, command)
				c.runUntil("ridge has committed the finalization", func() bool { return c.sites[ridge].state.Migration.hasFinalizedBatch("shop") })
				prepare(c.loseSite())
				require.Equal(t, api.LossRecentWrites, findLoss(*c.requireTakeover(api.CommandDone, api.Command{Site: ridge}).Takeover, "orders"))
			})
		}
	}
}

func TestAnInterruptedFinalizationEndsNoWaitOnceTheOtherSiteHasAnswered(t *testing.T) {
	c := startWaitingCluster(t)
	// The command waits for a majority of replicas, and so commits nothing.
	c.editObservation = func(observation *Observation) { observation.Health.Replicas["orders"] = nil }
	commandID := c.submitCommand(ridge, finalizeShopCommand)
	c.runUntil("north has stored the command", func() bool { return c.sites[north].state.Migration.HasOperation(commandID) })
	c.loseSite().requireTakeover(api.CommandDone, api.Command{Site: ridge, IsStatelessOnly: true})
	c.runUntil("the command has ended", func() bool { return c.getProgress(ridge, commandID).Result.Outcome != "" })
	c.editObservation = nil
	require.False(t, c.getRecord(ridge, "orders").IsFinal())
	require.Equal(t, api.LossRecentWrites, findLoss(c.inspectTakeover(north, false, LostSiteProbe{}), "orders"))
	c.isCut = false
	c.runFor(5 * time.Second)
	require.Equal(t, api.LossNone, findLoss(c.loseSite().inspectTakeover(north, false, LostSiteProbe{}), "orders"))
}

func TestASiteRejoinsOnlyOnceItHasEndedItsWaitForBothSites(t *testing.T) {
	c := startWaitingCluster(t).loseSite()
	c.requireTakeover(api.CommandDone, api.Command{Site: north})
	c.isCut = false
	c.runFor(5 * time.Second)
	rejoin := api.Command{Kind: api.CommandRejoinSite, Site: north}
	require.Contains(t, c.requireOutcome(api.CommandDeclined, rejoin).Reason, "have not recorded the takeover of orders")
	c.applyTransition(north, "orders", ownership.Transition{Kind: ownership.StopWaiting, Basis: c.getRecord(north, "orders")})
	c.requireOutcome(api.CommandDone, rejoin)
}

// startWaitingCluster makes ridge the home and the owner of everything. The resource "orders" waits for both sites.
func startWaitingCluster(t *testing.T) *modelCluster {
	c := startCluster(t, 1).moveAllBatches()
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandMoveControl, Site: ridge})
	for site := range c.sites {
		c.applyTransition(site, "orders", ownership.Transition{Kind: ownership.StartWaiting, Basis: c.getRecord(site, "orders")})
	}
	return c
}

func findLoss(report api.TakeoverReport, resource string) api.Loss {
	return report.Resources[slices.IndexFunc(report.Resources, func(entry api.ResourceTakeover) bool { return entry.Name == resource })].Loss
}
