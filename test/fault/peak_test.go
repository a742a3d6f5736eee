package fault_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/labtest"
)

const (
	loadSessionCount = 200
	// capacityDuration is the time over which the capacity is measured, after as long a warm-up.
	capacityDuration = 3 * time.Second
	// settlingDuration is the time for which a load or a fault lasts before the next step.
	settlingDuration = 12 * time.Second
	// commandDuration is the time after which the load stops although its command still waits.
	commandDuration = time.Minute
	// degradedRTT keeps an operation that crosses the link below history.MaxNormalLatency, and a cutover possible.
	degradedRTT = 150 * time.Millisecond
)

// peakCondition is a load on the database, and optionally a fault.
type peakCondition struct {
	name       string
	bottleneck history.Bottleneck
	// capacityShare is the load's rate relative to the measured capacity, or 0 for an unlimited rate.
	capacityShare float64
	// buildFault may be nil. source is the site that owns the database at the start.
	buildFault func(e *experiment, source domain.Site) fault
	// phase is when the fault begins in a cutover. If it is empty, the fault precedes the command.
	phase string
}

func listPeakConditions() []peakCondition {
	slowHost := func(e *experiment, site domain.Site) fault {
		return e.buildSlowHostFault(e.listReplicas(database, site)[0])
	}
	killPrimary := func(e *experiment, site domain.Site) fault {
		return e.buildProcessFault(actionKill, e.listReplicas(database, site)[0])
	}
	degradeLink := func(e *experiment, _ domain.Site) fault {
		return e.buildSlowLinkFault(degradedRTT, domain.Gbit/200)
	}
	atTarget := func(build func(*experiment, domain.Site) fault) func(*experiment, domain.Site) fault {
		return func(e *experiment, source domain.Site) fault { return build(e, getOtherSite(source)) }
	}
	return []peakCondition{
		{"busy_cpu", history.BottleneckCPU, 0.8, nil, ""},
		{"busy_locks", history.BottleneckLocks, 0.8, nil, ""},
		{"overloaded_cpu", history.BottleneckCPU, 0, nil, ""},
		{"overloaded_locks", history.BottleneckLocks, 0, nil, ""},
		{"slow_host@source", history.BottleneckCPU, 0.5, slowHost, "catch_up"},
		{"slow_host@target", history.BottleneckCPU, 0.5, atTarget(slowHost), "release"},
		{"degraded_link", history.BottleneckLocks, 0.5, degradeLink, ""},
		{"degrading_link", history.BottleneckLocks, 0.5, degradeLink, "hold"},
		{"kill_primary@source", history.BottleneckLocks, 0.8, killPrimary, "hold"},
		{"kill_primary@target", history.BottleneckLocks, 0.8, atTarget(killPrimary), "promote"},
	}
}

// TestPromisesHoldAtPeakLoad is only in the long set, since its loads are shares of a capacity that other work on the host would change.
func TestPromisesHoldAtPeakLoad(t *testing.T) {
	var scenarios []scenario
	for _, condition := range listPeakConditions() {
		for _, operation := range []string{"steady", "advance", "rollback"} {
			a := aim{operation, condition.phase}
			scenarios = append(scenarios, scenario{
				name: fmt.Sprintf("peak/%s/%s", operation, condition.name), needsWholeHost: true,
				prepare: func(e *experiment) { e.placeBatch(a.getSource()) },
				run:     func(e *experiment) { e.runAtPeak(condition, a) },
			})
		}
	}
	runScenarios(t, 0, scenarios)
}

func (e *experiment) runAtPeak(condition peakCondition, a aim) {
	injectFault := func() {}
	if condition.buildFault != nil {
		f := condition.buildFault(e, a.getSource())
		injectFault = func() { e.injectFault(f) }
	}
	primary := e.WaitForPrimary(e.t, database)
	load := e.startLoad(condition)
	defer load.Stop()
	if a.operation == "steady" || a.phase == "" {
		injectFault()
		e.keepLoad(settlingDuration)
		e.waitForBacklog(load)
	}
	if condition.buildFault == nil {
		require.Equal(e.t, primary.Name, e.WaitForPrimary(e.t, database).Name, "load alone has replaced the primary")
	}
	if a.operation == "steady" {
		return
	}

	var results <-chan api.CommandResult
	if a.phase == "" {
		results = e.startCommand(buildBatchCommand(getOtherSite(a.getSource())))
	} else {
		e.keepLoad(settlingDuration)
		e.waitForBacklog(load)
		results = e.runUntilPhase(a)
		injectFault()
	}
	var result api.CommandResult
	select {
	case result = <-results:
		e.keepLoad(history.AftermathDuration)
	case <-time.After(commandDuration):
	}
	e.waitForBacklog(load)
	if condition.buildFault == nil && (condition.capacityShare > 0 || a.operation == "rollback") {
		require.Equal(e.t, api.CommandDone, result.Outcome, result.Reason)
	}
}

// startLoad measures the database's capacity, and then sets the condition's rate.
func (e *experiment) startLoad(condition peakCondition) *history.Load {
	load := e.recorder.StartLoad(database, condition.bottleneck, loadSessionCount)
	e.keepLoad(capacityDuration)
	writeCount, start := load.CountWrites(), e.recorder.GetTime()
	e.keepLoad(capacityDuration)
	capacity := float64(load.CountWrites()-writeCount) / (e.recorder.GetTime() - start).Seconds()
	require.Positive(e.t, capacity)
	e.logEvent("the capacity is %.0f writes/s", capacity)
	if condition.capacityShare > 0 {
		load.SetRate(condition.capacityShare * capacity)
	}
	return load
}

// waitForBacklog waits until no write of load is later than half the limit of a stall.
func (e *experiment) waitForBacklog(load *history.Load) {
	e.t.Helper()
	labtest.WaitUntil(e.t, func() error {
		if backlog := load.GetBacklog(); backlog > history.MaxStall/2 {
			return fmt.Errorf("the load is %s behind its schedule", backlog)
		}
		return nil
	})
}
