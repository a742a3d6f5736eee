package rollout

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func TestApplyRejectsInvalidPlans(t *testing.T) {
	for expectedError, modify := range map[string]func(plan *domain.Plan){
		"format_version 2":             func(plan *domain.Plan) { plan.FormatVersion = 2 },
		"has 0 batches":                func(plan *domain.Plan) { plan.Batches = nil },
		`batch 2 is called ""`:         func(plan *domain.Plan) { plan.Batches[1].Name = "" },
		`two batches are called "shop`: func(plan *domain.Plan) { plan.Batches[1].Name = "shop" },
		`"accounts" has no members`:    func(plan *domain.Plan) { plan.Batches[1].Members = nil },
		`"carts" is listed twice`:      func(plan *domain.Plan) { plan.Batches[1].Members[0] = "carts" },
		`belong to resource "orders"`:  func(plan *domain.Plan) { plan.Batches[1].Members[0] = "orders/archive" },
		"expected at most 4194304":     func(plan *domain.Plan) { plan.Batches[1].Members[0] = strings.Repeat("x", maxPlanSize) },
		"no member of the plan":        func(plan *domain.Plan) { plan.Batches = []domain.Batch{{Name: "a", Members: []string{"b"}}} },
	} {
		plan := buildPlan()
		modify(plan)
		_, err := startCluster(t, 1).trySubmit(north, api.Command{Kind: api.CommandApply, Plan: plan})
		require.ErrorContains(t, err, expectedError)
	}
}

func TestApplyWarnsAboutWhatItWillNotMove(t *testing.T) {
	plan := buildPlan()
	plan.Batches[1].Members = []string{"login", "user", "gateway"}
	result := startCluster(t, 1).requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	require.Len(t, result.Warnings, 3)
	for index, name := range []string{"user", "users", "gateway"} {
		require.True(t, strings.HasSuffix(result.Warnings[index], ": "+name), result.Warnings[index])
	}
}

func TestApplyChangesOnlyBatchesThatHaveNotBegun(t *testing.T) {
	c := startClusterAt(t, 5)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: buildPlan()})
	plan := buildPlan()
	plan.Batches[1].Name = "profiles"
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	plan = buildPlan()
	plan.Batches[0].Members = plan.Batches[0].Members[1:]
	c.requireOutcome(api.CommandDeclined, api.Command{Kind: api.CommandApply, Plan: plan})
	c.requireShop(api.BatchShifting, 5, north)
	require.Equal(t, "profiles", c.getBatchStatus(ridge, 1).Name)
}

func TestInvalidCommandsNameTheValue(t *testing.T) {
	c := startCluster(t, 1)
	for expectedError, command := range map[string]api.Command{
		`batch "shops"`:    buildAdvance("shops", 5),
		"weight 50":        buildAdvance("shop", 50),
		"weight 100":       buildRollback("shop", 100),
		`resource "order"`: {Kind: api.CommandHandoff, Resource: "order", Site: ridge},
		`site "south"`:     {Kind: api.CommandHandoff, Resource: "orders", Site: "south"},
		`kind "reboot"`:    {Kind: "reboot"},
	} {
		_, err := c.trySubmit(north, command)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestInventoryChangeKeepsTheResourcesOfABegunBatch(t *testing.T) {
	c, next := startCluster(t, 1), buildInventory()
	next.Resources[1].GraphNodes = nil
	home := c.sites[north]
	require.Empty(t, home.machine.CheckInventoryChange(home.state, next))
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	require.Empty(t, home.machine.CheckInventoryChange(home.state, buildInventory()))
	require.Len(t, home.machine.CheckInventoryChange(home.state, next), 1)
}

func TestAServiceOfABegunBatchCannotStartToRunAtBothSites(t *testing.T) {
	c, next := startCluster(t, 1), buildInventory()
	next.Services[slices.IndexFunc(next.Services, func(service inventory.Service) bool { return service.Name == "checkout" })].RunsAtBothSites = true
	listProblems := func() []string { return c.sites[north].machine.CheckInventoryChange(c.sites[north].state, next) }
	require.Empty(t, listProblems())
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	require.Len(t, listProblems(), 1)
	require.Contains(t, listProblems()[0], `service "checkout" out of batch "shop"`)
	c.requireOutcome(api.CommandDone, finalizeShopCommand)
	require.Empty(t, listProblems())
}
