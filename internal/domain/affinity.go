package domain

import (
	"cmp"
	"slices"
)

// AffinityCorrection adds a rule to the plan's, or lifts the rule with its service and operation.
type AffinityCorrection struct {
	AffinityRule
	IsPinned bool `json:"pinned"`
	// IsFinal is set on an operation that was pinned again after it had been unpinned. It stays pinned.
	IsFinal bool   `json:"final,omitempty"`
	Reason  string `json:"reason"`
}

// OperationKey identifies what an affinity rule matches.
type OperationKey struct{ Service, Operation string }

func (k OperationKey) String() string {
	return k.Service + " " + cmp.Or(k.Operation, "(all operations)")
}

// GetKey returns what the rule matches.
func (r AffinityRule) GetKey() OperationKey { return OperationKey{r.Service, r.Operation} }

// ApplyCorrections returns the plan with the affinity rules that are in effect under corrections.
func (p Plan) ApplyCorrections(corrections []AffinityCorrection) Plan {
	isCorrected := map[OperationKey]bool{}
	for _, correction := range corrections {
		isCorrected[correction.GetKey()] = true
	}
	p.Affinity = slices.DeleteFunc(slices.Clone(p.Affinity), func(rule AffinityRule) bool { return isCorrected[rule.GetKey()] })
	for _, correction := range corrections {
		if correction.IsPinned {
			p.Affinity = append(p.Affinity, correction.AffinityRule)
		}
	}
	return p
}
