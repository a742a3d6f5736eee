package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
)

func startClusterWithApproval(t *testing.T) *modelCluster {
	c := startCluster(t, 1)
	for _, site := range c.sites {
		site.machine.Inventory.Security.RequireApproval = true
	}
	return c
}

func attributeTo(actor string, command api.Command) api.Command {
	command.Actor = actor
	return command
}

func buildApprovalForAlice(approver string, command api.Command) api.Command {
	command.ApprovedActor = "alice"
	return attributeTo(approver, command)
}

func TestApprovalCoversOneRunOfOneCommandByOneOperator(t *testing.T) {
	c := startClusterWithApproval(t)
	advance := attributeTo("alice", buildAdvance("shop", 5))
	require.Contains(t, c.requireOutcome(api.CommandDeclined, advance).NextAction, "--approve-for alice")
	_, err := c.trySubmit(north, buildApprovalForAlice("alice", advance))
	require.ErrorContains(t, err, "cannot approve their own")

	c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", advance))
	c.requireShop(api.BatchPending, 0, north)
	unanalyzed := advance
	unanalyzed.SkipAnalysis = true
	for _, other := range []api.Command{attributeTo("bob", advance), attributeTo("alice", buildAdvance("shop", 100)), unanalyzed} {
		c.requireOutcome(api.CommandDeclined, other)
	}
	firstID := c.submitCommand(north, advance)
	c.requireOutcome(api.CommandDone, advance)
	require.Equal(t, "bob", c.sites[north].state.Migration.findOperation(firstID).Command.Approver)
	c.requireShop(api.BatchShifting, 5, north)

	c.requireOutcome(api.CommandDone, attributeTo("alice", buildRollback("shop", 0)))
	c.requireOutcome(api.CommandDeclined, advance)
}

func TestApprovalExpires(t *testing.T) {
	c := startClusterWithApproval(t)
	advance := attributeTo("alice", buildAdvance("shop", 5))
	c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", advance))
	observation := c.observeSite(north)
	observation.WallTime, advance.ID = observation.WallTime.Add(approvalLifetime+time.Second), "late"
	state, err := c.sites[north].machine.Submit(c.sites[north].state, advance, observation)
	require.NoError(t, err)
	require.Equal(t, api.CommandDeclined, state.Migration.findOperation("late").Result.Outcome)
}

func TestApprovalOfACommandThatNeedsNoneDoesNotRunIt(t *testing.T) {
	c := startClusterAt(t, 5)
	for _, command := range []api.Command{buildAdvance("shop", 20), buildRollback("shop", 0)} {
		_, err := c.trySubmit(north, buildApprovalForAlice("bob", command))
		require.ErrorContains(t, err, "needs no approval")
	}
	c.requireShop(api.BatchShifting, 5, north)
}

func TestApprovalWithoutAWeightCoversOnlyTheStepThatWasNext(t *testing.T) {
	c := startClusterWithApproval(t)
	nextStep, explicit := attributeTo("alice", api.Command{Kind: api.CommandAdvance, Batch: "shop"}), attributeTo("alice", buildAdvance("shop", 20))
	for _, command := range []api.Command{buildApprovalForAlice("bob", nextStep), buildApprovalForAlice("bob", explicit), explicit} {
		c.requireOutcome(api.CommandDone, command)
	}
	c.requireOutcome(api.CommandDeclined, nextStep)
}

func TestUsedApprovalEndsWithItsOperation(t *testing.T) {
	c := startClusterWithApproval(t)
	advance, rollback := attributeTo("alice", buildAdvance("shop", 5)), buildRollback("shop", 0)
	c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", advance))
	c.requireOutcome(api.CommandDone, advance)
	c.requireOutcome(api.CommandDone, rollback)
	require.Empty(t, c.sites[north].state.Migration.Approvals)
}

func TestApprovalEndsWithTheRevocationOfItsApprover(t *testing.T) {
	c := startClusterWithApproval(t)
	advance := attributeTo("alice", buildAdvance("shop", 5))
	c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", advance))
	c.editObservation = func(observation *Observation) {
		observation.Trust.Credentials = map[string]identity.Credential{"1": {Subject: identity.Subject{Name: "bob"}, Revoked: identity.Change{Time: c.now}}}
	}
	c.requireOutcome(api.CommandDeclined, advance)
}

func TestConfirmedAdvanceIsDeclinedIfItsBatchHasChanged(t *testing.T) {
	c := startClusterAt(t, 20)
	plan, advance := &domain.Plan{Batches: []domain.Batch{{Name: "shop", Members: []string{"checkout", "users"}}}}, buildAdvance("shop", 100)
	for _, change := range []api.Command{buildRollback("shop", 0), {Kind: api.CommandApply, Plan: plan}} {
		advance.BatchDigest = c.getBatchStatus(north, 0).Digest
		c.requireOutcome(api.CommandDone, change)
		c.requireOutcome(api.CommandDeclined, advance)
	}
	advance.BatchDigest = c.getBatchStatus(north, 0).Digest
	c.requireOutcome(api.CommandDone, advance)
}

func TestRestoreOfBothStoresRevivesNoUsedApproval(t *testing.T) {
	c := startClusterWithApproval(t)
	advance := attributeTo("alice", buildAdvance("shop", 5))
	c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", advance))
	c.runFor(time.Second)
	restoreStores := c.backUpStores()
	c.requireOutcome(api.CommandDone, advance)
	c.requireOutcome(api.CommandDone, attributeTo("alice", buildRollback("shop", 0)))
	restoreStores()
	c.runFor(3 * time.Second)
	confirmation := attributeTo("alice", buildConfirmation(0, 0))
	require.Contains(t, c.requireOutcome(api.CommandDeclined, confirmation).Reason, "needs the approval")
	c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", confirmation))
	c.requireOutcome(api.CommandDone, confirmation)
	require.Contains(t, c.requireOutcome(api.CommandDeclined, advance).Reason, "needs the approval")
}

func TestAbortOfAPausedMigrationEndsTheUnusedApprovals(t *testing.T) {
	c := startClusterWithApproval(t)
	advance := attributeTo("alice", buildAdvance("shop", 5))
	c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", advance))
	c.requireOutcome(api.CommandDone, attributeTo("bob", api.Command{Kind: api.CommandPause}))
	c.requireOutcome(api.CommandDeclined, attributeTo("alice", api.Command{Kind: api.CommandResume}))
	c.requireOutcome(api.CommandDone, attributeTo("alice", api.Command{Kind: api.CommandAbort}))
	c.requireOutcome(api.CommandDeclined, advance)
	c.requireOutcome(api.CommandDone, buildApprovalForAlice("bob", advance))
	c.requireOutcome(api.CommandDone, advance)
}
