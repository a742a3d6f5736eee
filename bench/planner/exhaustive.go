package main

import (
	"fmt"
	"math"
	"math/bits"
	"slices"

	"siteshift.example/siteshift/internal/callgraph"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/planner"
)

var smallShape = shape{serviceCount: 9, databaseCount: 3, teamSize: 3, crossTeamShare: 0.3, sharedDatabaseShare: 0.3, rareRouteShare: 0.1, trafficSkew: 1}

// cost is the mean and the worst route of a state, or their maxima over states, in milliseconds.
type cost struct{ mean, route float64 }

// priceSubsets returns the cost of the state in which the nodes of each bit set have moved.
func priceSubsets(graph *callgraph.Graph, model *planner.Model) ([]cost, error) {
	costs := make([]cost, 1<<len(graph.Nodes))
	for subset := range costs {
		moved := domain.Batch{Name: "moved"}
		for index, node := range graph.Nodes {
			if subset>>index&1 == 1 {
				moved.Members = append(moved.Members, node.Name)
			}
		}
		state, err := model.PredictState(domain.Plan{Batches: []domain.Batch{moved}}, map[string]domain.Weight{"moved": 100})
		if err != nil {
			return nil, err
		}
		costs[subset] = cost{state.MeanMilliseconds, state.WorstRouteMilliseconds}
	}
	return costs, nil
}

// findParetoFront returns the worst costs of every ordered partition that no other one beats in both.
func findParetoFront(costs []cost, sizeLimit int) []cost {
	fronts := make([][]cost, len(costs))
	fronts[0] = []cost{{}}
	for subset := 1; subset < len(costs); subset++ {
		for batch := subset; batch > 0; batch = (batch - 1) & subset {
			if bits.OnesCount(uint(batch)) > sizeLimit {
				continue
			}
			for _, before := range fronts[subset^batch] {
				next := cost{max(before.mean, costs[subset].mean), max(before.route, costs[subset].route)}
				if !slices.ContainsFunc(fronts[subset], func(c cost) bool { return c.mean <= next.mean && c.route <= next.route }) {
					fronts[subset] = append(slices.DeleteFunc(fronts[subset], func(c cost) bool { return next.mean <= c.mean && next.route <= c.route }), next)
				}
			}
		}
	}
	return fronts[len(costs)-1]
}

func divideCosts(actual, best float64) float64 { return (actual + 1e-3) / (best + 1e-3) }

// compareWithExhaustiveSearch plans estateCount small estates, and prints how far each plan is from
// the best of all ordered partitions, between steps.
func compareWithExhaustiveSearch(estateCount int, firstSeed uint64) error {
	names := []string{"nearest optimal plan, worse of both", "mean x worst route", "mean alone", "worst route alone"}
	ratios := make([][]float64, len(names))
	for seed := firstSeed; seed < firstSeed+uint64(estateCount); seed++ {
		graph, model, err := sampleModel(generateEstate(smallShape, seed), 10_000, seed)
		if err != nil {
			return err
		}
		sizeLimit := 3 + int(seed%3)
		plan, err := model.CreatePlan(planner.Options{MaxBatchSize: sizeLimit, Seed: 1})
		if err != nil {
			return err
		}
		var actual cost
		for index := 0; index < len(plan.States); index += 3 {
			actual = cost{max(actual.mean, plan.States[index].MeanMilliseconds), max(actual.route, plan.States[index].WorstRouteMilliseconds)}
		}
		costs, err := priceSubsets(graph, model)
		if err != nil {
			return err
		}
		worst := make([]float64, len(names))
		for _, best := range findParetoFront(costs, sizeLimit) {
			mean, route := divideCosts(actual.mean, best.mean), divideCosts(actual.route, best.route)
			if min(mean, route) >= 1 {
				worst[0] = max(worst[0], mean, route)
			}
			worst[1], worst[2], worst[3] = max(worst[1], math.Sqrt(mean*route)), max(worst[2], mean), max(worst[3], route)
		}
		for index, ratio := range worst {
			ratios[index] = append(ratios[index], ratio)
		}
	}
	fmt.Println("| Ratio to the optimum | Within 5% | Median | Worst |\n|---|---|---|---|")
	for index, values := range ratios {
		slices.Sort(values)
		withinCount, _ := slices.BinarySearch(values, 1.05)
		fmt.Printf("| %s | %d of %d | %.3f | %.3f |\n", names[index], withinCount, len(values), values[len(values)/2], values[len(values)-1])
	}
	return nil
}
