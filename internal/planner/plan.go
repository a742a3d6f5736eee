package planner

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"

	"siteshift.example/siteshift/internal/callgraph"
	"siteshift.example/siteshift/internal/domain"
)

const maxBatchNameLength = 32

// Options configure CreatePlan.
type Options struct {
	// MaxBatchSize limits the members of a batch. If it and planning.max_batch_size are 0, the planner
	// chooses a limit that splits no tight group.
	MaxBatchSize int
	Seed         uint64
	// Kept holds the batches that have already moved, and their affinity rules. The new plan starts
	// with them.
	Kept domain.Plan
}

// Plan is the content of a plan file: the plan, and the figures that explain it to a reviewer.
type Plan struct {
	domain.Plan
	MaxBatchSize int    `json:"max_batch_size,omitempty"`
	Seed         uint64 `json:"seed"`
	Prediction
}

// ListOversizedBatches returns a violation for each batch that an edit has taken past MaxBatchSize.
func (p *Plan) ListOversizedBatches() (violations []string) {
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
	sizeLimit := cmp.Or(options.MaxBatchSize, planning.MaxBatchSize)
	if sizeLimit < 0 {
		return nil, fmt.Errorf("the maximum batch size is %d, expected 1 or more", sizeLimit)
	}
	limit := load{cmp.Or(min(sizeLimit, len(m.nodes)), len(m.nodes)), cmp.Or(int64(planning.MaxBatchBytes), math.MaxInt64)}
	groups, err := m.groupByConstraints(options.Kept.Batches, limit)
	if err != nil {
		return nil, err
	}
	options.Kept.Batches = m.extendKeptBatches(options.Kept.Batches, groups)
	c := &selector{Model: m, options: options, groups: groups, limit: limit}
	if sizeLimit == 0 {
		c.chooseSizeLimit()
	}
	c.options.MaxBatchSize = cmp.Or(sizeLimit, c.limit.memberCount)
	best := c.findBestPlan(sizeLimit > 0)
	return best.plan, best.err
}

// completePlan adds names, affinity rules and the prediction to the nodes of each batch.
func (m *Model) completePlan(memberSets [][]int32, options Options) (*Plan, error) {
	plan := &Plan{Plan: domain.Plan{FormatVersion: domain.PlanFormatVersion}, MaxBatchSize: options.MaxBatchSize, Seed: options.Seed}
	plan.Batches = m.nameBatches(slices.Clone(options.Kept.Batches), memberSets)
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
		if size = size.add(group.load, 1); !size.fitsIn(p.limit) {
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

var unsafeNamePattern = regexp.MustCompile(`[^a-z0-9]+`)

// nameBatches appends each set of members to batches, under the name of its main member. That is the
// service that causes the most calls.
func (m *Model) nameBatches(batches []domain.Batch, memberSets [][]int32) []domain.Batch {
	ranks := make([]float64, len(m.nodes))
	for _, current := range m.routes {
		for _, tree := range current.trees {
			for _, call := range tree.Calls {
				if m.nodes[call.Node].Kind == callgraph.KindService {
					ranks[call.Node] += current.rate * tree.Share * float64(call.Size)
				}
			}
		}
	}
	for _, members := range memberSets {
		main := slices.MinFunc(members, func(x, y int32) int { return cmp.Or(cmp.Compare(ranks[y], ranks[x]), cmp.Compare(x, y)) })
		base := strings.TrimLeft(unsafeNamePattern.ReplaceAllString(strings.ToLower(m.nodes[main].Name), "-"), "-")
		base = cmp.Or(strings.TrimRight(base[:min(len(base), maxBatchNameLength)], "-"), "batch")
		name := base
		for suffix := 2; slices.ContainsFunc(batches, func(batch domain.Batch) bool { return batch.Name == name }); suffix++ {
			name = fmt.Sprintf("%s-%d", base, suffix)
		}
		batches = append(batches, domain.Batch{Name: name, Members: m.listNames(members)})
	}
	return append([]domain.Batch{}, batches...)
}
