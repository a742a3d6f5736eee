package canary

import (
	"cmp"
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
)

const (
	// MaxDisturbance is the longest time for which one event, such as the pause of a host or a failover with its
	// backlog, makes all calls of a stratum slow. Those calls are not independent samples, however many they are.
	MaxDisturbance = 10 * time.Second

	// DefaultLatencyRatio is the default of Limits.LatencyRatio.
	DefaultLatencyRatio = 1.25

	minSlowCount = 20
	// minRecoveredCount is the number of later calls that outweigh a slow warm-up.
	minRecoveredCount = 2 * minSlowCount
	// slowShareTolerance is the share of calls that may exceed the latency limit.
	slowShareTolerance = 0.05
	// From a LatencyRatio of unevenHostRatio on, unevenTailFactor multiplies the limit for the quantiles above the
	// median. Queues on a slower host lengthen them far more than they do the median.
	unevenHostRatio  = 2
	unevenTailFactor = 3
)

func (l Limits) getTailFactor() int {
	if l.LatencyRatio >= unevenHostRatio {
		return unevenTailFactor
	}
	return 1
}

// slowdown is the largest significant excess of slow calls in one stratum. Its zero value means that there is none.
type slowdown struct {
	excessShare float64
	detail      string
}

// CompareLatency has insufficient data while the calls of a stratum are too slow. It fails once the excess share of slow
// calls, times the time for which there has been one, reaches MaxDisturbance. If only the calls of the warm-up are slow,
// it has insufficient data until enough later ones have been seen.
//
// slowdownStarts maps each slow stratum to the time since which it has been slow. The caller passes it as previousStarts next time.
func CompareLatency(
	strata api.Strata, limits Limits, previousStarts map[string]time.Time, now time.Time,
) (check api.Check, slowdownStarts map[string]time.Time) {
	names := listShifted(strata)
	var failure, blocker string
	for _, name := range names {
		stratum := strata[name]
		found := findSlowdown(stratum.Target, stratum.Source, limits, len(names))
		if found.excessShare == 0 {
			blocker = cmp.Or(blocker, describeSlowWarmUp(name, stratum, limits, len(names)))
			continue
		}
		if slowdownStarts == nil {
			slowdownStarts = map[string]time.Time{}
		}
		slowdownStarts[name] = cmp.Or(previousStarts[name], now)
		blocker = cmp.Or(blocker, fmt.Sprintf("%s: %s, which may be temporary", name, found.detail))
		if duration := now.Sub(slowdownStarts[name]); found.excessShare*duration.Seconds() >= MaxDisturbance.Seconds() {
			failure = cmp.Or(failure, fmt.Sprintf("%s: %s, for %s", name, found.detail, duration.Round(time.Second)))
		}
	}
	check = api.Check{Name: "latency", Verdict: api.VerdictPass}
	switch {
	case failure != "":
		check.Verdict, check.Detail = api.VerdictFail, failure
	case blocker != "":
		check.Verdict, check.Detail = api.VerdictInsufficientData, blocker
	default:
		check.Detail = fmt.Sprintf("no latency above %g times the source site's plus %s", limits.LatencyRatio, limits.LatencyMargin.Round(time.Millisecond))
		if factor := limits.getTailFactor(); factor > 1 {
			check.Detail += fmt.Sprintf(", or %d times that above the median", factor)
		}
	}
	return check, slowdownStarts
}

// describeSlowWarmUp returns "" unless stratum is too slow with its warm-up, and has too few later calls to outweigh that.
func describeSlowWarmUp(name string, stratum api.Stratum, limits Limits, stratumCount int) string {
	if stratum.Target.CallCount >= minRecoveredCount {
		return ""
	}
	found := findSlowdown(api.AddSamples(stratum.Target, stratum.WarmUp), stratum.Source, limits, stratumCount)
	if found.excessShare == 0 {
		return ""
	}
	return fmt.Sprintf("%s: %s, counting the warm-up", name, found.detail)
}

// findSlowdown looks for a latency whose limit significantly more target calls exceed than source calls exceed the latency itself.
func findSlowdown(targetSample, sourceSample api.CallSample, limits Limits, stratumCount int) (largest slowdown) {
	for bucket := range min(len(sourceSample.LatencyCounts), api.LatencyBucketCount) {
		bound := api.GetLatencyBound(bucket)
		limit := limits.getLatencyLimit(bound)
		if countAbove(targetSample, api.FindLatencyBucket(limit)).getRate() < 0.5 {
			limit *= time.Duration(limits.getTailFactor())
		}
		target, source := countAbove(targetSample, api.FindLatencyBucket(limit)), countAbove(sourceSample, bucket)
		excessShare := target.getRate() - source.getRate()
		if target.eventCount < minSlowCount || excessShare <= max(slowShareTolerance, largest.excessShare) {
			continue
		}
		if isSignificant(target, source, stratumCount*api.LatencyBucketCount) {
			largest = slowdown{excessShare, fmt.Sprintf("%.0f of %.0f calls took over %s at the target site, and %.0f of %.0f over %s at the source site",
				target.eventCount, target.trialCount, limit.Round(time.Millisecond), source.eventCount, source.trialCount, bound.Round(100*time.Microsecond))}
		}
	}
	return largest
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
