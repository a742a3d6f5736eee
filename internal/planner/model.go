package planner

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/planner/callgraph"
)

const (
	defaultBudgetRoundTrips = 2
	// defaultCallBytes is the assumed size of a request and its response where spans give none.
	defaultCallBytes = 1024
	// tailShare is the share of requests above the 99th percentile.
	tailShare = 0.01
	noNode    = -1
)

// Model is a call graph joined with an inventory and a round-trip time.
type Model struct {
	inventory     *inventory.Inventory
	roundTripTime time.Duration
	nodes         []node
	// nodeIndexes also maps a resource's untraced names to the node that stands for the resource.
	nodeIndexes map[string]int32
	operations  []operation
	routes      []route
	edges       []callgraph.Edge
	warnings    []string
	// unmatchedGraphNodes describes the entries of graph_nodes that the graph lacks.
	unmatchedGraphNodes []string
	// replicatedStoreOf is the result of findReplicatedAffinity, and dependencies that of
	// findTightDependencies.
	replicatedStoreOf []int32
	dependencies      []Dependency
}

type node struct {
	callgraph.Node
	isPinned, runsAtBothSites bool
	// hasOwner marks a store that is handed over, and that an affinity rule can therefore name.
	hasOwner  bool
	byteCount int64
}

// operation is what one affinity rule can match. Call.Operation indexes Model.operations.
type operation struct {
	node int32
	name string
	// isRouted is false for stores and queue consumers, which move at the step to 100%.
	isRouted bool
}

type route struct {
	name  string
	trees []callgraph.Tree
	// share is the fraction of client requests, and rate the requests a second.
	share, rate float64
	// sampleCount is the number of requests that trees represents.
	sampleCount int
	// budget is in round trips.
	budget                   float64
	isCritical, isBackground bool
	// hasIngress is true if a request may arrive at either site, wherever the root runs.
	hasIngress bool
}

// NewModel joins graph with inv, which may be nil. A constraint that names an unknown node or route
// is an error.
func NewModel(graph *callgraph.Graph, inv *inventory.Inventory, roundTripTime time.Duration) (*Model, error) {
	if roundTripTime < time.Microsecond {
		return nil, fmt.Errorf("the round-trip time is %v, expected at least 1µs", roundTripTime)
	}
	m := &Model{inventory: cmp.Or(inv, &inventory.Inventory{}), roundTripTime: roundTripTime, nodeIndexes: map[string]int32{}, edges: graph.Edges}
	if rate := m.inventory.Planning.RequestRate; rate < 0 {
		return nil, fmt.Errorf("planning.request_rate is %g, expected a positive number", rate)
	}
	for _, cause := range slices.Sorted(maps.Keys(graph.Anomalies)) {
		m.addWarning("the input has %d %s", graph.Anomalies[cause], cause)
	}
	m.addNodes(graph)
	if err := m.applyNodeConstraints(); err != nil {
		return nil, err
	}
	m.addRoutes(graph)
	if err := m.applyBudgets(graph); err != nil {
		return nil, err
	}
	m.replicatedStoreOf = m.findReplicatedAffinity()
	m.dependencies = m.findTightDependencies()
	return m, nil
}

func (m *Model) addNode(added callgraph.Node) int32 {
	index, found := m.nodeIndexes[added.Name]
	if !found {
		index = int32(len(m.nodes))
		isStore := added.Kind == callgraph.KindDatabase || added.Kind == callgraph.KindCache
		m.nodes, m.nodeIndexes[added.Name] = append(m.nodes, node{Node: added, hasOwner: isStore && len(m.inventory.Resources) == 0}), index
	}
	return index
}

func (m *Model) addNodes(graph *callgraph.Graph) {
	for _, traced := range graph.Nodes {
		m.addNode(traced)
	}
	for _, service := range m.inventory.Services {
		m.nodes[m.addNode(callgraph.Node{Name: service.Name, Kind: callgraph.KindService})].runsAtBothSites = service.RunsAtBothSites
	}
	for _, resource := range m.inventory.Resources {
		names := append([]string{resource.Name}, resource.GraphNodes...)
		first := max(0, slices.IndexFunc(names, func(name string) bool { _, found := m.nodeIndexes[name]; return found }))
		for _, name := range resource.GraphNodes {
			if _, found := m.nodeIndexes[name]; !found {
				m.unmatchedGraphNodes = append(m.unmatchedGraphNodes, fmt.Sprintf("%q of the resource %s", name, resource.Name))
			}
		}
		representative := m.addNode(callgraph.Node{Name: names[first], Kind: callgraph.GetResourceKind(resource)})
		for _, name := range names {
			if _, found := m.nodeIndexes[name]; !found {
				m.nodeIndexes[name] = representative
			}
			m.nodes[m.nodeIndexes[name]].hasOwner = true
		}
	}
	for index, current := range m.nodes {
		switch {
		case index >= len(graph.Nodes):
			m.addWarning("%s is in no trace, so its dependencies are unknown", current.Name)
		case current.Kind == callgraph.KindQueue:
			m.addWarning("%s is a queue, which the operator moves with its batch", current.Name)
		case current.Kind != callgraph.KindService && !current.hasOwner:
			m.addWarning("%s is not a resource of the inventory, so the operator moves it with its batch", current.Name)
		}
	}
}

// CheckGraphNodes returns an error if an entry of a resource's graph_nodes matches no node.
func (m *Model) CheckGraphNodes() error {
	if len(m.unmatchedGraphNodes) == 0 {
		return nil
	}
	return fmt.Errorf("graph_nodes: no node of the traces matches %s; `siteshift graph` lists the nodes", strings.Join(m.unmatchedGraphNodes, ", "))
}

func (m *Model) addWarning(format string, values ...any) {
	m.warnings = append(m.warnings, fmt.Sprintf(format, values...))
}

func (m *Model) findNodes(context string, names ...string) ([]int32, error) {
	indexes := make([]int32, len(names))
	for position, name := range names {
		var found bool
		indexes[position], found = m.nodeIndexes[name]
		if !found {
			return nil, fmt.Errorf("%s names %q, which is in neither the traces nor the inventory", context, name)
		}
	}
	return indexes, nil
}

func (m *Model) applyNodeConstraints() error {
	pinned, err := m.findNodes("planning.pinned", m.inventory.Planning.Pinned...)
	if err != nil {
		return err
	}
	for _, index := range pinned {
		m.nodes[index].isPinned = true
		if m.nodes[index].runsAtBothSites {
			return fmt.Errorf("conflict: %s is pinned and runs at both sites", m.nodes[index].Name)
		}
	}
	for name, size := range m.inventory.Planning.DataSizes {
		sized, err := m.findNodes("planning.data_sizes", name)
		if err != nil {
			return err
		}
		m.nodes[sized[0]].byteCount += int64(size)
	}
	return nil
}

var (
	// templatePattern matches a method and a path whose segments are literals or parameters.
	templatePattern = regexp.MustCompile(`^[A-Z]+ (/(\{\w+\}|[^/{}* ]*))+$`)
	// routerSyntaxPattern matches what a router does not read literally: a regular expression, an optional part or a partial parameter.
	routerSyntaxPattern = regexp.MustCompile(`[()\[\]<>^$?+|\\]|[/.-]:`)
)

func (m *Model) addRoutes(graph *callgraph.Graph) {
	isMatchable := make([]bool, len(graph.Operations))
	for index, name := range graph.Operations {
		isMatchable[index] = templatePattern.MatchString(name) && !routerSyntaxPattern.MatchString(name)
	}
	var clientRequestCount float64
	for _, traced := range graph.Routes {
		if !traced.Background {
			clientRequestCount += traced.RequestCount
		}
	}
	clientRequestCount = max(1, clientRequestCount)
	rate := cmp.Or(m.inventory.Planning.RequestRate, clientRequestCount/max(1, graph.DurationSeconds))
	operationIndexes := map[operation]int32{}
	for _, traced := range graph.Routes {
		added := route{
			name: traced.GetName(), isBackground: traced.Background, sampleCount: traced.SampleCount, rate: rate * traced.RequestCount / clientRequestCount,
		}
		root := m.nodes[m.nodeIndexes[traced.Service]]
		added.hasIngress = root.runsAtBothSites || !traced.Background && len(m.inventory.Ingress.Routes) > 0
		if !traced.Background {
			added.share = traced.RequestCount / clientRequestCount
		}
		for _, tree := range traced.Trees {
			tree.Calls = slices.Clone(tree.Calls)
			for position := range tree.Calls {
				call := &tree.Calls[position]
				key := operation{node: call.Node, isRouted: m.nodes[call.Node].Kind == callgraph.KindService}
				if isMatchable[call.Operation] {
					key.name = graph.Operations[call.Operation]
				} else if position == 0 && traced.Background {
					key.isRouted = false
				}
				if _, found := operationIndexes[key]; !found {
					m.operations, operationIndexes[key] = append(m.operations, key), int32(len(m.operations))
				}
				call.Operation, call.ByteCount = operationIndexes[key], cmp.Or(call.ByteCount, defaultCallBytes)
			}
			added.trees = append(added.trees, tree)
		}
		m.routes = append(m.routes, added)
	}
}

func (m *Model) applyBudgets(graph *callgraph.Graph) error {
	planning := m.inventory.Planning
	for index := range m.routes {
		m.routes[index].budget = defaultBudgetRoundTrips
	}
	for _, entry := range append([]inventory.RouteBudget{{Budget: planning.DefaultBudget}}, planning.Routes...) {
		if entry.Budget != nil && *entry.Budget < 0 {
			return fmt.Errorf("planning: a budget is %v, expected 0 or more", *entry.Budget)
		}
		isMatched := false
		for index, traced := range graph.Routes {
			if (entry.Service == "" || entry.Service == traced.Service) && matchOperation(entry.Operation, traced.Operation) {
				isMatched = true
				m.routes[index].isCritical = m.routes[index].isCritical || entry.Critical
				if entry.Budget != nil {
					m.routes[index].budget = float64(*entry.Budget) / float64(m.roundTripTime)
				}
			}
		}
		if !isMatched {
			return fmt.Errorf("planning.routes: no traced route has service %q and operation %q; `siteshift graph` lists the routes", entry.Service, entry.Operation)
		}
	}
	return nil
}

// matchOperation reports whether name fits template, as domain.AffinityRule.Operation defines it.
func matchOperation(template, name string) bool {
	return template == "" || slices.EqualFunc(strings.Split(template, "/"), strings.Split(name, "/"), func(expected, actual string) bool {
		return expected == actual || strings.HasPrefix(expected, "{")
	})
}

func (m *Model) convertToMilliseconds(roundTrips float64) float64 {
	return roundToThousandths(roundTrips * float64(m.roundTripTime) / float64(time.Millisecond))
}

func (m *Model) listNames(indexes []int32) []string {
	names := make([]string, len(indexes))
	for position, index := range indexes {
		names[position] = m.nodes[index].Name
	}
	slices.Sort(names)
	return names
}
