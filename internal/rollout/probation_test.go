package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

func reportDivergence(observation *Observation) {
	for index, replica := range observation.Health.Replicas["orders"] {
		observation.Health.Replicas["orders"][index].Load = &api.ResourceLoad{IsDiverging: replica.Writable}
	}
}

func TestABatchWhoseBacklogDivergesAfterItsCutoverIsRolledBackUnlessPaused(t *testing.T) {
	c := startClusterAt(t, 100)
	var orders []ownership.HandoffOrder
	c.editResult = func(order Order, _ *ownership.HandoffResult) {
		if order.ID.Resource == "orders" {
			orders = append(orders, order.Handoff)
		}
	}
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandPause})
	c.editObservation = reportDivergence
	c.runFor(5 * time.Second)
	c.requireShop(api.BatchMoved, 100, ridge)

	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandResume})
	c.runFor(time.Second)
	c.waitUntilIdle()
	c.requireShop(api.BatchPending, 0, north)
	require.Contains(t, c.getBatchStatus(north, 0).RollbackCause, "orders: its primary at site ridge answered too slowly")
	require.Len(t, orders, 1)
	require.True(t, orders[0].IsUrgent)
}

func TestAHandoffIsUndoneForADivergenceOnlyDuringItsProbation(t *testing.T) {
	c := startClusterAt(t, 5)
	handoff := api.Command{Kind: api.CommandHandoff, Resource: "orders", Site: ridge}
	c.requireOutcome(api.CommandDone, handoff)
	c.editObservation = reportDivergence
	c.runFor(time.Second)
	c.waitUntilIdle()
	require.Equal(t, north, c.getOwner("orders"))
	c.runFor(5 * time.Second)
	require.Equal(t, north, c.getOwner("orders"), "nothing moves to the target site by itself")

	c.editObservation = nil
	c.requireOutcome(api.CommandDone, handoff)
	c.runFor(ownership.ProbationDuration)
	c.editObservation = reportDivergence
	c.runFor(5 * time.Second)
	require.Equal(t, ridge, c.getOwner("orders"))
}

func TestRandomSchedulesWithDivergingBacklogsAreSafe(t *testing.T) {
	for seed := range uint64(40) {
		tickCount := 0
		runSchedule(t, seed, func(c *modelCluster) {
			tickCount++
			c.editObservation = nil
			if tickCount < faultTickCount && tickCount%50 < 10 {
				c.editObservation = reportDivergence
			}
		})
	}
}
