package planner

import (
	"math"
	"slices"
)

// rowPrice turns the cost of one row in one state into energy.
type rowPrice struct {
	// scale divides the cost by the norm of all routes' costs.
	scale float64
	// hardLimit is the cost above which a critical route or the link breaks its limit.
	hardLimit float64
}

// estimate prices an assignment of clusters to batches as if the costs of the edges added up, which
// is an upper bound and far cheaper than a replay. Its energy is the objective of a layout, with
// each logarithm replaced by its tangent at the last call of normalizeCosts. In state s, the
// batches below s have moved.
type estimate struct {
	*problem
	clusters   []unit
	batchOf    []int32
	batchCount int32
	// meanSquaringCount and routeSquaringCount set the exponents of the p-norms to 2 to their power.
	meanSquaringCount, routeSquaringCount int

	means []float64
	// cells holds the cost of each row in each state, and rowEnergies their energy in each state.
	cells, rowEnergies []float64
	prices             []rowPrice
	// meanScale divides a mean by the norm of all states' means.
	meanScale float64
	// The factors weigh the powers of the means, the means themselves and the powers of the cells.
	meanFactor, averageFactor, routeFactor float64
	// work counts elementary steps, as layout.work does.
	work int
}

func (p *problem) newEstimate(batchCount int32) *estimate {
	e := &estimate{
		problem: p, batchCount: batchCount, meanSquaringCount: 3, routeSquaringCount: 2, averageFactor: averageWeight / float64(batchCount+1),
		means: make([]float64, batchCount+1), rowEnergies: make([]float64, batchCount+1),
		cells: make([]float64, (len(p.routes)+1)*int(batchCount+1)), prices: make([]rowPrice, len(p.routes)+1),
	}
	for row := range e.prices {
		e.prices[row].hardLimit = math.Inf(1)
		if row == len(p.routes) && p.hasLinkLimit {
			e.prices[row].hardLimit = 1
		} else if row < len(p.routes) && p.routes[row].isCritical {
			e.prices[row].hardLimit = max(0, p.routes[row].budget-float64(convertToInteger(p.routes[row].hasIngress)))
		}
	}
	return e
}

func squareRepeatedly(value float64, count int) float64 {
	for range count {
		value *= value
	}
	return value
}

func (e *estimate) getRow(row int32) []float64 {
	return e.cells[int(row)*len(e.means):][:len(e.means)]
}

func (e *estimate) getMeanEnergy(mean float64) float64 {
	mean *= e.meanScale
	return e.meanFactor*squareRepeatedly(mean, e.meanSquaringCount) + e.averageFactor*mean
}

func (e *estimate) getCellEnergy(price rowPrice, cost float64) float64 {
	energy := e.routeFactor * squareRepeatedly(min(cost*price.scale, 2), e.routeSquaringCount)
	if excess := cost*price.scale - 2; excess > 0 {
		// A linear continuation keeps the sums precise.
		energy *= 1 + excess
	}
	if cost > price.hardLimit+1e-9 {
		energy += cost - price.hardLimit + 0.1
	}
	return energy
}

// addSpan adds weight to the states between two batches, in an array of differences.
func addSpan(differences []float64, first, second int32, weight float64) {
	if first < second {
		differences[first+1] += weight
		if int(second)+1 < len(differences) {
			differences[second+1] -= weight
		}
	}
}

func accumulateDifferences(values []float64) {
	for index := 1; index < len(values); index++ {
		values[index] += values[index-1]
	}
}

func (e *estimate) recomputeMeans() {
	clear(e.means)
	for index := range e.clusters {
		for _, adjacent := range e.clusters[index].neighbors {
			addSpan(e.means, e.batchOf[index], e.batchOf[adjacent.unit], adjacent.meanCost)
		}
		e.work += 1 + len(e.clusters[index].neighbors)
	}
	accumulateDifferences(e.means)
}

func (e *estimate) recomputeCells() {
	clear(e.cells)
	for index := range e.clusters {
		for _, current := range e.clusters[index].terms {
			addSpan(e.getRow(current.row), e.batchOf[index], e.batchOf[current.other], current.weight)
		}
		e.work += len(e.clusters[index].terms)
	}
	for row := range e.prices {
		accumulateDifferences(e.getRow(int32(row)))
	}
}

func (e *estimate) recomputeRowEnergies() {
	clear(e.rowEnergies)
	for row, price := range e.prices {
		for state, cost := range e.getRow(int32(row)) {
			if cost > 1e-9 {
				e.rowEnergies[state] += e.getCellEnergy(price, cost)
			}
		}
	}
	e.work += len(e.cells)
}

func sumValues(values []float64) (sum float64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

func (e *estimate) sumMeanEnergies() (sum float64) {
	for _, mean := range e.means {
		sum += e.getMeanEnergy(mean)
	}
	return sum
}

// normalizeCosts recomputes every cost, and makes the energy tangent to the objective. It returns
// the objective.
func (e *estimate) normalizeCosts() float64 {
	e.recomputeMeans()
	e.recomputeCells()
	meanPower, routePower := squareRepeatedly(meanFloor, e.meanSquaringCount), squareRepeatedly(routeFloor, e.routeSquaringCount)
	var worstRoute, hardExcess float64
	for _, mean := range e.means {
		meanPower += squareRepeatedly(min(mean, maxScaledCost), e.meanSquaringCount)
	}
	for row, price := range e.prices {
		for _, cost := range e.getRow(int32(row)) {
			if cost > price.hardLimit+1e-9 {
				hardExcess += cost - price.hardLimit
			}
			if row < len(e.routes) && cost > 1e-9 {
				scaled := min(cost*e.routes[row].getScale(), maxScaledCost)
				routePower, worstRoute = routePower+squareRepeatedly(scaled, e.routeSquaringCount), max(worstRoute, scaled)
			}
		}
	}
	meanExponent, routeExponent := float64(int(1)<<e.meanSquaringCount), float64(int(1)<<e.routeSquaringCount)
	e.meanScale = math.Pow(meanPower, -1/meanExponent)
	routeNorm := math.Pow(routePower, 1/routeExponent)
	worst := worstCosts{slices.Max(e.means), worstRoute}
	routeWeight := e.reference.getRouteWeight(worst)
	e.meanFactor, e.routeFactor = min(1, 1/routeWeight)/meanExponent, min(1, routeWeight)/routeExponent
	for row := range e.routes {
		e.prices[row].scale = e.routes[row].getScale() / routeNorm
	}
	e.recomputeRowEnergies()
	e.work += len(e.cells)
	return e.reference.scoreCosts(worst) + 0.1*math.Log(routeNorm) + criticalWeight*hardExcess
}

// addMeanDifferences adds to differences how the means change if cluster moves from its batch to
// target, and assigns it to target.
func (e *estimate) addMeanDifferences(differences []float64, cluster, target int32) {
	low, high, sign := orderBatches(e.batchOf[cluster], target)
	var total float64
	for _, adjacent := range e.clusters[cluster].neighbors {
		differences[min(max(e.batchOf[adjacent.unit], low), high)+1] += 2 * sign * adjacent.meanCost
		total += sign * adjacent.meanCost
	}
	differences[low+1] -= total
	e.batchOf[cluster] = target
	e.work += len(e.clusters[cluster].neighbors)
}

// orderBatches returns the two batches in ascending order, and 1 if target is the later one or else -1.
func orderBatches(source, target int32) (low, high int32, sign float64) {
	if source < target {
		return source, target, 1
	}
	return target, source, -1
}

// savedCell is the previous cost of a cell that a proposed move has changed.
type savedCell struct {
	cell *float64
	cost float64
}

// moveTerms assigns cluster to target and updates the cells. It adds the change of each state's row
// energy to energyChanges, and appends the previous costs to saved.
func (e *estimate) moveTerms(energyChanges []float64, saved []savedCell, cluster, target int32) []savedCell {
	low, high, sign := orderBatches(e.batchOf[cluster], target)
	for _, current := range e.clusters[cluster].terms {
		costs, price, other := e.getRow(current.row), e.prices[current.row], e.batchOf[current.other]
		for state := low + 1; state <= high; state++ {
			previous, weight := costs[state], sign*current.weight
			if other >= state {
				weight = -weight
			}
			costs[state], saved = previous+weight, append(saved, savedCell{&costs[state], previous})
			energyChanges[state] += e.getCellEnergy(price, previous+weight) - e.getCellEnergy(price, previous)
		}
	}
	e.batchOf[cluster] = target
	e.work += 3 * len(e.clusters[cluster].terms) * int(high-low)
	return saved
}
