package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

func buildUnanalyzedAdvance(weight domain.Weight) api.Command {
	command := buildAdvance("shop", weight)
	command.SkipAnalysis = true
	return command
}

// startServiceCluster returns a cluster whose batch "shop" has no resource, and is at weight 20.
func startServiceCluster(t *testing.T) *modelCluster {
	c := startCluster(t, 1)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: &domain.Plan{Batches: []domain.Batch{{Name: "shop", Members: []string{"checkout"}}}}})
	c.requireOutcome(api.CommandDone, buildAdvance("shop", 20))
	return c
}

func TestEachStepOfAnAdvanceNeedsTheOtherSite(t *testing.T) {
	c := startServiceCluster(t)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandPause})
	commandID := c.submitCommand(north, buildUnanalyzedAdvance(100))
	c.runFor(time.Second)
	c.isCut = true
	c.submitCommand(north, api.Command{Kind: api.CommandResume})
	require.Equal(t, api.CommandDeclined, c.waitForResult(commandID).Outcome)
	require.EqualValues(t, 20, c.getBatchStatus(north, 0).Weight)
}

func TestUnacknowledgedFullWeightIsIncompleteAndDefersItsHooks(t *testing.T) {
	c := startServiceCluster(t)
	c.addHooksAndJob()
	c.inv.Hooks, c.inv.Jobs = []inventory.Hook{{Name: "scale-down", Stage: "after_100"}}, nil
	commandID := c.submitCommand(north, buildUnanalyzedAdvance(100))
	for c.getBatchStatus(north, 0).Weight < 100 {
		for _, site := range []domain.Site{ridge, north} {
			c.mirrorPeer(site)
			c.stepLeader(site)
		}
	}
	c.isCut = true
	require.Equal(t, api.CommandIncomplete, c.waitForResult(commandID).Outcome)
	require.Zero(t, c.sites[north].state.Migration.HookSequence)
	c.isCut = false
	c.requireOutcome(api.CommandDone, buildUnanalyzedAdvance(100))
	require.EqualValues(t, 1, c.sites[north].state.Migration.HookSequence)
}

func TestCommandWithOtherOptionsDoesNotAttach(t *testing.T) {
	c := startCluster(t, 1)
	c.submitCommand(north, buildUnanalyzedAdvance(20))
	c.requireOutcome(api.CommandDeclined, buildAdvance("shop", 20))
	handoff := api.Command{Kind: api.CommandHandoff, Resource: "users", Site: ridge, TerminateSessions: true}
	c.submitCommand(north, handoff)
	handoff.TerminateSessions = false
	c.requireOutcome(api.CommandDeclined, handoff)
}

func TestRollbackEndsWithAnUnmanagedResource(t *testing.T) {
	detach := func(_ domain.Site, record *ownership.Record) { record.Detached = true }
	for name, test := range map[string]struct {
		weight     domain.Weight
		editRecord func(domain.Site, *ownership.Record)
		expected   api.CommandOutcome
	}{
		"not adopted":                 {5, func(site domain.Site, record *ownership.Record) { *record = ownership.NewRecord(site == north) }, api.CommandDone},
		"detached at the source site": {5, detach, api.CommandDone},
		"detached and restored":       {5, func(_ domain.Site, record *ownership.Record) { record.Detached, record.Unverified = true, true }, api.CommandDone},
		"detached at the target site": {100, detach, api.CommandIncomplete},
	} {
		t.Run(name, func(t *testing.T) {
			c := startClusterAt(t, test.weight)
			c.editObservation = func(observation *Observation) {
				records := SiteRecords{}
				for _, site := range bothSites {
					record := observation.Records[site]["carts"]
					test.editRecord(site, &record)
					records[site] = map[string]ownership.Record{"carts": record, "orders": observation.Records[site]["orders"]}
				}
				observation.Records = records
				for index := range observation.Health.Replicas["carts"] {
					observation.Health.Replicas["carts"][index].Management = api.ManagementObserved
				}
			}
			c.requireOutcome(test.expected, buildRollback("shop", 0))
			require.Equal(t, north, c.getOwner("orders"))
		})
	}
}

func TestRollbackFindsThePrimaryOfAnUnfinishedAdoption(t *testing.T) {
	for _, management := range []api.ManagementState{api.ManagementAdopting, api.ManagementDetached} {
		for _, primarySite := range bothSites {
			t.Run(string(management)+" at "+string(primarySite), func(t *testing.T) {
				c := startClusterAt(t, map[domain.Site]domain.Weight{north: 5, ridge: 100}[primarySite])
				c.editObservation = func(observation *Observation) {
					records := SiteRecords{}
					for _, site := range bothSites {
						record := ownership.NewRecord(site == north)
						if management == api.ManagementDetached {
							record, _ = record.Apply(record.BuildDetachedVerification())
						}
						records[site] = map[string]ownership.Record{"carts": record, "orders": observation.Records[site]["orders"]}
					}
					observation.Records = records
					for index := range observation.Health.Replicas["carts"] {
						replica := &observation.Health.Replicas["carts"][index]
						replica.Management, replica.UnmanagedPrimary = management, c.getRecord(primarySite, "carts").Primary
					}
				}
				commandID, expected := c.submitCommand(north, buildRollback("shop", 0)), api.CommandDone
				if primarySite == ridge && management == api.ManagementDetached {
					expected = api.CommandIncomplete
				}
				if primarySite == ridge && management == api.ManagementAdopting {
					c.runFor(10 * time.Second)
					c.editObservation = nil
				}
				require.Equal(t, expected, c.waitForResult(commandID).Outcome)
				require.Equal(t, expected == api.CommandDone, c.getOwner("carts") == north)
			})
		}
	}
}

func TestRollbackAtTheTargetSiteEndsInACutIfNothingHasMoved(t *testing.T) {
	c := startClusterAt(t, 20)
	c.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandMoveControl, Site: ridge})
	c.isCut = true
	c.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	require.Equal(t, api.BatchPending, c.getBatchStatus(ridge, 0).State)
}

func TestPlanKeepsABatchWhoseHookIsNotUndone(t *testing.T) {
	c := startCluster(t, 1)
	c.sites[north].state.Migration.Hooks = map[string]HookState{"shop": {Applied: []AppliedHook{{Name: "scale-up", IsUndoing: true}}}}
	plan := buildPlan()
	plan.Batches[0].Name = "store"
	require.Contains(t, c.requireOutcome(api.CommandDeclined, api.Command{Kind: api.CommandApply, Plan: plan}).Reason, "scale-up")
}

func TestRehearsalStopIsLoggedUnderItsOwnActor(t *testing.T) {
	c := startClusterAt(t, 100)
	c.requireOutcome(api.CommandDone, buildAdvance("accounts", 100))
	c.submitCommand(north, attributeTo("alice", api.Command{Kind: api.CommandRehearse, Duration: time.Hour}))
	c.runFor(time.Second)
	c.submitCommand(north, attributeTo("bob", api.Command{Kind: api.CommandEndRehearsal}))
	require.Equal(t, "bob", keepLast(c.sites[north].state.Migration.AuditLog, 1)[0].Actor)
}

func TestOverdueCallsAtTheTargetSiteBlockAnAdvance(t *testing.T) {
	c := startCluster(t, 1)
	c.editObservation = func(observation *Observation) {
		if strata := observation.Reports[north].Strata["shop"]; strata != nil {
			stratum := strata[api.EntryStratum]
			stratum.Target.OverdueCount = stratum.Target.CallCount
			strata[api.EntryStratum] = stratum
		}
	}
	require.Contains(t, c.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 100)).Reason, "calls open for over")
	c.requireShop(api.BatchShifting, 5, north)
}
