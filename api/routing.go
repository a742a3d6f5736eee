package api

import (
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// AffinityCorrections holds what recent traffic has changed about the plan's affinity rules.
type AffinityCorrections struct {
	Entries []domain.AffinityCorrection `json:"entries,omitempty"`
}

// PinningPolicy says when a pinned call runs away from the owner of its store.
type PinningPolicy struct {
	// ReturnDelays has an entry for each batch whose resources are due back at the source site. After that
	// delay, the calls that are pinned to them run at the source site, whichever site owns them.
	ReturnDelays map[string]time.Duration `json:"return_delays,omitempty"`
	// Trials maps a batch name to the trial of its current stage.
	Trials map[string]Trial `json:"trials,omitempty"`
	// IsSourceClosed is set after a finalize. No pinned call then falls back to the source site.
	IsSourceClosed bool `json:"is_source_closed,omitempty"`
	// FinalizedBatches names the batches whose services follow no affinity rule any more.
	FinalizedBatches []string `json:"finalized_batches,omitempty"`
	// LostSite has been taken over, and has not rejoined. Its proxies send read-only sessions to the other site.
	LostSite domain.Site `json:"lost_site,omitempty"`
}

// Trial runs a small share of a batch's pinned calls at the target site while their stores are at the source site.
type Trial struct {
	// ID increases from each trial to the next.
	ID uint64 `json:"id"`
	// IsActive is set while an analysis judges the trial. Otherwise proxies only keep its samples.
	IsActive bool `json:"is_active,omitempty"`
	// Passed lists the operations that need no further trial call.
	Passed []domain.OperationKey `json:"passed,omitempty"`
}

// MaxTrialLatencyCount limits TrialSample.TargetLatencies.
const MaxTrialLatencyCount = 256

// TrialSample holds the calls of one pinned operation since the start of a trial.
type TrialSample struct {
	TrialID uint64     `json:"trial_id"`
	Source  CallSample `json:"source,omitzero"`
	// Target counts the trial calls and the mirrors. Those without an error are in TargetLatencies and not in
	// its histogram, whose buckets would be too wide once the link's share is subtracted.
	Target          CallSample      `json:"target,omitzero"`
	TargetLatencies []time.Duration `json:"target_latencies,omitempty"`
	CallsPerSecond  float64         `json:"calls_per_second,omitempty"`
}

// Add returns the sum of two samples of one trial, or else the sample of the later trial.
func (s TrialSample) Add(other TrialSample) TrialSample {
	switch {
	case s.TrialID > other.TrialID:
		return s
	case s.TrialID < other.TrialID:
		return other
	}
	s.Source, s.Target = AddSamples(s.Source, other.Source), AddSamples(s.Target, other.Target)
	s.CallsPerSecond += other.CallsPerSecond
	addedCount := min(len(other.TargetLatencies), max(0, MaxTrialLatencyCount-len(s.TargetLatencies)))
	s.TargetLatencies = append(slices.Clip(s.TargetLatencies), other.TargetLatencies[:addedCount]...)
	return s
}

// RoutingReport is what one proxy, or all those of a site, have observed about steering.
type RoutingReport struct {
	// Operations has an entry for each pinned operation that was called while its batch was shifting.
	Operations     []OperationTraffic `json:"operations,omitempty"`
	DroppedBaggage []DroppedBaggage   `json:"dropped_baggage,omitempty"`
	// RemainingStreams maps a batch name to its open streams that would now go to the other site.
	RemainingStreams map[string]int `json:"remaining_streams,omitempty"`
	// SustainedFallbacks are the pinned operations that have kept failing at the target site and working at the source site.
	SustainedFallbacks []domain.OperationKey `json:"sustained_fallbacks,omitempty"`
	// IsOtherSiteUnreachable is set if no probed proxy of the other site answers.
	IsOtherSiteUnreachable bool `json:"is_other_site_unreachable,omitempty"`
}

// OperationTraffic counts the calls that one affinity rule matched since its batch left weight 0.
type OperationTraffic struct {
	Service   string `json:"service"`
	Operation string `json:"operation,omitempty"`
	// Source and Target count the calls by the site that served them. Mirror counts the copies that
	// the target site answered or failed, of calls that succeeded at the source site.
	Source OutcomeCount `json:"source"`
	Target OutcomeCount `json:"target"`
	Mirror OutcomeCount `json:"mirror"`
	// Trial is zero in a status.
	Trial TrialSample `json:"trial,omitzero"`
}

// GetKey returns what the rule matches.
func (t OperationTraffic) GetKey() domain.OperationKey {
	return domain.OperationKey{Service: t.Service, Operation: t.Operation}
}

// OutcomeCount counts calls, and the transport failures and 5xx responses among them.
type OutcomeCount struct {
	RequestCount uint64 `json:"request_count"`
	ErrorCount   uint64 `json:"error_count"`
}

// Add returns the sum of two counts.
func (c OutcomeCount) Add(other OutcomeCount) OutcomeCount {
	return OutcomeCount{RequestCount: c.RequestCount + other.RequestCount, ErrorCount: c.ErrorCount + other.ErrorCount}
}

// DroppedBaggage counts recent calls between services that carried no siteshift baggage.
type DroppedBaggage struct {
	// Caller is empty if no single service has an instance at the calls' source address.
	Caller    string `json:"caller,omitempty"`
	Callee    string `json:"callee"`
	CallCount uint64 `json:"call_count"`
}

// BatchRouting describes what keeps a batch's calls from following its weight.
type BatchRouting struct {
	PinnedOperations []PinnedOperation `json:"pinned_operations,omitempty"`
	// Unpinned lists the rules that recent traffic has lifted.
	Unpinned []domain.AffinityCorrection `json:"unpinned,omitempty"`
	// RemainingStreamCount is the number of open streams that would now go to the other site.
	RemainingStreamCount int `json:"remaining_stream_count,omitempty"`
}

// PinnedOperation is an affinity rule in effect.
type PinnedOperation struct {
	OperationTraffic
	Store  string `json:"store"`
	Reason string `json:"reason"`
	// IsUntested is set below weight 100 while no call or mirror has succeeded at the target.
	IsUntested bool `json:"untested,omitempty"`
}
