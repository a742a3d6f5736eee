package callgraph

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxSampleSize is the number of trees kept for a route while memory allows.
	maxSampleSize = 512
	// maxSampledCallCount limits the calls in all kept trees.
	maxSampledCallCount = 1 << 20
	// maxRouteCount limits the routes. Later ones are merged into one route for each service.
	maxRouteCount = 20_000
)

// origin says whether a client waits for a request.
type origin uint8

const (
	originClient origin = iota
	originBackground
)

type routeKey struct {
	service, operation int32
	origin             origin
}

type sampledTree struct {
	priority      uint64
	adjustedCount float32
	calls         []Call
	duration      time.Duration
	isFailed      bool
}

type routeSample struct {
	requestCount float64
	traceCount   int
	// trees is sorted by priority.
	trees []sampledTree
}

func (s *routeSample) listDurations() (durations []time.Duration) {
	for _, tree := range s.trees {
		if !tree.isFailed {
			durations = append(durations, tree.duration)
		}
	}
	return durations
}

// sampler keeps, for each route, the trees with the lowest priorities. A priority is a hash of the
// trace id, so the sample is uniform, and a rare route keeps all its requests.
type sampler struct {
	routes                map[routeKey]*routeSample
	sampleSize, callCount int
}

func newSampler() sampler {
	return sampler{routes: map[routeKey]*routeSample{}, sampleSize: maxSampleSize}
}

func (s *sampler) addTree(key routeKey, tree sampledTree) {
	if s.routes[key] == nil && len(s.routes) >= maxRouteCount {
		key.operation = 0
	}
	route := s.routes[key]
	if route == nil {
		route = &routeSample{}
		s.routes[key] = route
	}
	route.traceCount++
	route.requestCount += float64(tree.adjustedCount)
	index, _ := slices.BinarySearchFunc(route.trees, tree.priority, func(tree sampledTree, priority uint64) int { return cmp.Compare(tree.priority, priority) })
	if index >= s.sampleSize {
		return
	}
	tree.calls = slices.Clone(tree.calls)
	route.trees = slices.Insert(route.trees, index, tree)
	s.callCount += len(tree.calls)
	s.truncateSample(route)
	for s.callCount > maxSampledCallCount && s.sampleSize > 1 {
		s.sampleSize = s.sampleSize * 7 / 8
		for _, route := range s.routes {
			s.truncateSample(route)
		}
	}
}

// mergeRoutes returns the routes by the indexes of their nodes, since several endpoints can be one node.
func (s *sampler) mergeRoutes(nodeIndexes []int32) map[routeKey]routeSample {
	routes := map[routeKey]routeSample{}
	for key, route := range s.routes {
		key.service = nodeIndexes[key.service]
		other := routes[key]
		trees := slices.Concat(other.trees, route.trees)
		slices.SortStableFunc(trees, func(x, y sampledTree) int { return cmp.Compare(x.priority, y.priority) })
		routes[key] = routeSample{other.requestCount + route.requestCount, other.traceCount + route.traceCount, trees[:min(len(trees), s.sampleSize)]}
	}
	return routes
}

func (s *sampler) truncateSample(route *routeSample) {
	if len(route.trees) > s.sampleSize {
		for _, tree := range route.trees[s.sampleSize:] {
			s.callCount -= len(tree.calls)
		}
		route.trees = slices.Delete(route.trees, s.sampleSize, len(route.trees))
	}
}
