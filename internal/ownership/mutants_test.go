package ownership_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/mutant"
)

func TestTheSimulationFailsWithoutEachSafetyRule(t *testing.T) {
	const directory = "internal/ownership/"
	for name, edits := range map[string][]mutant.Edit{
		"the target confirms the final position": {
			{File: directory + "target.go", Old: " && n.replica.Position.Covers(position) && n.replica.MajorityLSN >= position.LSN", New: ""},
		},
		"the most advanced replica wins": {
			{File: directory + "election.go", Old: "cmp.Or(a.Promise.Position.Compare(b.Promise.Position)", New: "cmp.Or(b.Promise.Position.Compare(a.Promise.Position)"},
		},
		"a promise waits out the lease": {
			{File: directory + "lease.go", Old: " || n.now < n.lease.grantExpiry", New: ""},
		},
		"a restarted replica catches up before it votes": {
			{File: directory + "lease.go", Old: "CaughtUp: n.replica.CaughtUp", New: "CaughtUp: true"},
		},
		"a timeout does not reopen a requested release": {
			{File: directory + "phases.go", Old: "		n.enterPhase(phaseRevoke)", New: `		n.abortHandoff("timeout")`},
		},
		"a refused epoch is never accepted": {
			{File: directory + "transition.go", Old: "r.Arm.Epoch != t.Release.Epoch || r.Arm.Incarnation != t.Incarnation", New: "false"},
		},
		"a restored store needs a current record of the other site": {
			{File: directory + "recovery.go", Old: "		case status.Echo != n.recovery.nonce:\n", New: ""},
		},
	} {
		t.Run(name, func(t *testing.T) {
			output, err := exec.Command("go", "test", "-overlay", mutant.WriteOverlay(t, edits...), "-run", "UnderRandomFaults", ".").CombinedOutput()
			require.Error(t, err)
			require.Regexp(t, `(without saved write|both replied).*replay with`, string(output))
		})
	}
}
