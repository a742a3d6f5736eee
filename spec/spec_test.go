package spec

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/test/labtest"
)

const modelFile = "handoff.pml"

// scenario bounds one exhaustive search. Removing any of its rules must yield a counterexample
// within the same bounds.
type scenario struct {
	bounds string
	rules  []string
}

var scenarios = map[string]scenario{
	"elections and restarts": {"WRITES=2 FAILOVERS_0=2 RESTARTS_0=2", []string{
		"FREEZE", "PROMISE_MAJORITY", "CAUGHT_UP", "MOST_ADVANCED", "TIMELINE_ORDER", "READ_AFTER_RESTART", "INCARNATION", "APPOINT_BASIS",
	}},
	"two attempts with a source failover": {"ARMS_1=2 FAILOVERS_0=1", []string{
		"SEAL", "WAIT_FOR_REVOCATION", "BURNED_EPOCH", "HIGHER_EPOCH", "RELEASE_BASIS", "RELEASED_ROLE_CHECK", "WAIT_FOR_VERDICT", "ARM_CHECK",
	}},
	"source restart":                   {"ARMS_1=1 FAILOVERS_0=1 RESTARTS_0=1", nil},
	"target restart":                   {"ARMS_1=1 FAILOVERS_1=1 RESTARTS_1=1", []string{"CONFIRMATION", "TARGET_MAJORITY"}},
	"three target failovers":           {"ARMS_1=1 FAILOVERS_1=3 RESTARTS_1=1 MAY_ABORT=0", []string{"MIN_POSITION"}},
	"rollback after a target failover": {"ARMS_1=1 ARMS_0=1 FAILOVERS_1=1", nil},
	"takeover by the target":           {"SURVIVOR=1 ARMS_1=1 FAILOVERS_0=1 MAY_ABORT=0", []string{"TAKEOVER_EPOCH", "TAKEOVER_ELECTION", "TAKEOVER_ISOLATION", "SURVIVOR_MAJORITY"}},
	"takeover by the source":           {"SURVIVOR=0 ARMS_1=1", nil},
}

// searchSlots limits the concurrent searches, the largest of which takes 1 GiB.
var searchSlots = make(chan struct{}, 4)

// runSearch generates, compiles and runs the verifier with the given macro definitions.
func runSearch(t *testing.T, definitions []string) (report string) {
	searchSlots <- struct{}{}
	defer func() { <-searchSlots }()
	modelPath, err := filepath.Abs(modelFile)
	require.NoError(t, err)
	generate := []string{"spin"}
	for _, definition := range definitions {
		generate = append(generate, "-D"+definition)
	}
	directory := t.TempDir()
	for _, arguments := range [][]string{
		append(generate, "-a", modelPath),
		// Every step touches global state, so partial order reduction has nothing to remove.
		{"gcc", "-O2", "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=2048", "-o", "pan", "pan.c"},
		{"./pan", "-n", "-w24"},
	} {
		command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%v: %s", arguments, output)
		report = string(output)
	}
	return report
}

func TestModel(t *testing.T) {
	labtest.RequireTool(t, "spin")
	for name, scenario := range scenarios {
		t.Run(name+" is safe", func(t *testing.T) {
			t.Parallel()
			report := runSearch(t, strings.Fields(scenario.bounds))
			require.Contains(t, report, "errors: 0\n")
			require.NotRegexp(t, `Search not completed|max search depth too small`, report)
			t.Log(regexp.MustCompile(`\d\S* states, stored`).FindString(report))
		})
		for _, rule := range scenario.rules {
			t.Run(name+" fails without "+rule, func(t *testing.T) {
				t.Parallel()
				require.Contains(t, runSearch(t, append(strings.Fields(scenario.bounds), "WITHOUT_"+rule)), "assertion violated")
			})
		}
	}
}

func TestEveryRuleOfTheModelIsRemovedInAScenario(t *testing.T) {
	model, err := os.ReadFile(modelFile)
	require.NoError(t, err)
	declared := map[string]bool{}
	for _, match := range regexp.MustCompile(`WITHOUT_([A-Z_]+)`).FindAllStringSubmatch(string(model), -1) {
		declared[match[1]] = true
	}
	var tested []string
	for _, scenario := range scenarios {
		tested = append(tested, scenario.rules...)
	}
	require.ElementsMatch(t, slices.Collect(maps.Keys(declared)), tested)
}
