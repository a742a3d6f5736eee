package generated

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
	operations           map[[2]int]*Handler
}

const meshOperationCount = 4

// drawCallee returns a service after caller: a near one with the chance LocalShare, or a popular one.
func (g *meshGenerator) drawCallee(caller int) int {
	if g.Float64() < g.LocalShare {
		return min(g.ServiceCount-1, caller+1+int(g.ExpFloat64()*8))
	}
	low, high := g.cumulativePopularity[caller], g.cumulativePopularity[g.ServiceCount-1]
	return max(caller+1, sort.SearchFloat64s(g.cumulativePopularity, low+g.Float64()*(high-low)))
}

// createOperation returns an operation of service, which it creates with at most depth levels below it.
func (g *meshGenerator) createOperation(service, depth int) *Handler {
	key := [2]int{service, g.IntN(meshOperationCount)}
	if known := g.operations[key]; known != nil {
		return known
	}
	created := &Handler{Node: g.services[service].Node, Path: fmt.Sprint("op", key[1])}
	g.operations[key] = created
	for range int(g.ExpFloat64() * float64(depth) * 0.45) {
		if service < g.ServiceCount-1 {
			created.Steps = append(created.Steps, g.drawStep(g.createOperation(g.drawCallee(service), depth-1), 0.05, 8))
		}
	}
	if g.Float64() < 0.5 {
		created.Steps = append(created.Steps, g.drawStep(g.databases[service*g.DatabaseCount/g.ServiceCount], 0.3, 16))
	}
	return created
}

func generateMesh(parameters Shape, seed uint64) *Estate {
	g := &meshGenerator{generator: generator{Shape: parameters, Rand: rand.New(rand.NewPCG(seed, 0))}, operations: map[[2]int]*Handler{}}
	g.createNodes(g.ServiceCount)
	var total float64
	for _, rank := range g.Perm(g.ServiceCount) {
		total += math.Pow(float64(rank+1), -0.9)
		g.cumulativePopularity = append(g.cumulativePopularity, total)
	}
	routes := make([]*Handler, g.ServiceCount/2)
	for index := range routes {
		service := g.IntN(g.ServiceCount - 1)
		routes[index] = &Handler{Node: g.services[service].Node, Path: fmt.Sprint("route", index)}
		for range 1 + g.IntN(3) {
			routes[index].Steps = append(routes[index].Steps, g.drawStep(g.createOperation(g.drawCallee(service), 3), 0.05, 8))
		}
	}
	return newEstate(routes, g.TrafficSkew)
}
