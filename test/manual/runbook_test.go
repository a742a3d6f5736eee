// Package manual checks the manual against the product: it runs the README and the runbooks on labs,
// and compares the references with the configuration's keys and the alert rules.
package manual

import (
	"fmt"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/test/labtest"
	"siteshift.example/siteshift/test/pagetest"
)

func TestMain(m *testing.M) { labtest.RunTests(m) }

func runInLab(t *testing.T, l *labtest.Lab, script string) string {
	t.Helper()
	return labtest.RunScript(t, toolchain.AccountCurrent, l.GetDirectory(), script, "SITESHIFT_CONFIG="+l.GetClientConfigPath())
}

func TestReadmeMovesABatchAndRollsItBackUnderLoad(t *testing.T) {
	t.Parallel()
	labtest.AcquireSlot(t)
	directory := labtest.CreateDirectory(t)
	script := strings.ReplaceAll(pagetest.ReadPage(t, "README.md").BuildScript(), "/tmp/lab", directory)
	output := labtest.RunScript(t, toolchain.AccountCurrent, filepath.Dir(directory), script)
	require.Regexp(t, `(?s)orders-db: moved to site ridge.*orders-db: moved to site north`, output)
	require.Contains(t, output, "Checker: PASS")
}

func TestRunbookLeadsFromThePlanToADetachedDatabase(t *testing.T) {
	t.Parallel()
	l := labtest.StartLab(t, lab.Options{})
	script := pagetest.ReadPage(t, "docs/operations/runbook.md").BuildScript()
	fromAdoptionToClosing := script[strings.Index(script, "siteshift adopt"):strings.Index(script, "siteshift onboard orders-db --reopen")]
	require.Less(t, strings.Count(fromAdoptionToClosing, "siteshift "), 30)
	// The lab has no load to analyze, and nobody types the confirmation.
	for pattern, replacement := range map[string]string{
		`--duration \w+`: "--duration 3s", `siteshift (batch advance|migrate) `: "${0}--skip-analysis ", `siteshift finalize --reason`: "echo north | $0",
	} {
		script = regexp.MustCompile(pattern).ReplaceAllString(script, replacement)
	}
	output := ""
	for line := range strings.Lines(script) {
		// An operator takes longer between two commands than a former primary needs to rejoin.
		if !strings.Contains(output, "can be switched off") {
			l.RequireHealthy(t)
		}
		// The new plan names its batches after the sampled traffic.
		if strings.HasPrefix(line, "siteshift batch") {
			var status api.Status
			l.MustRunCommand(t, "status", "orders-db", "--json").DecodeJSON(t, &status)
			line = strings.Replace(line, "checkout", status.Batches[0].Name, 1)
		}
		output += runInLab(t, l, line)
	}
	t.Log(output)
	requireDryRunMatchesPlan(t, output)
	for _, pattern := range []string{
		`\ncatalog-db +ridge +[1-9]\S*s +\S+ +2 handoffs of catalog-db`,
		`\norders-db +ridge +[1-9]\S*s +- +this dry run`, `\ncatalog-cache +ridge +[1-9]\S*s +- +this dry run`,
		`\norders-db +north +[1-9]\S*s +\S+ +1 handoff of orders-db`, `\n\S+@0 +\+4.5 ms`, `plain primary`,
	} {
		require.True(t, regexp.MustCompile(pattern).MatchString(output), "the output lacks %s", pattern)
	}
	require.Regexp(t, `^finalized at ridge\nbatches: +\d+ finalized\nresources: 6 at ridge`, l.MustRunCommand(t, "status").Stdout)
}

// requireDryRunMatchesPlan compares the states that the plan and the dry run of the migration have printed.
func requireDryRunMatchesPlan(t *testing.T, output string) {
	planned := regexp.MustCompile(`(?m)^(\S+@\d+) +\+([\d.]+) ms .*bit/s`).FindAllStringSubmatch(output, -1)
	predicted := regexp.MustCompile(`(?m)^(\S+@\d+) +\+([\d.]+) ms +\+\d+ ms`).FindAllStringSubmatch(output, len(planned))
	require.NotEmpty(t, planned)
	require.Len(t, predicted, len(planned))
	getMeans := func(rows [][]string) map[string]float64 {
		means := map[string]float64{}
		for _, row := range rows {
			means[row[1]], _ = strconv.ParseFloat(row[2], 64)
		}
		return means
	}
	// Spans that arrive between the two commands change the sample slightly.
	require.InDeltaMapValues(t, getMeans(planned), getMeans(predicted), 0.25)
}

// incident is the drill of one section of docs/operations/incidents.md.
type incident struct {
	heading string
	// cause and repair are scripts, in which "lab" calls the lab's command.
	cause, repair string
	// The section's commands run once the status matches symptom, and must print expectedOutput.
	symptom, expectedOutput string
}

const moveCheckout = "siteshift batch advance checkout --to 100 --skip-analysis\n"

var incidents = []incident{
	{
		heading: "Roll a batch back", cause: moveCheckout, symptom: `checkout +moved`,
		expectedOutput: `(?s)status payment.*\ncheckout +moved.*orders-db: moved to site north`,
	},
	{heading: "SiteshiftServiceOverloaded", expectedOutput: `checkout +pending`},
	{heading: "SiteshiftResourceSlow", expectedOutput: `orders-db`},
	{heading: "Stop the migration", expectedOutput: `paused`},
	{
		heading: "SiteshiftBatchNotReversible", cause: moveCheckout + "lab kill north-checkout", repair: "lab start north-checkout",
		symptom: `is not reversible: checkout has`, expectedOutput: `(?s)checkout has 0 healthy instances at site north.*\ncheckout +north +0/1`,
	},
	{
		heading: "SiteshiftBatchSplit", cause: "siteshift resource handoff orders-db --to north",
		symptom: `1 split`, expectedOutput: `(?s)checkout +split .* run .*batch checkout is at weight 0`,
	},
	{
		heading: "SiteshiftLinkDown", cause: "siteshift batch advance checkout --to 20 --skip-analysis; lab link cut",
		symptom: `link DOWN`, expectedOutput: `(?s)restore the link, or run .siteshift batch rollback checkout.*batch checkout is at weight 0`,
	},
	{heading: "SiteshiftReplicationLag", symptom: `\norders-db +[1-9]\d*s `, expectedOutput: `STREAM +LAG +BEHIND.*\norders-db`},
	// The records cross the cut link, but no release is open.
	{heading: "SiteshiftReleaseStuck", repair: "lab link heal", expectedOutput: `(?s)delivered site north's record.*delivered site ridge's record`},
	{
		heading: "SiteshiftProblem", cause: "lab kill north-checkout", repair: "lab start north-checkout",
		symptom: `CRITICAL +service checkout is down at north`, expectedOutput: `next: start the unhealthy instances`,
	},
	{heading: "SiteshiftRedundancyLost", cause: "lab stop north-agent-3", symptom: `orders-db .* 5/6`, expectedOutput: `\norders-db: .*north-agent-3`},
	{heading: "SiteshiftNodeDown", expectedOutput: `issued a token for .*north-agent-3`},
	{
		heading: "SiteshiftResourceNotWritable", cause: "lab kill north-agent-1; lab kill north-agent-2", repair: "for n in 1 2 3; do lab start north-agent-$n; done",
		symptom: `6 NOT WRITABLE`, expectedOutput: `\norders-db: .*north-agent-1`,
	},
	{
		heading: "SiteshiftControlQuorumLost", cause: "lab kill ridge-control-1; lab kill ridge-control-2",
		repair:  "lab start ridge-control-1; lab start ridge-control-2",
		symptom: `link DOWN`, expectedOutput: `control nodes that are down.*ridge-control-1, ridge-control-2`,
	},
	{heading: "SiteshiftCredentialExpiring", expectedOutput: `credential renew\nNAME .*\n.* active `},
	{heading: "SiteshiftWebhookFailing", expectedOutput: `command .*changed the weight of batch checkout`},
}

func TestIncidentRunbookAnswersEachIncident(t *testing.T) {
	t.Parallel()
	page := pagetest.ReadPage(t, "docs/operations/incidents.md")
	var headings []string
	for _, drill := range incidents {
		headings = append(headings, drill.heading)
	}
	require.ElementsMatch(t, page.Headings[1:], headings)

	l := labtest.StartLab(t, lab.Options{})
	require.Regexp(t, `^checkout\tpending, 0%\n:`, l.MustRunCommand(t, "__complete", "batch", "rollback", "ch").Stdout)
	require.Regexp(t, `^orders-db\tpostgres at north\n:`, l.MustRunCommand(t, "__complete", "resource", "handoff", "or").Stdout)
	require.Regexp(t, `^north\nridge\n:`, l.MustRunCommand(t, "__complete", "resource", "handoff", "orders-db", "--to", "").Stdout)
	require.Contains(t, l.RunCommand(t, "batch", "rollback", "chekout").RequireExitCode(t, 1).Stderr, "did you mean `checkout`?")

	const labFunction = "lab() { siteshift lab \"$@\" --directory .; }\n"
	for _, drill := range incidents {
		runInLab(t, l, labFunction+drill.cause)
		labtest.WaitUntil(t, func() error {
			if status := l.RunCommand(t, "status"); !regexp.MustCompile(drill.symptom).MatchString(status.Stdout) {
				return fmt.Errorf("%s: the status lacks %s: %v", drill.heading, drill.symptom, status)
			}
			return nil
		})
		output := runInLab(t, l, page.BuildScript(drill.heading))
		t.Log(output)
		require.Regexp(t, drill.expectedOutput, output, drill.heading)
		if drill.repair != "" {
			runInLab(t, l, labFunction+drill.repair)
			l.RequireHealthy(t)
		}
	}
}
