package api

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// Verdict is the conclusion of an analysis or of one of its checks.
type Verdict string

// The verdicts.
const (
	VerdictPass             Verdict = "pass"
	VerdictFail             Verdict = "fail"
	VerdictInsufficientData Verdict = "insufficient_data"
)

// Analysis is the judgement of one stage.
type Analysis struct {
	Weight  domain.Weight `json:"weight"`
	Verdict Verdict       `json:"verdict"`
	// Basis holds the details of the checks that decided the verdict.
	Basis   string       `json:"basis"`
	Checks  []Check      `json:"checks"`
	Traffic BatchTraffic `json:"traffic"`
}

// Check is one criterion of an analysis.
type Check struct {
	Name    string  `json:"name"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
}

// EntryStratum names the calls that enter a batch and that no affinity rule matches. Every other
// stratum holds one kind of call to one service.
const EntryStratum = "calls into the batch"

// PinnedStratumPrefix starts the name of each stratum of calls that an affinity rule matches.
const PinnedStratumPrefix = "pinned "

// OperationStratumPrefix starts the name of the stratum of one unpinned operation. It holds no latencies, and its calls
// are in the stratum of their service too.
const OperationStratumPrefix = "operation "

// maxSelectedStrata limits the size of a stored baseline and of a site's report.
const maxSelectedStrata = 500

// Strata maps the name of a group of comparable calls to its recent samples.
type Strata map[string]Stratum

// Stratum holds the recent calls of one kind, by the site that served them.
type Stratum struct {
	Source CallSample `json:"source,omitzero"`
	Target CallSample `json:"target,omitzero"`
	// WarmUp holds the target site's calls that started within WarmUpPeriod, which Target omits.
	WarmUp CallSample `json:"warm_up,omitzero"`
	// FallbackCount is the number of pinned calls that succeeded at the source site because the instances
	// of the target site, which owns their store, were failing.
	FallbackCount uint64 `json:"fallback_count,omitempty"`
}

// WarmUpPeriod starts with a batch's first call after a routing change. Calls in it open connections,
// and queue behind those that a cutover has held.
const WarmUpPeriod = 5 * time.Second

// OverdueAge is the age from which an open call counts in CallSample.OverdueCount.
const OverdueAge = 5 * time.Second

// CallSample summarizes completed calls. Only OverdueCount and LatencyCounts include open ones.
type CallSample struct {
	CallCount    uint64 `json:"call_count"`
	ErrorCount   uint64 `json:"error_count,omitempty"`
	OverdueCount uint64 `json:"overdue_count,omitempty"`
	// ShedCount is the number of further calls, which no instance has received.
	ShedCount uint64 `json:"shed_count,omitempty"`
	// OutcomeCounts has an entry for each outcome other than OutcomeSuccess, errors included.
	OutcomeCounts map[Outcome]uint64 `json:"outcome_counts,omitempty"`
	// LatencyCounts is a histogram of the calls without an error. See GetLatencyBound.
	LatencyCounts []uint64 `json:"latency_counts,omitempty"`
}

const (
	// LatencyBucketCount buckets reach from 1 ms to about a minute.
	LatencyBucketCount = 64
	bucketsPerDoubling = 4
)

// GetLatencyBound returns the upper bound of a latency bucket. The last bucket also holds longer calls.
func GetLatencyBound(bucket int) time.Duration {
	return time.Duration(float64(time.Millisecond) * math.Exp2(float64(bucket)/bucketsPerDoubling))
}

// FindLatencyBucket returns the bucket that holds latency.
func FindLatencyBucket(latency time.Duration) int {
	doublings := math.Log2(max(1, float64(latency)/float64(time.Millisecond)))
	return min(int(math.Ceil(doublings*bucketsPerDoubling)), LatencyBucketCount-1)
}

// UnjudgedLatency keeps a call out of the histogram.
const UnjudgedLatency time.Duration = -1

// RecordCall adds one call.
func (s *CallSample) RecordCall(outcome Outcome, latency time.Duration) {
	if outcome == OutcomeShed {
		s.ShedCount++
		return
	}
	s.CallCount++
	if outcome != OutcomeSuccess {
		s.addOutcomes(outcome, 1)
	}
	if outcome.IsError() {
		s.ErrorCount++
		return
	}
	if latency != UnjudgedLatency {
		s.RecordLatency(latency)
	}
}

// RecordLatency adds latency to the histogram, and counts no call.
func (s *CallSample) RecordLatency(latency time.Duration) {
	bucket := FindLatencyBucket(latency)
	for len(s.LatencyCounts) <= bucket {
		s.LatencyCounts = append(s.LatencyCounts, 0)
	}
	s.LatencyCounts[bucket]++
}

func (s *CallSample) addOutcomes(outcome Outcome, count uint64) {
	if s.OutcomeCounts == nil {
		s.OutcomeCounts = map[Outcome]uint64{}
	}
	s.OutcomeCounts[outcome] += count
}

// AddSamples returns the sum of two samples, which shares no memory with them.
func AddSamples(first, second CallSample) CallSample {
	if len(first.LatencyCounts) < len(second.LatencyCounts) {
		first, second = second, first
	}
	counts := slices.Clone(first.LatencyCounts)
	for bucket, count := range second.LatencyCounts {
		counts[bucket] += count
	}
	sum := CallSample{CallCount: first.CallCount + second.CallCount, ErrorCount: first.ErrorCount + second.ErrorCount, LatencyCounts: counts}
	sum.OverdueCount, sum.OutcomeCounts = first.OverdueCount+second.OverdueCount, maps.Clone(first.OutcomeCounts)
	sum.ShedCount = first.ShedCount + second.ShedCount
	for outcome, count := range second.OutcomeCounts {
		sum.addOutcomes(outcome, count)
	}
	return sum
}

// AddStratum adds a copy of stratum to the entry called name.
func (s Strata) AddStratum(name string, stratum Stratum) {
	sum := s[name]
	s[name] = Stratum{
		Source: AddSamples(sum.Source, stratum.Source), Target: AddSamples(sum.Target, stratum.Target), WarmUp: AddSamples(sum.WarmUp, stratum.WarmUp),
		FallbackCount: sum.FallbackCount + stratum.FallbackCount,
	}
}

// TakeOperations removes the strata of unpinned operations from s, and returns them.
func (s Strata) TakeOperations() Strata {
	operations := Strata{}
	for name, stratum := range s {
		if strings.HasPrefix(name, OperationStratumPrefix) {
			operations[name] = stratum
			delete(s, name)
		}
	}
	return operations
}

// SelectBusiest returns the strata with the most calls, up to a limit.
func (s Strata) SelectBusiest() Strata {
	countCalls := func(name string) uint64 {
		return s[name].Source.CallCount + s[name].Target.CallCount + s[name].WarmUp.CallCount
	}
	names := slices.SortedFunc(maps.Keys(s), func(first, second string) int {
		return cmp.Or(cmp.Compare(countCalls(second), countCalls(first)), cmp.Compare(first, second))
	})
	busiest := Strata{}
	for _, name := range names[:min(len(names), maxSelectedStrata)] {
		busiest[name] = s[name]
	}
	return busiest
}

// AddStrata adds a copy of each entry of other.
func (s Strata) AddStrata(other Strata) {
	for name, stratum := range other {
		s.AddStratum(name, stratum)
	}
}
