package rollout

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const brokerName = "broker"

// modelBroker is an external resource with honest hooks, and with clients that write wherever that is possible. It fails the
// test if both sites take writes, or if a promotion loses one.
type modelBroker struct {
	*modelCluster
	isWritable map[domain.Site]bool
	writeCount map[domain.Site]int
	// follower replicates from the other site, but only the hook confirm makes it catch up.
	follower domain.Site
	running  []*modelCall
	started  map[string]bool
	// hookLog lists the started hooks. forcedFailures and forcedDelays are keyed by their names.
	hookLog        []string
	forcedFailures map[string]string
	forcedDelays   map[string]time.Duration
}

// startBrokerCluster returns a cluster whose first batch has the broker, and is at weight 20.
func startBrokerCluster(t *testing.T, seed uint64) *modelBroker {
	b := &modelBroker{
		modelCluster: startCluster(t, seed), isWritable: map[domain.Site]bool{north: true}, writeCount: map[domain.Site]int{}, follower: ridge,
		started: map[string]bool{}, forcedFailures: map[string]string{}, forcedDelays: map[string]time.Duration{},
	}
	service := inventory.Service{Name: brokerName}
	service.Protocol, service.External = inventory.ProtocolTCP, &inventory.External{Timeout: 2 * time.Second, MaxHold: 5 * time.Second}
	b.inv.Services = append(b.inv.Services, service)
	b.editObservation = func(*Observation) { b.stepHooks() }
	plan := buildPlan()
	plan.Batches[0].Members = append(plan.Batches[0].Members, brokerName)
	b.requireOutcome(api.CommandDone, api.Command{Kind: api.CommandApply, Plan: plan})
	b.requireOutcome(api.CommandDone, buildAdvance("shop", 20))
	require.Empty(t, b.hookLog)
	return b
}

func (b *modelBroker) stepHooks() {
	b.running = slices.DeleteFunc(b.running, func(call *modelCall) bool {
		if b.now.Before(call.endsAt) {
			return false
		}
		// A failed call may have had its effect too.
		if call.failure == "" || b.random.IntN(2) == 0 {
			call.failure += b.applyHook(call.HookCall)
		}
		call.results[call.Sequence] = call.failure
		return true
	})
	require.False(b.t, b.isWritable[north] && b.isWritable[ridge], "both sites take writes after %v", b.hookLog)
	for _, name := range bothSites {
		if b.isWritable[name] {
			b.writeCount[name]++
		}
		site := b.sites[name]
		calls := site.machine.ListExternalCalls(site.state.Migration, site.clockOffset.String())
		maps.DeleteFunc(site.hookResults, func(sequence uint64, _ string) bool { return len(calls) == 0 || calls[0].Sequence != sequence })
		for _, due := range calls {
			if key := fmt.Sprint(site.clockOffset, due); !b.started[key] {
				b.started[key] = true
				b.startHook(site, due)
			}
		}
	}
}

func (b *modelBroker) startHook(site *modelSite, due DueHookCall) {
	call := &modelCall{HookCall: due.HookCall, results: site.hookResults, endsAt: b.now.Add(tickInterval + b.forcedDelays[due.Hook]), failure: b.forcedFailures[due.Hook]}
	if b.drawFault() {
		call.failure = "model"
	}
	if b.drawFault() {
		call.endsAt = b.now.Add(time.Duration(b.random.IntN(15)) * tickInterval)
	}
	if deadline := due.Deadline.Add(-site.clockOffset); call.endsAt.After(deadline) {
		call.endsAt, call.failure = deadline, "timeout"
	}
	b.running, b.hookLog = append(b.running, call), append(b.hookLog, due.Hook)
}

func (b *modelBroker) applyHook(call HookCall) (failure string) {
	switch ExternalStep(call.Hook) {
	case externalCheck:
		if !b.isWritable[call.From] || b.follower != call.To {
			return "not replicating"
		}
	case externalFence:
		b.isWritable[call.From] = false
	case externalConfirm:
		b.writeCount[call.To] = b.writeCount[call.From]
	case externalPromote:
		require.GreaterOrEqual(b.t, b.writeCount[call.To], b.writeCount[call.From], "writes are lost after %v", b.hookLog)
		if b.isWritable[call.To] = true; b.follower == call.To {
			b.follower = ""
		}
	case externalFollow:
		b.follower = call.From
	default:
		b.isWritable[call.From] = true
	}
	return ""
}

func (b *modelBroker) getStatus(site domain.Site) api.ExternalStatus {
	return b.sites[site].machine.GetStatus(b.sites[site].state, b.observeSite(site)).ExternalResources[0]
}

// waitUntilSettled returns the owner, once both sites agree that it serves and the other one follows.
func (b *modelBroker) waitUntilSettled() domain.Site {
	b.t.Helper()
	b.runUntil("the broker is settled", func() bool {
		status := b.getStatus(north)
		return status.Step == "" && status.Owner != "" && status == b.getStatus(ridge) && len(b.running) == 0 && len(b.sites[b.getHomeSite()].state.Migration.listRunning()) == 0
	})
	status := b.getStatus(north)
	require.True(b.t, b.isWritable[status.Owner] && !status.IsHeld && b.follower == b.inv.GetOtherSite(status.Owner), "%+v after %v", status, b.hookLog)
	return status.Owner
}

func (b *modelBroker) forceMove() {
	b.isCut, b.history.allowsTwoWriters = true, true
	b.runFor(modelLinkTimeout)
	b.submitCommand(ridge, buildForcedMove(ridge))
	b.runFor(20 * time.Second)
}

func TestExternalResourceMovesWithItsBatchAndReturns(t *testing.T) {
	b := startBrokerCluster(t, 1)
	handoff := []string{"check", "fence", "confirm", "promote", "follow"}
	b.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	require.Equal(t, ridge, b.waitUntilSettled())
	require.Equal(t, map[string]api.ExternalRoute{brokerName: {Owner: ridge, Epoch: 2}}, b.sites[ridge].state.Migration.GetExternalRoutes())
	require.Len(t, b.sites[north].machine.CheckInventoryChange(b.sites[north].state, buildInventory()), 1)
	b.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	require.True(t, b.isWritable[north], "the rollback waits for the promotion")
	require.Equal(t, north, b.waitUntilSettled())
	require.Equal(t, slices.Concat(handoff, handoff), b.hookLog)
	require.Empty(t, b.sites[north].machine.CheckInventoryChange(b.sites[north].state, buildInventory()))
}

func TestExternalHookThatFailsBeforeTheCommitUndoesTheAdvance(t *testing.T) {
	for hook, expected := range map[string][]string{"check": {"check"}, "fence": {"check", "fence", "unfence"}, "confirm": {"check", "fence", "confirm", "unfence"}} {
		for _, isTimeout := range []bool{false, true} {
			b := startBrokerCluster(t, 1)
			if b.forcedFailures[hook] = "exit status 1"; isTimeout {
				b.forcedDelays[hook] = time.Hour
			}
			result := b.waitForResult(b.submitCommand(north, buildAdvance("shop", 100)))
			require.Contains(t, result.Reason, "broker: hook "+hook+" failed")
			require.Equal(t, map[bool]api.CommandOutcome{true: api.CommandDeclined, false: api.CommandAborted}[hook == "check"], result.Outcome)
			require.Equal(t, north, b.waitUntilSettled())
			require.Equal(t, expected, b.hookLog)
			b.requireShop(api.BatchShifting, 20, north)
		}
	}
}

func TestExternalHandoffIsUndoneAtMaxHold(t *testing.T) {
	b := startBrokerCluster(t, 1)
	b.inv.Services[len(b.inv.Services)-1].External, b.forcedDelays["confirm"] = &inventory.External{}, time.Hour
	b.submitCommand(north, buildAdvance("shop", 100))
	b.runUntil("the hold starts", func() bool { return b.getStatus(north).IsHeld })
	heldAt := b.now
	b.runUntil("the hold ends", func() bool { return !b.getStatus(north).IsHeld })
	require.Less(t, b.now.Sub(heldAt), 5*time.Second)
	require.Equal(t, north, b.waitUntilSettled())
}

func TestExternalHookThatFailsAfterTheCommitIsRetried(t *testing.T) {
	b := startBrokerCluster(t, 1)
	b.forcedFailures["promote"], b.forcedFailures["follow"] = "exit status 1", "exit status 2"
	require.Contains(t, b.requireOutcome(api.CommandIncomplete, buildAdvance("shop", 100)).Reason, "hook promote failed")
	delete(b.forcedFailures, "promote")
	b.runUntil("the broker serves", func() bool { return !b.getStatus(north).IsHeld })
	require.Equal(t, api.BatchSplit, b.getBatchStatus(north, 0).State)
	b.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	require.Contains(t, b.getBatchStatus(north, 0).IrreversibleReasons, "broker: hook follow failed: exit status 2")
	b.requireOutcome(api.CommandIncomplete, buildRollback("shop", 0))
	clear(b.forcedFailures)
	require.Equal(t, ridge, b.waitUntilSettled(), "nothing moves without a command")
	b.requireOutcome(api.CommandDone, buildRollback("shop", 0))
	require.Equal(t, north, b.waitUntilSettled())
	require.NotContains(t, b.hookLog, "unfence")
}

func TestDryRunOnlyChecksAnExternalResource(t *testing.T) {
	b := startBrokerCluster(t, 1)
	advance, rollback := buildAdvance("shop", 100), buildRollback("shop", 0)
	advance.DryRun, rollback.DryRun = true, true
	b.requireOutcome(api.CommandDone, advance)
	b.requireOutcome(api.CommandDone, rollback)
	b.follower = ""
	require.Equal(t, "broker: hook check failed: not replicating", b.requireOutcome(api.CommandDeclined, advance).Reason)
	require.Equal(t, []string{"check", "check"}, b.hookLog)
	require.Empty(t, b.sites[north].state.Migration.GetExternalRoutes())
}

func TestExternalHandoffSurvivesAnInterruptionAtEveryTick(t *testing.T) {
	for name, test := range map[string]struct {
		interrupt func(*modelBroker)
		// expected is empty if either site may be the owner.
		expected domain.Site
	}{
		"leader dies": {func(b *modelBroker) { b.crashLeader(north) }, ridge},
		"rollback":    {func(b *modelBroker) { b.submitCommand(north, buildRollback("shop", 0)) }, north},
		"link cut": {interrupt: func(b *modelBroker) {
			b.isCut = true
			b.runFor(20 * time.Second)
		}},
		"forced move": {interrupt: (*modelBroker).forceMove},
		"forced move, slow fence": {interrupt: func(b *modelBroker) {
			b.inv.Services[len(b.inv.Services)-1].External, b.forcedDelays["fence"] = &inventory.External{MaxHold: time.Minute}, 5*time.Second
			b.forceMove()
		}},
	} {
		for tickCount := range 20 {
			t.Run(fmt.Sprint(name, "/", tickCount), func(t *testing.T) {
				b := startBrokerCluster(t, 1)
				b.submitCommand(north, buildAdvance("shop", 100))
				b.runUntil("the check starts", func() bool { return len(b.hookLog) > 0 })
				b.runFor(time.Duration(tickCount) * tickInterval)
				test.interrupt(b)
				b.isCut = false
				b.runFor(time.Second)
				if owner := b.waitUntilSettled(); test.expected != "" {
					require.Equal(t, test.expected, owner)
				}
			})
		}
	}
}

func TestExternalOwnerIsFoundAgainAfterBothStoresAreRestored(t *testing.T) {
	b := startBrokerCluster(t, 1)
	restoreStores := b.backUpStores()
	b.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	b.waitUntilSettled()
	b.hookLog = nil
	restoreStores()
	b.runUntil("the owner is unknown", func() bool { return b.getStatus(north).Owner == "" })
	require.Empty(t, b.sites[north].state.Migration.GetExternalRoutes())
	require.Equal(t, ridge, b.waitUntilSettled())
	require.Equal(t, []string{"check", "check"}, b.hookLog)
	require.Greater(t, b.getStatus(north).Epoch, domain.Epoch(2))
}

func TestTheExternalResourceOfAFinalizedBatchNeedsNoHookAfterARestore(t *testing.T) {
	b := startBrokerCluster(t, 1)
	b.requireOutcome(api.CommandDone, buildAdvance("shop", 100))
	b.waitUntilSettled()
	b.requireOutcome(api.CommandDone, finalizeShopCommand)
	restoreStores := b.backUpStores()
	b.hookLog = nil
	restoreStores()
	b.runUntil("the state is unconfirmed", func() bool { return b.sites[north].state.Migration.IsUnconfirmed })
	b.runFor(time.Second)
	require.Equal(t, ridge, b.getStatus(north).Owner)
	require.Len(t, b.sites[north].state.Migration.GetExternalRoutes(), 1)
	require.Empty(t, b.hookLog)
}

func TestExternalResourceHasOneWriterUnderRandomFaults(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			b := startBrokerCluster(t, seed)
			b.faultRate = 0.05
			for range 40 {
				switch b.random.IntN(6) {
				case 0:
					b.crashLeader(bothSites[b.random.IntN(2)])
				case 1:
					b.isCut = b.random.IntN(3) == 0
				case 2:
					b.submitCommand(north, buildRollback("shop", 0))
				default:
					advance := buildAdvance("shop", 100)
					advance.SkipAnalysis = true
					b.submitCommand(north, advance)
				}
				b.runFor(time.Duration(b.random.IntN(25)) * tickInterval)
			}
			b.faultRate, b.isCut = 0, false
			b.waitUntilSettled()
			require.Contains(t, b.hookLog, "fence")
		})
	}
}

func TestExternalPromotionWaitsForTheLeaseOfAProxyThatHasMissedTheHold(t *testing.T) {
	for _, silentSite := range bothSites {
		b := startBrokerCluster(t, 1)
		b.editObservation = func(observation *Observation) {
			b.stepHooks()
			if report, found := observation.Reports[silentSite]; found {
				report.SilentProxies = []string{"paused"}
				observation.Reports[silentSite] = report
			}
		}
		b.submitCommand(north, buildAdvance("shop", 100))
		b.runUntil("the fence starts", func() bool { return slices.Contains(b.hookLog, "fence") })
		fencedAt := b.now
		b.runUntil("the promotion starts", func() bool { return slices.Contains(b.hookLog, "promote") })
		require.Equal(t, silentSite == north, b.now.Sub(fencedAt) > api.ExternalLeaseDuration, "%s after the fence", b.now.Sub(fencedAt))
		require.Equal(t, ridge, b.waitUntilSettled())
	}
}
