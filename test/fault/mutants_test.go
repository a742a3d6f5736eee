package fault_test

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/fault/history"
	"siteshift.example/siteshift/test/labtest"
	"siteshift.example/siteshift/test/mutant"
)

// The checks that refuse to elect or promote a replica that lacks the position of the last handoff.
var minPositionEdits = []mutant.Edit{
	{File: "internal/ownership/election.go", Old: "position.Compare(n.record.MinPosition) >= 0", New: "true"},
	{File: "internal/agent/postgres/primary.go", Old: "ancestors.GetStart() < minLSN", New: "false"},
}

// The check that refuses to elect a replica that holds less than the other site.
var remoteLogEdit = mutant.Edit{File: "internal/ownership/remotelog.go", Old: "remote.Position.Compare(winner.Promise.Position) > 0", New: "false"}

// TestCheckerFailsOnBrokenBuilds runs scenarios that the other tests require the real build to pass.
func TestCheckerFailsOnBrokenBuilds(t *testing.T) {
	for _, broken := range []struct {
		scenario
		edits    []mutant.Edit
		expected history.Rule
	}{
		{
			scenario{name: "mutant/no_barrier", isShort: true, run: runPrimaryLostAfterUnsavedWrite},
			[]mutant.Edit{{File: "internal/agent/postgres/barrier/barrier.go", Old: "getLSN(r.confirmsCommit) <= majorityLSN", New: "getLSN(false) <= majorityLSN || true"}},
			history.RuleLostWrite,
		},
		{
			scenario{name: "mutant/no_fence", run: runDirectWritesAcrossHandoffs},
			[]mutant.Edit{{File: "internal/agent/modes.go", Old: "s.engine.Seal)", New: "s.engine.WriteMarker)"}},
			history.RuleLostWrite,
		},
		{
			scenario{name: "mutant/old_owner_keeps_its_epoch", run: runDirectWritesAcrossHandoffs},
			[]mutant.Edit{
				{File: "internal/ownership/transition.go", Old: "r.Role, r.Epoch = RoleFollower, t.Decision.Epoch", New: "r.Role = RoleOwner"},
				{File: "internal/ownership/goal.go", Old: "n.handoff != nil && n.handoff.isSealed()", New: "n.handoff != nil && n.handoff.isSealed() && n.handoff.phase != phasePromote"},
			},
			history.RuleStaleEpoch,
		},
		{
			scenario{name: "mutant/no_wait_for_the_final_position", run: runFrozenReceiver},
			slices.Concat(minPositionEdits, []mutant.Edit{{
				File: "internal/ownership/target.go",
				Old:  "n.hasReplayed(position) && n.replica.MajorityLSN >= position.LSN && n.canSaveAfter(position)",
				New:  "position != domain.Position{} && n.hasReached(ModeFollow)",
			}}),
			history.RuleLostWrite,
		},
		{
			scenario{name: "mutant/restarted_replica_votes", run: runOldDiskAndStaleReplica},
			[]mutant.Edit{remoteLogEdit, {File: "internal/ownership/lease.go", Old: "CaughtUp: n.replica.CaughtUp", New: "CaughtUp: true"}},
			history.RuleLostWrite,
		},
		{
			scenario{name: "mutant/lagging_replica_wins", isShort: true, run: runStaleReplicaStartsFirst},
			[]mutant.Edit{remoteLogEdit, {
				File: "internal/ownership/election.go",
				Old:  "cmp.Or(a.Promise.Position.Compare(b.Promise.Position)",
				New:  "cmp.Or(b.Promise.Position.Compare(a.Promise.Position)",
			}},
			history.RuleLostWrite,
		},
	} {
		t.Run(broken.name, func(t *testing.T) {
			// The edits must match the sources even if the scenario is skipped.
			overlay := mutant.WriteOverlay(t, broken.edits...)
			selectScenarios(t, []scenario{broken.scenario})
			c := startCluster(t, labtest.BuildWithOverlay(t, overlay))
			// A broken build need not recover, but it must answer for the final state to be read.
			c.runScenario(t, broken.scenario, func(e *experiment) { e.healFaults(); e.waitForWrites() }, func(report *history.Report) {
				require.NotZero(t, report.ViolationCounts[broken.expected], "violations of %q in:\n%s", broken.expected, report)
				t.Log(report.ViolationCounts)
			})
		})
	}
}

// TestStaleSessionIsDetectedWithoutTheEpochCheck removes only the gate's comparison of epochs. No client
// history shows that, because only the current primary's gate is open and a write through it is correct.
// The closest black-box check sends a stale epoch to the gates of a running lab.
func TestStaleSessionIsDetectedWithoutTheEpochCheck(t *testing.T) {
	overlay := mutant.WriteOverlay(t,
		mutant.Edit{File: "internal/agent/gate/gate.go", Old: "s.mode == modeOpen && s.belongsToEpoch(epoch)", New: "s.mode == modeOpen"},
		mutant.Edit{File: "internal/agent/gate/transfer.go", Old: "current.mode != modeRedirecting && current.belongsToEpoch(s.route.Epoch)", New: "current.mode != modeRedirecting"},
	)
	selectScenarios(t, []scenario{{name: "mutant/no_epoch_check"}})
	command := exec.Command("go", "test", "-count=1", "-run", "/^stale_epoch$", "../compat")
	// The failing test keeps its lab's logs, and the lab's account must reach them.
	directory := labtest.CreateDirectory(t)
	require.NoError(t, os.Chmod(directory, 0o755))
	command.Env = append(os.Environ(), "SITESHIFT_TEST_EXECUTABLE="+labtest.BuildWithOverlay(t, overlay), "TMPDIR="+directory)
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "executed a request of a stale epoch")
}
