package planner

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// startCount is the number of independent searches. It is fixed, so that the plan does not depend
// on the number of cores.
const startCount = 4

// annealer improves a layout by simulated annealing.
type annealer struct {
	*layout
	random *rand.Rand
	// meanScale and routeScale turn a neighbor's costs into fractions of the current worst costs.
	meanScale, routeScale float64
	change                []assignment
	isInChange            []bool
}

// searchBatches returns the best layout that it finds within a number of steps proportional to effort.
func (p *problem) searchBatches(seed uint64, effort float64) *layout {
	results := make([]*layout, startCount)
	var searches sync.WaitGroup
	for index := range results {
		searches.Go(func() { results[index] = p.runSearch(rand.New(rand.NewPCG(seed, uint64(index))), effort) })
	}
	searches.Wait()
	return slices.MinFunc(results, func(x, y *layout) int { return cmp.Compare(x.score, y.score) })
}

func (p *problem) runSearch(random *rand.Rand, effort float64) *layout {
	unitCount := float64(len(p.units) - firstFreeUnit)
	a := &annealer{random: random, meanScale: 1, routeScale: 0.1, isInChange: make([]bool, len(p.units))}
	for range 2 {
		order := p.sortPredecessorsFirst(p.arrangeUnits(a.getStrength, random))
		a.setLayout(p.newLayout(p.cutIntoBatches(order, a.getStrength, 2), false, 3))
	}
	work := effort * min(6e8, 2e4*unitCount*unitCount)
	temperature := 1 / max(1, unitCount)
	a.runAnnealing(work, temperature, temperature/100)
	a.setLayout(p.newLayout(a.batchOf, true, 5))
	a.runAnnealing(work*0.5, temperature*0.1, temperature/100)
	return p.newLayout(a.batchOf, true, 6)
}

func (a *annealer) setLayout(next *layout) {
	a.layout = next
	exponent := -1 / float64(int(1)<<a.squaringCount)
	a.meanScale, a.routeScale = math.Pow(a.totals.meanPower, exponent), math.Pow(a.totals.routePower+a.raisePower(routeFloor), exponent)
}

func (a *annealer) getStrength(adjacent neighbor) float64 {
	return adjacent.meanCost*a.meanScale + adjacent.routeCost*a.routeScale*0.1
}

// runAnnealing cools from one temperature to the other within work steps, and ends with batchOf at
// the best layout that it visited.
func (a *annealer) runAnnealing(work, initialTemperature, finalTemperature float64) {
	best, bestScore := slices.Clone(a.batchOf), a.score
	for a.work = 0; float64(a.work) < work; {
		temperature := initialTemperature * math.Pow(finalTemperature/initialTemperature, float64(a.work)/work)
		for range 64 {
			a.drawChange()
			if a.proposeChange(a.change) > a.score+temperature*a.random.ExpFloat64() {
				a.rejectChange()
			} else if a.acceptChange(); a.score < bestScore-1e-9 {
				bestScore = a.score
				copy(best, a.batchOf)
			}
		}
	}
	a.batchOf = best
}

// drawChange sets change to a random move of a cluster or, rarely, a reordering of batches.
func (a *annealer) drawChange() {
	for _, previous := range a.change {
		a.isInChange[previous.unit] = false
	}
	a.change = a.change[:0]
	batchCount := int32(len(a.loads))
	if a.random.IntN(8+len(a.units)) < 2 {
		a.drawReordering(batchCount)
		return
	}
	seed := a.drawUnit()
	source := a.batchOf[seed]
	target := source + 2*a.random.Int32N(2) - 1
	if neighbors := a.units[seed].neighbors; len(neighbors) > 0 && a.random.IntN(2) == 0 {
		if other := a.batchOf[neighbors[a.random.IntN(len(neighbors))].unit]; other != source {
			target = other
		}
	} else if a.random.IntN(16) == 0 {
		target = a.random.Int32N(batchCount)
	}
	if target = min(max(target, 0), batchCount-1); target == source {
		return
	}
	size := a.loads[target].add(a.addCluster(seed, target), 1)
	// Clusters of the target make room, by moving to the source or to a batch beside the target.
	for attempt := int32(0); !size.fitsIn(a.limit) && attempt < 4*batchCount && size.memberCount < 2*a.limit.memberCount+2; attempt++ {
		if evicted := a.drawUnit(); a.batchOf[evicted] == target && !a.isInChange[evicted] {
			destination := target + 2*a.random.Int32N(2) - 1
			if destination < 0 || destination >= batchCount || a.random.IntN(2) == 0 || !a.loads[destination].add(a.units[evicted].load, 1).fitsIn(a.limit) {
				destination = source
			}
			size = size.add(a.addCluster(evicted, destination), -1)
		}
		a.work++
	}
}

func (a *annealer) drawUnit() int32 {
	return firstFreeUnit + a.random.Int32N(int32(len(a.units)-firstFreeUnit))
}

// addCluster moves seed to target, with the units of its batch that it reaches over ties above a
// random threshold. It returns their size.
func (a *annealer) addCluster(seed, target int32) (size load) {
	threshold := math.Inf(1)
	if neighbors := a.units[seed].neighbors; len(neighbors) > 0 && a.random.IntN(3) > 0 {
		threshold = a.getStrength(neighbors[a.random.IntN(len(neighbors))]) * (0.5 + a.random.Float64())
	}
	next := len(a.change)
	a.change, a.isInChange[seed] = append(a.change, assignment{seed, target}), true
	for ; next < len(a.change); next++ {
		current := &a.units[a.change[next].unit]
		size = size.add(current.load, 1)
		for _, adjacent := range current.neighbors {
			if a.batchOf[adjacent.unit] == a.batchOf[seed] && !a.isInChange[adjacent.unit] && a.getStrength(adjacent) >= threshold {
				a.change, a.isInChange[adjacent.unit] = append(a.change, assignment{adjacent.unit, target}), true
			}
		}
		a.work += len(current.neighbors)
	}
	return size
}

// drawReordering reverses or rotates a range of batches.
func (a *annealer) drawReordering(batchCount int32) {
	length := min(batchCount, int32(1+math.Pow(float64(batchCount), a.random.Float64()*a.random.Float64())+a.random.Float64()))
	first, rotation := a.random.Int32N(batchCount-length+1), a.random.Int32N(length)
	for index := int32(firstFreeUnit); int(index) < len(a.units); index++ {
		if offset := a.batchOf[index] - first; offset >= 0 && offset < length {
			if offset = (offset + rotation) % length; rotation == 0 {
				offset = length - 1 - offset
			}
			a.change = append(a.change, assignment{index, first + offset})
		}
	}
	a.work += len(a.units)
}
