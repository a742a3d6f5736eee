package planner

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
)

// probeEffort is the effort of a search that only tells whether the budgets can be met.
const probeEffort = 0.04

// selector runs the searches for one plan, and chooses among their results.
type selector struct {
	*Model
	options Options
	// groups holds the inventory's constraints, without the tight dependencies.
	groups    *grouping
	limit     load
	reference worstCosts
}

// candidate is a complete plan.
type candidate struct {
	plan   *Plan
	layout *layout
	score  float64
	err    error
}

func (t totals) meetsBudgets() bool { return t.violationCount == 0 }

// variant is one view of the problem. Each search has its own, so their results differ more.
type variant struct {
	// routeTolerance multiplies the reference's worst route, so a higher one favors the mean.
	routeTolerance, overlapExponent float64
}

var variants = [startCount]variant{{1.5, 0}, {1.3, 0.2}, {3, 0}, {3, 0.4}}

// findBestPlan keeps every tight group whole if that meets the budgets, or if mayCutGroups is false.
// Otherwise it also tries plans that cut marginal dependencies.
func (s *selector) findBestPlan(mayCutGroups bool) candidate {
	open := s.buildProblem(s.groups, s.limit, worstCosts{}, 0)
	reference := open.findReference(s.options.Seed)
	s.reference = reference.getWorstCosts()
	closed := s.buildVariant(s.dependencies, variants[0])
	isClosureKept := len(s.dependencies) > 0 && (!mayCutGroups || s.probeExcess(closed) == 0)
	dependencies := slices.DeleteFunc(slices.Clone(s.dependencies), func(d Dependency) bool { return d.isMarginal && !isClosureKept })
	if open.isSmall() {
		return s.createCandidate(slices.MinFunc(s.buildVariant(dependencies, variants[0]).searchExactly(), compareExactLayouts))
	}
	candidates := runConcurrently(startCount+1, func(index int) candidate {
		switch index {
		case 0:
			return s.createCandidate(closed.runSearch(s.newRandom(index), 1))
		case startCount:
			return s.createCandidate(reference)
		}
		return s.createCandidate(s.buildVariant(dependencies, variants[index]).runSearch(s.newRandom(index), 1))
	})
	baseline := candidates[startCount]
	if best := chooseCandidate(candidates[:startCount], baseline); isClosureKept || !best.isWorseThan(baseline) {
		return best
	}
	// The reference becomes a candidate, so the result is no worse unless a budget gains by that.
	return chooseCandidate(append(candidates, runConcurrently(startCount, func(index int) candidate {
		return s.createCandidate(s.buildVariant(nil, variants[index]).runSearch(s.newRandom(startCount+index), 0.5))
	})...), baseline)
}

// compareExactLayouts orders by the product of both costs, and a near tie by the mean.
func compareExactLayouts(x, y *layout) int {
	getScore := func(costs worstCosts) float64 { return (costs.mean + 1e-4) * math.Pow(costs.route+1e-4, 0.95) }
	return cmp.Compare(getScore(x.getWorstCosts()), getScore(y.getWorstCosts()))
}

func (s *selector) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(s.options.Seed, uint64(stream)))
}

func (s *selector) buildVariant(dependencies []Dependency, view variant) *problem {
	// A lookup in a grouping compresses its paths, so each search has a copy.
	groups := s.groups.clone().closeOverDependencies(dependencies, s.limit)
	return s.buildProblem(groups, s.limit, worstCosts{s.reference.mean, s.reference.route * view.routeTolerance}, view.overlapExponent)
}

// createCandidate averages the worst mean between batches with that of all states. The states at 5% and
// 20%, which a layout lacks, count half, since they last only as long as their analysis.
func (s *selector) createCandidate(found *layout) candidate {
	plan, err := s.completePlan(found.listBatches(found.batchOf), s.options)
	if err != nil {
		return candidate{layout: found, err: err}
	}
	costs := found.getWorstCosts()
	costs.mean = (costs.mean + plan.WorstMeanMilliseconds/plan.RoundTripMilliseconds) / 2
	return candidate{plan: plan, layout: found, score: s.reference.scoreCosts(costs) + found.totals.priceExcess()}
}

func (c candidate) isWorseThan(baseline candidate) bool {
	return c.err == nil && baseline.err == nil &&
		(c.plan.WorstMeanMilliseconds > baseline.plan.WorstMeanMilliseconds || c.plan.WorstRouteMilliseconds > baseline.plan.WorstRouteMilliseconds)
}

// chooseCandidate prefers, in this order, the least excess on critical routes and the link, meeting
// every budget, being no worse than baseline, and the lowest score.
func chooseCandidate(candidates []candidate, baseline candidate) candidate {
	return slices.MinFunc(candidates, func(x, y candidate) int {
		return cmp.Or(
			cmp.Compare(roundToThousandths(x.layout.totals.criticalExcess), roundToThousandths(y.layout.totals.criticalExcess)),
			convertToInteger(y.layout.totals.meetsBudgets())-convertToInteger(x.layout.totals.meetsBudgets()),
			convertToInteger(x.isWorseThan(baseline))-convertToInteger(y.isWorseThan(baseline)),
			cmp.Compare(x.score, y.score))
	})
}

// probeExcess returns the least excess over the budgets that short searches reach, or 0 if one meets
// them all.
func (s *selector) probeExcess(p *problem) float64 {
	var layouts []*layout
	if p.isSmall() {
		layouts = p.searchExactly()
	} else {
		layouts = runConcurrently(startCount, func(index int) *layout { return p.runSearch(s.newRandom(index), probeEffort) })
	}
	excess := math.Inf(1)
	for _, found := range layouts {
		if found.totals.meetsBudgets() {
			return 0
		}
		excess = min(excess, found.totals.excess+criticalWeight*found.totals.criticalExcess)
	}
	return excess
}

// chooseSizeLimit starts at the largest tight group or the square root of the node count, whichever
// is more. It raises the limit, to two thirds of the nodes at most, where that meets more budgets.
func (s *selector) chooseSizeLimit() {
	s.reference = worstCosts{1, 2 * defaultBudgetRoundTrips}
	p := s.buildVariant(s.dependencies, variants[0])
	var nodeCount, limit int
	for _, current := range slices.Concat(p.units, p.isolated) {
		nodeCount, limit = nodeCount+current.memberCount, max(limit, current.memberCount)
	}
	limit = max(1, limit, int(math.Ceil(math.Sqrt(float64(nodeCount)))))
	s.limit.memberCount = limit
	for attempt, bestExcess := 0, math.Inf(1); attempt < 5 && bestExcess > 0 && limit <= nodeCount*2/3; attempt++ {
		p.limit.memberCount = limit
		if excess := s.probeExcess(p); excess < bestExcess/2 {
			s.limit.memberCount, bestExcess = limit, excess
		}
		limit += max(1, limit/4)
	}
}
