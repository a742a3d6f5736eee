package dashboard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/ownership"
)

func TestCalendarSaysWhetherTheDeadlineHoldsWhatMovesNextAndWhatEachStepCost(t *testing.T) {
	backend := generateBackend("")
	getDate := func(dayCount int) inventory.Date { return inventory.Date(generatedTime.AddDate(0, 0, dayCount).Unix()) }
	calendar := &backend.inventory.Planning.Calendar
	calendar.Deadline, calendar.Freezes = getDate(30), []inventory.Freeze{{From: getDate(0), Through: getDate(2)}}
	backend.plan.Conflicts = []domain.Conflict{{Batches: []string{"checkout", "accounts"}, Reason: "they share a budget"}}
	step := &backend.latencies.States[len(backend.latencies.States)-1].Routes[3]
	step.IsCritical, step.Previous, step.Measured = true, api.LatencySummary{MeanMilliseconds: 40, P99Milliseconds: 90}, api.LatencySummary{MeanMilliseconds: 49, P99Milliseconds: 108}
	step.StandardErrorMilliseconds, step.PreviousStandardErrorMilliseconds = 3, 4
	p := openGeneratedPage(t, backend)
	p.openView("calendar")
	p.waitForText("[data-key=forecast]", "needs batches in parallel .* ends 9 d 0 h later.* 6 of 20 batches 540 services and 96 resources "+
		"Earliest end 2027-03-13 00:00 UTC With independent batches at once: 2027-02-08 00:00.* not allowed Until 2027-02-04 00:00 UTC, since a freeze")
	require.Regexp(t, "ledger .* site ridge does not own .* checkout team-checkout 20% 2027-02-04 00:00 nothing accounts .* batch checkout comes first: they share a budget",
		p.readText("[data-key='Next to move']"))
	p.waitForText("[data-key='Latency before and after each step'] tbody", `^ledger@100 from ledger@20 gateway GET /email 40 → 49 ms \+9 ms ± 10 90 → 108 ms \+18 ms`)
	p.saveScreenshot("calendar")
	p.typeText("#search", "team-exports")
	p.waitForText("[data-key='Next to move'] tbody", "^exports .* exports-db-304 is seeding; .* and 14 more$")

	for deadline, expected := range map[int]string{4: "will be missed", 60: "can be met"} {
		backend.silence.Lock()
		calendar.Deadline = getDate(deadline)
		backend.silence.Unlock()
		p.waitForText("[data-key=forecast]", expected)
	}
}

func TestFailedAdvanceIsReviewedAndRepeatedInItsDialog(t *testing.T) {
	for _, outcome := range []api.CommandOutcome{api.CommandDeclined, api.CommandAborted} {
		t.Run(string(outcome), func(t *testing.T) {
			backend := generateBackend("")
			backend.outcome = outcome
			backend.addEntry(api.AuditEntry{Resource: "declined-db", Handoff: &api.HandoffReport{HandoffResult: ownership.HandoffResult{Outcome: ownership.OutcomeDeclined, Stall: 1e9}}})
			p := openGeneratedPage(t, backend)
			require.Regexp(t, "^declined-db .* not held", p.readText(".handoff summary"))
			p.openDialog("advance", "checkout", 100, "CHG-1")
			p.clickElement("dialog button[name=confirm]")
			p.waitForText("dialog .result", "^"+string(outcome))
			backend.silence.Lock()
			backend.status.Batches[movedBatchCount].Digest, backend.status.IsLinkUp = "later-digest", false
			backend.silence.Unlock()
			p.waitForText("#banners", "cannot reach each other")
			p.clickElement("dialog button[name=retry]")
			p.waitForText("dialog pre", "--to 100 --reason CHG-1$")
			p.confirmDialog("later-digest")
		})
	}
}

func TestCalendarNamesWhatWouldDeclineTheNextStep(t *testing.T) {
	backend := generateBackend("")
	p := openGeneratedPage(t, backend)
	p.openView("calendar")
	row := "[data-key='Next to move'] " + selectRow("checkout")
	p.waitForText(row, " nothing$")
	healthy := backend.status
	for expected, addBlocker := range map[string]func(status *api.Status){
		"the migration is paused":           func(status *api.Status) { status.Mode = api.ModePaused },
		"the sites cannot reach each other": func(status *api.Status) { status.IsLinkUp = false },
		"cart has 0 healthy instances": func(status *api.Status) {
			status.Batches = slices.Clone(status.Batches)
			status.Batches[movedBatchCount].CapacityProblems = []string{"cart has 0 healthy instances"}
		},
	} {
		backend.silence.Lock()
		backend.status = healthy
		addBlocker(&backend.status)
		backend.silence.Unlock()
		p.waitForText(row, "00:00 "+expected)
	}
}
