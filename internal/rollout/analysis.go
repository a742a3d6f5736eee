package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/canary"
	"siteshift.example/siteshift/internal/domain"
)

const (
	defaultSoak                 = time.Minute
	defaultMinRequestCount      = 200
	defaultMaxErrorRateIncrease = 0.01
	defaultMaxLatencyRatio      = 1.25
	minLatencyMargin            = 10 * time.Millisecond
	// maxSoakFactor is the number of soak periods for which an analysis waits for a verdict.
	maxSoakFactor = 10
	// maxSpilloverShare is the ratio of spilled to shifted calls above which a stage cannot pass.
	maxSpilloverShare = 0.05
	// minWatchForLatency is the time before latency can fail the watch. Its baseline is from an earlier
	// time, so a short overload that is common to both sites counts against the target alone.
	minWatchForLatency = 3 * api.WarmUpPeriod
	// maxBaselineStrata limits the size of the stored baseline.
	maxBaselineStrata = 500
)

// getSoak returns the shortest time for which weight is observed.
func (m Machine) getSoak(weight domain.Weight) time.Duration {
	if watch := m.Inventory.Analysis.Watch; weight == fullWeight && watch > 0 {
		return watch
	}
	return cmp.Or(m.Inventory.Analysis.Soak, defaultSoak)
}

// getAnalysisTimeout returns the time after which an analysis of weight ends without a verdict.
func (m Machine) getAnalysisTimeout(weight domain.Weight) time.Duration {
	return max(m.getSoak(weight)+(maxSoakFactor-1)*m.getSoak(0), minWatchForLatency+time.Second)
}

func (m Machine) getMinRequestCount() uint64 {
	return cmp.Or(m.Inventory.Analysis.MinRequestCount, defaultMinRequestCount)
}

// ListAnalyzedBatches returns the batches whose strata a SiteReport must hold.
func (s State) ListAnalyzedBatches() (names []string) {
	for _, operation := range s.listRunning() {
		if operation.Command.Kind == api.CommandAdvance && !operation.Command.SkipAnalysis {
			names = append(names, operation.Command.Batch)
		}
	}
	return names
}

// ListSampledBatches returns the batches whose strata the proxies must report. A shifting batch is
// among them, since its next advance takes a baseline at once.
func (s State) ListSampledBatches() []string {
	names := s.ListAnalyzedBatches()
	for name, batch := range s.Batches {
		if (batch.NeedsAnalysis || batch.Weight > 0 && batch.Weight < fullWeight) && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// sumTraffic returns the calls that entered a batch at both sites since their last routing change.
func (c *change) sumTraffic(batchName string) api.BatchTraffic {
	var total api.BatchTraffic
	for _, report := range c.Reports {
		total = AddTraffic(total, report.Traffic[batchName])
	}
	return total
}

func (c *change) sumStrata(batchName string) api.Strata {
	total := api.Strata{}
	for _, report := range c.Reports {
		total.AddStrata(report.Strata[batchName])
	}
	return total
}

// lacksBaseline reports whether the step to 100 is next, and the source site has served too few calls
// since the last routing change for the watch to compare with.
func (c *change) lacksBaseline(operation *Operation) bool {
	name := operation.Command.Batch
	weight := c.state.Batches[name].Weight
	return weight < *operation.Command.Weight && getNextStage(weight) == fullWeight && operation.AnalyzedWeight < weight &&
		len(c.listRoutedServices(c.state.Plan, name)) > 0 && c.sumTraffic(name).Source.RequestCount < c.getMinRequestCount()
}

// extendBaseline keeps the source site's busiest strata of the stage that ends, because that site serves
// no call at weight 100. The calls at weight 0 may be days old.
func (c *change) extendBaseline(operation *Operation) {
	if c.state.Batches[operation.Command.Batch].Weight == 0 {
		return
	}
	strata := c.sumStrata(operation.Command.Batch)
	for name, sample := range operation.Baseline {
		strata.AddStratum(name, api.Stratum{Source: sample})
	}
	names := slices.SortedFunc(maps.Keys(strata), func(first, second string) int {
		return cmp.Or(cmp.Compare(strata[first].Source.CallCount, strata[second].Source.CallCount), cmp.Compare(first, second))
	})
	operation.Baseline = map[string]api.CallSample{}
	for _, name := range keepLast(names, maxBaselineStrata) {
		operation.Baseline[name] = strata[name].Source
	}
}

// computeLimits allows a shifted call its route's latency budget, and a crossing at each end.
func (c *change) computeLimits() canary.Limits {
	roundTripTime := c.Health.Link.RTT
	if basis := c.state.Plan.Basis; basis != nil {
		roundTripTime = max(roundTripTime, basis.RoundTripTime)
	}
	planning, analysis := c.Inventory.Planning, c.Inventory.Analysis
	budget := *cmp.Or(planning.DefaultBudget, new(2*roundTripTime))
	for _, route := range planning.Routes {
		budget = max(budget, *cmp.Or(route.Budget, &budget))
	}
	return canary.Limits{
		ErrorRateIncrease: cmp.Or(analysis.MaxErrorRateIncrease, defaultMaxErrorRateIncrease),
		LatencyRatio:      cmp.Or(analysis.MaxLatencyRatio, defaultMaxLatencyRatio),
		LatencyMargin:     cmp.Or(analysis.LatencyMargin, max(budget+2*roundTripTime, minLatencyMargin)),
	}
}

func (c *change) analyzeBatch(operation *Operation) api.Analysis {
	name := operation.Command.Batch
	weight, strata, limits := c.state.Batches[name].Weight, c.sumStrata(name), c.computeLimits()
	if weight == fullWeight {
		for name, stratum := range strata {
			stratum.Source = operation.Baseline[name]
			strata[name] = stratum
		}
	}
	analysis := api.Analysis{Weight: weight, Traffic: c.sumTraffic(name)}
	elapsed, latency := c.Now.Sub(operation.PhaseStartedAt), canary.CompareLatency(strata, limits)
	if latency.Verdict == api.VerdictFail && weight == fullWeight && elapsed < minWatchForLatency {
		latency.Verdict = api.VerdictInsufficientData
	}
	analysis.Checks = slices.Concat([]api.Check{
		c.checkSample(analysis, elapsed), canary.CompareErrors(strata, limits), latency,
		buildCheck("capacity", "the target site has enough healthy instances", c.findCapacityProblems(name, c.Inventory.TargetSite, weight)),
	}, c.checkPinnedOperations(name, limits), c.checkHealth(operation), c.checkQueries(operation))
	for _, analysis.Verdict = range []api.Verdict{api.VerdictFail, api.VerdictInsufficientData} {
		var details []string
		for _, check := range analysis.Checks {
			if check.Verdict == analysis.Verdict {
				details = append(details, check.Detail)
			}
		}
		if analysis.Basis = strings.Join(details, "; "); len(details) > 0 {
			return analysis
		}
	}
	analysis.Verdict, analysis.Basis = api.VerdictPass, analysis.Checks[0].Detail
	return analysis
}

// buildCheck returns a check that blocks while there are problems.
func buildCheck(name, passDetail string, problems []string) api.Check {
	if len(problems) > 0 {
		return api.Check{Name: name, Verdict: api.VerdictInsufficientData, Detail: joinNames(problems)}
	}
	return api.Check{Name: name, Verdict: api.VerdictPass, Detail: passDetail}
}

// checkSample requires enough shifted calls. No weight can shift a pinned call before the cutover, so
// those count too if the others arrive too slowly to reach the minimum before the timeout.
func (c *change) checkSample(analysis api.Analysis, elapsed time.Duration) api.Check {
	traffic, minCount := analysis.Traffic, c.getMinRequestCount()
	detail := fmt.Sprintf("target: %s; source: %s", describeCohort(traffic.Target), describeCohort(traffic.Source))
	if traffic.PinnedCount > 0 {
		detail += fmt.Sprintf("; %d calls were pinned to their store's owner and are untested at the other site", traffic.PinnedCount)
	}
	callCount := traffic.Target.RequestCount
	// Half of the timeout, so that a rate that falls a little cannot end the analysis without a verdict.
	if float64(callCount)*c.getAnalysisTimeout(analysis.Weight).Seconds()/2 < float64(minCount)*elapsed.Seconds() {
		callCount += traffic.PinnedCount
	}
	var problems []string
	switch {
	case !c.isLinkUp():
		problems = append(problems, c.describeUnreachableSite())
	case callCount < minCount:
		problems = append(problems, fmt.Sprintf("%s; a verdict needs %d shifted calls", detail, minCount))
	case float64(traffic.SpilloverCount) > maxSpilloverShare*float64(traffic.Target.RequestCount+traffic.PinnedCount):
		problems = append(problems, fmt.Sprintf("%s; %d calls spilled over for lack of a healthy instance", detail, traffic.SpilloverCount))
	}
	return buildCheck("sample", detail, problems)
}

func describeCohort(cohort api.CohortTraffic) string {
	if cohort.RequestCount == 0 {
		return "no calls"
	}
	meanLatency := cohort.TotalLatency / time.Duration(cohort.RequestCount)
	return fmt.Sprintf("%d errors in %d calls, mean latency %s", cohort.ErrorCount, cohort.RequestCount, meanLatency.Round(10*time.Microsecond))
}

// stepAnalysis fails at once, passes after the soak, and otherwise waits for a verdict while calls arrive.
func (c *change) stepAnalysis(operation *Operation) {
	analysis := c.analyzeBatch(operation)
	soak := c.getSoak(analysis.Weight)
	switch waited := c.measureSince(operation.PhaseStartedAt); {
	case analysis.Verdict == api.VerdictFail:
	case c.state.Mode == api.ModePaused && analysis.Weight < *operation.Command.Weight:
		c.reportWait(operation, fmt.Sprintf("%s; the analysis at weight %d continues", pausedReason, analysis.Weight))
		return
	case analysis.Verdict == api.VerdictPass && c.Now.Sub(operation.PhaseStartedAt) >= soak:
	case waited >= c.getAnalysisTimeout(analysis.Weight):
	case waited >= max(soak, linkGracePeriod) && analysis.Traffic == api.BatchTraffic{}:
	default:
		c.reportWait(operation, fmt.Sprintf("the analysis at weight %d is running (%s)", analysis.Weight, analysis.Basis))
		return
	}
	c.concludeAnalysis(operation, analysis)
}

func (c *change) concludeAnalysis(operation *Operation, analysis api.Analysis) {
	name := operation.Command.Batch
	summary := fmt.Sprintf("analysis at weight %d: %s (%s)", analysis.Weight, analysis.Verdict, analysis.Basis)
	c.logEvent(operation, "%s", summary).Analysis = &analysis
	switch stopped := c.listStoppedServices(name); {
	case analysis.Verdict == api.VerdictFail && len(stopped) > 0:
		operation.Result.NextAction = "start the instances, then run " + describeCommand(buildSettlingCommand(name, 0))
		c.finishOperation(operation, api.CommandIncomplete, fmt.Sprintf("%s; not rolled back, because site %s has no healthy instance of %s", summary, c.Inventory.SourceSite, joinNames(stopped)))
		return
	case analysis.Verdict == api.VerdictFail:
		operation.Result.Reason = summary
		c.startRollback(operation, 0)
		return
	case analysis.Verdict == api.VerdictPass:
	case analysis.Weight == fullWeight:
		// No later stage is left to block.
		addWarning(operation, summary)
	default:
		operation.Result.NextAction = fmt.Sprintf("remove the cause or send traffic to the batch, and repeat %s; or add --skip-analysis", describeCommand(operation.Command))
		c.finishOperation(operation, api.CommandIncomplete, summary)
		return
	}
	batch := c.state.Batches[name]
	batch.NeedsAnalysis, operation.AnalyzedWeight = false, analysis.Weight
	c.state.Batches[name] = batch
	c.startNextStage(operation)
}
