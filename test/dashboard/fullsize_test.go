package dashboard

import (
	"context"
	"fmt"
	"regexp"
	"sync"
	"testing"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/dashboard"
	"siteshift.example/siteshift/test/labtest"
)

var viewNames = []string{"calendar", "resources", "services", "handoffs", "latency", "audit", ""}

func openGeneratedPage(t *testing.T, backend *generatedBackend) page {
	labtest.RequireTool(t, "chromium")
	gateway, err := dashboard.ListenOnLoopback("127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(t, gateway.Serve(ctx, backend, false)) })
	t.Cleanup(func() {
		cancel()
		server.Wait()
	})
	p := openPage(t, gateway.GetURL())
	p.waitForText("main", "Batches .* Seeding .* predicted .* held")
	return p
}

func TestFullSizeStatusPutsProblemsFirstAndIsSearchable(t *testing.T) {
	p := openGeneratedPage(t, generateBackend(""))
	p.saveScreenshot("full-overview")
	require.Regexp(t, "^critical Resource refunds-db-201 is not writable .* critical Service reviews-service-1500 is down at north .* "+
		"critical Batch ledger is split .* critical Batch catalog is not reversible .* warning", p.readText(".problems"))
	require.Regexp(t, "north .* 1,170 of 1,800 services 209 of 320 resources", p.readText(".site-panel.source"))
	require.Regexp(t, "TB to copy, all done in about 2 d 16 h 64 copies", p.readText("[data-key=Seeding]"))
	t.Logf("one update of the overview takes %.1f ms", evaluateScript[float64](p, `(() => {
		const start = performance.now();
		for (let count = 0; count < 20; count++) { window.dispatchEvent(new Event("hashchange")); document.body.offsetHeight; }
		return (performance.now() - start) / 20;
	})()`))

	p.typeText("#search", "SERVICE-1234")
	p.waitForText("tbody", `^14 loyalty contains loyalty-service-1234 pending`)

	p.openView("resources")
	require.Regexp(t, "^refunds-db-201 .* not writable", p.readText("tbody tr:first-child"))
	p.clickElement("[data-choice=problems]")
	p.waitForText(".choices [aria-current]", "problems ?5$")
	require.Equal(t, 5, p.countElements("tbody tr"))
	p.typeText("#search", "lagging")
	p.waitForText("tbody", "^billing-db-150 .* 42 s .* behind$")

	p.openView("services")
	require.Regexp(t, "^reviews-service-1500 .* 0 of 4 4 of 4 .* down at north", p.readText("tbody tr:first-child"))
	p.clickElement("[rel=next]")
	p.waitForText(".card-foot", "^51 to 100 of 1,800")

	for _, width := range []int64{390, 800, 1360} {
		p.runActions(chromedp.EmulateViewport(width, 860))
		for _, view := range viewNames {
			p.openView(view)
			require.Less(t, p.countElements("*"), 6000, "elements of view %q", view)
			require.LessOrEqual(t, evaluateScript[int64](p, "document.documentElement.scrollWidth"), width, "width of view %q", view)
			p.saveScreenshot(fmt.Sprintf("full-%s-%d", view, width))
		}
		p.requireWithinViewport("button[data-command=rollback]")
	}
	_, err := chromedp.Call(p.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{
		Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: "dark"}},
	})
	require.NoError(t, err)
	p.saveScreenshot("full-dark")
	p.openDialog("rollback", "catalog", 0, "")
	p.waitForText("dialog", "and 12 more will move to north.* Batch catalog is not reversible catalog-db-20 is not replicating")
}

func TestLinkOpenedInANewTabKeepsTheToken(t *testing.T) {
	p := openGeneratedPage(t, generateBackend(""))
	ctx, closeTab := chromedp.NewContext(p.ctx)
	defer closeTab()
	require.NoError(t, chromedp.Do(ctx))
	tab := page{t, ctx}
	tab.runActions(chromedp.Navigate(evaluateScript[string](p, `document.querySelector("tbody a").href`)))
	tab.waitForText("h1", "^search$")
}

func TestOpenDialogDropsADryRunAfterAChange(t *testing.T) {
	backend := generateBackend("")
	p := openGeneratedPage(t, backend)
	p.openDialog("rollback", "search", 0, "")
	p.clickElement("dialog button[name=dry_run]")
	p.waitForText("dialog .result", "^done")
	backend.silence.Lock()
	backend.status.IsLinkUp = false
	backend.silence.Unlock()
	p.waitForText("dialog [aria-live]", "^The dry run is out of date. Repeat it.$")
}

func TestTooLongReasonIsRefusedWithAKnownOutcome(t *testing.T) {
	p := openGeneratedPage(t, generateBackend(""))
	p.openDialog("rollback", "search", 0, "")
	evaluateScript[string](p, `document.querySelector("dialog input[name=reason]").value = "é".repeat(300)`)
	p.confirmDialog("^refused reason .* at most 500 bytes. Nothing has changed.$")
}

func TestNamesStayText(t *testing.T) {
	const suffix = `"'><img src=x onerror=alert(1)>&view=audit#`
	p := openGeneratedPage(t, generateBackend(suffix))
	pattern := regexp.QuoteMeta(suffix)
	for _, view := range viewNames {
		p.openView(view)
		p.waitForText("main", pattern)
		require.Zero(t, p.countElements("main img"), view)
	}
	p.clickElement("tbody a")
	p.waitForText("h1", "^search"+pattern+"$")
	p.clickElement("button[data-command=rollback]")
	p.typeText("dialog input[name=reason]", "$(id); it's `late`")
	require.Equal(t, `siteshift batch rollback 'search"'\''><img src=x onerror=alert(1)>&view=audit#' --to 0 --reason '$(id); it'\''s `+"`late`'",
		p.readText("dialog pre"))
	p.confirmDialog("^done search" + pattern + "$")
	require.Zero(t, p.countElements("main img, dialog img"))
}

func TestSilentControlPlaneMakesTheDataStaleUntilItAnswers(t *testing.T) {
	backend := generateBackend("")
	p := openGeneratedPage(t, backend)
	p.waitForText("#session", "^live")
	backend.silence.Lock()
	p.waitForText("#banners", `^Stale data, from \d+ s ago`)
	require.Regexp(t, "^STALE", evaluateScript[string](p, "document.title"))
	backend.silence.Unlock()
	p.waitForText("#banners", "^$")
}

func TestFinalizedMigrationOffersNoCommandAndDoesNotReportTheLinkAsDown(t *testing.T) {
	backend := generateBackend("")
	backend.status.IsFinalized, backend.status.IsLinkUp = true, false
	for index := range backend.status.Batches {
		batch := &backend.status.Batches[index]
		batch.Weight, batch.State, batch.IsReversible = 100, api.BatchFinalized, false
	}
	p := openGeneratedPage(t, backend)
	p.waitForText("#banners", "^The migration is finalized. Site north is closed.$")
	require.NotContains(t, p.readText(".problems"), "Batch")
	require.Zero(t, p.countElements("button"))
}

func TestRejoiningBatchIsNotAProblem(t *testing.T) {
	backend := generateBackend("")
	require.False(t, backend.status.Batches[1].IsReversible)
	backend.status.Batches[1].IsRejoining = true
	p := openGeneratedPage(t, backend)
	p.waitForText("[data-key=Batches]", "rejoining")
	require.NotContains(t, p.readText(".problems"), backend.status.Batches[1].Name+" is not reversible")
}

func TestConfirmationCarriesTheDigestFromWhenItsDialogOpened(t *testing.T) {
	backend := generateBackend("")
	setDigests := func(digest string) {
		for index := range backend.status.Batches {
			backend.status.Batches[index].Digest = digest
		}
	}
	setDigests("shown-digest")
	p := openGeneratedPage(t, backend)
	p.openDialog("rollback", "search", 0, "a reason")
	p.clickElement("dialog button[name=dry_run]")
	p.waitForText("dialog .result", "^done")
	backend.silence.Lock()
	setDigests("later-digest")
	backend.status.IsLinkUp = false
	backend.silence.Unlock()
	// This shows that the page has the later status.
	p.waitForText("dialog [aria-live]", "^The dry run is out of date")
	p.confirmDialog("shown-digest")
}

func TestRollbackDialogConfirmsNoResourceThatMovedAfterItOpened(t *testing.T) {
	backend := generateBackend("")
	p := openGeneratedPage(t, backend)
	p.openDialog("rollback", "checkout", 0, "")
	backend.silence.Lock()
	backend.status.Resources[movedBatchCount*resourcesPerBatch].Owner = "ridge"
	backend.silence.Unlock()
	p.waitForText("dialog", "(?s)No resource changes its owner.*ridge has taken over")
	require.Equal(t, 1, p.countElements("dialog button[name=confirm]:disabled"), "the rollback would split the batch")
	p.clickElement("dialog button[name=dry_run]")
	p.waitForText("dialog [aria-live]", regexp.QuoteMeta("confirmed []string{}"))
	p.clickElement("dialog input[name=returns_all]")
	p.waitForText("dialog", "will move to north")
	p.confirmDialog("^done")
	p.waitForText("dialog [aria-live]", regexp.QuoteMeta("confirmed []string(nil)"))
}

func TestTakeoverAndItsLossesAreShownUntilTheLostSiteHasRejoined(t *testing.T) {
	backend := generateBackend("")
	backend.status.IsLinkUp, backend.status.Takeover = false, &api.TakeoverReport{LostSite: "north", Survivor: "ridge", Resources: []api.ResourceTakeover{
		{Name: "orders", Loss: api.LossRecentWrites, CompleteUntil: generatedTime, LosesUnloggedTables: true},
		{Name: "carts", Loss: api.LossCacheContents}, {Name: "ledger", Loss: api.LossNone},
		{Name: "users", Loss: api.LossUnavailable, Blocker: "it has no copy"},
	}}
	p := openGeneratedPage(t, backend)
	requireTakeover := func() {
		require.Regexp(t, "^Site ridge has taken over from north, which has not rejoined. [^.]*.$", p.readText("#banners"))
		require.Regexp(t, "nothing is lost of 1 resource .* orders writes confirmed after 2027-02-01T00:00:00.000Z, and the contents of its unlogged .* "+
			"carts its contents.* users not taken over: it has no copy$", p.readText("[data-key=Takeover]"))
		require.Regexp(t, "^north source site taken over .* 0 of 1,800 services", p.readText(".site-panel:first-child"))
	}
	requireTakeover()
	p.saveScreenshot("takeover")
	backend.silence.Lock()
	backend.status.IsLinkUp = true
	backend.silence.Unlock()
	p.waitForText(".link-panel", "link up")
	requireTakeover()
}
