package api

import "siteshift.example/siteshift/internal/domain"

// AffinityCorrections holds what recent traffic has changed about the plan's affinity rules.
type AffinityCorrections struct {
	Entries []domain.AffinityCorrection `json:"entries,omitempty"`
}

// RoutingReport is what one proxy, or all those of a site, have observed about steering.
type RoutingReport struct {
	// Operations has an entry for each pinned operation that was called while its batch was shifting.
	Operations     []OperationTraffic `json:"operations,omitempty"`
	DroppedBaggage []DroppedBaggage   `json:"dropped_baggage,omitempty"`
	// RemainingStreams maps a batch name to its open streams that would now go to the other site.
	RemainingStreams map[string]int `json:"remaining_streams,omitempty"`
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
