package fault_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/lab"
)

func TestSiteStoreSurvivesOneLostDiskWhileAnotherNodeRejoins(t *testing.T) {
	var scenarios []scenario
	for _, wiped := range []string{"leader", "follower"} {
		for _, delay := range []time.Duration{0, 20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
			scenarios = append(scenarios, scenario{
				name: fmt.Sprintf("store/wipe_%s_%dms_into_a_rejoin", wiped, delay.Milliseconds()), isShort: wiped == "leader" && delay == 20*time.Millisecond,
				prepare: placeBatchAtNorth, run: func(e *experiment) { e.runWipeDuringRejoin(wiped == "leader", delay) },
			})
		}
	}
	runScenarios(t, 0, scenarios)
}

// runWipeDuringRejoin restarts a control node of ridge on its intact disk, and wipes another one at delay
// after the first has been admitted as a learner. Only one disk is lost, so the site must recover without
// an operator, take over the batch and give it back.
func (e *experiment) runWipeDuringRejoin(wipesLeader bool, delay time.Duration) {
	leader := e.findControlLeader(lab.Ridge)
	controls := e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleControl && p.Site == lab.Ridge })
	followers := slices.DeleteFunc(slices.Clone(controls), func(p lab.Process) bool { return p.Name == leader.Name })
	rejoining, wiped := followers[0], followers[1]
	if wipesLeader {
		wiped = leader
	}
	wipe := e.buildProcessFault(actionWipe, wiped)
	e.injectFault(e.buildProcessFault(actionKill, rejoining))
	waitForAdmission := e.watchLogs("admitted a new member", controls...)
	// StartProcess waits for the node to listen, which can be after it has rejoined.
	started := make(chan error, 1)
	go func() { started <- e.StartProcess(e.t.Context(), rejoining.Name) }()
	_, found := waitForAdmission(nil)
	require.True(e.t, found, "%s was not admitted", rejoining.Name)
	e.keepLoad(delay)
	e.injectFault(wipe)
	require.NoError(e.t, <-started)
	e.keepLoad(minFaultDuration)
	e.waitForWrites()
	e.waitForRecovery()
	e.requireCommand(buildBatchCommand(lab.Ridge))
	e.requireCommand(buildBatchCommand(lab.North))
}
