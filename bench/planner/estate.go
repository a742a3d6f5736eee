package main

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"siteshift.example/siteshift/internal/callgraph/tracetest"
)

// shape holds the parameters of a generated estate. Services are divided into teams, and each team
// has its own databases and entry points.
type shape struct {
	name                                  string
	serviceCount, databaseCount, teamSize int
	// crossTeamShare is the chance that a service calls one of another team.
	crossTeamShare float64
	// hubShare is the chance that a service calls one of hubCount services that all teams use.
	hubCount int
	hubShare float64
	// sharedDatabaseShare is the chance that a service uses another team's database.
	sharedDatabaseShare float64
	// monolithDatabaseCount databases belong to one service, which a third of the routes call.
	monolithDatabaseCount int
	// rareRouteShare is the share of routes that are rare and loop over another team's service.
	rareRouteShare float64
	// trafficSkew is the exponent of the Zipf distribution of requests over routes.
	trafficSkew float64
	// localShare is used by shapes with a teamSize of 0, which meshGenerator builds.
	localShare float64
	// parallelShare is the chance that a call runs in parallel with the previous one. 0 means 0.3.
	parallelShare float64
}

var shapes = []shape{
	{name: "hubs", serviceCount: 1800, databaseCount: 320, teamSize: 18, crossTeamShare: 0.02, hubCount: 8, hubShare: 0.15, trafficSkew: 0.8},
	{name: "shared-databases", serviceCount: 1800, databaseCount: 320, teamSize: 18, crossTeamShare: 0.02, sharedDatabaseShare: 0.15, trafficSkew: 0.8},
	{name: "giant-component", serviceCount: 1800, databaseCount: 320, teamSize: 12, crossTeamShare: 0.25, hubCount: 3, hubShare: 0.02, trafficSkew: 0.6},
	{name: "monolith", serviceCount: 1200, databaseCount: 240, teamSize: 15, crossTeamShare: 0.05, monolithDatabaseCount: 70, trafficSkew: 0.8},
	{name: "uneven-traffic", serviceCount: 1800, databaseCount: 320, teamSize: 18, crossTeamShare: 0.08, hubCount: 3, hubShare: 0.03, rareRouteShare: 0.1, trafficSkew: 1.3},
	{name: "medium", serviceCount: 200, databaseCount: 40, teamSize: 10, crossTeamShare: 0.12, hubCount: 2, hubShare: 0.08, sharedDatabaseShare: 0.05, rareRouteShare: 0.1, trafficSkew: 1},
	{name: "power-law", serviceCount: 1500, databaseCount: 300, localShare: 0.3, trafficSkew: 1.1},
	{name: "chain", serviceCount: 600, databaseCount: 120, localShare: 0.9, trafficSkew: 0.7},
	{name: "fan-out", serviceCount: 900, databaseCount: 150, teamSize: 30, crossTeamShare: 0.15, hubCount: 4, hubShare: 0.1, sharedDatabaseShare: 0.05, parallelShare: 0.85, trafficSkew: 0.9},
}

// handler is one operation of a service, or a store.
type handler struct {
	node, path string
	steps      []step
}

// step calls its target between half of repeatCount and repeatCount times, with some probability.
type step struct {
	target      *handler
	probability float64
	repeatCount int
	// joinsStage runs the calls in parallel with each other and with the previous step.
	joinsStage     bool
	isAsynchronous bool
}

type estate struct {
	routes []*handler
	// cumulativeWeights selects a route.
	cumulativeWeights []float64
}

// generator builds an estate. A service calls only services of a deeper layer, so there is no cycle.
type generator struct {
	shape
	*rand.Rand
	services, databases []*handler
	teamCount           int
}

const layerCount = 4

func (g *generator) getLayer(service int) int {
	return min(layerCount-1, int(math.Sqrt(float64(service%g.teamSize)/float64(g.teamSize))*layerCount*1.1))
}

func (g *generator) drawStep(target *handler, chattyShare float64, maxRepeatCount int) step {
	drawn := step{target: target, probability: 1, repeatCount: 1, joinsStage: g.Float64() < cmp.Or(g.parallelShare, 0.3)}
	if g.Float64() < 0.35 {
		drawn.probability = 0.1 + 0.8*g.Float64()
	}
	if g.Float64() < chattyShare {
		drawn.repeatCount = int(math.Round(2 * math.Pow(float64(maxRepeatCount)/2, g.Float64())))
	}
	return drawn
}

// drawOtherTeam prefers nearby teams, as an organization does.
func (g *generator) drawOtherTeam(team int) int {
	return (team + int(math.Pow(float64(g.teamCount), g.Float64()*g.Float64())+0.5)) % g.teamCount
}

// drawService returns a service of team in a layer from lowLayer to highLayer, or -1.
func (g *generator) drawService(team, lowLayer, highLayer int) int {
	for range 10 * g.teamSize {
		if index := team*g.teamSize + g.IntN(g.teamSize); g.getLayer(index) >= lowLayer && g.getLayer(index) <= highLayer {
			return index
		}
	}
	return -1
}

func (g *generator) drawDatabase(team int) *handler {
	count := g.databaseCount - g.monolithDatabaseCount
	return g.databases[min(count-1, int((float64(team)+g.Float64())*float64(count)/float64(g.teamCount)))]
}

func (g *generator) connectService(index int, hubs []*handler) {
	service, team, layer := g.services[index], index/g.teamSize, g.getLayer(index)
	if caller := g.drawService(team, layer-1, layer-1); caller >= 0 {
		call := g.drawStep(service, 0.08, 8)
		call.isAsynchronous = g.Float64() < 0.05
		g.services[caller].steps = append(g.services[caller].steps, call)
	}
	if callee := g.drawService(team, layer+1, layerCount); callee >= 0 && g.Float64() < 0.3 {
		service.steps = append(service.steps, g.drawStep(g.services[callee], 0.05, 6))
	}
	if callee := g.drawService(g.drawOtherTeam(team), layer+1, layerCount); callee >= 0 && g.Float64() < 2*g.crossTeamShare {
		service.steps = append(service.steps, g.drawStep(g.services[callee], 0.1, 12))
	}
	if g.Float64() < g.hubShare {
		service.steps = append(service.steps, g.drawStep(hubs[int(float64(len(hubs))*g.Float64()*g.Float64())], 0, 0))
	}
	if g.Float64() < g.sharedDatabaseShare {
		service.steps = append(service.steps, g.drawStep(g.drawDatabase(g.drawOtherTeam(team)), 0.3, 12))
	}
	if g.Float64() < 0.5 {
		service.steps = append(service.steps, g.drawStep(g.drawDatabase(team), 0.4, 30))
	}
}

// createRoute returns an entry point of service index, which also calls the monolith or loops.
func (g *generator) createRoute(index int, path string) (route *handler, isRare bool) {
	route = &handler{node: g.services[index].node, path: path}
	for _, call := range g.services[index].steps {
		if path == "main" || g.Float64() < 0.5 {
			route.steps = append(route.steps, call)
		}
	}
	if g.monolithDatabaseCount > 0 && g.IntN(3) == 0 {
		operation := &handler{node: "monolith", path: fmt.Sprintf("%s%s", route.node, path)}
		for range 1 + g.IntN(3) {
			operation.steps = append(operation.steps, g.drawStep(g.databases[g.databaseCount-1-int(float64(g.monolithDatabaseCount)*g.Float64()*g.Float64())], 0.5, 20))
		}
		route.steps = append(route.steps, g.drawStep(operation, 0.1, 3))
	}
	if callee := g.drawService(g.IntN(g.teamCount), layerCount-1, layerCount); callee >= 0 && g.Float64() < g.rareRouteShare {
		route.steps, isRare = append(route.steps, step{target: g.services[callee], probability: 1, repeatCount: 20 + g.IntN(60)}), true
	}
	return route, isRare
}

// createNodes shuffles the names, which keeps the structure out of the order of the nodes.
func (g *generator) createNodes(serviceCount int) {
	for _, number := range g.Perm(serviceCount) {
		g.services = append(g.services, &handler{node: fmt.Sprintf("s%d", number), path: "call"})
	}
	for _, number := range g.Perm(g.databaseCount) {
		g.databases = append(g.databases, &handler{node: fmt.Sprintf("d%d-db", number)})
	}
}

func generateEstate(parameters shape, seed uint64) *estate {
	if parameters.teamSize == 0 {
		return generateMesh(parameters, seed)
	}
	g := &generator{shape: parameters, Rand: rand.New(rand.NewPCG(seed, 0)), teamCount: parameters.serviceCount / parameters.teamSize}
	g.createNodes(g.teamCount * g.teamSize)
	var hubs []*handler
	for range g.hubCount {
		hubs = append(hubs, &handler{node: fmt.Sprintf("hub%d", len(hubs)), path: "call", steps: []step{g.drawStep(&handler{node: fmt.Sprintf("hub%d-cache", len(hubs))}, 0.5, 4)}})
	}
	for index := range g.services {
		g.connectService(index, hubs)
	}
	var common, rare []*handler
	for index, service := range g.services {
		g.Shuffle(len(service.steps), func(i, j int) { service.steps[i], service.steps[j] = service.steps[j], service.steps[i] })
		for _, path := range []string{"main", "list", "edit"} {
			if g.getLayer(index) > 0 {
				break
			}
			if route, isRare := g.createRoute(index, path); isRare {
				rare = append(rare, route)
			} else {
				common = append(common, route)
			}
		}
	}
	g.Shuffle(len(common), func(i, j int) { common[i], common[j] = common[j], common[i] })
	return newEstate(slices.Concat(common, rare), g.trafficSkew)
}

// newEstate distributes the requests over routes, the first of which is the busiest.
func newEstate(routes []*handler, trafficSkew float64) *estate {
	result := &estate{routes: routes}
	var total float64
	for rank := range result.routes {
		total += math.Pow(float64(rank+1), -trafficSkew)
		result.cumulativeWeights = append(result.cumulativeWeights, total)
	}
	return result
}

func (h *handler) drawCall(random *rand.Rand) tracetest.Call {
	call := tracetest.Call{Node: h.node, Path: h.path}
	for _, next := range h.steps {
		if random.Float64() >= next.probability {
			continue
		}
		for range next.repeatCount - random.IntN(next.repeatCount/2+1) {
			callee := next.target.drawCall(random)
			if callee.Asynchronous = next.isAsynchronous; !next.joinsStage || len(call.Stages) == 0 {
				call.Stages = append(call.Stages, nil)
			}
			call.Stages[len(call.Stages)-1] = append(call.Stages[len(call.Stages)-1], callee)
		}
	}
	return call
}

// writeTraces writes three requests of every route, and then random ones up to spanCount spans.
func (e *estate) writeTraces(output io.Writer, spanCount int, seed uint64) error {
	random, encoder := rand.New(rand.NewPCG(seed, 1)), tracetest.Encoder{Seed: seed}
	for count := 0; encoder.SpanCount < spanCount; count++ {
		index := count % len(e.routes)
		if count >= 3*len(e.routes) {
			index = sort.SearchFloat64s(e.cumulativeWeights, random.Float64()*e.cumulativeWeights[len(e.routes)-1])
		}
		if _, err := output.Write(encoder.EncodeTrace(e.routes[index].drawCall(random))); err != nil {
			return err
		}
	}
	return nil
}
