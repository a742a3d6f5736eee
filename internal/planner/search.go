package planner

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

// The parameters of the search. journal/planner-search.md has the gain of each.
const (
	// startCount is the number of independent searches. It is fixed, so that the plan does not depend
	// on the number of cores.
	startCount = 4
	// minWork and maxWork bound the steps of one search, which grow with the square of the unit count.
	minWork, maxWork = 5e6, 3e8
	// roundCount is the number of times that the units are clustered anew, each time more finely.
	roundCount = 12
	// initialFill is the share of the size limit that the first batches use.
	initialFill = 0.8
)

// annealer improves a layout by simulated annealing.
type annealer struct {
	*layout
	random *rand.Rand
	// meanScale and routeScale turn a neighbor's costs into fractions of the current worst costs.
	meanScale, routeScale float64
	change                []assignment
	isInChange            []bool
}

// runSearches searches the problems in turn, concurrently, each in a number of steps proportional to
// effort, and returns what finish makes of each result.
func runSearches[T any](problems []*problem, seed uint64, effort float64, finish func(*layout) T) []T {
	results := make([]T, startCount)
	var searches sync.WaitGroup
	for index := range results {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		searches.Go(func() { results[index] = finish(problems[index%len(problems)].runSearch(random, effort)) })
	}
	searches.Wait()
	return results
}

func (l *layout) meetsBudgets() bool { return l.totals.excess+l.totals.criticalExcess < tailShare }

// runSearch cuts a linear arrangement into batches, anneals ever finer clusters under the linear
// estimate, and then anneals the units under the exact replay.
func (p *problem) runSearch(random *rand.Rand, effort float64) *layout {
	a := &annealer{random: random, meanScale: 1, routeScale: 0.1, isInChange: make([]bool, len(p.units))}
	// The first arrangement only measures the scales of the costs.
	for range 2 {
		sequences, _ := p.joinUnits(a.getStrength, random, func(int32, int32, int) bool { return true })
		order := p.sortPredecessorsFirst(slices.Concat(sequences...))
		a.setLayout(p.newLayout(p.cutIntoBatches(order, a.getStrength, int(float64(p.limit.memberCount)*initialFill)), false, 4))
	}
	batchOf, unitCount := a.batchOf, float64(len(p.units)-firstFreeUnit)
	if unitCount > 0 {
		work := effort * min(maxWork, minWork+2e4*unitCount*unitCount)
		for round := range roundCount {
			a.annealClusters(p, batchOf, float64(round)/roundCount, work/roundCount)
		}
		a.setLayout(p.newLayout(batchOf, true, 5))
		a.runAnnealing(work*0.4, 1/unitCount, 0.01/unitCount)
	}
	return p.newLayout(p.newLayout(a.batchOf, false, 0).mergeAdjacentBatches(), true, 6)
}

// mergeAdjacentBatches returns batchOf with each batch joined to the previous one where the limits
// and precedences allow. That removes a state and adds none.
func (l *layout) mergeAdjacentBatches() []int32 {
	var previous int32
	for batch := int32(1); int(batch) < len(l.members); batch++ {
		var change []assignment
		for _, index := range l.members[batch] {
			change = append(change, assignment{index, previous})
		}
		if math.IsInf(l.proposeChange(change), 1) {
			l.rejectChange()
			previous = batch
		} else {
			l.acceptChange()
		}
	}
	return l.batchOf
}

// annealClusters improves batchOf by moving clusters. As progress goes from 0 to 1, the clusters
// shrink from half a batch to single units, and the temperature and the pressure fall.
func (a *annealer) annealClusters(p *problem, batchOf []int32, progress, work float64) {
	coarse, coarseOf := a.coarsenLayout(p, batchOf, int(float64(p.limit.memberCount)/2*math.Pow(0.04, progress)))
	coarseBatchOf := make([]int32, len(coarse.units))
	for index, batch := range batchOf {
		coarseBatchOf[coarseOf[index]] = batch
	}
	a.setLayout(coarse.newLayout(coarseBatchOf, false, 4))
	a.pressure = (1 - progress) / 2
	a.recomputeTotals()
	a.runAnnealing(work, 0.01*math.Pow(0.02, progress), 0.01*math.Pow(0.02, progress+1.0/roundCount))
	for index := range batchOf {
		batchOf[index] = a.batchOf[coarseOf[index]]
	}
}

func (a *annealer) setLayout(next *layout) {
	a.layout = next
	exponent := -1 / float64(int(1)<<a.squaringCount)
	a.meanScale, a.routeScale = math.Pow(a.totals.meanPower, exponent), math.Pow(a.totals.routePower+a.raisePower(routeFloor), exponent)
}

func (a *annealer) getStrength(adjacent neighbor) float64 {
	return adjacent.meanCost*a.meanScale + adjacent.routeCost*a.routeScale/10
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
	} else if a.random.Float64() < 0.2 {
		target = a.random.Int32N(batchCount)
	}
	if target = min(max(target, 0), batchCount-1); target == source {
		return
	}
	size := a.loads[target].add(a.addCluster(seed, target), 1)
	// Clusters of the target make room, by moving to the source or to a batch beside the target.
	for attempt := int32(0); !size.fitsIn(a.limit) && attempt < 4 && len(a.members[target]) > 0; attempt++ {
		if evicted := a.members[target][a.random.IntN(len(a.members[target]))]; !a.isInChange[evicted] {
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
	if neighbors := a.units[seed].neighbors; len(neighbors) > 0 && a.random.Float64() < 0.4 {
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
