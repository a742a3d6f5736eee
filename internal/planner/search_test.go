package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/internal/planner/callgraph"
	"siteshift.example/siteshift/internal/planner/callgraph/tracetest"
)

func requireProblem(t require.TestingT, sizeLimit int, inventoryText string, trees ...string) *problem {
	model, limit := requireModel(t, inventoryText, trees...), load{sizeLimit, math.MaxInt64}
	groups, err := model.groupByConstraints(nil, limit)
	require.NoError(t, err)
	return model.buildProblem(groups, limit, worstCosts{1, 4}, 0)
}

// addUnrelatedRoutes makes an estate too large for the exact search.
func addUnrelatedRoutes(trees ...string) []string {
	for index := range maxExactUnitCount {
		trees = append(trees, fmt.Sprintf("extra%d(extra%d-db)", index, index))
	}
	return trees
}

// replayEdgeNaively prices the tree as it was written, with only the calls from one node to another crossing.
func replayEdgeNaively(call tracetest.Call, from, to string) (cost int32) {
	for _, stage := range call.Stages {
		var slowest int32
		for _, callee := range stage {
			slowest = max(slowest, int32(convertToInteger(call.Node == from && callee.Node == to))+replayEdgeNaively(callee, from, to))
		}
		cost += slowest
	}
	return cost
}

func TestEdgeCostsEqualNaiveReplay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := drawCall(t, 3)
		model := requireModel(t, "", tree)
		costs := listEdgeCosts(model.routes[0].trees[0].Calls)
		require.Len(t, costs, len(model.edges))
		for _, cost := range costs {
			require.Equal(t, replayEdgeNaively(tracetest.MustParseCall(tree), model.nodes[cost.edge[0]].Name, model.nodes[cost.edge[1]].Name), cost.roundTrips)
		}
	})
}

func TestIncrementalEstimateEqualsRecomputedOneAndBoundsTheReplay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, random := requireProblem(t, 3, "", append(drawTrees(t), "s31(s20)")...), rand.New(rand.NewPCG(1, 1))
		batchOf := p.arrangeUnits(random)
		s := p.newMultilevelSearch(batchOf[pinnedUnit], random)
		clusterOf := s.setClusters(batchOf, 2, false)
		s.temperature, s.penaltyFactor = 1, 0.1
		s.normalizeCosts()
		s.runSweep(20_000)
		means, cells, energies := slices.Clone(s.means), slices.Clone(s.cells), slices.Clone(s.rowEnergies)
		for index, cluster := range clusterOf {
			batchOf[index] = s.batchOf[cluster]
		}
		s.clusters, s.batchOf = p.units, batchOf
		s.recomputeMeans()
		s.recomputeCells()
		s.recomputeRowEnergies()
		linkRow := len(p.routes) * len(means)
		require.InDeltaSlice(t, s.means, means, 1e-6)
		require.InDeltaSlice(t, s.cells[:linkRow], cells[:linkRow], 1e-6)
		require.InDeltaSlice(t, s.rowEnergies, energies, 1e-6)
		for state, mean := range p.newLayout(batchOf, 0).means {
			require.LessOrEqual(t, mean, means[state]+1e-6)
		}
	})
}

func TestNoRandomAssignmentBeatsTheExactFront(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := requireProblem(t, 3, "planning: {default_budget: 1h, move_before: [{first: s20, then: s31}]}", "s30("+drawCall(t, 2)+")", "s31("+drawCall(t, 2)+" s20)")
		front, random := p.searchExactly(), rand.New(rand.NewPCG(1, 1))
		for _, found := range front {
			for _, index := range sortByBatch(found.batchOf) {
				require.False(t, found.breaksConstraint(assignment{index, found.batchOf[index]}))
			}
		}
		for range 30 {
			order := sortByBatch(front[0].batchOf)
			random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			other := p.newLayout(p.cutIntoBatches(p.sortPredecessorsFirst(order), getStrength, 3), 0).getWorstCosts()
			require.True(t, slices.ContainsFunc(front, func(found *layout) bool {
				return found.getWorstCosts().mean <= other.mean+1e-8 && found.getWorstCosts().route <= other.route+1e-8
			}))
		}
	})
}

func TestAnnealingFindsTheOrderOfAChainOfTeams(t *testing.T) {
	var trees []string
	for team := range 12 {
		trees = append(trees, fmt.Sprintf("web%[1]d(api%[1]d(team%[1]d-db) team%[1]d-db)", team), fmt.Sprintf("web%d/next(team%d-db)", team, (team+1)%12))
	}
	// Without its last route, the ring of teams is a chain, and every state cuts one call.
	plan := requirePlan(t, 3, "", trees[:len(trees)-1]...)
	require.Len(t, plan.Batches, 12)
	for index := defaultStageCount; index < len(plan.States)-1; index += defaultStageCount {
		assert.InDelta(t, 10.0/23, plan.States[index].MeanMilliseconds, 0.001)
	}
}

func TestAnnealedPlanMeetsConstraintsAndIsDeterministic(t *testing.T) {
	text := gatewayInventory + `
planning:
  pinned: [mail]
  routes: [{service: pay, budget: 0ms, critical: true}]
  move_before: [{first: browse, then: auth}, {first: auth, then: extra1}]
  data_sizes: {orders-db: 2GB, payments-db: 2GB, catalog-db: 2GB}
  max_batch_bytes: 3GB`
	trees := addUnrelatedRoutes(append([]string{"100x web(shared-db*50)", "pay(shared-db tax fee)"}, shopTraces...)...)
	plan := requirePlan(t, 4, text, trees...)
	assert.Equal(t, RouteCost{Route: "pay GET /", Critical: true, State: "start"}, plan.Routes[0])
	for _, violation := range plan.Violations {
		assert.Regexp(t, "but its budget is|data_sizes lacks", violation)
	}
	for _, batch := range plan.Batches {
		assert.LessOrEqual(t, len(batch.Members), 4)
	}
	assert.Equal(t, plan, requirePlan(t, 4, text, trees...))
}

func TestTightDependencyIsCutIfKeepingItIsWorseThanTheReference(t *testing.T) {
	// One request in fifty loops over audit-db. The budget is broken anyway, by report.
	plan := requirePlan(t, 2, "", addUnrelatedRoutes("490x web(shop*2)", "9x shop", "shop(audit-db*12)", "report(a-db*3 b-db*3)")...)
	batchOf := indexMembers(plan.Batches)
	assert.Equal(t, batchOf["web"], batchOf["shop"])
}

func TestClustersFitTheLimitAndFollowTheStrongestTies(t *testing.T) {
	model := requireModel(t, "", "a(a-db*9 b)", "b(b-db*9)")
	p := requireProblem(t, 2, "", "a(a-db*9 b)", "b(b-db*9)")
	clusterOf := p.clusterUnits(p.listTies(make([]int32, len(p.units)), getCallCount), p.limit, coarseningPassCount, rand.New(rand.NewPCG(1, 1)))
	clusters := map[int32][]callgraph.Node{}
	for index, current := range p.units[firstFreeUnit:] {
		clusters[clusterOf[firstFreeUnit+index]] = append(clusters[clusterOf[firstFreeUnit+index]], model.nodes[current.members[0]].Node)
	}
	require.Len(t, clusters, 2)
	for _, nodes := range clusters {
		assert.Equal(t, nodes[0].Name[:1], nodes[1].Name[:1])
	}
}
