package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

// startDriftCluster returns a cluster in which every drift check from firstDriftWeight up finds drift.
func startDriftCluster(t *testing.T, firstDriftWeight domain.Weight) *modelCluster {
	c, plan := startCluster(t, 1), buildPlan()
	plan.Basis = &domain.PlanBasis{}
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	c.answerDriftCheck = func(check DriftCheck) DriftResult {
		if check.ID.Weight < firstDriftWeight {
			return DriftResult{ID: check.ID}
		}
		return DriftResult{ID: check.ID, Reason: "new dependency"}
	}
	return c
}

func TestDriftDeclinesAnAdvanceAndItsDryRun(t *testing.T) {
	c, command := startDriftCluster(t, 0), buildAdvance("shop", 100)
	for _, command.DryRun = range []bool{true, false} {
		result := c.requireOutcome(api.CommandDeclined, command)
		require.Equal(t, "new dependency", result.Reason)
		require.Contains(t, result.NextAction, "siteshift plan @cluster")
		c.requireShop(api.BatchPending, 0, north)
	}
}

func TestDriftBetweenStepsStopsTheAdvanceButNotARollback(t *testing.T) {
	c := startDriftCluster(t, 20)
	c.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 100))
	c.requireShop(api.BatchShifting, 20, north)
	c.requireOutcome(api.CommandDeclined, buildAdvance("shop", 100))
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
}

func TestUnansweredDriftCheckGivesAWarningAndYieldsToARollback(t *testing.T) {
	c := startDriftCluster(t, 0)
	c.answerDriftCheck = nil
	require.Contains(t, c.requireOutcome(api.CommandDone, buildAdvance("shop", 5)).Warnings[0], "drift was not checked")
	commandID := c.submitCommand(north, buildAdvance("shop", 100))
	c.runUntil("the drift check", func() bool {
		check, found := c.sites[north].machine.GetDriftCheck(c.sites[north].state)
		if found {
			require.Equal(t, []domain.Weight{20, 100}, check.Stages)
		}
		return found
	})
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	require.Equal(t, api.CommandAborted, c.waitForResult(commandID).Outcome)
}
