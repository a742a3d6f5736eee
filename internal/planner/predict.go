package planner

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

const (
	reportedCrossingCount = 3
	maxJoinedNameCount    = 8
	ingressName           = "(ingress)"
)

// Prediction is what a plan costs. Every latency is in addition to that of a request that crosses
// no link.
type Prediction struct {
	RoundTripMilliseconds float64 `json:"rtt_ms"`
	// WorstMeanMilliseconds is the mean over client requests in the worst state, and
	// WorstRouteMilliseconds the highest mean of a client route in any state.
	WorstMeanMilliseconds  float64 `json:"worst_mean_ms"`
	WorstRouteMilliseconds float64 `json:"worst_route_ms"`
	// Violations lists the budgets, limits and constraints that the plan breaks.
	Violations      []string     `json:"violations,omitempty"`
	Warnings        []string     `json:"warnings,omitempty"`
	CutDependencies []Dependency `json:"cut_dependencies,omitempty"`
	// Routes holds each route's highest mean and p99 over all states.
	Routes  []RouteCost   `json:"routes"`
	States  []State       `json:"states"`
	Seeding []SeedingStep `json:"seeding,omitempty"`
}

// State is the cost of one assignment of weights.
type State struct {
	// Name is "start", or a batch and its weight, such as "checkout@20".
	Name                   string     `json:"name"`
	MeanMilliseconds       float64    `json:"mean_ms"`
	WorstRoute             string     `json:"worst_route,omitempty"`
	WorstRouteMilliseconds float64    `json:"worst_route_ms"`
	LinkBytesPerSecond     float64    `json:"link_bytes_per_second"`
	Crossings              []Crossing `json:"costliest_crossings,omitempty"`
	// Routes is set by PredictState only.
	Routes []RouteCost `json:"routes,omitempty"`
}

// RouteCost is the added latency of one route.
type RouteCost struct {
	Route              string  `json:"route"`
	MeanMilliseconds   float64 `json:"mean_ms"`
	P99Milliseconds    float64 `json:"p99_ms"`
	BudgetMilliseconds float64 `json:"budget_ms"`
	Critical           bool    `json:"critical,omitempty"`
	// Background is set if no client waits for the route.
	Background bool `json:"background,omitempty"`
	// State is the first state with this p99. Only Prediction.Routes sets it.
	State string `json:"state,omitempty"`
}

// ExceedsBudget reports whether the p99 is above the budget.
func (c RouteCost) ExceedsBudget() bool { return c.P99Milliseconds > c.BudgetMilliseconds }

// Crossing is an edge whose calls cross the link.
type Crossing struct {
	From           string  `json:"from"`
	To             string  `json:"to"`
	CallsPerSecond float64 `json:"calls_per_second"`
	BytesPerSecond float64 `json:"bytes_per_second"`
}

// SeedingStep is the copy of one batch's data. Copies run one at a time, in plan order.
type SeedingStep struct {
	Batch      string  `json:"batch"`
	ByteCount  int64   `json:"byte_count"`
	StartHours float64 `json:"start_hours"`
	EndHours   float64 `json:"end_hours"`
}

func formatStateName(batch string, weight domain.Weight) string {
	return fmt.Sprintf("%s@%d", batch, weight)
}

func roundToThousandths(value float64) float64 { return math.Round(value*1000) / 1000 }

// routeResult is the replay of one route in one state.
type routeResult struct {
	costs     distribution
	crossings map[[2]int32]crossing
}

func (r *replayer) measureRoute(index int32) routeResult {
	r.crossings = map[[2]int32]crossing{}
	return routeResult{r.replayRoute(&r.routes[index]), r.crossings}
}

func (r *replayer) measureRoutes() []routeResult {
	results := make([]routeResult, len(r.routes))
	for index := range results {
		results[index] = r.measureRoute(int32(index))
	}
	return results
}

// PredictState returns the cost of plan under weights, which maps batch names to weights. A batch
// that is left out has weight 0. Any combination is allowed, such as that after a rollback.
func (m *Model) PredictState(plan domain.Plan, weights map[string]domain.Weight) (State, error) {
	r, err := m.newReplayer(plan)
	if err != nil {
		return State{}, err
	}
	for _, name := range slices.Sorted(maps.Keys(weights)) {
		index := slices.IndexFunc(plan.Batches, func(batch domain.Batch) bool { return batch.Name == name })
		if index < 0 {
			return State{}, fmt.Errorf("the plan has no batch %q", name)
		}
		r.weights[index] = weights[name]
		if weights[name] < 0 || weights[name] > fullWeight {
			return State{}, fmt.Errorf("the weight of %s is %d, expected 0 to 100", name, weights[name])
		}
	}
	return m.summarizeState("what-if", r.measureRoutes()), nil
}

// PredictPlan returns the cost of every state of plan, which may have been edited by hand.
func (m *Model) PredictPlan(plan domain.Plan) (Prediction, error) {
	r, err := m.newReplayer(plan)
	if err != nil {
		return Prediction{}, err
	}
	prediction := r.predictStates(plan)
	for _, dependency := range m.dependencies {
		if r.batchOf[dependency.from] != r.batchOf[dependency.to] {
			prediction.CutDependencies = append(prediction.CutDependencies, dependency)
		}
	}
	m.addBudgetViolations(&prediction)
	loads := r.sumLoads()
	prediction.Seeding = m.scheduleSeeding(plan, loads)
	violations, err := r.listBrokenConstraints(plan, loads)
	prediction.Violations = append(violations, prediction.Violations...)
	return prediction, err
}

// replayStates yields the name of each state of plan, and the result of each route in it.
func (r *replayer) replayStates(plan domain.Plan) iter.Seq2[string, []routeResult] {
	return func(yield func(string, []routeResult) bool) {
		results := r.measureRoutes()
		if !yield("start", results) {
			return
		}
		for batchIndex, batch := range plan.Batches {
			for _, weight := range r.inventory.GetStages() {
				r.weights[batchIndex] = weight
				for _, index := range r.batchRoutes[batchIndex] {
					results[index] = r.measureRoute(index)
				}
				if !yield(formatStateName(batch.Name, weight), results) {
					return
				}
			}
		}
	}
}

func (r *replayer) predictStates(plan domain.Plan) Prediction {
	prediction := Prediction{RoundTripMilliseconds: r.convertToMilliseconds(1), Warnings: r.warnings}
	for name, results := range r.replayStates(plan) {
		prediction.addState(r.summarizeState(name, results))
	}
	return prediction
}

// sortCrossings returns the edges, those with the most awaited calls first.
func sortCrossings(crossings map[[2]int32]crossing) [][2]int32 {
	edges := sortPairs(crossings)
	slices.SortStableFunc(edges, func(x, y [2]int32) int { return cmp.Compare(crossings[y].awaitedCount, crossings[x].awaitedCount) })
	return edges
}

func (m *Model) getCallerName(caller int32) string {
	if caller == noNode {
		return ingressName
	}
	return m.nodes[caller].Name
}

func (m *Model) summarizeState(name string, results []routeResult) State {
	state := State{Name: name, Routes: make([]RouteCost, len(results))}
	sums := map[[2]int32]crossing{}
	var mean float64
	for index, result := range results {
		current, routeMean := &m.routes[index], result.costs.getMean()
		mean += routeMean * current.share
		state.Routes[index] = RouteCost{
			Route: current.name, MeanMilliseconds: m.convertToMilliseconds(routeMean), P99Milliseconds: m.convertToMilliseconds(result.costs.getP99()),
			BudgetMilliseconds: m.convertToMilliseconds(current.budget), Critical: current.isCritical, Background: current.isBackground,
		}
		if !current.isBackground && state.Routes[index].MeanMilliseconds > state.WorstRouteMilliseconds {
			state.WorstRoute, state.WorstRouteMilliseconds = current.name, state.Routes[index].MeanMilliseconds
		}
		for edge, added := range result.crossings {
			sum := sums[edge]
			sums[edge] = crossing{
				sum.callCount + added.callCount*current.rate, sum.awaitedCount + added.awaitedCount*current.share, sum.byteCount + added.byteCount*current.rate,
			}
		}
	}
	for rank, edge := range sortCrossings(sums) {
		state.LinkBytesPerSecond += sums[edge].byteCount
		if rank < reportedCrossingCount {
			from := m.getCallerName(edge[0])
			state.Crossings = append(state.Crossings, Crossing{from, m.nodes[edge[1]].Name, roundToThousandths(sums[edge].callCount), math.Round(sums[edge].byteCount)})
		}
	}
	state.MeanMilliseconds, state.LinkBytesPerSecond = m.convertToMilliseconds(mean), math.Round(state.LinkBytesPerSecond)
	return state
}

// addState appends state, and raises the worst costs to its costs.
func (p *Prediction) addState(state State) {
	p.WorstMeanMilliseconds = max(p.WorstMeanMilliseconds, state.MeanMilliseconds)
	p.WorstRouteMilliseconds = max(p.WorstRouteMilliseconds, state.WorstRouteMilliseconds)
	if p.Routes == nil {
		p.Routes = slices.Clone(state.Routes)
	}
	for index, cost := range state.Routes {
		worst := &p.Routes[index]
		worst.MeanMilliseconds = max(worst.MeanMilliseconds, cost.MeanMilliseconds)
		if worst.State == "" || cost.P99Milliseconds > worst.P99Milliseconds {
			worst.P99Milliseconds, worst.State = cost.P99Milliseconds, state.Name
		}
	}
	state.Routes = nil
	p.States = append(p.States, state)
}

// joinNames spells out the first names, and counts the others.
func joinNames(names []string) string { return domain.JoinNames(names, maxJoinedNameCount) }

// getLinkLimit returns the most that the calls of a state may send, and the inventory key that sets it.
func (m *Model) getLinkLimit() (limit domain.Bandwidth, key string) {
	bandwidth := m.inventory.Link.ApplyDefaults().Bandwidth
	if limit := m.inventory.Planning.MaxLinkLoad; limit > 0 && limit <= bandwidth {
		return limit, "planning.max_link_load"
	}
	return bandwidth, "link.bandwidth"
}

// listUnsizedDatabases returns the databases of the batches that planning.data_sizes lacks. The size of a
// resource covers all its databases.
func (r *replayer) listUnsizedDatabases() (names []string) {
	sizes, resourceOf := r.inventory.Planning.DataSizes, r.inventory.IndexResources()
	for index, current := range r.nodes {
		_, hasSize := sizes[current.Name]
		_, hasResourceSize := sizes[resourceOf[current.Name]]
		if current.Kind == callgraph.KindDatabase && current.hasOwner && r.batchOf[index] != noBatch && !hasSize && !hasResourceSize {
			names = append(names, current.Name)
		}
	}
	return names
}

// addBudgetViolations sorts the routes, the worst first, and lists the budgets that are exceeded.
func (m *Model) addBudgetViolations(prediction *Prediction) {
	limit, key := m.getLinkLimit()
	for _, state := range prediction.States {
		if rate := domain.Bandwidth(state.LinkBytesPerSecond * 8); rate > limit {
			prediction.Violations = append(prediction.Violations, fmt.Sprintf("state %s sends %s/s over the link, but %s is %s", state.Name, rate, key, limit))
		}
	}
	slices.SortStableFunc(prediction.Routes, func(x, y RouteCost) int {
		return cmp.Or(convertToInteger(y.Critical)-convertToInteger(x.Critical), cmp.Compare(y.P99Milliseconds, x.P99Milliseconds))
	})
	for _, worst := range prediction.Routes {
		if worst.ExceedsBudget() {
			prediction.Violations = append(prediction.Violations, fmt.Sprintf("route %s adds %g ms at p99 in state %s, but its budget is %g ms",
				worst.Route, worst.P99Milliseconds, worst.State, worst.BudgetMilliseconds))
		}
	}
}

func (r *replayer) sumLoads() []load {
	loads := make([]load, len(r.weights))
	for index, batch := range r.batchOf {
		if batch != noBatch {
			loads[batch] = loads[batch].add(load{1, r.nodes[index].byteCount}, 1)
		}
	}
	return loads
}

func (m *Model) scheduleSeeding(plan domain.Plan, loads []load) (steps []SeedingStep) {
	bytesPerHour := float64(m.inventory.Link.ApplyDefaults().SeedingBudget) / 8 * 3600
	var copied float64
	for index, size := range loads {
		if size.byteCount > 0 {
			steps = append(steps, SeedingStep{
				plan.Batches[index].Name, size.byteCount, roundToThousandths(copied / bytesPerHour), roundToThousandths((copied + float64(size.byteCount)) / bytesPerHour),
			})
			copied += float64(size.byteCount)
		}
	}
	return steps
}

// listBrokenConstraints checks plan against the inventory.
func (r *replayer) listBrokenConstraints(plan domain.Plan, loads []load) (violations []string, err error) {
	addViolation := func(isBroken bool, format string, values ...any) {
		if isBroken {
			violations = append(violations, fmt.Sprintf(format, values...))
		}
	}
	colocations, err := r.listColocations()
	if err != nil {
		return nil, err
	}
	groups, err := r.groupByConstraints(nil, load{math.MaxInt, math.MaxInt64})
	if err != nil {
		return nil, err
	}
	for _, joined := range colocations {
		addViolation(r.batchOf[joined.from] != r.batchOf[joined.to], "%s and %s are in different batches, but %s",
			r.nodes[joined.from].Name, r.nodes[joined.to].Name, joined.reason)
	}
	for index, current := range r.nodes {
		addViolation(r.batchOf[index] == noBatch && groups.positions[groups.findRoot(int32(index))] == positionFree,
			"%s is in no batch, so it stays at the source site", current.Name)
		addViolation(r.batchOf[index] != noBatch && current.isPinned, "%s is in a batch, but is pinned", current.Name)
	}
	for _, pair := range groups.precedences {
		addViolation(r.batchOf[pair[0]] >= r.batchOf[pair[1]], "%s does not move before %s", r.nodes[pair[0]].Name, r.nodes[pair[1]].Name)
	}
	for index, size := range loads {
		limit := int64(r.inventory.Planning.MaxBatchBytes)
		addViolation(limit > 0 && size.byteCount > limit, "batch %s holds %d bytes, but planning.max_batch_bytes is %d",
			plan.Batches[index].Name, size.byteCount, limit)
	}
	if planning := r.inventory.Planning; len(planning.DataSizes) > 0 || planning.MaxBatchBytes > 0 {
		unsized := r.listUnsizedDatabases()
		addViolation(len(unsized) > 0, "planning.data_sizes lacks %s, so the seeding times and the bytes of the batches are too low", joinNames(unsized))
	}
	for _, batch := range plan.Batches {
		for _, name := range batch.Members {
			_, found := r.nodeIndexes[name]
			addViolation(!found, "batch %s has the member %s, which is in neither the traces nor the inventory", batch.Name, name)
		}
	}
	return violations, nil
}
