package planner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

// conflictList omits a conflict whose pairs of batches earlier ones cover, so that it stays small with thousands of routes.
type conflictList struct {
	plan      domain.Plan
	conflicts []domain.Conflict
	isCovered map[[2]int32]bool
}

func (l *conflictList) addConflict(batches []int32, format string, values ...any) {
	batches = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(batches))), func(batch int32) bool { return batch == noBatch })
	coveredCount, conflict := len(l.isCovered), domain.Conflict{Reason: fmt.Sprintf(format, values...)}
	for index, batch := range batches {
		conflict.Batches = append(conflict.Batches, l.plan.Batches[batch].Name)
		for _, earlier := range batches[:index] {
			l.isCovered[[2]int32{earlier, batch}] = true
		}
	}
	if len(l.isCovered) > coveredCount {
		l.conflicts = append(l.conflicts, conflict)
	}
}

// findConflicts returns domain.Plan.Conflicts. It ignores calls that are too rare to reach a route's p99, or to fail
// an analysis at its default limit, since they would join all batches.
func (m *Model) findConflicts(plan domain.Plan) ([]domain.Conflict, error) {
	r, err := m.newReplayer(plan)
	if err != nil {
		return nil, err
	}
	list := conflictList{plan, []domain.Conflict{}, map[[2]int32]bool{}}
	for _, precedence := range m.inventory.Planning.MoveBefore {
		nodes, err := m.findNodes("planning.move_before", precedence.First, precedence.Then)
		if err != nil {
			return nil, err
		}
		list.addConflict([]int32{r.batchOf[nodes[0]], r.batchOf[nodes[1]]}, "%s must move before %s", precedence.First, precedence.Then)
	}
	routes := slices.Clone(m.routes)
	slices.SortStableFunc(routes, func(a, b route) int { return cmp.Compare(b.share, a.share) })
	// rates holds the requests a second that reach a batch, and dependentRates those in which it waits for another.
	rates, dependentRates := map[int32]float64{}, map[[2]int32]float64{}
	for _, current := range routes {
		shares := map[int32]float64{}
		for _, tree := range current.trees {
			for pair := range r.listWaitingPairs(tree) {
				if pair[0] == pair[1] {
					shares[pair[0]] += tree.Share
					rates[pair[0]] += tree.Share * current.rate
				} else {
					dependentRates[pair] += tree.Share * current.rate
				}
			}
		}
		if maps.DeleteFunc(shares, func(_ int32, share float64) bool { return share < tailShare }); !current.isBackground {
			list.addConflict(slices.Collect(maps.Keys(shares)), "they share the latency budget of %s", current.name)
		}
	}
	for _, pair := range sortPairs(dependentRates) {
		if dependentRates[pair] >= tailShare*rates[pair[0]] {
			list.addConflict(pair[:], "%s calls %s, whose faults would fail its analysis", plan.Batches[pair[0]].Name, plan.Batches[pair[1]].Name)
		}
	}
	return list.conflicts, nil
}

// listWaitingPairs returns each batch of tree paired with itself, and with each batch that it waits for, directly or not.
func (r *replayer) listWaitingPairs(tree callgraph.Tree) map[[2]int32]bool {
	pairs := map[[2]int32]bool{}
	// ends holds the end of the outermost subtree of each batch so far.
	ends := map[int32]int32{}
	for index, call := range tree.Calls {
		batch := r.batchOf[call.Node]
		if batch == noBatch || call.Asynchronous {
			continue
		}
		ends[batch] = max(ends[batch], int32(index)+call.Size)
		for caller, end := range ends {
			if end > int32(index) {
				pairs[[2]int32{caller, batch}] = true
			}
		}
	}
	return pairs
}
