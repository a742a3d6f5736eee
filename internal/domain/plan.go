package domain

import (
	"cmp"
	"slices"
	"time"
)

// PlanFormatVersion is the version of the plan file that this build writes. A plan without a
// version, such as one written by hand, is read as version 1.
const PlanFormatVersion = 1

// Plan lists the batches in migration order, and the operations that follow a resource's owner.
type Plan struct {
	FormatVersion int            `json:"format_version"`
	Batches       []Batch        `json:"batches"`
	Affinity      []AffinityRule `json:"affinity,omitempty"`
	// TrialCosts has an entry for each rule of Affinity whose operation the planner saw in a trace.
	TrialCosts []TrialCost `json:"trial_costs,omitempty"`
	// HoldGroups are disjoint sets of stores of one batch that requests use together. Their handoffs hold writes at the same time.
	HoldGroups [][]string `json:"hold_groups,omitempty"`
	// Conflicts lists the batches that must not advance at the same time. With a Basis, nil means that they are unknown.
	Conflicts []Conflict `json:"conflicts,omitzero"`
	// Basis is nil in a plan that was written by hand.
	Basis *PlanBasis `json:"basis,omitempty"`
}

// Batch is a set of call graph nodes that move together. A member that the inventory lists as a
// resource, or as one of a resource's nodes, is handed over; a member that it lists as a service
// is routed by weight.
type Batch struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
}

// Conflict is a set of batches of which only one advances at a time.
type Conflict struct {
	Batches []string `json:"batches"`
	Reason  string   `json:"reason,omitempty"`
}

// GetReason returns Reason or its default.
func (c Conflict) GetReason() string { return cmp.Or(c.Reason, "the plan lists both in its conflicts") }

// ListConflicts returns Conflicts or, if those are unknown, one of all batches.
func (p Plan) ListConflicts() []Conflict {
	if p.Conflicts != nil || p.Basis == nil {
		return p.Conflicts
	}
	all := Conflict{Reason: "the plan does not say which batches are independent; `siteshift plan` adds that"}
	for _, batch := range p.Batches {
		all.Batches = append(all.Batches, batch.Name)
	}
	return []Conflict{all}
}

// FindConflict says why two batches must not advance at the same time, or returns "".
func (p Plan) FindConflict(first, second string) (reason string) {
	for _, conflict := range p.ListConflicts() {
		if slices.Contains(conflict.Batches, first) && slices.Contains(conflict.Batches, second) {
			return conflict.GetReason()
		}
	}
	return ""
}

// AffinityRule runs one operation of a service at the site that owns a store, because the
// operation's sequential round trips to that store exceed its latency budget.
type AffinityRule struct {
	Service string `json:"service"`
	// Operation is an HTTP method and a route template, such as "POST /orders/{id}". A segment in
	// braces matches any one segment. An empty operation matches every request.
	Operation string `json:"operation,omitempty"`
	// Store is the call graph node of the database or cache.
	Store string `json:"store"`
}

// TrialCost predicts a call of a pinned operation that runs at the target site while the stores of its
// batch are at the source site. Service and Operation are those of its AffinityRule.
type TrialCost struct {
	Service   string `json:"service"`
	Operation string `json:"operation,omitempty"`
	// AddedMean and AddedP99 are the time that the calls below the operation spend on the link. Its
	// pinned callees in the same batch run at the target site too, and the hop from its caller is not included.
	AddedMean time.Duration `json:"added_mean_ns"`
	AddedP99  time.Duration `json:"added_p99_ns"`
	// CallsPerSecond is the rate of all calls of the operation.
	CallsPerSecond float64 `json:"calls_per_second"`
	// Critical is set if at least 5% of a critical route's requests call the operation.
	Critical bool `json:"critical,omitempty"`
}
