package planner

import (
	"cmp"
	"slices"
)

// coarsenLayout merges strongly tied units of one batch into units of at most sizeLimit members. It
// returns the smaller problem, which has no trees, and the coarse unit of each unit.
func (a *annealer) coarsenLayout(p *problem, batchOf []int32, sizeLimit int) (*problem, []int32) {
	_, clusterOf := p.joinUnits(a.getStrength, a.random, func(first, second int32, memberCount int) bool {
		return batchOf[first] == batchOf[second] && memberCount <= sizeLimit
	})
	coarse := &problem{routes: p.routes, units: make([]unit, firstFreeUnit), limit: p.limit, hasLinkLimit: p.hasLinkLimit}
	coarseOf := make([]int32, len(p.units))
	coarseOf[pinnedUnit] = pinnedUnit
	for index := firstFreeUnit; index < len(p.units); index++ {
		if int(clusterOf[index]) == index {
			coarseOf[index], coarse.units = int32(len(coarse.units)), append(coarse.units, unit{})
		}
	}
	for index := firstFreeUnit; index < len(p.units); index++ {
		coarseOf[index] = coarseOf[clusterOf[index]]
	}
	for index, fine := range p.units {
		merged := &coarse.units[coarseOf[index]]
		merged.load = merged.add(fine.load, 1)
		for _, current := range fine.terms {
			if current.other = coarseOf[current.other]; current.other != coarseOf[index] {
				merged.terms = append(merged.terms, current)
			}
		}
		for _, successor := range fine.successors {
			coarse.addPrecedence(coarseOf[index], coarseOf[successor])
		}
	}
	for index := range coarse.units {
		merged := &coarse.units[index]
		merged.terms = sumTerms(merged.terms)
		merged.neighbors = coarse.listNeighbors(merged.terms)
	}
	return coarse, coarseOf
}

// sumTerms sorts terms, and adds up those of the same row and unit.
func sumTerms(terms []term) (sums []term) {
	slices.SortStableFunc(terms, func(x, y term) int { return cmp.Or(cmp.Compare(x.row, y.row), cmp.Compare(x.other, y.other)) })
	for _, current := range terms {
		if last := len(sums) - 1; last >= 0 && sums[last].row == current.row && sums[last].other == current.other {
			sums[last].weight += current.weight
		} else {
			sums = append(sums, current)
		}
	}
	return sums
}
