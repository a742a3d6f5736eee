package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout/canary"
)

const (
	// An operation that fails 30% of its calls passes maxTrialCallCount of them once in about 1,000 trials.
	maxTrialCallCount       = 20
	defaultMaxTrialDuration = time.Hour
	// The trial of the stage before the cutover covers finalTrialCoverage of the pinned calls. An earlier one
	// covers only the busiest operations, so that the wait for the rare ones comes once.
	earlyTrialCoverage = 0.5
	finalTrialCoverage = 0.99
	// negligibleCallShare of all calls to a batch need no trial, even if they are all of its pinned calls.
	negligibleCallShare = 0.001
	// trialTimeoutFactor, times a trial's estimated duration, is the wait for its calls.
	trialTimeoutFactor = 3
	// trialLifetime is the time after its last analysis for which a trial counts. Builds change meanwhile.
	trialLifetime = 24 * time.Hour
)

// TrialState is the trial of a batch's current stage.
type TrialState struct {
	ID uint64 `json:"id"`
	// Passed is replaced, and never modified.
	Passed []domain.OperationKey `json:"passed,omitempty"`
	// AnalyzedAt is on the wall clock.
	AnalyzedAt time.Time `json:"analyzed_at"`
}

// listTrialRules returns the affinity rules that keep a batch's calls at the source site.
func (c *change) listTrialRules(batchName string) []inventory.ResolvedRule {
	return slices.DeleteFunc(c.Inventory.ListAffinityRules(*c.state.Plan, c.state.Affinity), func(rule inventory.ResolvedRule) bool {
		return rule.Batch != batchName || c.GetRoute(c.Records, rule.Resource).Site == c.Inventory.TargetSite
	})
}

func (c *change) hasCurrentTrial(batchName string) bool {
	trial, found := c.state.Trials[batchName]
	return found && c.WallTime.Sub(trial.AnalyzedAt) < trialLifetime
}

// startTrial continues the trial of the operation's batch, or starts one if the batch has pinned operations.
func (c *change) startTrial(operation *Operation) {
	name := operation.Command.Batch
	if c.state.Batches[name].Weight == fullWeight || c.hasCurrentTrial(name) || len(c.listTrialRules(name)) == 0 {
		return
	}
	if c.state.Trials == nil {
		c.state.Trials = map[string]TrialState{}
	}
	event := c.logEvent(operation, "sending trial calls of the pinned operations to site %s", c.Inventory.TargetSite)
	c.state.Trials[name] = TrialState{ID: event.Sequence, AnalyzedAt: c.WallTime}
}

// recordTrialProgress ends the trial calls of the operations that have passed, and renews the trial.
func (c *change) recordTrialProgress(batchName string, result canary.TrialResult) {
	trial, found := c.state.Trials[batchName]
	hasProgress := slices.ContainsFunc(result.Passed, func(key domain.OperationKey) bool { return !slices.Contains(trial.Passed, key) })
	if found && result.Verdict != api.VerdictFail && (hasProgress || c.WallTime.Sub(trial.AnalyzedAt) >= time.Hour) {
		c.state.Trials[batchName] = TrialState{ID: trial.ID, Passed: result.Passed, AnalyzedAt: c.WallTime}
	}
}

// buildTrial returns the trial of a batch at weight, with the plan's call rates and no call.
func (c *change) buildTrial(batchName string, weight domain.Weight) canary.Trial {
	trial := canary.Trial{
		Coverage: earlyTrialCoverage, CallCount: min(maxTrialCallCount, c.getMinRequestCount()), Limits: c.computeLimits(), RoundTripTime: c.getRoundTripTime(),
	}
	if c.isLastStageBeforeCutover(weight) {
		trial.Coverage = finalTrialCoverage
	}
	costs := map[domain.OperationKey]domain.TrialCost{}
	for _, cost := range c.state.Plan.TrialCosts {
		costs[domain.OperationKey{Service: cost.Service, Operation: cost.Operation}] = cost
	}
	rules, ruleCounts := c.listTrialRules(batchName), map[string]int{}
	for _, rule := range rules {
		ruleCounts[rule.Service]++
	}
	for _, rule := range rules {
		service, _ := c.Inventory.FindService(rule.Service)
		cost, isPredicted := costs[rule.GetKey()]
		pinned := canary.PinnedOperation{
			Key: rule.GetKey(), Sample: api.TrialSample{CallsPerSecond: cost.CallsPerSecond}, TrialShare: c.Inventory.GetTrialPercent(service) / 100,
			InstanceCount: c.Reports[c.Inventory.TargetSite].Instances[rule.Service].Healthy,
			IsCritical:    c.isLastStageBeforeCutover(weight) && (cost.Critical || c.isCriticalRoute(rule.GetKey(), ruleCounts[rule.Service])),
		}
		if isPredicted {
			pinned.PredictedDelay = c.scaleToLink(cost.AddedP99) + trial.RoundTripTime
		}
		trial.Operations = append(trial.Operations, pinned)
	}
	return trial
}

// scaleToLink converts a latency that the plan predicts to the link's round-trip time.
func (c *change) scaleToLink(predicted time.Duration) time.Duration {
	if basis := c.state.Plan.Basis; basis != nil && basis.RoundTripTime > 0 {
		return time.Duration(float64(predicted) * float64(c.getRoundTripTime()) / float64(basis.RoundTripTime))
	}
	return predicted
}

// isCriticalRoute covers the rules that the planner has not seen: corrections, and those written by hand. The rule
// of a whole service gets a route's calls only if serviceRuleCount leaves no other rule to match them first.
func (c *change) isCriticalRoute(key domain.OperationKey, serviceRuleCount int) bool {
	return slices.ContainsFunc(c.Inventory.Planning.Routes, func(route inventory.RouteBudget) bool {
		isWholeService := key.Operation == "" && route.Service == key.Service && serviceRuleCount == 1
		isOperation := cmp.Or(route.Service, key.Service) == key.Service && cmp.Or(route.Operation, key.Operation) == key.Operation
		return route.Critical && (isWholeService || isOperation)
	})
}

// judgeTrial returns the zero value if the batch has no pinned operation at the source site.
func (c *change) judgeTrial(batchName string, strata api.Strata) canary.TrialResult {
	weight, state := c.state.Batches[batchName].Weight, c.state.Trials[batchName]
	if weight == fullWeight {
		return canary.TrialResult{}
	}
	trial := c.buildTrial(batchName, weight)
	if len(trial.Operations) == 0 {
		return canary.TrialResult{}
	}
	samples := map[domain.OperationKey]api.TrialSample{}
	for _, traffic := range c.sumRouting().Operations {
		if traffic.Trial.TrialID == state.ID {
			samples[traffic.GetKey()] = traffic.Trial
		}
	}
	var sampledCount uint64
	for index := range trial.Operations {
		pinned := &trial.Operations[index]
		pinned.Sample, pinned.HasPassed = samples[pinned.Key], slices.Contains(state.Passed, pinned.Key)
		sampledCount += pinned.Sample.Source.CallCount + pinned.Sample.Target.CallCount
	}
	pinnedCount, totalCount := countPinnedCalls(strata)
	trial.Coverage = min(trial.Coverage, 1-negligibleCallShare*float64(totalCount)/float64(max(pinnedCount, sampledCount, 1)))
	result := canary.JudgeTrial(trial)
	if result.Verdict == api.VerdictPass && len(result.Passed) == 0 && pinnedCount > 0 && trial.Coverage > 0 {
		result.Verdict, result.Detail = api.VerdictInsufficientData, "no proxy has reported a pinned call since the start of the trial"
	}
	return result
}

func countPinnedCalls(strata api.Strata) (pinnedCount, totalCount uint64) {
	for name, stratum := range strata {
		callCount := stratum.Source.CallCount + stratum.Target.CallCount + stratum.WarmUp.CallCount
		if name != api.EntryStratum && !strings.HasPrefix(name, api.OperationStratumPrefix) {
			totalCount += callCount
		}
		if strings.HasPrefix(name, api.PinnedStratumPrefix) {
			pinnedCount += callCount
		}
	}
	return pinnedCount, totalCount
}

// lacksTrial reports whether the pinned operations of a batch have yet to pass at its current weight.
func (c *change) lacksTrial(batchName string) bool {
	verdict := c.judgeTrial(batchName, c.sumStrata(batchName)).Verdict
	return verdict != "" && (verdict != api.VerdictPass || !c.hasCurrentTrial(batchName))
}

func (m Machine) getMaxTrialDuration() time.Duration {
	return cmp.Or(m.Inventory.Analysis.MaxTrialDuration, defaultMaxTrialDuration)
}

// getTrialTimeout returns the time for which an analysis waits for trial. It does not wait for one that cannot finish.
func (m Machine) getTrialTimeout(trial canary.TrialResult) time.Duration {
	if trial.Duration > m.getMaxTrialDuration() {
		return 0
	}
	return min(trialTimeoutFactor*trial.Duration, m.getMaxTrialDuration())
}

// describeTrialRemedy says how to get a verdict for trial, or returns "" if waiting suffices.
func (m Machine) describeTrialRemedy(trial canary.TrialResult) string {
	if trial.Duration <= m.getMaxTrialDuration() {
		return ""
	}
	return fmt.Sprintf("raise analysis.max_trial_duration above %s, or set trial_percent or safe_operations of service %s",
		trial.Duration, trial.Slowest.Service)
}

// announceTrial says, before an advance has any effect, how long its longest trial takes at the plan's call rates.
func (c *change) announceTrial(operation *Operation) {
	command := operation.Command
	weight, current := min(*command.Weight, c.getLastStageBeforeCutover()), c.state.Batches[command.Batch].Weight
	if command.SkipAnalysis || current > weight || current == weight && !c.lacksTrial(command.Batch) {
		return
	}
	trial := canary.JudgeTrial(c.buildTrial(command.Batch, weight))
	if trial.Duration == 0 {
		return
	}
	message := fmt.Sprintf("at the plan's call rates, the trial at weight %d needs about %s, for %s", weight, trial.Duration, trial.Slowest)
	if remedy := c.describeTrialRemedy(trial); remedy != "" {
		message += "; " + remedy
	}
	c.logEvent(operation, "%s", message)
	if command.DryRun && trial.Duration > c.getSoak(weight) {
		addWarning(operation, message)
	}
}
