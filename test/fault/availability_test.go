package fault_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/test/fault/history"
)

// peakRateFactor gives 1,000 operations a second on each resource at the default rate.
const peakRateFactor = 5

func TestSitesKeepServingWhatTheyOwn(t *testing.T) {
	scenarios := []scenario{
		{name: "serve/link_cut", isShort: true, run: func(e *experiment) { e.requireServiceDuring(e.buildCutFault("")) }},
		{name: "serve/all_controls_down", isShort: true, run: func(e *experiment) {
			e.requireServiceDuring(e.buildStoreLossFault(actionKill, lab.North, lab.Ridge))
		}},
		{name: "serve/link_cut_and_all_controls_down_and_proxies_restarted", run: func(e *experiment) {
			restart := e.buildProcessFault(actionKill, e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleProxy })...)
			e.requireServiceDuring(e.buildCutFault(""), e.buildStoreLossFault(actionKill, lab.North, lab.Ridge))
			e.injectFault(restart)
			e.healLatestFault()
			e.waitForWrites()
		}},
		{name: "serve/rollback_with_link_cut", isShort: true, prepare: func(e *experiment) { e.placeBatch(lab.Ridge) }, run: runRollbackWithLinkCut},
		{name: "serve/primary_hangs_before_its_marker", isShort: true, prepare: placeBatchAtNorth, run: runHangBeforeMarker},
		{name: "serve/rolling_restart", isShort: true, run: runRollingRestart},
		{name: "serve/unexplained_crash_is_reported", isShort: true, run: runUnexplainedCrash},
		{name: "serve/control_exits_after_its_disk_is_freed", isShort: true, prepare: placeBatchAtNorth, run: runDelayedExitAfterFullDisk},
	}
	for _, subject := range []struct {
		name            string
		selectProcesses processSelector
	}{{"server", selectReplica(database, 0)}, {"agent", selectAgent}, {"host", selectHost}} {
		name := "failover/kill_" + subject.name
		scenarios = append(scenarios,
			scenario{name: name, isShort: subject.name != "host", rateFactor: peakRateFactor, run: func(e *experiment) { e.measureFailover(subject.selectProcesses) }},
			scenario{name: name + "_with_link_cut", isShort: subject.name == "host", rateFactor: peakRateFactor, run: func(e *experiment) {
				e.injectFault(e.buildCutFault(""))
				e.measureFailover(subject.selectProcesses)
			}})
	}
	runScenarios(t, 0, scenarios)
}

// measureFailover kills processes of the primary, and prints the time to the next acknowledged write.
func (e *experiment) measureFailover(selectProcesses processSelector) {
	f := e.buildProcessFault(actionKill, selectProcesses(e, e.WaitForPrimary(e.t, database).Site)...)
	e.keepLoad(time.Second)
	killedAt := e.recorder.GetTime()
	e.injectFault(f)
	write := e.waitForWrite(database, e.recorder.GetTime(), "")
	e.t.Logf("writable again after %s (goal: 2s for a server, otherwise 4s), by %s", (write.End - killedAt).Round(time.Millisecond), write.Server)
	e.waitForWrites()
}

// requireServiceDuring gives each site a database, and requires both to keep taking writes during
// faults that outlast every lease and timeout.
func (e *experiment) requireServiceDuring(faults ...fault) {
	e.requireCommand(api.Command{Kind: api.CommandHandoff, Resource: estate.PaymentsDatabase, Site: getOtherSite(e.WaitForPrimary(e.t, database).Site)})
	for _, f := range faults {
		e.injectFault(f)
	}
	for end := e.recorder.GetTime() + maxFaultDuration; e.recorder.GetTime() < end; {
		start := e.recorder.GetTime()
		e.waitForWrites()
		require.Less(e.t, e.recorder.GetTime()-start, history.MaxStall)
	}
}

// runRollbackWithLinkCut requires each site to restore its routing alone, while the owner keeps the
// resources. They return by themselves once the link is healed.
func runRollbackWithLinkCut(e *experiment) {
	e.injectFault(e.buildCutFault(""))
	require.Equal(e.t, api.CommandIncomplete, (<-e.startCommand(buildBatchCommand(lab.North))).Outcome)
	e.waitForWrites()
	require.Equal(e.t, lab.Ridge, e.WaitForPrimary(e.t, database).Site)
	e.healFaults()
	e.waitForOwner(lab.North)
}

// runHangBeforeMarker freezes a primary that reopens after an abort, while its marker waits for a standby.
// The standbys return at once, so the site must replace the primary while it stays frozen.
func runHangBeforeMarker(e *experiment) {
	replicas := e.listOwnerReplicas()
	cut, pauseStandbys := e.buildCutFault(lab.Ridge), e.buildMajorityLossFault(actionPause, replicas[1:]...)
	waitForReopen := e.watchLogs(formatPhasePattern("reopen"), replicas[0])
	e.injectFault(e.buildSlowLinkFault(4*aimingRTT, lab.DefaultBandwidth))
	e.runUntilPhase(aim{"advance", "confirm"})
	e.injectFault(cut)
	e.injectFault(pauseStandbys)
	_, found := waitForReopen(nil)
	require.True(e.t, found, "the handoff was not aborted")
	e.keepLoad(silenceDuration)
	e.injectFault(e.buildProcessFault(actionPause, e.GetProcess(e.t, replicas[0].Name)))
	require.NoError(e.t, pauseStandbys.heal(e.t.Context()))
	start := e.recorder.GetTime()
	require.Less(e.t, e.waitForWrite(database, start, "").End-start, history.MaxStall)
}

// runRollingRestart restarts every agent and proxy in turn, as an upgrade does.
func runRollingRestart(e *experiment) {
	for _, process := range e.selectProcesses(func(p lab.Process) bool { return p.Role == lab.RoleAgent || p.Role == lab.RoleProxy }) {
		e.injectFault(e.buildProcessFault(actionStop, process))
		e.waitForWrites()
		e.waitForRecovery()
	}
}
