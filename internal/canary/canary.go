// Package canary decides whether the calls that the target site serves fail more often, or take
// longer, than comparable calls at the source site. Its tests remain valid however often they are
// repeated on a growing sample, so a caller may act on the first failure. It performs no I/O.
package canary

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	// falseAlarmRate bounds, for errors and for latency, the probability that independent calls with
	// equal behavior at both sites ever give a significant result in any stratum.
	falseAlarmRate = 0.005
	// A failure needs this many errors or slow calls, because a single event can cause a few at once.
	minErrorCount = 5
	minSlowCount  = 20
	// minRecoveredCount is the number of later calls that outweigh a slow warm-up.
	minRecoveredCount = 2 * minSlowCount
	// slowShareTolerance is the share of calls that may exceed the latency limit.
	slowShareTolerance = 0.05
)

// Limits holds the differences that the target site is allowed.
type Limits struct {
	// ErrorRateIncrease is added to the source's error rate.
	ErrorRateIncrease float64
	// Each latency quantile may reach LatencyRatio times the source's, plus LatencyMargin.
	LatencyRatio  float64
	LatencyMargin time.Duration
}

// proportion is a number of events among a number of trials.
type proportion struct{ eventCount, trialCount float64 }

func (p proportion) getRate() float64 { return p.eventCount / max(p.trialCount, 1) }

// computeMixtureLikelihood returns the log likelihood, averaged over a Jeffreys prior on the rate.
func (p proportion) computeMixtureLikelihood() float64 {
	events, _ := math.Lgamma(p.eventCount + 0.5)
	others, _ := math.Lgamma(p.trialCount - p.eventCount + 0.5)
	trials, _ := math.Lgamma(p.trialCount + 1)
	return events + others - trials - math.Log(math.Pi)
}

// computeMaxLikelihood returns the log likelihood at the observed rate.
func (p proportion) computeMaxLikelihood() float64 {
	if p.eventCount <= 0 || p.eventCount >= p.trialCount {
		return 0
	}
	return p.eventCount*math.Log(p.getRate()) + (p.trialCount-p.eventCount)*math.Log1p(-p.getRate())
}

// isSignificant reports whether target's rate is higher than source's, as one of testCount tests.
// The statistic is the likelihood of two free rates over that of the best common rate. It is bounded
// by a martingale with mean 1, so it ever reaches 1/a with a probability of at most a (Ville's inequality).
func isSignificant(target, source proportion, testCount int) bool {
	pooled := proportion{target.eventCount + source.eventCount, target.trialCount + source.trialCount}
	evidence := target.computeMixtureLikelihood() + source.computeMixtureLikelihood() - pooled.computeMaxLikelihood()
	return target.getRate() > source.getRate() && evidence >= math.Log(float64(testCount)/falseAlarmRate)
}

// listShifted returns the names of the strata that have calls at the target site, in order.
func listShifted(strata api.Strata) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(strata)), func(name string) bool { return strata[name].Target.CallCount+strata[name].WarmUp.CallCount == 0 })
}

// CompareErrors fails if the error rate of a stratum exceeds the limit significantly, and has
// insufficient data while that of the entering calls exceeds it without significance.
func CompareErrors(strata api.Strata, limits Limits) api.Check {
	names := listShifted(strata)
	check := api.Check{Name: "errors", Verdict: api.VerdictPass, Detail: fmt.Sprintf("no higher error rate in %d kinds of call", len(names))}
	for _, name := range names {
		stratum := strata[name]
		// Errors return sooner than the answers to a backlog, so the warm-up overstates any error rate above 0.
		isComparable := stratum.Target.CallCount > 0 || stratum.Source.ErrorCount == 0
		stratum.Target = api.AddSamples(stratum.Target, stratum.WarmUp)
		target := proportion{float64(stratum.Target.ErrorCount), float64(stratum.Target.CallCount)}
		source := proportion{float64(stratum.Source.ErrorCount), float64(stratum.Source.CallCount)}
		if stratum.Target.ErrorCount < 2 || target.getRate() <= source.getRate()+limits.ErrorRateIncrease {
			continue
		}
		detail := fmt.Sprintf("%s: %d errors in %d calls at the target site, and %d in %d at the source site",
			name, stratum.Target.ErrorCount, stratum.Target.CallCount, stratum.Source.ErrorCount, stratum.Source.CallCount)
		switch {
		// Without calls to compare with, the source counts as free of errors.
		case isComparable && target.eventCount >= minErrorCount && (source.trialCount == 0 || isSignificant(target, source, len(names))):
			return api.Check{Name: check.Name, Verdict: api.VerdictFail, Detail: detail}
		// Among many small strata, some always exceed the limit by chance if the source has errors too.
		case name == api.EntryStratum || source.eventCount == 0 || !isComparable && target.eventCount >= minErrorCount:
			check.Verdict, check.Detail = api.VerdictInsufficientData, detail+", which is not significant yet"
		}
	}
	return check
}

// CompareLatency fails if the calls of a stratum are too slow after the warm-up. If only those of the
// warm-up are, it has insufficient data until enough later calls have been seen.
func CompareLatency(strata api.Strata, limits Limits) api.Check {
	names := listShifted(strata)
	check := api.Check{Name: "latency", Verdict: api.VerdictPass}
	check.Detail = fmt.Sprintf("no latency above %g times the source site's plus %s", limits.LatencyRatio, limits.LatencyMargin.Round(time.Millisecond))
	for _, name := range names {
		stratum := strata[name]
		if slowdown := findSlowdown(stratum.Target, stratum.Source, limits, len(names)); slowdown != "" {
			return api.Check{Name: check.Name, Verdict: api.VerdictFail, Detail: name + ": " + slowdown}
		}
		if stratum.Target.CallCount >= minRecoveredCount {
			continue
		}
		if slowdown := findSlowdown(api.AddSamples(stratum.Target, stratum.WarmUp), stratum.Source, limits, len(names)); slowdown != "" {
			check.Verdict, check.Detail = api.VerdictInsufficientData, name+": "+slowdown+", counting the warm-up"
		}
	}
	return check
}

// findSlowdown describes a latency whose limit significantly more target calls exceed than source
// calls exceed the latency itself, or returns "".
func findSlowdown(targetSample, sourceSample api.CallSample, limits Limits, stratumCount int) string {
	for bucket := range min(len(sourceSample.LatencyCounts), api.LatencyBucketCount) {
		limit := time.Duration(float64(api.GetLatencyBound(bucket))*limits.LatencyRatio) + limits.LatencyMargin
		target, source := countAbove(targetSample, api.FindLatencyBucket(limit)), countAbove(sourceSample, bucket)
		if target.eventCount >= minSlowCount && target.getRate() > source.getRate()+slowShareTolerance && isSignificant(target, source, stratumCount*api.LatencyBucketCount) {
			return fmt.Sprintf("%.0f of %.0f calls took over %s at the target site, and %.0f of %.0f over %s at the source site",
				target.eventCount, target.trialCount, limit.Round(time.Millisecond), source.eventCount, source.trialCount, api.GetLatencyBound(bucket).Round(100*time.Microsecond))
		}
	}
	return ""
}

// countAbove returns the share of sample's successful calls in the buckets after lastBucket.
func countAbove(sample api.CallSample, lastBucket int) (slow proportion) {
	for bucket, count := range sample.LatencyCounts {
		slow.trialCount += float64(count)
		if bucket > lastBucket {
			slow.eventCount += float64(count)
		}
	}
	return slow
}
