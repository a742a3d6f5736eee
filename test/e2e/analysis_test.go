package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/load"
	"siteshift.example/siteshift/test/labtest"
)

var (
	analysisRate         = flag.Int("analysis-rate", 0, "requests a second; above 0, bad builds are tested at weight 5 and default settings")
	healthyAnalysisCount = flag.Int("healthy-analyses", 3, "number of consecutive analyses of healthy batches")
	healthyServices      = flag.String("healthy-services", "browse,checkout", "one service of each of those batches")
	usesDefaultAnalysis  = flag.Bool("default-analysis", false, "use the product's analysis settings and not the lab's shorter ones")
)

// startAnalyzedLab applies edit to the lab's analysis settings, unless -default-analysis is set.
func startAnalyzedLab(t *testing.T, edit func(*inventory.Analysis)) *labtest.Lab {
	return labtest.StartLab(t, lab.Options{EditInventory: func(inv *inventory.Inventory) {
		edit(&inv.Analysis)
		if *usesDefaultAnalysis {
			inv.Analysis = inventory.Analysis{}
		}
	}})
}

// findBatch returns the batch of the lab's plan that has member.
func findBatch(t *testing.T, l *labtest.Lab, member string) domain.Batch {
	content, err := os.ReadFile(l.GetPlanPath())
	require.NoError(t, err)
	var plan domain.Plan
	require.NoError(t, json.Unmarshal(content, &plan))
	return plan.Batches[slices.IndexFunc(plan.Batches, func(batch domain.Batch) bool { return slices.Contains(batch.Members, member) })]
}

// startLoad sends sample traffic. The test ends by checking every answer that was not an error.
func startLoad(t *testing.T, l *labtest.Lab, rate int, allowErrors bool) (stopAndCheck func()) {
	_, stopAndCheck = startGenerator(t, l, rate, allowErrors)
	return stopAndCheck
}

// startGenerator is startLoad for a test that reads the operations while they run.
func startGenerator(t *testing.T, l *labtest.Lab, rate int, allowErrors bool) (_ *load.Generator, stopAndCheck func()) {
	target, err := l.GetLoadTarget()
	require.NoError(t, err)
	generator, err := load.Start(t.Context(), target, load.Options{Rate: rate, Seed: load.DefaultSeed, ProbeInterval: time.Second})
	require.NoError(t, err)
	return generator, func() {
		report, err := load.Check(t.Context(), target, generator.Stop(), l.GetDirectory(), allowErrors)
		require.NoError(t, err)
		require.NoError(t, report.GetError())
	}
}

// advanceUntilJudged repeats an advance while its analysis has insufficient data.
func advanceUntilJudged(t *testing.T, l *labtest.Lab, batch, weight string, expectedExitCode int) (result api.CommandResult) {
	for deadline := time.Now().Add(labtest.Timeout); ; {
		run := l.RunCommand(t, "batch", "advance", batch, "--to", weight, "--json")
		if run.ExitCode != exitIncomplete || time.Now().After(deadline) {
			run.RequireExitCode(t, expectedExitCode).DecodeJSON(t, &result)
			return result
		}
	}
}

// Without -analysis-rate, the builds are worse and the load is lower, so that two cores suffice.
func TestBadBuildReachesFullWeightOnlyWithoutAnalysis(t *testing.T) {
	t.Parallel()
	rate, minRequestCount, errorRate, startWeight := *analysisRate, uint64(200), "0.05", "0"
	if rate == 0 {
		rate, minRequestCount, errorRate, startWeight = 40, 50, "0.5", "20"
	}
	l := labtest.StartLab(t, lab.Options{EditInventory: func(inv *inventory.Inventory) {
		inv.Analysis = inventory.Analysis{Soak: 10 * time.Second, MinRequestCount: minRequestCount}
	}})
	batch := findBatch(t, l, "browse")
	defer startLoad(t, l, rate, true)()
	for _, flags := range [][]string{{"--error-rate", errorRate}, {"--delay", "150ms"}} {
		l.MustRunCommand(t, append([]string{"lab", "degrade", "--directory", l.GetDirectory(), "ridge-browse"}, flags...)...)
		l.MustRunCommand(t, "batch", "advance", batch.Name, "--to", "100", "--skip-analysis")
		l.MustRunCommand(t, "batch", "rollback", batch.Name, "--to", startWeight)
		startedAt := time.Now()
		result := advanceUntilJudged(t, l, batch.Name, "100", exitAborted)
		analysis := result.Analyses[len(result.Analyses)-1]
		t.Logf("%v: rolled back from %d after %s and %d shifted calls: %s",
			flags, analysis.Weight, time.Since(startedAt).Round(100*time.Millisecond), analysis.Traffic.Target.RequestCount, analysis.Basis)
		require.Equal(t, api.VerdictFail, analysis.Verdict)
		require.Zero(t, *result.Weight)
		if *analysisRate > 0 {
			require.EqualValues(t, 5, analysis.Weight)
		}
	}
}

func TestBadBuildOfAPinnedOperationIsRolledBackInTheWatch(t *testing.T) {
	if *analysisRate == 0 {
		t.Skip("needs -analysis-rate 150 or more")
	}
	l := labtest.StartLab(t, lab.Options{EditInventory: func(inv *inventory.Inventory) { inv.Analysis.Watch = time.Minute }})
	generator, stopAndCheck := startGenerator(t, l, *analysisRate, true)
	defer stopAndCheck()
	batch := findBatch(t, l, "checkout").Name
	advanceUntilJudged(t, l, batch, "20", exitDone)
	// The lab's soak gives too small a baseline for 5% errors to be significant.
	const baselineCount = 900
	shiftedAt := generator.GetElapsed()
	labtest.WaitUntil(t, func() error {
		if count := len(generator.ListOperations(load.KindCheckout, shiftedAt)); count < baselineCount {
			return fmt.Errorf("the baseline has %d checkouts, expected %d", count, baselineCount)
		}
		return nil
	})
	l.MustRunCommand(t, "lab", "degrade", "--directory", l.GetDirectory(), "ridge-checkout", "--error-rate", "0.05")
	result := advanceUntilJudged(t, l, batch, "100", exitAborted)
	t.Log(result.Reason)
	require.Contains(t, result.Reason, "analysis at weight 100: fail")
	require.Equal(t, lab.North, l.WaitForPrimary(t, database).Site)
}

func TestHealthyBatchPassesConsecutiveAnalyses(t *testing.T) {
	t.Parallel()
	// A MaxLatencyRatio of 0 selects the product's default.
	l := startAnalyzedLab(t, func(analysis *inventory.Analysis) { analysis.MinRequestCount, analysis.MaxLatencyRatio = 20, 0 })
	services := strings.Split(*healthyServices, ",")
	defer startLoad(t, l, max(40, *analysisRate), false)()
	for index := range *healthyAnalysisCount {
		batch, weight := findBatch(t, l, services[index/3%len(services)]).Name, []string{"5", "20", "100"}[index%3]
		for _, analysis := range advanceUntilJudged(t, l, batch, weight, exitDone).Analyses {
			t.Logf("analysis %d, of %s at %s: %s: %s", index+1, batch, weight, analysis.Verdict, analysis.Basis)
		}
		if weight == "100" {
			l.MustRunCommand(t, "batch", "rollback", batch)
		}
	}
}
