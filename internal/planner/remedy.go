package planner

import (
	"cmp"
	"maps"
	"slices"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

// maxRemedyCount limits the nodes for which the plan is priced again.
const maxRemedyCount = 12

// Advice says why routes exceed their budgets, and what would help.
type Advice struct {
	DegradedRoutes []DegradedRoute `json:"degraded_routes,omitempty"`
	Remedies       []Remedy        `json:"remedies,omitempty"`
}

// DegradedRoute is a route whose p99 exceeds its budget in some states.
type DegradedRoute struct {
	Route string `json:"route"`
	// FirstState is the first of StateCount such states. EndState is the state after the last, or empty
	// if the route is still degraded when every batch has moved.
	FirstState string `json:"first_state"`
	EndState   string `json:"end_state,omitempty"`
	StateCount int    `json:"state_count"`
	// Causes are the edges with the most awaited calls across the link in the route's worst state.
	Causes []Cause `json:"causes"`
}

// Cause is an edge that crosses the link.
type Cause struct {
	From            string  `json:"from"`
	To              string  `json:"to"`
	CallsPerRequest float64 `json:"calls_per_request"`
}

// Remedy is what the same batches would cost less if Node were served at both sites.
type Remedy struct {
	Node string             `json:"node"`
	Kind callgraph.NodeKind `json:"kind"`
	// Stores are called by Node alone, and are assumed to be at both sites with it.
	Stores []string `json:"stores,omitempty"`
	// RestoredRouteCount is the fall in the number of routes that exceed their budget, and
	// SavedExcessMilliseconds that in the sum of what they exceed it by.
	RestoredRouteCount      int     `json:"restored_route_count"`
	SavedExcessMilliseconds float64 `json:"saved_excess_ms"`
	// SavedMeanMilliseconds is the fall in Prediction.WorstMeanMilliseconds.
	SavedMeanMilliseconds float64 `json:"saved_mean_ms"`
}

// ReviewPlan sets the prediction, the trial costs, the hold groups, the conflicts, the coverage and the advice of plan, which may have been edited by hand.
func (m *Model) ReviewPlan(plan *Plan) (err error) {
	plan.Prediction, err = m.PredictPlan(plan.Plan)
	if err != nil {
		return err
	}
	plan.Violations = append(plan.listOversizedBatches(), plan.Violations...)
	plan.TrialCosts, err = m.predictTrialCosts(plan.Plan)
	if err != nil {
		return err
	}
	plan.HoldGroups, err = m.findHoldGroups(plan.Plan)
	if err != nil {
		return err
	}
	plan.Conflicts, err = m.findConflicts(plan.Plan)
	if err != nil {
		return err
	}
	plan.Coverage, err = m.measureCoverage(plan.Plan)
	if err != nil {
		return err
	}
	plan.DegradedRoutes, err = m.listDegradedRoutes(plan.Plan)
	if err != nil {
		return err
	}
	plan.Remedies, err = m.listRemedies(plan)
	return err
}

// listDegradedRoutes returns the critical routes first, and then those that stay degraded longest.
func (m *Model) listDegradedRoutes(plan domain.Plan) (routes []DegradedRoute, err error) {
	r, err := m.newReplayer(plan)
	if err != nil {
		return nil, err
	}
	degraded, worstCosts := map[int]*DegradedRoute{}, map[int]cohortCost{}
	for state, results := range r.replayStates(plan) {
		for index, result := range results {
			cost, current := cohortCost{result.costs.getMean(), result.costs.getP99()}, degraded[index]
			if cost.p99 <= m.routes[index].budget {
				if current != nil {
					current.EndState = cmp.Or(current.EndState, state)
				}
				continue
			}
			if current == nil {
				current = &DegradedRoute{Route: m.routes[index].name, FirstState: state}
				degraded[index] = current
			}
			current.StateCount++
			current.EndState = ""
			if worst := worstCosts[index]; cmp.Or(cmp.Compare(cost.p99, worst.p99), cmp.Compare(cost.mean, worst.mean)) > 0 {
				worstCosts[index], current.Causes = cost, m.listCauses(result.crossings)
			}
		}
	}
	for _, index := range slices.SortedFunc(maps.Keys(degraded), func(x, y int) int {
		return cmp.Or(convertToInteger(m.routes[y].isCritical)-convertToInteger(m.routes[x].isCritical), degraded[y].StateCount-degraded[x].StateCount, x-y)
	}) {
		routes = append(routes, *degraded[index])
	}
	return routes, nil
}

func (m *Model) listCauses(crossings map[[2]int32]crossing) (causes []Cause) {
	for rank, edge := range sortCrossings(crossings) {
		if count := crossings[edge].awaitedCount; rank < reportedCrossingCount && count > 0 {
			causes = append(causes, Cause{m.getCallerName(edge[0]), m.nodes[edge[1]].Name, roundToThousandths(count)})
		}
	}
	return causes
}

// listRemedies prices the callees that cause the most degraded routes, and returns those that help, the best first.
func (m *Model) listRemedies(plan *Plan) (remedies []Remedy, err error) {
	contributions := map[string]float64{}
	for _, degraded := range plan.DegradedRoutes {
		for _, cause := range degraded.Causes {
			if cause.From != ingressName {
				contributions[cause.To] += cause.CallsPerRequest / degraded.Causes[0].CallsPerRequest
			}
		}
	}
	routeCount, excess := plan.sumExcess()
	for _, name := range sortByValueDescending(contributions)[:min(len(contributions), maxRemedyCount)] {
		remedy := Remedy{Node: name, Kind: m.nodes[m.nodeIndexes[name]].Kind, Stores: m.listPrivateStores(name)}
		prediction, err := m.predictAtBothSites(plan.Plan, append([]string{name}, remedy.Stores...))
		if err != nil {
			return nil, err
		}
		remainingCount, remainingExcess := prediction.sumExcess()
		remedy.RestoredRouteCount, remedy.SavedExcessMilliseconds = routeCount-remainingCount, roundToThousandths(excess-remainingExcess)
		remedy.SavedMeanMilliseconds = roundToThousandths(plan.WorstMeanMilliseconds - prediction.WorstMeanMilliseconds)
		if remedy.RestoredRouteCount >= 0 && remedy.SavedExcessMilliseconds > 0 {
			remedies = append(remedies, remedy)
		}
	}
	slices.SortStableFunc(remedies, func(x, y Remedy) int {
		return cmp.Or(y.RestoredRouteCount-x.RestoredRouteCount, cmp.Compare(y.SavedExcessMilliseconds, x.SavedExcessMilliseconds))
	})
	return remedies, nil
}

func (p *Prediction) sumExcess() (routeCount int, milliseconds float64) {
	for _, cost := range p.Routes {
		if cost.ExceedsBudget() {
			routeCount++
			milliseconds += cost.P99Milliseconds - cost.BudgetMilliseconds
		}
	}
	return routeCount, milliseconds
}

// listPrivateStores returns the stores that only service calls.
func (m *Model) listPrivateStores(service string) (stores []string) {
	callerCounts := map[string]int{}
	for _, edge := range m.edges {
		callerCounts[edge.To]++
	}
	for _, edge := range m.edges {
		if edge.From == service && callerCounts[edge.To] == 1 && m.nodes[m.nodeIndexes[edge.To]].Kind != callgraph.KindService {
			stores = append(stores, edge.To)
		}
	}
	return stores
}

// predictAtBothSites returns the costs of plan if calls to the named nodes stayed at their caller's site.
func (m *Model) predictAtBothSites(plan domain.Plan, names []string) (Prediction, error) {
	changed := *m
	changed.nodes = slices.Clone(m.nodes)
	plan.Affinity = slices.DeleteFunc(slices.Clone(plan.Affinity), func(rule domain.AffinityRule) bool { return slices.Contains(names, rule.Service) })
	// The nodes keep their batches, since the rules of other services may follow them.
	r, err := changed.newReplayer(plan)
	if err != nil {
		return Prediction{}, err
	}
	for _, name := range names {
		changed.nodes[m.nodeIndexes[name]].runsAtBothSites = true
	}
	return r.predictStates(plan), nil
}
