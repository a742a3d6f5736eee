package planner

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
	"pgregory.net/rapid"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/planner/callgraph"
	"siteshift.example/siteshift/internal/planner/callgraph/tracetest"
)

const defaultStageCount = 3

const gatewayInventory = "services: [{name: gateway, runs_at_both_sites: true}]\n"

var shopTraces = []string{
	"20x gateway/checkout(checkout/pay([auth(accounts-db) pricing(catalog-db)] orders-db*30 payment(payments-db*5) ~mail))",
	"60x gateway/browse(browse(catalog-cache))",
	"10x gateway/browse(browse(catalog-cache catalog-db catalog-cache))",
	"10x gateway/profile(profile(auth(accounts-db) accounts-db*4))",
}

// buildModel uses a round-trip time of 10 ms.
func buildModel(t require.TestingT, inventoryText string, trees ...string) (*Model, error) {
	builder := callgraph.NewBuilder(nil)
	require.NoError(t, builder.ReadSpans(bytes.NewReader(tracetest.EncodeTraces(trees...))))
	graph, err := builder.Build(nil)
	require.NoError(t, err)
	var inv inventory.Inventory
	require.NoError(t, yaml.Unmarshal([]byte(inventoryText), &inv))
	return NewModel(graph, &inv, 10*time.Millisecond)
}

func requireModel(t require.TestingT, inventoryText string, trees ...string) *Model {
	model, err := buildModel(t, inventoryText, trees...)
	require.NoError(t, err)
	return model
}

func requirePlan(t require.TestingT, sizeLimit int, inventoryText string, trees ...string) *Plan {
	plan, err := requireModel(t, inventoryText, trees...).CreatePlan(Options{MaxBatchSize: sizeLimit})
	require.NoError(t, err)
	return plan
}

// parsePlan reads "a b | c" as two batches, each named after its first member.
func parsePlan(text string, rules ...domain.AffinityRule) domain.Plan {
	plan := domain.Plan{Affinity: rules}
	for members := range strings.SplitSeq(text, "|") {
		plan.Batches = append(plan.Batches, domain.Batch{Name: strings.Fields(members)[0], Members: strings.Fields(members)})
	}
	return plan
}

func TestReplay(t *testing.T) {
	pinShop := domain.AffinityRule{Service: "shop", Operation: "GET /{any}", Store: "orders-db"}
	for name, test := range map[string]struct {
		inventory, tree string
		plan            domain.Plan
		weight          domain.Weight
		mean, p99       float64
	}{
		"sequential calls add up":            {"", "shop(tax*3)", parsePlan("tax | shop"), 100, 30, 30},
		"parallel calls overlap":             {"", "shop([tax*3 fee] fee)", parsePlan("tax fee | shop"), 100, 20, 20},
		"the costliest branch counts":        {"", "shop([tax(rate-db*3) fee])", parsePlan("tax fee | shop rate-db"), 100, 40, 40},
		"asynchronous calls are free":        {"", "shop(~tax)", parsePlan("tax | shop"), 100, 0, 0},
		"stores stay until 100%":             {"", "shop(orders-db*30)", parsePlan("shop orders-db"), 20, 60, 300},
		"affinity crosses once at most":      {"", "edge(shop/buy(orders-db*30))", parsePlan("edge shop orders-db", pinShop), 20, 2, 10},
		"calls in a batch stay on site":      {"", "shop/buy(tax*5 orders-db)", parsePlan("shop tax orders-db", pinShop), 5, 0, 0},
		"half arrive at the other ingress":   {gatewayInventory, "gateway(shop)", parsePlan("shop"), 0, 5, 10},
		"both-sites services stay on site":   {gatewayInventory, "shop(gateway*9)", parsePlan("shop"), 100, 0, 0},
		"a declared ingress adds a crossing": {"ingress: {routes: {/: shop}}", "shop(tax)", parsePlan("tax | shop"), 100, 15, 20},
	} {
		t.Run(name, func(t *testing.T) {
			state, err := requireModel(t, test.inventory, test.tree).PredictState(test.plan, map[string]domain.Weight{test.plan.Batches[0].Name: test.weight})
			require.NoError(t, err)
			assert.Equal(t, [2]float64{test.mean, test.p99}, [2]float64{state.MeanMilliseconds, state.Routes[0].P99Milliseconds})
		})
	}
}

func drawCall(t *rapid.T, depth int) string {
	if depth == 0 || depth < 3 && rapid.Bool().Draw(t, "isStore") {
		return fmt.Sprintf("d%d-db*%d", rapid.IntRange(0, 3).Draw(t, "store"), rapid.IntRange(1, 4).Draw(t, "repeatCount"))
	}
	var stages []string
	for range rapid.IntRange(0, 2).Draw(t, "stageCount") {
		stage := drawCall(t, depth-1)
		if rapid.Bool().Draw(t, "isParallel") {
			stage = "[" + stage + " " + drawCall(t, depth-1) + "]"
		}
		stages = append(stages, stage)
	}
	return fmt.Sprintf("s%d%d(%s)", depth, rapid.IntRange(0, 2).Draw(t, "service"), strings.Join(stages, " "))
}

func drawTrees(t *rapid.T) []string {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) string { return drawCall(t, 3) }), 1, 4).Draw(t, "trees")
}

// replayNaively prices the tree as it was written, without the traces.
func replayNaively(call tracetest.Call, moved []string) (cost float64) {
	for _, stage := range call.Stages {
		var slowest float64
		for _, callee := range stage {
			crosses := slices.Contains(moved, call.Node) != slices.Contains(moved, callee.Node)
			slowest = max(slowest, float64(10*convertToInteger(crosses))+replayNaively(callee, moved))
		}
		cost += slowest
	}
	return cost
}

func TestReplayOfTracesEqualsNaiveReplay(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		tree := drawCall(t, 3)
		model := requireModel(t, "", tree)
		moved := domain.Batch{Name: "moved"}
		for _, current := range model.nodes {
			if rapid.Bool().Draw(t, "isMoved") {
				moved.Members = append(moved.Members, current.Name)
			}
		}
		state, err := model.PredictState(domain.Plan{Batches: []domain.Batch{moved}}, map[string]domain.Weight{"moved": 100})
		require.NoError(t, err)
		require.Equal(t, replayNaively(tracetest.MustParseCall(tree), moved.Members), state.MeanMilliseconds)
	})
}

func TestIncrementalCostsEqualRecomputedAndPredictedCosts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := requireModel(t, "services: [{name: s30, runs_at_both_sites: true}]", append(drawTrees(t), "s31(s20)")...)
		limit := load{3, math.MaxInt64}
		groups, err := model.groupByConstraints(nil, limit)
		require.NoError(t, err)
		p := model.buildProblem(groups, limit, worstCosts{1, 1}, 0)
		a := &annealer{random: rand.New(rand.NewPCG(1, 1)), isInChange: make([]bool, len(p.units))}
		a.layout = p.newLayout(p.arrangeUnits(a.random), 4)
		for range 50 {
			a.drawChange()
			if math.IsInf(a.proposeChange(a.change), 1) || a.random.IntN(3) == 0 {
				a.rejectChange()
			} else {
				a.acceptChange()
			}
		}
		recomputed := p.newLayout(a.batchOf, 4)
		recomputed.routeWeight = a.routeWeight
		require.InDelta(t, recomputed.computeScore(recomputed.totals), a.score, 1e-4)
		if len(p.isolated) == 0 {
			plan, err := model.completePlan(p.listBatches(a.batchOf), Options{})
			require.NoError(t, err)
			var worstMean float64
			for index := 0; index < len(plan.States); index += defaultStageCount {
				worstMean = max(worstMean, plan.States[index].MeanMilliseconds)
			}
			require.InDelta(t, worstMean, 10*slices.Max(a.means), 0.002)
		}
	})
}

func TestAffinityKeepsShiftingStatesWithinTheBudgetOrTheAdjacentStates(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := requireModel(t, "", drawTrees(t)...)
		plan := domain.Plan{Batches: []domain.Batch{{Name: "a"}, {Name: "b"}}}
		for _, current := range model.nodes {
			batch := &plan.Batches[rapid.IntRange(0, 1).Draw(t, "batch")]
			batch.Members = append(batch.Members, current.Name)
		}
		var err error
		plan.Affinity, err = model.ChooseAffinity(plan.Batches)
		require.NoError(t, err)
		predictRoutes := func(weight domain.Weight) []RouteCost {
			state, err := model.PredictState(plan, map[string]domain.Weight{"a": weight})
			require.NoError(t, err)
			return state.Routes
		}
		before, after := predictRoutes(0), predictRoutes(100)
		for index, cost := range predictRoutes(20) {
			require.LessOrEqual(t, cost.P99Milliseconds, max(20, before[index].P99Milliseconds, after[index].P99Milliseconds))
		}
	})
}

func TestAffinityPinsTheSmallestPartOfTheTree(t *testing.T) {
	for tree, expected := range map[string][]domain.AffinityRule{
		"web/buy(orders-db*2)":                   nil,
		"web/buy(shop/save(orders-db*30))":       {{Service: "shop", Operation: "GET /save", Store: "orders-db"}},
		"web/buy(shop/save(orders-db*3)*9)":      {{Service: "web", Operation: "GET /buy", Store: "orders-db"}},
		"web/buy(a b c shop/save(orders-db*30))": {{Service: "shop", Operation: "GET /save", Store: "orders-db"}},
		"gateway/login(orders-db*5)":             {{Service: "gateway", Operation: "GET /login", Store: "orders-db"}},
	} {
		rules, err := requireModel(t, gatewayInventory, tree, "shop/list(orders-db)").ChooseAffinity(parsePlan("web a b c shop orders-db").Batches)
		require.NoError(t, err)
		assert.Equal(t, expected, rules, tree)
	}
}

func TestShopPlanMeetsEveryBudgetAndIsDeterministic(t *testing.T) {
	text := "services: [{name: gateway, runs_at_both_sites: true}, {name: untraced}]"
	plan := requirePlan(t, 0, text, shopTraces...)
	assert.Empty(t, plan.Violations)
	assert.Empty(t, plan.CutDependencies)
	assert.Greater(t, len(plan.Batches), 1)
	batchOf := indexMembers(plan.Batches)
	assert.Len(t, batchOf, 13)
	assert.Contains(t, batchOf, "untraced")
	assert.NotContains(t, batchOf, "gateway")
	assert.Equal(t, "checkout", plan.Batches[batchOf["orders-db"]].Name)
	assert.Contains(t, plan.Affinity, domain.AffinityRule{Service: "checkout", Operation: "GET /pay", Store: "orders-db"})
	assert.Equal(t, plan, requirePlan(t, 0, text, shopTraces...))
}

func TestOversizedTightGroupIsCutAtItsCheapestEdge(t *testing.T) {
	plan := requirePlan(t, 2, "", "shop(a-db*30)", "shop/b(stock*4)", "stock(b-db*20)")
	require.Len(t, plan.CutDependencies, 1)
	assert.Equal(t, []any{"shop", "stock", 40.0}, []any{plan.CutDependencies[0].From, plan.CutDependencies[0].To, plan.CutDependencies[0].P99Milliseconds})
	assert.Equal(t, []string{"route shop GET /b adds 40 ms at p99"}, []string{plan.Violations[0][:35]})
}

func TestAdjacentBatchesThatFitTogetherAreMerged(t *testing.T) {
	assert.Len(t, requirePlan(t, 4, "", "a(~b ~c ~d)").Batches, 1)
}

func TestRareChattyRouteOutweighsFrequentSingleCalls(t *testing.T) {
	batchOf := indexMembers(requirePlan(t, 2, "", "500x web(shared-db)", "report(shared-db*80)").Batches)
	assert.Equal(t, batchOf["report"], batchOf["shared-db"])
}

func TestCriticalRouteHasStrictPriority(t *testing.T) {
	plan := requirePlan(t, 2, "planning: {routes: [{service: pay, budget: 0ms, critical: true}]}", "100x web(shared-db*50)", "pay(shared-db)")
	assert.Equal(t, RouteCost{Route: "pay GET /", Critical: true, State: "start"}, plan.Routes[0])
}

func TestLinkLimitKeepsHeavyAsynchronousCallsOnSite(t *testing.T) {
	trees := []string{"20x web(~audit*20 tax)"}
	batchOf := indexMembers(requirePlan(t, 2, "", trees...).Batches)
	assert.Equal(t, batchOf["web"], batchOf["tax"])
	plan := requirePlan(t, 2, "planning: {request_rate: 100, max_link_load: 5Mbit}", trees...)
	batchOf = indexMembers(plan.Batches)
	assert.Equal(t, batchOf["web"], batchOf["audit"])
	assert.Empty(t, plan.Violations)
}

func TestConstraintsHold(t *testing.T) {
	plan := requirePlan(t, 4, gatewayInventory+`
resources: [{name: money, graph_nodes: [orders-db, payments-db]}, {name: spare-db}]
planning:
  pinned: [mail]
  move_together: [[pricing, profile]]
  move_before: [{first: browse, then: auth}, {first: auth, then: money}]
  data_sizes: {money: 450GB, accounts-db: 225GB, catalog-db: 225GB}
  max_batch_bytes: 450GB`, shopTraces...)
	batchOf := indexMembers(plan.Batches)
	assert.NotContains(t, batchOf, "mail")
	assert.Contains(t, batchOf, "spare-db")
	assert.Equal(t, batchOf["orders-db"], batchOf["payments-db"])
	assert.Equal(t, batchOf["pricing"], batchOf["profile"])
	assert.IsIncreasing(t, []int{batchOf["browse"], batchOf["auth"], batchOf["orders-db"]})
	for _, batch := range plan.Batches {
		assert.LessOrEqual(t, len(batch.Members), 4)
	}
	for _, step := range plan.Seeding {
		assert.LessOrEqual(t, step.ByteCount, int64(450e9))
	}
	assert.Equal(t, 4.0, plan.Seeding[len(plan.Seeding)-1].EndHours)
}

func TestDatabasesOfOneInstanceMoveTogetherUnlessDeclaredApart(t *testing.T) {
	for text, expected := range map[string]bool{"": true, "resources: [{name: a-db}, {name: b-db}]": false} {
		model := requireModel(t, text, "a(a-db)", "b(b-db)")
		model.nodes[model.nodeIndexes["b-db"]].Instance = model.nodes[model.nodeIndexes["a-db"]].Instance
		plan, err := model.CreatePlan(Options{MaxBatchSize: 2})
		require.NoError(t, err)
		batchOf := indexMembers(plan.Batches)
		assert.Equal(t, expected, batchOf["a-db"] == batchOf["b-db"])
	}
}

func TestConflictsAreNamed(t *testing.T) {
	for planning, expected := range map[string]string{
		"pinned: [typo]":                                           `planning.pinned names "typo"`,
		"pinned: [gateway]":                                        "gateway is pinned and runs at both sites",
		"routes: [{operation: GET /typo}]":                         `no traced route has service "" and operation "GET /typo"`,
		"default_budget: -1s":                                      "a budget is -1s",
		"move_together: [[gateway, auth]]":                         "names gateway, which runs at both sites",
		"move_together: [[auth, mail], [mail, browse]]":            "auth, browse, mail must move together, but the maximum batch size is 2",
		"data_sizes: {orders-db: 2KB}, max_batch_bytes: 1KB":       "a batch with orders-db holds 2000 bytes",
		"pinned: [auth], move_before: [{first: auth, then: mail}]": "auth moves before mail, but is pinned",
		"move_together: [[auth, mail]], move_before: [{first: auth, then: browse}, {first: browse, then: mail}, {first: mail, then: profile}]": "(auth before browse, browse before mail) forms a cycle",
	} {
		model, err := buildModel(t, gatewayInventory+"planning: {"+planning+"}", shopTraces...)
		if err == nil {
			_, err = model.CreatePlan(Options{MaxBatchSize: 2})
		}
		assert.ErrorContains(t, err, expected)
	}
}

func TestReplanningKeepsMovedBatchesAndMovesTheirCallersNext(t *testing.T) {
	kept := parsePlan("old a-db", domain.AffinityRule{Service: "old", Store: "a-db"})
	plan, err := requireModel(t, "", "old(a-db*9)", "new(a-db*9)", "other(b-db*9)").CreatePlan(Options{MaxBatchSize: 2, Kept: kept})
	require.NoError(t, err)
	assert.Equal(t, parsePlan("old a-db | new").Batches, plan.Batches[:2])
	assert.Contains(t, plan.Affinity, kept.Affinity[0])
}

func TestBatchNamesAreUniqueAndShellSafe(t *testing.T) {
	var names []string
	for _, batch := range requirePlan(t, 1, `services: [{name: "-A $b"}, {name: "a_b"}, {name: "日本"}]`, "Web").Batches {
		names = append(names, batch.Name)
	}
	assert.Equal(t, []string{"web", "a-b", "a-b-2", "batch"}, names)
}

func TestEditedPlanIsCheckedAgainstTheInventory(t *testing.T) {
	model := requireModel(t, "planning: {pinned: [d], move_together: [[a, b]], move_before: [{first: c, then: a}]}", "a([b c d e])")
	prediction, err := model.PredictPlan(parsePlan("a | b c d typo"))
	require.NoError(t, err)
	assert.Equal(t, []string{
		"a and b are in different batches, but planning.move_together lists both", "d is in a batch, but is pinned",
		"e is in no batch, so it stays at the source site", "c does not move before a",
		"batch b has the member typo, which is in neither the traces nor the inventory",
	}, prediction.Violations)
	_, err = model.PredictPlan(parsePlan("a b | c b"))
	assert.EqualError(t, err, "b is in the batches a and c")
}

func TestExplanationGivesTheStrongestChain(t *testing.T) {
	model, plan := requireModel(t, "planning: {move_together: [[a-db, b-db]]}",
		"shop(a-db*3 b-db tax)", "other", "far"), parsePlan("shop a-db b-db tax other | far")
	for other, expected := range map[string]string{
		"b-db": "bind them [shop -> a-db: across the link, these calls would add 30 ms to the p99 of shop GET /, " +
			"above its budget a-db -> b-db: planning.move_together lists both]",
		"tax":   "no tight dependency binds them [shop -> tax: 1 traced calls, 1 of them sequential]",
		"other": "only because it had room",
		"far":   "do not share a batch",
	} {
		explanation, err := model.ExplainPair(plan, "shop", other)
		require.NoError(t, err)
		assert.Contains(t, fmt.Sprint(explanation), expected)
	}
}

func TestDifferenceListsMembersOrderAndRules(t *testing.T) {
	rule := domain.AffinityRule{Service: "a", Store: "x"}
	assert.Equal(t, Difference{
		Members:  []MemberChange{{"x", "a", "b", ""}, {"y", "", "a", ""}},
		OldOrder: []string{"a", "b"}, NewOrder: []string{"b", "a"}, RemovedAffinity: []domain.AffinityRule{rule},
	}, ComparePlans(parsePlan("a x | b", rule), parsePlan("b x | a y")))
}

func TestPictureIsWellFormedAndEscapesNames(t *testing.T) {
	var picture struct {
		Titles []string `xml:"g>title"`
		Arcs   []string `xml:"path>title"`
	}
	svg := DrawPlan(requirePlan(t, 1, "", "<script>&(tax)"))
	require.NoError(t, xml.Unmarshal([]byte(svg), &picture))
	assert.ElementsMatch(t, []string{"<script>&", "tax"}, picture.Titles)
	assert.Equal(t, []string{"<script>& -> tax"}, picture.Arcs)
	assert.NotContains(t, svg, "%!")
}

func TestMissingSizesAndAnOverloadedLinkAreViolations(t *testing.T) {
	for planning, expected := range map[string]string{
		"data_sizes: {a-db: 1TB}":                      "planning.data_sizes lacks b-db,",
		"request_rate: 200000":                         "but link.bandwidth is 1000Mbit",
		"request_rate: 200000, max_link_load: 100Gbit": "but link.bandwidth is 1000Mbit",
	} {
		assert.Contains(t, strings.Join(requirePlan(t, 1, "planning: {"+planning+"}", "shop(a-db b-db)").Violations, "\n"), expected)
	}
}

func TestGraphNodeThatMatchesNothingIsAnError(t *testing.T) {
	require.NoError(t, requireModel(t, "resources: [{name: main, graph_nodes: [a-db]}]", "shop(a-db)").CheckGraphNodes())
	require.ErrorContains(t, requireModel(t, "resources: [{name: main, graph_nodes: [typo]}]", "shop(a-db)").CheckGraphNodes(), `"typo" of the resource main`)
}

func TestAPendingMemberThatMustMoveWithAKeptOneIsAConflict(t *testing.T) {
	_, err := requireModel(t, "planning: {move_together: [[a-db, b-db]]}", "a(a-db)", "b(b-db)").CreatePlan(Options{
		Kept:     domain.Plan{Batches: []domain.Batch{{Name: "a", Members: []string{"a", "a-db"}}}},
		Previous: &Plan{Plan: domain.Plan{Batches: []domain.Batch{{Name: "b", Members: []string{"b", "b-db"}}}}},
	})
	require.ErrorContains(t, err, "conflict: b-db has not moved")
}

func TestARouteThatNoTemplateExpressesPinsItsWholeService(t *testing.T) {
	for route, expectedOperation := range map[string]string{
		"/orders/:id": "GET /orders/{id}", "/orders/<int:pk>/": "GET /orders/{id}/", "/v1/orders:batchGet": "GET /v1/orders:batchGet", "/search?q=1": "GET /search",
		"/orders/:id(.:format)": "", "/checkout(.:format)": "", "^orders/(?P<pk>[^/.]+)/$": "", "^orders/$": "", "/orders/:id?": "",
		"/files/:name.:type": "", "/files/report.:type": "", "/files/<path:name>": "", "/files/[...name]": "", "/files/:name+": "",
	} {
		builder := callgraph.NewBuilder(nil)
		traces := bytes.ReplaceAll(tracetest.EncodeTraces("shop/route(orders-db*30)", "shop/price"), []byte("/route"), []byte(route))
		require.NoError(t, builder.ReadSpans(bytes.NewReader(traces)))
		graph, err := builder.Build(nil)
		require.NoError(t, err)
		model, err := NewModel(graph, &inventory.Inventory{}, 10*time.Millisecond)
		require.NoError(t, err)
		rules, err := model.ChooseAffinity(parsePlan("shop orders-db").Batches)
		require.NoError(t, err)
		assert.Equal(t, []domain.AffinityRule{{Service: "shop", Operation: expectedOperation, Store: "orders-db"}}, rules, route)
	}
}

func TestAPlanAndItsPictureHaveTheInventorysStages(t *testing.T) {
	plan := requirePlan(t, 1, "analysis: {stages: [1, 10, 50, 100]}", "cart(tax)")
	require.Equal(t, []domain.Weight{1, 10, 50, 100}, listStages(plan.States))
	require.Contains(t, DrawPlan(plan), ">50%<")
}
