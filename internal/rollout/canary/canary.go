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
	// falseAlarmRate bounds, for each kind of check, the probability that independent calls with
	// equal behavior at both sites ever give a significant result in any stratum.
	falseAlarmRate = 0.005
	// A failure needs this many errors, because a single event can cause a few at once.
	minErrorCount = 5
)

// Limits holds the differences that the target site is allowed.
type Limits struct {
	// ErrorRateIncrease is added to the source's error rate.
	ErrorRateIncrease float64
	// A latency may reach LatencyRatio times the source's, plus LatencyMargin.
	LatencyRatio  float64
	LatencyMargin time.Duration
}

func (l Limits) getLatencyLimit(sourceLatency time.Duration) time.Duration {
	return time.Duration(float64(sourceLatency)*l.LatencyRatio) + l.LatencyMargin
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
	return slices.DeleteFunc(slices.Sorted(maps.Keys(strata)), func(name string) bool {
		stratum := strata[name]
		return stratum.Target.CallCount+stratum.Target.OverdueCount+stratum.WarmUp.CallCount == 0
	})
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
		shares := countErrors(stratum.Target, stratum.Source)
		target, source := shares.target, shares.source
		if stratum.Target.ErrorCount < 2 || target.getRate() <= source.getRate()+limits.ErrorRateIncrease {
			continue
		}
		detail := name + ": " + shares.String()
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
