package ownership_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/mutant"
)

func TestTheSimulationFailsWithoutEachSafetyRule(t *testing.T) {
	t.Parallel()
	for rule, broken := range map[string]struct{ test, file, old, new string }{
		"the target confirms the final position": {
			"UnderRandomFaults", "target.go", "n.hasReplayed(position) && n.replica.MajorityLSN >= position.LSN && n.canSaveAfter(position)",
			"position != domain.Position{} && n.hasReached(ModeFollow)",
		},
		"the most advanced replica wins": {
			"UnderRandomFaults", "election.go", "a.Promise.Position.Compare(b.Promise.Position)", "b.Promise.Position.Compare(a.Promise.Position)",
		},
		"the highest marker of a Redis wins": {
			"HoldsDataSurvives", "election.go", "a.Promise.Position.Compare(b.Promise.Position)", "b.Promise.Position.Compare(a.Promise.Position)",
		},
		"a read replica counts toward no majority": {
			"NeverVoteDuring", "../agent/engine/downstreams.go", "!d.IsRemote && !d.isReadReplica", "!d.IsRemote",
		},
		"a restarted replica catches up before it votes": {
			"DoNotElectEachOther", "lease.go", "CaughtUp: n.replica.CaughtUp", "CaughtUp: true",
		},
		"a restarted site holds what the other site does": {
			"WithOldDisks", "election.go", "return winner, n.compareWithOtherSite(winner, promises)", `return winner, ""`,
		},
		"the winner holds what a replica under repair held": {
			"DuringARewind", "promises.go", "discarded.Compare(position) > 0", "false",
		},
		"another system's log does not vote": {
			"DefectiveDisk", "promises.go", "len(systemCounts) > 1 &&", "false &&",
		},
		"a timeline above every epoch does not vote": {
			"NoEpochHasReached", "promises.go", "n.config.HasOrderedLog() &&", "false &&",
		},
		"no majority position outlives its timeline": {
			"AbandonedFragment", "../agent/engine/downstreams.go", "d.timeline != 0 && timeline > d.timeline", "false",
		},
		"a replica with missing files does not win": {
			"DefectiveDisk", "promises.go", "promise.Incomplete && hasCompleteReplica", "false && hasCompleteReplica",
		},
		"a forked log does not win": {
			"ForkedLogOfAnyLength", "promises.go", "given, _ := n.matchLogs(n.listGivenPromises(epoch))", "given := n.listGivenPromises(epoch)",
		},
		"a failed winner yields only to a log as long": {
			"ByAShorterLog", "promotion.go", "position.Compare(promise.UnopenedStart) >= 0", "true",
		},
		"a refused epoch is never accepted": {
			"LateAcceptance", "transition.go", "r.Reservation.Epoch != t.Release.Epoch || r.Reservation.Incarnation != t.Incarnation", "false",
		},
		"a promise waits out the lease": {
			"WaitsOutTheLease", "lease.go", " || n.now < n.lease.grantExpiry", "",
		},
		"a primary that has reported no lease ignores late grants": {
			"LateGrant", "lease.go", "n.now-status.Grant.SentAt <= maxGrantDelay", "true",
		},
		"a restored store needs a current record of the other site": {
			"StaleRecord", "recovery.go", "case status.Echo != n.recovery.nonce:", "",
		},
	} {
		t.Run(rule, func(t *testing.T) {
			overlay := mutant.WriteOverlay(t, mutant.Edit{File: "internal/ownership/" + broken.file, Old: broken.old, New: broken.new})
			output, err := exec.Command("go", "test", "-overlay", overlay, "-run", broken.test, ".", "-check-recovery=false").CombinedOutput()
			require.Error(t, err)
			require.Regexp(t, "without saved write|both replied", string(output))
		})
	}
}
