package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
)

// meshGenerator builds an estate without teams, in which the popularity of services follows a power
// law and every operation has its own callees. A service calls only services of a higher index.
type meshGenerator struct {
	generator
	// cumulativePopularity selects a service.
	cumulativePopularity []float64
	operations           map[[2]int]*handler
}

const meshOperationCount = 4

// drawCallee returns a service after caller: a near one with the chance localShare, or a popular one.
func (g *meshGenerator) drawCallee(caller int) int {
	if g.Float64() < g.localShare {
		return min(g.serviceCount-1, caller+1+int(g.ExpFloat64()*8))
	}
	low, high := g.cumulativePopularity[caller], g.cumulativePopularity[g.serviceCount-1]
	return max(caller+1, sort.SearchFloat64s(g.cumulativePopularity, low+g.Float64()*(high-low)))
}

// createOperation returns an operation of service, which it creates with at most depth levels below it.
func (g *meshGenerator) createOperation(service, depth int) *handler {
	key := [2]int{service, g.IntN(meshOperationCount)}
	if known := g.operations[key]; known != nil {
		return known
	}
	created := &handler{node: g.services[service].node, path: fmt.Sprint("op", key[1])}
	g.operations[key] = created
	for range int(g.ExpFloat64() * float64(depth) * 0.45) {
		if service < g.serviceCount-1 {
			created.steps = append(created.steps, g.drawStep(g.createOperation(g.drawCallee(service), depth-1), 0.05, 8))
		}
	}
	if g.Float64() < 0.5 {
		created.steps = append(created.steps, g.drawStep(g.databases[service*g.databaseCount/g.serviceCount], 0.3, 16))
	}
	return created
}

func generateMesh(parameters shape, seed uint64) *estate {
	g := &meshGenerator{generator: generator{shape: parameters, Rand: rand.New(rand.NewPCG(seed, 0))}, operations: map[[2]int]*handler{}}
	g.createNodes(g.serviceCount)
	var total float64
	for _, rank := range g.Perm(g.serviceCount) {
		total += math.Pow(float64(rank+1), -0.9)
		g.cumulativePopularity = append(g.cumulativePopularity, total)
	}
	routes := make([]*handler, g.serviceCount/2)
	for index := range routes {
		service := g.IntN(g.serviceCount - 1)
		routes[index] = &handler{node: g.services[service].node, path: fmt.Sprint("route", index)}
		for range 1 + g.IntN(3) {
			routes[index].steps = append(routes[index].steps, g.drawStep(g.createOperation(g.drawCallee(service), 3), 0.05, 8))
		}
	}
	return newEstate(routes, g.trafficSkew)
}
