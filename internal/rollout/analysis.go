package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/rollout/canary"
)

const (
	defaultSoak                 = time.Minute
	defaultMinRequestCount      = 200
	defaultMaxErrorRateIncrease = 0.01
	minLatencyMargin            = 10 * time.Millisecond
	// maxSoakFactor is the number of soak periods for which an analysis waits for a verdict.
	maxSoakFactor = 10
	// maxSpilloverShare is the ratio of spilled to shifted calls above which a stage cannot pass.
	maxSpilloverShare = 0.05
	// minAnalysisTimeout lets a build whose calls are all slow fail, however short the soak is.
	minAnalysisTimeout = api.WarmUpPeriod + canary.MaxDisturbance + time.Second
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
	return max(m.getSoak(weight)+(maxSoakFactor-1)*m.getSoak(0), minAnalysisTimeout)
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

// lacksEvidence reports whether the step to 100 is next, and the pinned operations have not passed a trial
// or the source site has served too few calls since the last routing change for the watch to compare with.
func (c *change) lacksEvidence(operation *Operation) bool {
	name := operation.Command.Batch
	weight := c.state.Batches[name].Weight
	if weight >= *operation.Command.Weight || !c.isLastStageBeforeCutover(weight) || operation.AnalyzedWeight >= weight {
		return false
	}
	return c.hasRoutedServices(name) && c.sumTraffic(name).Source.RequestCount < c.getMinRequestCount() || c.lacksTrial(name)
}

func (c *change) hasRoutedServices(batchName string) bool {
	return len(c.listRoutedServices(c.state.Plan, batchName)) > 0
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
	operation.Baseline = map[string]api.CallSample{}
	operations := strata.TakeOperations()
	for _, group := range []api.Strata{strata, operations} {
		for name, stratum := range group.SelectBusiest() {
			operation.Baseline[name] = stratum.Source
		}
	}
}

// getBaseline returns the baseline of operation, or of the earlier one whose watch it repeats.
func (c *change) getBaseline(operation *Operation) map[string]api.CallSample {
	if len(operation.Baseline) > 0 {
		return operation.Baseline
	}
	return c.state.Baselines[operation.Command.Batch]
}

// hasLostBaseline reports whether operation repeats a watch whose baseline an earlier version has not retained.
func (c *change) hasLostBaseline(operation *Operation) bool {
	return operation.Initial.Weight == fullWeight && len(c.getBaseline(operation)) == 0
}

// getRoundTripTime returns the measured or the planned round-trip time, whichever is longer.
func (c *change) getRoundTripTime() time.Duration {
	return max(c.Health.Link.RTT, cmp.Or(c.state.Plan.Basis, &domain.PlanBasis{}).RoundTripTime)
}

// computeLimits allows a shifted call its route's latency budget, and a crossing at each end.
func (c *change) computeLimits() canary.Limits {
	roundTripTime := c.getRoundTripTime()
	planning, analysis := c.Inventory.Planning, c.Inventory.Analysis
	budget := *cmp.Or(planning.DefaultBudget, new(2*roundTripTime))
	for _, route := range planning.Routes {
		budget = max(budget, *cmp.Or(route.Budget, &budget))
	}
	return canary.Limits{
		ErrorRateIncrease: cmp.Or(analysis.MaxErrorRateIncrease, defaultMaxErrorRateIncrease),
		LatencyRatio:      cmp.Or(analysis.MaxLatencyRatio, canary.DefaultLatencyRatio),
		LatencyMargin:     cmp.Or(analysis.LatencyMargin, max(budget+2*roundTripTime, minLatencyMargin)),
	}
}

// analyzeBatch judges the current stage of operation, and updates its SlowdownStarts.
func (c *change) analyzeBatch(operation *Operation) (api.Analysis, canary.TrialResult) {
	name := operation.Command.Batch
	weight, strata, limits := c.state.Batches[name].Weight, c.sumStrata(name), c.computeLimits()
	if c.hasLostBaseline(operation) {
		const format = "no calls of the source site are stored to compare with; run %s to collect them"
		check := buildCheck("sample", "", []string{fmt.Sprintf(format, describeCommand(api.Command{Kind: api.CommandRollback, Batch: name, Weight: new(c.getLastStageBeforeCutover())}))})
		return api.Analysis{Weight: weight, Verdict: check.Verdict, Basis: check.Detail, Checks: []api.Check{check}}, canary.TrialResult{}
	}
	if weight == fullWeight {
		baseline := c.getBaseline(operation)
		for name, stratum := range strata {
			stratum.Source = baseline[name]
			strata[name] = stratum
		}
	}
	operations := strata.TakeOperations()
	analysis := api.Analysis{Weight: weight, Traffic: c.sumTraffic(name)}
	latency, slowdownStarts := canary.CompareLatency(strata, limits, operation.SlowdownStarts, c.Now)
	operation.SlowdownStarts = slowdownStarts
	trial := c.judgeTrial(name, strata)
	// evidence holds the checks that say what a pass rests on.
	var evidence []api.Check
	if c.hasRoutedServices(name) {
		evidence = append(evidence, c.checkSample(analysis, c.Now.Sub(operation.PhaseStartedAt), len(trial.Passed) > 0))
	}
	if trial.Verdict != "" {
		evidence = append(evidence, trial.Check)
	}
	analysis.Checks = slices.Concat(evidence, []api.Check{
		canary.CompareErrors(strata, limits), canary.CompareOutcomes(strata, limits), canary.CompareOperations(operations, limits),
		latency, canary.CompareOverdueCalls(strata), canary.CheckFallbacks(strata), canary.CompareShedding(strata, limits),
		buildCheck("capacity", "the target site has enough healthy instances", c.findCapacityProblems(name, c.Inventory.TargetSite, weight)),
	}, c.checkHealth(operation), c.checkQueries(operation))
	for _, analysis.Verdict = range []api.Verdict{api.VerdictFail, api.VerdictInsufficientData} {
		analysis.Basis = joinDetails(analysis.Checks, analysis.Verdict)
		if slices.ContainsFunc(analysis.Checks, func(check api.Check) bool { return check.Verdict == analysis.Verdict }) {
			return analysis, trial
		}
	}
	analysis.Verdict, analysis.Basis = api.VerdictPass, joinDetails(evidence, api.VerdictPass)
	return analysis, trial
}

// joinDetails returns the details of the checks with verdict.
func joinDetails(checks []api.Check, verdict api.Verdict) string {
	var details []string
	for _, check := range checks {
		if check.Verdict == verdict {
			details = append(details, check.Detail)
		}
	}
	return strings.Join(details, "; ")
}

// buildCheck returns a check that blocks while there are problems.
func buildCheck(name, passDetail string, problems []string) api.Check {
	if len(problems) > 0 {
		return api.Check{Name: name, Verdict: api.VerdictInsufficientData, Detail: joinNames(problems)}
	}
	return api.Check{Name: name, Verdict: api.VerdictPass, Detail: passDetail}
}

// checkSample requires enough shifted calls. No weight can shift a pinned call before the cutover, so once
// a trial has passed, those count too if the others arrive too slowly to reach the minimum before the timeout.
func (c *change) checkSample(analysis api.Analysis, elapsed time.Duration, hasPassedTrial bool) api.Check {
	traffic, minCount := analysis.Traffic, c.getMinRequestCount()
	detail := fmt.Sprintf("target: %s; source: %s", describeCohort(traffic.Target), describeCohort(traffic.Source))
	if traffic.PinnedCount > 0 {
		detail += fmt.Sprintf("; %d calls were pinned to their store's owner", traffic.PinnedCount)
	}
	callCount := traffic.Target.RequestCount
	// Half of the timeout, so that a rate that falls a little cannot end the analysis without a verdict.
	if hasPassedTrial && float64(callCount)*c.getAnalysisTimeout(analysis.Weight).Seconds()/2 < float64(minCount)*elapsed.Seconds() {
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
	c.startTrial(operation)
	analysis, trial := c.analyzeBatch(operation)
	c.recordTrialProgress(operation.Command.Batch, trial)
	soak := c.getSoak(analysis.Weight)
	switch waited := c.measureSince(operation.PhaseStartedAt); {
	case analysis.Verdict == api.VerdictFail:
	case c.state.Mode == api.ModePaused && analysis.Weight < *operation.Command.Weight:
		c.reportWait(operation, fmt.Sprintf("%s; the analysis at weight %d continues", pausedReason, analysis.Weight))
		return
	case analysis.Verdict == api.VerdictPass && c.Now.Sub(operation.PhaseStartedAt) >= soak:
	case waited >= max(c.getAnalysisTimeout(analysis.Weight), c.getTrialTimeout(trial)):
	case waited >= max(soak, linkGracePeriod) && analysis.Traffic == api.BatchTraffic{} && trial.Duration == 0:
	default:
		c.reportWait(operation, fmt.Sprintf("the analysis at weight %d is running (%s)", analysis.Weight, analysis.Basis))
		return
	}
	c.concludeAnalysis(operation, analysis, trial)
}

// isInEarlyWatch reports whether an advance has raised its batch to 100, and has yet to reach PhaseAnalysis.
func (s State) isInEarlyWatch(operation *Operation) bool {
	command, batch := operation.Command, s.Batches[operation.Command.Batch]
	return command.Kind == api.CommandAdvance && !command.DryRun && batch.Weight == fullWeight && batch.NeedsAnalysis &&
		slices.Contains([]Phase{PhaseCutover, PhaseRouting, PhaseJobs, PhaseHooks}, operation.Phase)
}

// watchCutover lets the watch fail while an advance still waits for handoffs, proxies, jobs or hooks.
func (c *change) watchCutover(operation *Operation) {
	if !c.isWriter() || !c.state.isInEarlyWatch(operation) {
		return
	}
	if analysis, trial := c.analyzeBatch(operation); analysis.Verdict == api.VerdictFail && len(c.listStoppedServices(operation.Command.Batch)) == 0 {
		c.concludeAnalysis(operation, analysis, trial)
	}
}

func (c *change) concludeAnalysis(operation *Operation, analysis api.Analysis, trial canary.TrialResult) {
	name := operation.Command.Batch
	summary := fmt.Sprintf("analysis at weight %d: %s (%s)", analysis.Weight, analysis.Verdict, analysis.Basis)
	c.logEvent(operation, "%s", summary).Analysis = &analysis
	operation.SlowdownStarts = nil
	switch stopped := c.listStoppedServices(name); {
	case analysis.Verdict == api.VerdictFail && len(stopped) > 0:
		operation.Result.NextAction = "start the instances, then run " + describeCommand(buildSettlingCommand(name, 0))
		c.finishOperation(operation, api.CommandIncomplete,
			fmt.Sprintf("%s; not rolled back, because site %s has no healthy instance of %s", summary, c.Inventory.SourceSite, joinNames(stopped)))
		return
	case analysis.Verdict == api.VerdictFail:
		c.startAutomaticRollback(operation, summary)
		return
	case analysis.Verdict != api.VerdictPass:
		remedy := cmp.Or(c.describeTrialRemedy(trial), "remove the cause or send traffic to the batch")
		alternative := "add --skip-analysis"
		if len(c.findCapacityProblems(name, c.Inventory.TargetSite, analysis.Weight)) > 0 {
			remedy, alternative = fmt.Sprintf("start the instances at site %s", c.Inventory.TargetSite), "run "+describeCommand(buildSettlingCommand(name, 0))
		}
		operation.Result.NextAction = fmt.Sprintf("%s, and repeat %s; or %s", remedy, describeCommand(operation.Command), alternative)
		c.finishOperation(operation, api.CommandIncomplete, summary)
		return
	}
	batch := c.state.Batches[name]
	batch.NeedsAnalysis, operation.AnalyzedWeight = false, analysis.Weight
	c.state.Batches[name] = batch
	c.startNextStage(operation)
}

// startAutomaticRollback keeps cause in the batch, so that status shows it until the next attempt.
func (c *change) startAutomaticRollback(operation *Operation, cause string) {
	c.markNotice(c.logEvent(operation, "rolling back automatically: %s", cause), api.NoticeAutomaticRollback)
	c.startRollback(operation, 0)
	result, advance := &operation.Result, operation.Command
	if advance.Kind != api.CommandAdvance {
		advance = buildSettlingCommand(advance.Batch, fullWeight)
	}
	result.Reason = "rolled back automatically: " + cause
	result.NextAction = fmt.Sprintf("fix the cause at site %s before you repeat %s", c.Inventory.TargetSite, describeCommand(advance))
	batch := c.state.Batches[operation.Command.Batch]
	batch.RollbackCause, batch.Blocker, batch.NextAction = cause, result.Reason, result.NextAction
	c.state.Batches[operation.Command.Batch] = batch
}
