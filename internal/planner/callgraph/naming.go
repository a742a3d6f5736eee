package callgraph

import (
	"cmp"
	"encoding/binary"
	"maps"
	"net"
	"slices"

	"siteshift.example/siteshift/internal/inventory"
)

func (e endpoint) getAddress() string {
	if e.port == "" || e.host == "" {
		return e.host
	}
	return net.JoinHostPort(e.host, e.port)
}

// getQualifiedName returns "system:address/namespace", without the parts that are missing.
func (e endpoint) getQualifiedName() string {
	name := cmp.Or(e.system, string(e.kind))
	if location := cmp.Or(e.getAddress(), e.name); location != "" && location != name {
		name += ":" + location
	}
	if e.namespace != "" && e.namespace != e.name {
		name += "/" + e.namespace
	}
	return name
}

// getShortName returns the name that a store has if no other node claims it. A Redis database
// number identifies nothing.
func (e endpoint) getShortName() string {
	switch {
	case countDigits(e.namespace) < len(e.namespace):
		return e.namespace
	case e.host == "" && e.name != "":
		return e.name
	}
	return e.getQualifiedName()
}

func (b *Builder) listUsedEndpoints() map[int32]endpoint {
	used := map[int32]endpoint{}
	for index := range b.services {
		used[index] = b.endpoints.values[index]
	}
	for pair := range b.edges {
		used[pair[0]], used[pair[1]] = b.endpoints.values[pair[0]], b.endpoints.values[pair[1]]
	}
	return used
}

// completeStores replaces a store that some spans describe only in part by its fullest description, if only one fits.
func completeStores(used map[int32]endpoint) {
	completions := map[endpoint]map[endpoint]bool{}
	for index, value := range used {
		if value.kind != KindService && value.host != "" {
			value.name = ""
			used[index] = value
		}
		for _, partial := range value.listPartialForms() {
			addToSet(completions, partial, value)
		}
	}
	for index, value := range used {
		complete := slices.DeleteFunc(slices.Collect(maps.Keys(completions[value])), func(other endpoint) bool { return completions[other] != nil })
		if len(complete) == 1 {
			used[index] = complete[0]
		}
	}
}

// listPartialForms returns the endpoints of the spans that omit some of a store's system, location
// and namespace, but still identify it.
func (e endpoint) listPartialForms() (forms []endpoint) {
	for _, system := range []string{e.system, ""} {
		for _, form := range []endpoint{e, {kind: e.kind, name: e.name, host: e.host, port: e.port}, {kind: e.kind, namespace: e.namespace}} {
			form.system = system
			if e.kind != KindService && form != e && cmp.Or(form.name, form.host, form.namespace) != "" {
				forms = append(forms, form)
			}
		}
	}
	return forms
}

func addToSet[K, V comparable](sets map[K]map[V]bool, key K, value V) {
	if sets[key] == nil {
		sets[key] = map[V]bool{}
	}
	sets[key][value] = true
}

// nameEndpoints returns the node of each endpoint in use. The node of an unknown host has no name.
func (b *Builder) nameEndpoints(inv *inventory.Inventory, anomalies map[string]int64) map[int32]Node {
	used, nodes := b.listUsedEndpoints(), map[int32]Node{}
	addresses := newResolver(inv)
	unifyStores(used, addresses, anomalies)
	completeStores(used)
	addresses.addDatabases(used)
	for index, value := range used {
		if node, found := addresses.findStoreNode(value); found {
			nodes[index] = node
			delete(used, index)
		}
	}
	// claims maps a short name to the qualified names that have it, and to "" if a service has it.
	claims := map[string]map[string]bool{}
	for _, service := range inv.Services {
		addToSet(claims, service.Name, "")
	}
	for index, name := range b.nameServices(used, inv, addresses, anomalies) {
		nodes[index] = Node{Kind: KindService, Name: name}
		addToSet(claims, name, "")
		delete(used, index)
	}
	for _, value := range used {
		addToSet(claims, value.getShortName(), value.getQualifiedName())
	}
	for index, value := range used {
		node := Node{Kind: value.kind, Name: value.getShortName()}
		if len(claims[node.Name]) > 1 {
			node.Name = value.getQualifiedName()
			if claims[node.Name][""] {
				node.Name = string(value.kind) + ":" + node.Name
			}
		}
		if value.host != "" {
			node.Instance = endpoint{kind: value.kind, system: value.system, host: value.host, port: value.port}.getQualifiedName()
		}
		nodes[index] = node
	}
	b.reportAmbiguousStores(used, nodes, inv, anomalies)
	return nodes
}

func (b *Builder) buildGraph(inv *inventory.Inventory) *Graph {
	graph := &Graph{
		SpanCount: b.spanCount, TraceCount: b.traceCount, Edges: []Edge{}, Anomalies: maps.Clone(b.anomalies),
		Operations: append([]string{""}, b.operations.values[min(1, len(b.operations.values)):]...), DurationSeconds: float64(b.lastEnd-b.firstStart) / 1e9,
	}
	nodes := b.nameEndpoints(inv, graph.Anomalies)
	graph.Nodes = slices.SortedFunc(maps.Values(nodes), func(x, y Node) int {
		return cmp.Or(cmp.Compare(x.Name, y.Name), cmp.Compare(x.Kind, y.Kind), cmp.Compare(y.Instance, x.Instance))
	})
	graph.Nodes = slices.CompactFunc(graph.Nodes, func(x, y Node) bool { return x.Name == y.Name })
	graph.Nodes = slices.DeleteFunc(graph.Nodes, func(node Node) bool { return node.Name == "" })
	nodeIndexes := slices.Repeat([]int32{-1}, len(b.endpoints.values))
	for endpointIndex, node := range nodes {
		if index, found := slices.BinarySearchFunc(graph.Nodes, node.Name, func(node Node, name string) int { return cmp.Compare(node.Name, name) }); found {
			nodeIndexes[endpointIndex] = int32(index)
		}
	}
	edges := map[[2]string]Edge{}
	for pair, counts := range b.edges {
		from, to := nodes[pair[0]].Name, nodes[pair[1]].Name
		if b.endpoints.values[pair[1]].isInferred {
			graph.Anomalies["store calls without db.* attributes (recognized by span name, as a store of each caller)"] += counts.CallCount
		}
		if to == "" {
			graph.Anomalies["calls to the untraced host "+cmp.Or(b.endpoints.values[pair[1]].host, "of unknown name")+" (skipped)"] += counts.CallCount
		} else if sum := edges[[2]string{from, to}]; from != to {
			edges[[2]string{from, to}] = Edge{from, to, sum.CallCount + counts.CallCount, sum.SequentialCallCount + counts.SequentialCallCount}
		}
	}
	graph.Edges = slices.AppendSeq(graph.Edges, maps.Values(edges))
	slices.SortFunc(graph.Edges, func(x, y Edge) int { return cmp.Or(cmp.Compare(x.From, y.From), cmp.Compare(x.To, y.To)) })
	routes := b.sampler.mergeRoutes(nodeIndexes)
	keys := slices.SortedFunc(maps.Keys(routes), func(x, y routeKey) int {
		return cmp.Or(cmp.Compare(x.service, y.service),
			cmp.Compare(graph.Operations[x.operation], graph.Operations[y.operation]), cmp.Compare(x.origin, y.origin))
	})
	for _, key := range keys {
		sample := routes[key]
		graph.Routes = append(graph.Routes, Route{
			Service: graph.Nodes[key.service].Name, Operation: graph.Operations[key.operation], Background: key.origin == originBackground,
			RequestCount: sample.requestCount, TraceCount: sample.traceCount,
			Trees: mergeTrees(sample.trees, nodeIndexes), SampleCount: len(sample.trees), Durations: sample.listDurations(),
		})
	}
	return graph
}

// mergeTrees renumbers the nodes of the sampled trees, and merges the trees that differ only in
// byte counts. A call to an unknown host becomes a call to the caller itself, which costs nothing.
func mergeTrees(sample []sampledTree, nodeIndexes []int32) []Tree {
	var total float64
	for _, tree := range sample {
		total += float64(tree.adjustedCount)
	}
	var trees []Tree
	var key []byte
	indexes := map[string]int{}
	for _, tree := range sample {
		calls, share := slices.Clone(tree.calls), float64(tree.adjustedCount)/total
		key = key[:0]
		for index := range calls {
			call := &calls[index]
			call.Node = nodeIndexes[call.Node]
			for child := index + 1; child < index+int(call.Size); child += int(calls[child].Size) {
				if nodeIndexes[calls[child].Node] < 0 {
					calls[child].Node = tree.calls[index].Node
				}
			}
			for _, field := range []int32{call.Node, call.Operation, call.Size, call.PredecessorCount} {
				key = binary.AppendUvarint(key, uint64(field))
			}
			key, _ = binary.Append(key, binary.LittleEndian, call.Asynchronous)
		}
		index, found := indexes[string(key)]
		if !found {
			index = len(trees)
			trees, indexes[string(key)] = append(trees, Tree{Calls: calls}), index
		}
		merged := &trees[index]
		merged.Share += share
		for position := range calls {
			mean := &merged.Calls[position].ByteCount
			*mean += int32(float64(calls[position].ByteCount-*mean) * share / merged.Share)
		}
	}
	return trees
}
