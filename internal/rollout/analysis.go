package rollout

import (
	"cmp"
	"fmt"
	"math"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	defaultSoak            = time.Minute
	defaultMinRequestCount = 20
	// maxSoakFactor is the number of soak periods for which an analysis waits for enough calls.
	maxSoakFactor = 10
	// errorRateTolerance is the amount by which the target's error rate may exceed the source's.
	errorRateTolerance = 0.01
	// maxSpilloverShare is the ratio of spilled to shifted calls above which a stage cannot pass.
	maxSpilloverShare = 0.05
	// A fail needs minFailureErrorCount errors, and a rate that is too high by confidenceZ standard
	// errors. Both are high because the verdict is evaluated repeatedly during the soak.
	minFailureErrorCount = 5
	confidenceZ          = 3.0
)

func (m Machine) getSoak() time.Duration { return cmp.Or(m.Inventory.Analysis.Soak, defaultSoak) }

// sumTraffic returns the calls that entered a batch at both sites since their last routing change.
func (c *change) sumTraffic(batchName string) api.BatchTraffic {
	var total api.BatchTraffic
	for _, report := range c.Reports {
		total = AddTraffic(total, report.Traffic[batchName])
	}
	return total
}

func (c *change) analyzeBatch(batchName string) api.Analysis {
	batch, traffic := c.state.Batches[batchName], c.sumTraffic(batchName)
	if !c.isLinkUp() {
		return api.Analysis{Weight: batch.Weight, Verdict: api.VerdictInsufficientData, Basis: c.describeUnreachableSite(), Traffic: traffic}
	}
	source := traffic.Source
	if batch.Weight == fullWeight {
		source = batch.Baseline
	}
	verdict, basis := judgeTraffic(traffic, source, cmp.Or(c.Inventory.Analysis.MinRequestCount, defaultMinRequestCount))
	return api.Analysis{Weight: batch.Weight, Verdict: verdict, Basis: basis, Traffic: traffic}
}

// judgeTraffic compares the target cohort of traffic with source. Pinned calls count toward
// minRequestCount, because no weight can send them to the target before the cutover.
func judgeTraffic(traffic api.BatchTraffic, source api.CohortTraffic, minRequestCount uint64) (verdict api.Verdict, basis string) {
	target := traffic.Target
	basis = fmt.Sprintf("target: %s; source: %s", describeCohort(target), describeCohort(source))
	if traffic.PinnedCount > 0 {
		basis += fmt.Sprintf("; %d calls were pinned to their store's owner and are untested at the other site", traffic.PinnedCount)
	}
	if traffic.SpilloverCount > 0 {
		basis += fmt.Sprintf("; %d calls spilled over for lack of a healthy instance", traffic.SpilloverCount)
	}
	maxErrorRate := computeErrorRate(source) + errorRateTolerance
	switch {
	case target.ErrorCount >= minFailureErrorCount && computeErrorRateLowerBound(target) > maxErrorRate:
		return api.VerdictFail, basis
	case target.RequestCount+traffic.PinnedCount < minRequestCount:
		return api.VerdictInsufficientData, fmt.Sprintf("%s; a verdict needs %d shifted calls", basis, minRequestCount)
	case float64(traffic.SpilloverCount) > maxSpilloverShare*float64(target.RequestCount+traffic.PinnedCount):
		return api.VerdictInsufficientData, basis
	case computeErrorRate(target) > maxErrorRate && (target.ErrorCount > 1 || target.RequestCount < minRequestCount):
		return api.VerdictInsufficientData, basis + "; the target's error rate is higher, but not significantly"
	default:
		return api.VerdictPass, basis
	}
}

func computeErrorRate(cohort api.CohortTraffic) float64 {
	return min(1, float64(cohort.ErrorCount)/float64(max(cohort.RequestCount, 1)))
}

// computeErrorRateLowerBound returns the lower end of the Wilson score interval.
func computeErrorRateLowerBound(cohort api.CohortTraffic) float64 {
	const zSquared = confidenceZ * confidenceZ
	rate, count := computeErrorRate(cohort), float64(max(cohort.RequestCount, 1))
	margin := confidenceZ * math.Sqrt(rate*(1-rate)/count+zSquared/(4*count*count))
	return (rate + zSquared/(2*count) - margin) / (1 + zSquared/count)
}

func describeCohort(cohort api.CohortTraffic) string {
	if cohort.RequestCount == 0 {
		return "no calls"
	}
	meanLatency := cohort.TotalLatency / time.Duration(cohort.RequestCount)
	return fmt.Sprintf("%d errors in %d calls, mean latency %s", cohort.ErrorCount, cohort.RequestCount, meanLatency.Round(10*time.Microsecond))
}

// stepAnalysis fails at once, passes after the soak, and otherwise waits for more calls while any arrive.
func (c *change) stepAnalysis(operation *Operation) {
	name := operation.Command.Batch
	analysis, elapsed := c.analyzeBatch(name), c.Now.Sub(operation.PhaseStartedAt)
	switch waited := c.measureSince(operation.PhaseStartedAt); {
	case analysis.Verdict == api.VerdictFail:
	case analysis.Verdict == api.VerdictPass && elapsed >= c.getSoak():
	case waited >= maxSoakFactor*c.getSoak():
	case waited >= max(c.getSoak(), linkGracePeriod) && analysis.Traffic == api.BatchTraffic{}:
	default:
		return
	}
	summary := fmt.Sprintf("analysis at weight %d: %s (%s)", analysis.Weight, analysis.Verdict, analysis.Basis)
	c.logEvent(operation, "%s", summary).Analysis = &analysis
	switch {
	case analysis.Verdict == api.VerdictFail:
		operation.Result.Reason = summary
		c.startRollback(operation, 0)
		return
	case analysis.Verdict == api.VerdictPass:
	case analysis.Weight == fullWeight:
		// No later stage is left to block.
		addWarning(operation, summary)
	default:
		operation.Result.NextAction = fmt.Sprintf("send traffic to the batch and repeat %s, or add --skip-analysis", describeCommand(operation.Command))
		c.finishOperation(operation, api.CommandIncomplete, summary)
		return
	}
	batch := c.state.Batches[name]
	batch.NeedsAnalysis, batch.Baseline = false, analysis.Traffic.Source
	c.state.Batches[name] = batch
	c.startNextStage(operation)
}
