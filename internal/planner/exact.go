package planner

import (
	"math"
	"math/bits"
	"slices"
)

// The exact search takes 3^n steps for n units, and replays every call in each of 2^n states.
const maxExactUnitCount, maxExactWork = 13, 1e8

func (p *problem) isSmall() bool {
	var callCount int
	for _, tree := range p.trees {
		callCount += len(tree.Calls)
	}
	unitCount := len(p.units) - firstFreeUnit
	return unitCount <= maxExactUnitCount && callCount<<unitCount <= maxExactWork
}

// path is a sequence of states. A state is the bit set of the free units that have moved.
type path struct {
	worstCosts
	// total sums the costs of all states, and decides between paths of equal worst costs.
	total    float64
	state    int
	previous *path
}

func (x *path) dominates(y *path) bool {
	return x.mean <= y.mean && x.route <= y.route && (x.worstCosts != y.worstCosts || x.total <= y.total)
}

// searchExactly returns every layout that no other beats in both worst costs, among those with the
// least excess on critical routes that, if any can, meet every budget.
func (p *problem) searchExactly() (layouts []*layout) {
	states, excesses := make([]path, 1<<(len(p.units)-firstFreeUnit)), make([]path, 1<<(len(p.units)-firstFreeUnit))
	batchOf := make([]int32, len(p.units))
	batchOf[keptUnit], batchOf[pinnedUnit] = -1, 2
	for state := range states {
		for index := range batchOf[firstFreeUnit:] {
			batchOf[firstFreeUnit+index] = int32(1 - state>>index&1)
		}
		l := p.newLayout(batchOf, 0)
		worst := l.getWorstCosts()
		// Rounding makes equal costs compare equal, whatever the order of their sums.
		states[state].worstCosts = worstCosts{math.Round(worst.mean*1e9) / 1e9, math.Round(worst.route*1e9) / 1e9}
		states[state].total = l.means[1] + linkWeight*l.totals.linkLoad + l.totals.excess
		excesses[state].mean = 1e4*roundToThousandths(l.totals.criticalExcess) + float64(convertToInteger(!l.totals.meetsBudgets()))
	}
	leastExcess := p.findParetoPaths(excesses)[0].mean
	for state := range states {
		if excesses[state].mean > leastExcess {
			states[state].mean = math.Inf(1)
		}
	}
	for _, last := range p.findParetoPaths(states) {
		// A unit's batch is the number of states, after the first, that lack it.
		clear(batchOf[pinnedUnit:])
		for current := last; current.previous != nil; current = current.previous {
			for index := range batchOf[firstFreeUnit:] {
				batchOf[firstFreeUnit+index] += int32(1 - current.state>>index&1)
			}
			batchOf[pinnedUnit]++
		}
		layouts = append(layouts, p.newLayout(p.mergeAdjacentBatches(batchOf), 0))
	}
	return layouts
}

// findParetoPaths returns the undominated paths from the empty state to the full one, by dynamic
// programming. A state whose mean is infinite is excluded.
func (p *problem) findParetoPaths(states []path) []*path {
	loads, predecessors := make([]load, len(states)), make([]int, len(states))
	fronts := make([][]*path, len(states))
	fronts[0] = []*path{&states[0]}
	for state := 1; state < len(states); state++ {
		added, rest := &p.units[firstFreeUnit+bits.TrailingZeros(uint(state))], state&(state-1)
		loads[state], predecessors[state] = loads[rest].add(added.load, 1), predecessors[rest]
		for _, predecessor := range added.predecessors {
			predecessors[state] |= 1 << (predecessor - firstFreeUnit)
		}
		own := &states[state]
		for batch := state; batch > 0 && !math.IsInf(own.mean, 1); batch = (batch - 1) & state {
			if !loads[batch].fitsIn(p.limit) || predecessors[batch]&^(state^batch) != 0 {
				continue
			}
			for _, previous := range fronts[state^batch] {
				next := path{worstCosts{max(previous.mean, own.mean), max(previous.route, own.route)}, previous.total + own.total, state, previous}
				if !slices.ContainsFunc(fronts[state], func(other *path) bool { return other.dominates(&next) }) {
					fronts[state] = append(slices.DeleteFunc(fronts[state], next.dominates), new(next))
				}
			}
		}
	}
	return fronts[len(states)-1]
}
