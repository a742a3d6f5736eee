package planner

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

const (
	maxBatchNameLength = 32
	fromScratchHint    = "use --from-scratch to choose every pending batch again"
)

// Options configure CreatePlan.
type Options struct {
	// MaxBatchSize limits the members of a batch. BatchCount is the number of batches to aim for, the kept
	// ones included. Each defaults to its key under planning, and without both the planner chooses.
	MaxBatchSize, BatchCount int
	Seed                     uint64
	// Kept holds the batches that have already moved, and their affinity rules. The new plan starts
	// with them.
	Kept domain.Plan
	// Previous, unless nil, is an earlier plan with only its pending batches, which change as little as possible.
	Previous *Plan
}

// Plan is the content of a plan file: the plan, and the figures that explain it to a reviewer.
type Plan struct {
	domain.Plan
	MaxBatchSize int    `json:"max_batch_size,omitempty"`
	Seed         uint64 `json:"seed"`
	Prediction
	Coverage
	Advice
	// Changes lists the differences from Options.Previous.
	Changes []MemberChange `json:"changes,omitempty"`
}

// listOversizedBatches returns a violation for each batch that an edit has taken past MaxBatchSize.
func (p *Plan) listOversizedBatches() (violations []string) {
	for _, batch := range p.Batches {
		if p.MaxBatchSize > 0 && len(batch.Members) > p.MaxBatchSize {
			violations = append(violations, fmt.Sprintf("batch %s has %d members, but max_batch_size is %d", batch.Name, len(batch.Members), p.MaxBatchSize))
		}
	}
	return violations
}

// CreatePlan chooses the batches, their order and the affinity rules.
func (m *Model) CreatePlan(options Options) (*Plan, error) {
	planning := m.inventory.Planning
	options.MaxBatchSize, options.BatchCount = cmp.Or(options.MaxBatchSize, planning.MaxBatchSize), cmp.Or(options.BatchCount, planning.BatchCount)
	if options.MaxBatchSize < 0 {
		return nil, fmt.Errorf("the maximum batch size is %d, expected 1 or more", options.MaxBatchSize)
	}
	if options.BatchCount < 0 {
		return nil, fmt.Errorf("the batch count is %d, expected 1 or more", options.BatchCount)
	}
	limit := load{cmp.Or(min(options.MaxBatchSize, len(m.nodes)), len(m.nodes)), cmp.Or(int64(planning.MaxBatchBytes), math.MaxInt64)}
	groups, err := m.groupByConstraints(options.Kept.Batches, limit)
	if err != nil {
		return nil, err
	}
	s := &selector{Model: m, options: options, groups: groups, originalKept: options.Kept.Batches, hardLimit: limit, limit: limit}
	s.options.Kept.Batches = m.extendKeptBatches(options.Kept.Batches, groups)
	createPlan := s.searchPlan
	if options.Previous != nil && len(options.Previous.Batches) > 0 {
		if err := m.checkPendingMembers(s.options.Kept.Batches, options.Previous.Batches); err != nil {
			return nil, err
		}
		createPlan = s.revisePlan
	}
	plan, err := createPlan()
	if err != nil {
		return nil, err
	}
	err = m.ReviewPlan(plan)
	if options.BatchCount > 0 && len(plan.Batches) > options.BatchCount {
		cause := "the limits and planning.move_before allow no fewer"
		if options.Previous != nil {
			cause = fromScratchHint
		}
		violation := fmt.Sprintf("the plan has %d batches, but the batch count is %d; %s", len(plan.Batches), options.BatchCount, cause)
		plan.Violations = slices.Insert(plan.Violations, 0, violation)
	}
	return plan, err
}

// searchPlan chooses the pending batches without regard to a previous plan.
func (s *selector) searchPlan() (*Plan, error) {
	var pendingCount int
	if s.options.BatchCount > 0 {
		pendingCount = max(1, s.options.BatchCount-len(s.options.Kept.Batches))
	}
	s.batchCount = cmp.Or(pendingCount, math.MaxInt)
	if s.options.MaxBatchSize == 0 || pendingCount > 0 {
		s.limit.memberCount = min(s.limit.memberCount, s.chooseSizeLimit(pendingCount))
		s.batchCount, s.minBatchSize = cmp.Or(pendingCount, defaultBatchCount), s.limit.memberCount/minSizeDivisor
	}
	best := s.repairPlan(s.findBestPlan())
	return best.plan, best.err
}

// completePlan is completeBatches for the nodes of each batch.
func (m *Model) completePlan(memberSets [][]int32, options Options) (*Plan, error) {
	batches := make([]domain.Batch, len(memberSets))
	for index, members := range memberSets {
		batches[index].Members = m.listNames(members)
	}
	return m.completeBatches(batches, options)
}

// completeBatches adds the kept batches, names, affinity rules and the prediction to pending.
func (m *Model) completeBatches(pending []domain.Batch, options Options) (*Plan, error) {
	plan := &Plan{Plan: domain.Plan{FormatVersion: domain.PlanFormatVersion}, MaxBatchSize: options.MaxBatchSize, Seed: options.Seed}
	plan.Batches = append([]domain.Batch{}, slices.Concat(options.Kept.Batches, pending)...)
	m.nameBatches(plan.Batches)
	rules, err := m.ChooseAffinity(plan.Batches)
	if err != nil {
		return nil, err
	}
	keptMembers := indexMembers(options.Kept.Batches)
	isKept := func(rule domain.AffinityRule) bool { _, found := keptMembers[rule.Service]; return found }
	keptRules := slices.DeleteFunc(slices.Clone(options.Kept.Affinity), func(rule domain.AffinityRule) bool { return !isKept(rule) })
	plan.Affinity = slices.Concat(keptRules, slices.DeleteFunc(rules, isKept))
	plan.Prediction, err = m.PredictPlan(plan.Plan)
	return plan, err
}

// listBatches returns the nodes of each batch that is not empty. The isolated groups come last.
func (p *problem) listBatches(batchOf []int32) [][]int32 {
	batches := make([][]int32, batchOf[pinnedUnit]+1)
	for index := firstFreeUnit; index < len(p.units); index++ {
		batches[batchOf[index]] = append(batches[batchOf[index]], p.units[index].members...)
	}
	var size load
	for _, group := range p.isolated {
		size = size.add(group.load, 1)
		if !size.fitsIn(p.limit) {
			batches, size = append(batches, nil), group.load
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], group.members...)
	}
	return slices.DeleteFunc(batches, func(members []int32) bool { return len(members) == 0 })
}

// extendKeptBatches adds to the kept batches the new nodes that are bound to their members, such as
// a new database of a moved instance.
func (m *Model) extendKeptBatches(kept []domain.Batch, groups *grouping) []domain.Batch {
	batches, batchOfRoot, isListed := slices.Clone(kept), map[int32]int{}, map[int32]bool{}
	for batchIndex, batch := range kept {
		for _, name := range batch.Members {
			if index, found := m.nodeIndexes[name]; found {
				batchOfRoot[groups.findRoot(index)], isListed[index] = batchIndex, true
			}
		}
	}
	for index := range int32(len(m.nodes)) {
		if batchIndex, found := batchOfRoot[groups.findRoot(index)]; found && !isListed[index] {
			batches[batchIndex].Members = append(slices.Clip(batches[batchIndex].Members), m.nodes[index].Name)
		}
	}
	return batches
}

// checkPendingMembers fails if planning.move_together has added a member of pending to the extended kept batches.
func (m *Model) checkPendingMembers(kept, pending []domain.Batch) error {
	keptIndexes, pendingIndexes := indexMembers(kept), indexMembers(pending)
	for _, name := range slices.Concat(m.inventory.Planning.MoveTogether...) {
		keptIndex, isKept := keptIndexes[name]
		if _, isPending := pendingIndexes[name]; isKept && isPending {
			return fmt.Errorf("conflict: %s has not moved, but planning.move_together binds it to the kept batch %s", name, kept[keptIndex].Name)
		}
	}
	return nil
}

var unsafeNamePattern = regexp.MustCompile(`[^a-z0-9]+`)

// sumServiceCalls returns the calls a second to each service, each multiplied by its weight.
func (m *Model) sumServiceCalls(getWeight func(callgraph.Call) float64) []float64 {
	sums := make([]float64, len(m.nodes))
	for _, current := range m.routes {
		for _, tree := range current.trees {
			for _, call := range tree.Calls {
				if m.nodes[call.Node].Kind == callgraph.KindService {
					sums[call.Node] += current.rate * tree.Share * getWeight(call)
				}
			}
		}
	}
	return sums
}

// nameBatches gives each batch without a name that of its main member, the
// service that causes the most calls.
func (m *Model) nameBatches(batches []domain.Batch) {
	ranks := m.sumServiceCalls(func(call callgraph.Call) float64 { return float64(call.Size) })
	for index, unnamed := range batches {
		if unnamed.Name != "" {
			continue
		}
		members, _ := m.findNodes("", unnamed.Members...)
		main := slices.MinFunc(members, func(x, y int32) int { return cmp.Or(cmp.Compare(ranks[y], ranks[x]), cmp.Compare(x, y)) })
		base := strings.TrimLeft(unsafeNamePattern.ReplaceAllString(strings.ToLower(m.nodes[main].Name), "-"), "-")
		base = cmp.Or(strings.TrimRight(base[:min(len(base), maxBatchNameLength)], "-"), "batch")
		name := base
		for suffix := 2; slices.ContainsFunc(batches, func(batch domain.Batch) bool { return batch.Name == name }); suffix++ {
			name = fmt.Sprintf("%s-%d", base, suffix)
		}
		batches[index].Name = name
	}
}
