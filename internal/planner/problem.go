package planner

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"siteshift.example/siteshift/internal/callgraph"
)

// The units that the search does not move. Every other unit is a group of nodes.
const (
	keptUnit = iota
	pinnedUnit
	firstFreeUnit
)

// term says that a row's cost rises by weight in the states that separate two units.
type term struct {
	row, other int32
	weight     float64
}

// neighbor is a unit that another unit calls or is called by.
type neighbor struct {
	unit int32
	// meanCost is what separating the two adds to the mean, and routeCost to the worst route.
	meanCost, routeCost float64
}

type unit struct {
	load
	members []int32
	// terms is the linear estimate of the costs, sorted by row.
	terms     []term
	neighbors []neighbor
	// trees indexes the trees of the problem that call the unit.
	trees                    []int32
	predecessors, successors []int32
}

// unitTree is a call tree whose nodes are units, without the calls that no plan can separate.
type unitTree struct {
	callgraph.Tree
	row int32
}

// problem is the search's view of a model. It has one row of costs for each route, and a last row
// for the bytes on the link as a fraction of their limit.
type problem struct {
	routes       []route
	units        []unit
	trees        []unitTree
	limit        load
	hasLinkLimit bool
	// isolated holds the groups that no trace or precedence relates to another.
	isolated []unit
}

// discountOverlap scales the weight of parallel edges. It is given the share of them on the longest
// chain, which is exact if all cross the link, while 1 is exact if only one does.
func discountOverlap(chainShare float64) float64 { return math.Sqrt(chainShare) }

func (m *Model) buildProblem(g *grouping, limit load) *problem {
	p := &problem{routes: m.routes, units: make([]unit, firstFreeUnit), limit: limit, hasLinkLimit: m.inventory.Planning.MaxLinkLoad > 0}
	unitOf := p.addUnits(m, g)
	getUnit := func(call *callgraph.Call) int32 {
		if anchor := m.findAnchor(call); anchor != noNode {
			return unitOf[anchor]
		}
		return noNode
	}
	linkBytes, totalBytes := map[[2]int32]float64{}, 1.0
	for row, current := range m.routes {
		treeIndexes := map[string]int{}
		firstTree := len(p.trees)
		for _, tree := range current.trees {
			calls := relabelTree(tree.Calls, getUnit)
			for parent := range int32(len(calls)) {
				for child := parent + 1; child < parent+calls[parent].Size; child += calls[child].Size {
					byteRate := current.rate * tree.Share * float64(calls[child].ByteCount)
					addPairWeight(linkBytes, calls[parent].Node, calls[child].Node, byteRate)
					totalBytes += byteRate
				}
			}
			p.addTree(unitTree{callgraph.Tree{Share: tree.Share, Calls: pruneTree(nil, calls)}, int32(row)}, treeIndexes)
		}
		weights := map[[2]int32]float64{}
		for _, tree := range p.trees[firstTree:] {
			visitEdges(tree.Calls, 1, tree.Share, func(from, to int32, _, shared float64) { addPairWeight(weights, from, to, shared) })
		}
		p.addTerms(int32(row), weights, 1)
	}
	p.addTerms(int32(len(m.routes)), linkBytes, 1/cmp.Or(float64(m.inventory.Planning.MaxLinkLoad)/8, totalBytes))
	for index := range p.units {
		p.units[index].neighbors = p.listNeighbors(p.units[index].terms)
	}
	return p
}

// addUnits turns the groups into units, and returns the unit of each node.
func (p *problem) addUnits(m *Model, g *grouping) []int32 {
	isRelated := map[int32]bool{}
	markRelated := func(first, second int32) {
		if first, second = g.findRoot(first), g.findRoot(second); first != second {
			isRelated[first], isRelated[second] = true, true
		}
	}
	for _, edge := range m.edges {
		markRelated(m.nodeIndexes[edge.From], m.nodeIndexes[edge.To])
	}
	for _, pair := range g.precedences {
		markRelated(pair[0], pair[1])
	}
	members := make([][]int32, len(m.nodes))
	for index := range int32(len(m.nodes)) {
		members[g.findRoot(index)] = append(members[g.findRoot(index)], index)
	}
	unitOf := make([]int32, len(m.nodes))
	for root, group := range members {
		index := int32(pinnedUnit)
		switch {
		case g.positions[root] == positionKept:
			index = keptUnit
		case len(group) == 0 || g.positions[root] != positionFree:
		case isRelated[int32(root)]:
			index, p.units = int32(len(p.units)), append(p.units, unit{load: g.loads[root], members: group})
		default:
			p.isolated = append(p.isolated, unit{load: g.loads[root], members: group})
		}
		for _, member := range group {
			unitOf[member] = index
		}
	}
	for _, pair := range g.precedences {
		p.addPrecedence(unitOf[pair[0]], unitOf[pair[1]])
	}
	return unitOf
}

func (p *problem) addPrecedence(first, then int32) {
	p.units[first].successors, p.units[then].predecessors = append(p.units[first].successors, then), append(p.units[then].predecessors, first)
}

func addPairWeight(weights map[[2]int32]float64, first, second int32, weight float64) {
	if first != second && first != noNode && second != noNode {
		weights[[2]int32{min(first, second), max(first, second)}] += weight
	}
}

func sortPairs[V any](values map[[2]int32]V) [][2]int32 {
	return slices.SortedFunc(maps.Keys(values), func(x, y [2]int32) int { return slices.Compare(x[:], y[:]) })
}

func (p *problem) addTerms(row int32, weights map[[2]int32]float64, scale float64) {
	for _, pair := range sortPairs(weights) {
		for side, index := range pair {
			p.units[index].terms = append(p.units[index].terms, term{row, pair[1-side], weights[pair] * scale})
		}
	}
}

// pruneTree appends calls to pruned, without asynchronous calls and without the subtrees that stay
// in their caller's unit.
func pruneTree(pruned, calls []callgraph.Call) []callgraph.Call {
	position := len(pruned)
	pruned = append(pruned, calls[0])
	keptCounts := []int32{0}
	for child := int32(1); child < calls[0].Size; child += calls[child].Size {
		start, keptCount := len(pruned), keptCounts[len(keptCounts)-1]
		if pruned = pruneTree(pruned, calls[child:]); calls[child].Asynchronous || pruned[start].Size == 1 && calls[child].Node == calls[0].Node {
			pruned = pruned[:start]
		} else {
			pruned[start].PredecessorCount = keptCounts[calls[child].PredecessorCount]
			keptCount++
		}
		keptCounts = append(keptCounts, keptCount)
	}
	pruned[position].Size = int32(len(pruned) - position)
	return pruned
}

// addTree adds tree, or its share to the equal tree in treeIndexes.
func (p *problem) addTree(tree unitTree, treeIndexes map[string]int) {
	var key []byte
	for _, call := range tree.Calls {
		key = binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(key, int64(call.Node)), int64(call.Size)), int64(call.PredecessorCount))
	}
	if index, found := treeIndexes[string(key)]; found {
		p.trees[index].Share += tree.Share
		return
	}
	index := int32(len(p.trees))
	p.trees, treeIndexes[string(key)] = append(p.trees, tree), int(index)
	for _, call := range tree.Calls {
		if call.Node != noNode {
			if trees := &p.units[call.Node].trees; len(*trees) == 0 || (*trees)[len(*trees)-1] != index {
				*trees = append(*trees, index)
			}
		}
	}
}

func (p *problem) listNeighbors(terms []term) []neighbor {
	neighbors := map[int32]neighbor{}
	for _, current := range terms {
		sum := neighbors[current.other]
		if sum.unit = current.other; int(current.row) < len(p.routes) {
			sum.meanCost += current.weight * p.routes[current.row].share
			sum.routeCost = max(sum.routeCost, current.weight*p.routes[current.row].getScale())
		} else {
			sum.meanCost += current.weight * 1e-3
		}
		neighbors[current.other] = sum
	}
	return slices.SortedFunc(maps.Values(neighbors), func(x, y neighbor) int { return cmp.Compare(x.unit, y.unit) })
}

// getScale converts the route's round trips so that every budget counts as the default one.
func (r *route) getScale() float64 { return defaultBudgetRoundTrips / max(r.budget, 0.5) }
