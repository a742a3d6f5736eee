package affinity

import (
	"slices"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	// These are the numbers of consecutive measurements that must agree on a change.
	pinMeasurementCount   = 2
	unpinMeasurementCount = 10
	// maxCorrectionCount limits the size of the migration state.
	maxCorrectionCount = 512
)

// Measurement is what recent traffic says about affinity.
type Measurement struct {
	// Needed holds the rules without which a route exceeds its budget, each with its reason.
	Needed []domain.AffinityCorrection
	// Unneeded maps a rule in effect to the evidence that every route meets its budget without it. A
	// rule that is in neither field lacks evidence.
	Unneeded map[domain.OperationKey]string
}

// Corrector counts the consecutive measurements that call for each change. The zero value is ready.
type Corrector struct {
	consecutiveCounts map[change]int
}

type change struct {
	domain.OperationKey
	isPinned bool
}

// ApplyMeasurement returns the corrections that replace previous. It does not modify previous.
func (c *Corrector) ApplyMeasurement(
	inv *inventory.Inventory, plan domain.Plan, previous []domain.AffinityCorrection, measurement Measurement,
) []domain.AffinityCorrection {
	corrections, consecutiveCounts := slices.Clone(previous), map[change]int{}
	proposeChange := func(next domain.AffinityCorrection, minConsecutiveCount int) {
		index := slices.IndexFunc(corrections, func(correction domain.AffinityCorrection) bool { return correction.GetKey() == next.GetKey() })
		key := change{next.GetKey(), next.IsPinned}
		consecutiveCounts[key] = c.consecutiveCounts[key] + 1
		switch {
		case consecutiveCounts[key] < minConsecutiveCount:
		case index < 0 && len(corrections) < maxCorrectionCount:
			corrections = append(corrections, next)
		case index >= 0 && !corrections[index].IsFinal:
			next.IsFinal = next.IsPinned
			corrections[index] = next
		}
	}
	rules, isInEffect := inv.ListAffinityRules(plan, previous), map[domain.OperationKey]bool{}
	for _, rule := range rules {
		isInEffect[rule.GetKey()] = true
	}
	for _, needed := range measurement.Needed {
		needed.IsPinned = true
		if !isInEffect[needed.GetKey()] {
			proposeChange(needed, pinMeasurementCount)
		}
	}
	for _, rule := range rules {
		if reason, found := measurement.Unneeded[rule.GetKey()]; found {
			proposeChange(domain.AffinityCorrection{AffinityRule: rule.AffinityRule, Reason: reason}, unpinMeasurementCount)
		}
	}
	c.consecutiveCounts = consecutiveCounts
	return corrections
}
