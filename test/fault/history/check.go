package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// never is later than every time of a history.
const never = time.Duration(math.MaxInt64)

// maxExampleCount limits the violations of one rule that a report describes.
const maxExampleCount = 5

// Rule names one check.
type Rule string

// The rules, each with the promise that it checks.
const (
	RuleIncomplete   Rule = "incomplete history"
	RuleLostWrite    Rule = "P1 acknowledged write is lost"
	RuleDuplicate    Rule = "P1 write is applied twice"
	RuleFailedWrite  Rule = "P1 failed or unsent write is applied"
	RuleLostRead     Rule = "P1 value that was read is lost"
	RuleMoney        Rule = "P1 money is not conserved"
	RuleSharedEpoch  Rule = "P2 two servers acknowledge in one epoch"
	RuleStaleEpoch   Rule = "P2 write is acknowledged in a stale epoch"
	RuleStaleRead    Rule = "P3 database breaks real-time order"
	RuleStaleCache   Rule = "P3 cache returns a stale value"
	RuleEmptiedCache Rule = "P3 cache loses a value without a fault"
	RuleStall        Rule = "P4 write stall exceeds 5 s"
	RuleSessionStall Rule = "P4 one session's stall exceeds 5 s"
	RuleLoadStall    Rule = "P4 a write ends over 5 s after its intended start"
	RuleRouting      Rule = "P5 rollback routing exceeds 30 s"
	RuleStaleRouting Rule = "P5 target site answers after an acknowledged rollback"
)

// Report is the checker's verdict and its measurements.
type Report struct {
	ViolationCounts map[Rule]int      `json:"violation_counts"`
	Examples        map[Rule][]string `json:"examples"`
	OutcomeCounts   map[Outcome]int   `json:"outcome_counts"`
	// EpochCount is the number of database epochs in which a write was acknowledged.
	EpochCount   int `json:"epoch_count"`
	CommandCount int `json:"command_count"`
	FaultCount   int `json:"fault_count"`
	// MaxCutoverStall, MaxSessionStall and MaxRoutingDuration cover the cases that are not exempt.
	MaxCutoverStall    time.Duration `json:"max_cutover_stall"`
	MaxSessionStall    time.Duration `json:"max_session_stall"`
	MaxRoutingDuration time.Duration `json:"max_routing_duration"`
	// MaxLoadLatency is the longest time from the intended start of a write of a Load to its end, with or without a cutover.
	MaxLoadLatency time.Duration `json:"max_load_latency,omitempty"`
	// MaxWriteGap is the longest time in which a database acknowledged no write, for any reason.
	MaxWriteGap time.Duration `json:"max_write_gap"`
}

// Check checks histories of one cluster. Two rules span several of them: the one on shared epochs, and
// the one on stalls, which aligns them by History.StartedAt.
func Check(histories ...*History) *Report {
	report := &Report{ViolationCounts: map[Rule]int{}, Examples: map[Rule][]string{}, OutcomeCounts: map[Outcome]int{}}
	epochWriters := map[resourceEpoch]*Operation{}
	for _, h := range histories {
		report.CommandCount += len(h.Commands)
		report.FaultCount += len(h.Faults)
		resources := map[string][]*Operation{}
		for index := range h.Operations {
			operation := &h.Operations[index]
			if !operation.isRequest() {
				resources[operation.Resource] = append(resources[operation.Resource], operation)
			}
			report.OutcomeCounts[operation.Outcome]++
		}
		if len(resources) == 0 {
			report.addViolation(RuleIncomplete, "%s has no operations", h.ID)
		}
		for _, name := range slices.Sorted(maps.Keys(resources)) {
			c := &resourceChecker{Report: report, history: h, histories: histories, name: name, operations: resources[name]}
			slices.SortStableFunc(c.operations, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
			c.checkResource(epochWriters)
		}
		report.checkRouting(h)
	}
	report.EpochCount = len(epochWriters)
	return report
}

func (r *Report) addViolation(rule Rule, format string, arguments ...any) {
	r.ViolationCounts[rule]++
	if r.ViolationCounts[rule] <= maxExampleCount {
		r.Examples[rule] = append(r.Examples[rule], fmt.Sprintf(format, arguments...))
	}
}

// HasViolations reports whether any check failed.
func (r *Report) HasViolations() bool { return len(r.ViolationCounts) > 0 }

// String describes the violations, and ends with a summary line.
func (r *Report) String() string {
	var text strings.Builder
	violationCount := 0
	for _, rule := range slices.Sorted(maps.Keys(r.ViolationCounts)) {
		violationCount += r.ViolationCounts[rule]
		fmt.Fprintf(&text, "%s (%d):\n  %s\n", rule, r.ViolationCounts[rule], strings.Join(r.Examples[rule], "\n  "))
	}
	fmt.Fprintf(&text,
		"violations=%d ok=%d failed=%d unknown=%d epochs=%d commands=%d faults=%d max_cutover_stall=%s max_session_stall=%s max_write_gap=%s max_routing=%s",
		violationCount, r.OutcomeCounts[OutcomeOK], r.OutcomeCounts[OutcomeFailed], r.OutcomeCounts[OutcomeUnknown], r.EpochCount, r.CommandCount, r.FaultCount,
		r.MaxCutoverStall.Round(time.Millisecond), r.MaxSessionStall.Round(time.Millisecond),
		r.MaxWriteGap.Round(time.Millisecond), r.MaxRoutingDuration.Round(time.Millisecond))
	if r.MaxLoadLatency > 0 {
		fmt.Fprintf(&text, " max_load_latency=%s", r.MaxLoadLatency.Round(time.Millisecond))
	}
	return text.String()
}

// resourceChecker checks the operations on one resource, which are ordered by their end.
type resourceChecker struct {
	*Report
	history    *History
	histories  []*History
	name       string
	operations []*Operation
}

func (c *resourceChecker) checkResource(epochWriters map[resourceEpoch]*Operation) {
	if len(c.selectOperations(isAcknowledged, KindAppend, KindCacheSet)) == 0 {
		c.addViolation(RuleIncomplete, "no write was acknowledged")
	}
	if cacheOperations := c.selectOperations(nil, KindCacheSet, KindCacheDelete, KindCacheGet); len(cacheOperations) > 0 {
		for _, operations := range groupByKey(cacheOperations) {
			c.checkRegister(operations)
		}
		return
	}
	state, found := c.history.FinalStates[c.name]
	if !state.IsRedis && !state.IsMySQL {
		c.checkEpochs(epochWriters)
	}
	c.checkStalls()
	if found {
		c.checkLists(state.Lists)
		if !state.IsRedis {
			c.checkMoney(state)
		}
	} else {
		c.addViolation(RuleIncomplete, "the final state is missing")
	}
}

func (c *resourceChecker) addViolation(rule Rule, format string, arguments ...any) {
	c.Report.addViolation(rule, "%s: %s", c.name, fmt.Sprintf(format, arguments...))
}

func isAcknowledged(operation *Operation) bool { return operation.Outcome == OutcomeOK }

// selectOperations returns the operations of the given kinds that match, if matches is not nil.
func (c *resourceChecker) selectOperations(matches func(*Operation) bool, kinds ...Kind) []*Operation {
	return slices.DeleteFunc(slices.Clone(c.operations), func(operation *Operation) bool {
		return !slices.Contains(kinds, operation.Kind) || matches != nil && !matches(operation)
	})
}

func groupByKey(operations []*Operation) map[int64][]*Operation {
	groups := map[int64][]*Operation{}
	for _, operation := range operations {
		groups[operation.Key] = append(groups[operation.Key], operation)
	}
	return groups
}

// hasFault reports whether a fault that matches overlaps interval.
func (h *History) hasFault(interval Interval, matches func(Fault) bool) bool {
	return slices.ContainsFunc(h.Faults, func(fault Fault) bool { return fault.overlaps(interval) && matches(fault) })
}

// visitInRealTimeOrder calls visit with each operation, and with the one of greatest rank among those
// that ended before it started. It skips an operation that none precedes. The input is ordered by end.
func visitInRealTimeOrder(operations []*Operation, getRank func(*Operation) int64, visit func(operation, predecessor *Operation)) {
	greatest := slices.Clone(operations)
	for index, operation := range operations {
		if index > 0 && getRank(greatest[index-1]) >= getRank(operation) {
			greatest[index] = greatest[index-1]
		}
		count, _ := slices.BinarySearchFunc(operations, operation.Start, func(o *Operation, start time.Duration) int { return cmp.Compare(o.End, start) })
		if count > 0 {
			visit(operation, greatest[count-1])
		}
	}
}
