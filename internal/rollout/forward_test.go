package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
)

func TestAPauseAdmitsNoForwardCommand(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandPause})
	for _, command := range []api.Command{finalizeShopCommand, finalizeCommand, {Kind: api.CommandRehearse, Duration: time.Minute}} {
		require.Contains(t, c.requireOutcome(api.CommandDeclined, command).Reason, pausedReason, command.Kind)
	}
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandHandoff, Resource: "users", Site: north})
	handoff := api.Command{Kind: api.CommandHandoff, Resource: "users", Site: ridge}
	require.Contains(t, c.requireOutcome(api.CommandDeclined, handoff).Reason, pausedReason)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandResume})
	c.requireOutcome(api.CommandDone, handoff)
}

func TestAPauseStopsAFinalizeThatWaitsForItsFence(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	c.editObservation = editReplicas(func(replica *api.ReplicaStatus) { replica.Healthy = replica.Agent != "ridge-1" })
	commandID := c.submitCommand(north, finalizeShopCommand)
	c.runFor(time.Second)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandPause})
	c.editObservation = nil
	require.Contains(t, c.waitForResult(commandID).Reason, pausedReason)
	c.requireShop(api.BatchMoved, 100, ridge)
}

func TestAnAbortThatKeepsThePauseStillEndsTheMigration(t *testing.T) {
	c := startCluster(t, 1)
	continuation := buildAdvance("shop", 5)
	continuation.ContinuesMigration = true
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandPause})
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAbort, KeepsPause: true})
	c.requireOutcome(api.CommandAborted, continuation)
	c.requireOutcome(api.CommandDeclined, api.Command{Kind: api.CommandHandoff, Resource: "users", Site: ridge})
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandResume})
	c.requireOutcome(api.CommandAborted, continuation)

	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandPause})
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandAbort, KeepsPause: true})
	commandID := c.submitCommand(north, buildAdvance("shop", 5))
	c.runFor(time.Minute)
	require.Zero(t, c.getBatchStatus(north, 0).Weight)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandResume})
	require.Equal(t, api.CommandDone, c.waitForResult(commandID).Outcome)
}

func TestNothingIsFinalizedWhileTheSourceSiteServesIt(t *testing.T) {
	for _, command := range []api.Command{finalizeShopCommand, finalizeCommand} {
		c := startCluster(t, 1).moveAllBatches()
		c.instanceCounts[ridge] = 0
		require.Contains(t, c.requireOutcome(api.CommandDeclined, command).Reason, "checkout has 0 healthy instances at site ridge")
		require.Equal(t, north, c.getHomeSite())
		c.instanceCounts[ridge] = 1
		c.editObservation = func(observation *Observation) {
			if report, found := observation.Reports[ridge]; found {
				report.RecentTraffic = map[string]api.RecentTraffic{"shop": {Source: api.OutcomeCount{RequestCount: 3}, SpilloverCount: 3}}
				observation.Reports[ridge] = report
			}
		}
		require.Contains(t, c.requireOutcome(api.CommandDeclined, command).Reason, "3 recent calls of batch shop have spilled over")
		c.editObservation = nil
		c.requireOutcome(api.CommandDone, command)
	}
}

func TestAnApprovalEndsWhenTheMembersOfItsBatchChange(t *testing.T) {
	for _, command := range []api.Command{finalizeShopCommand, {Kind: api.CommandHandoff, Resource: "carts", Site: ridge}, finalizeCommand} {
		c := startClusterWithApproval(t)
		command = attributeTo("alice", command)
		c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", command))
		plan := &domain.Plan{Batches: []domain.Batch{{Name: "shop", Members: []string{"checkout", "orders/main", "carts", "login", "users", "queue"}}}}
		apply := attributeTo("alice", api.Command{Kind: api.CommandApply, Plan: plan})
		c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", apply))
		c.requireOutcome(api.CommandDone, apply)
		require.Contains(t, c.requireOutcome(api.CommandDeclined, command).Reason, "needs the approval", command.Kind)
	}
}

func TestAnUnknownMemberOfATeamGivesItsBatchToNoOtherTeam(t *testing.T) {
	c := startCluster(t, 1)
	site, next := c.sites[north], *c.inv
	next.Planning.Owners = map[string][]string{"payments": {"Checkout"}, "web": {"carts"}}
	next.Teams = []inventory.Team{{Name: "payments", Operators: []string{"alice"}}, {Name: "web", Operators: []string{"bob"}}}
	problems := site.machine.CheckInventoryChange(site.state, &next)
	require.Len(t, problems, 1)
	require.Contains(t, problems[0], `planning.owners.payments lists "Checkout"`)

	*c.inv = next
	require.Empty(t, site.machine.CheckInventoryChange(site.state, &next), "an earlier mistake blocks an unrelated change")
	bob := identity.Subject{Role: identity.RoleTeam, Name: "bob"}
	require.Contains(t, site.machine.CheckPermission(site.state, bob, buildAdvance("shop", 5)), `"Checkout"`)
	require.Empty(t, site.machine.CheckPermission(site.state, bob, buildRollback("shop", 0)))
}

func TestASilentSourceSiteMayStillServeWhatTheTargetSiteLacks(t *testing.T) {
	c := startCluster(t, 1).moveAllBatches()
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandMoveControl, Site: ridge})
	c.isCut, c.instanceCounts[ridge] = true, 0
	c.runFor(time.Minute)
	require.Contains(t, c.requireOutcome(api.CommandDeclined, finalizeCommand).Reason, "checkout has 0 healthy instances at site ridge")
	c.instanceCounts[ridge] = 1
	c.requireOutcome(api.CommandDone, finalizeCommand)
}
