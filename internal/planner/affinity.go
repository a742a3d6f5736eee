package planner

import (
	"cmp"
	"maps"
	"slices"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

// findReplicatedAffinity returns, for each operation, the store that it follows in every plan, or
// noNode. An operation of a service at both sites follows the store that it calls most often in
// sequence, if those calls exceed the budget of a route.
func (m *Model) findReplicatedAffinity() []int32 {
	storeOf, longest := slices.Repeat([]int32{noNode}, len(m.operations)), make([]int32, len(m.operations))
	for _, current := range m.routes {
		for _, tree := range current.trees {
			for position, call := range tree.Calls {
				if !m.nodes[call.Node].runsAtBothSites || !m.operations[call.Operation].isRouted {
					continue
				}
				for _, callee := range listCallees(tree.Calls[position:]) {
					if m.nodes[callee.node].hasOwner && callee.chainLength > max(1, longest[call.Operation], int32(current.budget)) {
						storeOf[call.Operation], longest[call.Operation] = callee.node, callee.chainLength
					}
				}
			}
		}
	}
	return storeOf
}

// listAffinityRules returns the rules of storeOf. A rule for any operation of a service replaces
// the service's other rules.
func (m *Model) listAffinityRules(storeOf []int32) (rules []domain.AffinityRule) {
	for index, store := range storeOf {
		if store != noNode {
			rules = append(rules, domain.AffinityRule{Service: m.nodes[m.operations[index].node].Name, Operation: m.operations[index].name, Store: m.nodes[store].Name})
		}
	}
	slices.SortFunc(rules, func(x, y domain.AffinityRule) int {
		return cmp.Or(cmp.Compare(x.Service, y.Service), cmp.Compare(x.Operation, y.Operation), cmp.Compare(x.Store, y.Store))
	})
	var kept []domain.AffinityRule
	for _, rule := range rules {
		if last := len(kept) - 1; last < 0 || kept[last].Service != rule.Service || kept[last].Operation != "" {
			kept = append(kept, rule)
		}
	}
	return kept
}

// ChooseAffinity returns the affinity rules for batches. While a batch shifts, they keep each route
// within its budget or, if that is more, within its cost before or after the batch.
func (m *Model) ChooseAffinity(batches []domain.Batch) ([]domain.AffinityRule, error) {
	r, err := m.newReplayer(domain.Plan{Batches: batches, Affinity: m.listAffinityRules(m.replicatedStoreOf)})
	if err != nil {
		return nil, err
	}
	for batch := range batches {
		limits := map[int32]cohortCost{}
		for _, r.weights[batch] = range []domain.Weight{0, fullWeight} {
			for _, index := range r.batchRoutes[batch] {
				budget := m.routes[index].budget
				limits[index] = limits[index].raiseTo(cohortCost{budget, budget}).raiseTo(r.replayFirstBucket(&m.routes[index]))
			}
		}
		r.weights[batch] = r.inventory.GetStages()[0]
		// A rule for one route can add crossings to another. Rules are only added, so this ends.
		for isChanged := true; isChanged; {
			isChanged = false
			for _, index := range r.batchRoutes[batch] {
				isChanged = r.pinOperations(&m.routes[index], int32(batch), limits[index]) || isChanged
			}
		}
		r.unpinRedundantOperations(int32(batch), limits)
		r.weights[batch] = fullWeight
	}
	return m.listAffinityRules(r.storeOf), nil
}

// cohortCost is the added round trips of one bucket of sessions, or a limit on them.
type cohortCost struct{ mean, p99 float64 }

func (c cohortCost) raiseTo(other cohortCost) cohortCost {
	return cohortCost{max(c.mean, other.mean), max(c.p99, other.p99)}
}

func (c cohortCost) exceeds(limit cohortCost) bool {
	return c.mean > limit.mean+1e-9 || c.p99 > limit.p99
}

// replayFirstBucket returns the cost of the sessions that shift first.
func (r *replayer) replayFirstBucket(current *route) cohortCost {
	var costs distribution
	r.replayCohort(current, 0, 1, &costs)
	return cohortCost{costs.getMean(), costs.getP99()}
}

// pinOperations pins the operations of the route in batch that cost less at the source site or, if that exceeds limit,
// all of them. It then unpins those that limit does not need, the largest subtree first. It reports whether any stays pinned.
func (r *replayer) pinOperations(current *route, batch int32, limit cohortCost) (isChanged bool) {
	if !r.replayFirstBucket(current).exceeds(limit) {
		return false
	}
	sizes := map[int32]int32{}
	for _, tree := range current.trees {
		for _, call := range tree.Calls {
			if r.batchOf[call.Node] == batch && r.operations[call.Operation].isRouted && r.storeOf[call.Operation] == noNode {
				sizes[call.Operation] = max(sizes[call.Operation], call.Size)
			}
		}
	}
	candidates := slices.SortedFunc(maps.Keys(sizes), func(x, y int32) int { return cmp.Or(cmp.Compare(sizes[y], sizes[x]), cmp.Compare(x, y)) })
	// A pinned operation without store calls would cost its caller a crossing, and so get the caller pinned too.
	for _, candidate := range slices.Backward(candidates) {
		if r.isCheaperAtSource(current.trees, candidate) {
			r.storeOf[candidate] = r.findMainStore(current.trees, candidate, batch)
		}
	}
	if r.replayFirstBucket(current).exceeds(limit) {
		for _, candidate := range candidates {
			r.storeOf[candidate] = r.findMainStore(current.trees, candidate, batch)
		}
	}
	limit = limit.raiseTo(r.replayFirstBucket(current))
	for _, candidate := range candidates {
		store := r.storeOf[candidate]
		r.storeOf[candidate] = noNode
		if store != noNode && r.replayFirstBucket(current).exceeds(limit) {
			r.pinOperation(candidate, store)
			isChanged = true
		}
	}
	return isChanged
}

// isCheaperAtSource reports whether operation target, at the target site, costs more than the one crossing of a
// pinned call in enough requests to count at p99.
func (r *replayer) isCheaperAtSource(trees []callgraph.Tree, target int32) bool {
	var costs distribution
	for _, tree := range trees {
		for position, call := range tree.Calls {
			if call.Operation == target {
				costs.addShare(r.replayCall(tree.Calls[position:], noNode, true), tree.Share)
			}
		}
	}
	return costs.getP99() > 1
}

// unpinRedundantOperations removes the rules of batch that the rules for later routes have made unnecessary.
func (r *replayer) unpinRedundantOperations(batch int32, limits map[int32]cohortCost) {
	routesOf, isWholeServicePinned := map[int32][]int32{}, map[int32]bool{}
	for _, index := range r.batchRoutes[batch] {
		limits[index] = limits[index].raiseTo(r.replayFirstBucket(&r.routes[index]))
		for _, tree := range r.routes[index].trees {
			for _, call := range tree.Calls {
				if r.batchOf[call.Node] == batch && r.storeOf[call.Operation] != noNode {
					routesOf[call.Operation] = append(routesOf[call.Operation], index)
					isWholeServicePinned[call.Node] = isWholeServicePinned[call.Node] || r.operations[call.Operation].name == ""
				}
			}
		}
	}
	for _, pinned := range slices.Sorted(maps.Keys(routesOf)) {
		store := r.storeOf[pinned]
		r.storeOf[pinned] = noNode
		exceedsLimit := func(index int32) bool { return r.replayFirstBucket(&r.routes[index]).exceeds(limits[index]) }
		if isWholeServicePinned[r.operations[pinned].node] || slices.ContainsFunc(slices.Compact(routesOf[pinned]), exceedsLimit) {
			r.storeOf[pinned] = store
		}
	}
}

// pinOperation makes an operation follow store. The rule of an operation without a name matches
// every operation of its service.
func (r *replayer) pinOperation(pinned, store int32) {
	r.storeOf[pinned] = store
	for index, other := range r.operations {
		if other.node == r.operations[pinned].node && other.isRouted && matchOperation(r.operations[pinned].name, other.name) {
			r.storeOf[index] = store
		}
	}
}

// findMainStore returns the store of batch that is called most often below operation target. Without
// one it returns any store of batch, since they all change owner in one step, or noNode.
func (r *replayer) findMainStore(trees []callgraph.Tree, target, batch int32) int32 {
	counts := map[int32]int{}
	for _, tree := range trees {
		for position, call := range tree.Calls {
			if call.Operation == target {
				for _, descendant := range tree.Calls[position : position+int(call.Size)] {
					counts[descendant.Node]++
				}
			}
		}
	}
	best := int32(noNode)
	for index := range int32(len(r.nodes)) {
		if r.batchOf[index] == batch && r.nodes[index].hasOwner && (best == noNode || counts[index] > counts[best]) {
			best = index
		}
	}
	return best
}
