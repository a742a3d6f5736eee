package intake

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	commonpb "go.opentelemetry.io/proto/otlp/common/v1"
	resourcepb "go.opentelemetry.io/proto/otlp/resource/v1"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/planner/callgraph"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	serviceNameKey = "service.name"
	// untracedOperationPrefix and the callee name the route of an edge that only proxies have counted.
	untracedOperationPrefix = "untraced calls to "
)

// ErrNoTraffic reports a sample without a trace or a counted edge.
var ErrNoTraffic = errors.New("the control nodes hold no recent traces; export OTLP to the otlp_addresses of the inventory")

// Sample is the joined traffic of several control nodes.
type Sample struct {
	// Warnings names the nodes that did not answer.
	Warnings []string
	// SamplingLevel is as in api.TrafficChunk.
	SamplingLevel int
	spans         []api.EncodedSpan
	edges         map[edgeKey]int64
	// ingressCounts maps a service to the calls of outside clients.
	ingressCounts map[string]int64
}

// GatherSample sends request to each address, and reads until ctx ends. A node that
// answers at several addresses counts once.
func GatherSample(ctx context.Context, client *rpc.Client, addresses []string, request api.ReadTrafficRequest) *Sample {
	sample := &Sample{edges: map[edgeKey]int64{}, ingressCounts: map[string]int64{}}
	chunks, failures := make([][]*api.TrafficChunk, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			failures[index] = rpc.ReadTraffic.Call(ctx, client, address, &request, func(chunk *api.TrafficChunk) error {
				chunks[index] = append(chunks[index], chunk)
				return nil
			})
		})
	}
	calls.Wait()
	isJoined := map[string]bool{}
	for index, address := range addresses {
		if failures[index] != nil {
			sample.Warnings = append(sample.Warnings, fmt.Sprintf("the recent traffic lacks that of the control node at %s: %v", address, failures[index]))
			continue
		}
		if len(chunks[index]) == 0 || isJoined[chunks[index][0].Node] {
			continue
		}
		for _, chunk := range chunks[index] {
			isJoined[chunk.Node] = true
			sample.spans, sample.SamplingLevel = append(sample.spans, chunk.Spans...), max(sample.SamplingLevel, chunk.SamplingLevel)
			for _, edge := range chunk.Edges {
				switch edge.From {
				case api.CallerOutside:
					sample.ingressCounts[edge.To] += edge.CallCount
				case api.CallerOtherSite, api.CallerOpenStream: // The proxy that steered the call has counted it too.
				default:
					sample.edges[edgeKey{edge.From, edge.To}] += edge.CallCount
				}
			}
		}
	}
	return sample
}

// visitSpans calls visit with each span of the traces that every node has sampled, except those of skippedTraceIDs. It decodes
// a part of the spans at a time, on several cores.
func (s *Sample) visitSpans(skippedTraceIDs map[string]bool, visit func(service string, span *tracepb.Span)) {
	const workerCount = 4
	for part := range slices.Chunk(s.spans, chunkSpanCount) {
		spans := make([]*tracepb.Span, len(part))
		var workers sync.WaitGroup
		for firstIndex := range workerCount {
			workers.Go(func() {
				for index := firstIndex; index < len(part); index += workerCount {
					if traceID := findField(part[index].Data, spanTraceIDField); getTraceLevel(traceID) >= s.SamplingLevel && !skippedTraceIDs[string(traceID)] {
						if span := new(tracepb.Span); proto.Unmarshal(part[index].Data, span) == nil {
							spans[index] = span
						}
					}
				}
			})
		}
		workers.Wait()
		for index, span := range spans {
			if span != nil {
				visit(part[index].Service, span)
			}
		}
	}
}

// findIncompleteTraces returns the ids of the traces that lack a parent span because it is still in
// flight, has expired or was lost. An operation whose parent is in no trace is instead an entry point
// with an untraced caller.
func (s *Sample) findIncompleteTraces() map[string]bool {
	type spanKey struct{ traceID, spanID string }
	type operation struct{ service, name string }
	isPresent, parents := make(map[spanKey]bool, len(s.spans)), map[operation][]spanKey{}
	for _, encoded := range s.spans {
		var fields [spanNameField + 1][]byte
		err := visitFields(encoded.Data, func(number protowire.Number, _, content []byte) error {
			if number <= spanNameField {
				fields[number] = content
			}
			return nil
		})
		if err != nil || getTraceLevel(fields[spanTraceIDField]) < s.SamplingLevel {
			continue
		}
		traceID, parentID := string(fields[spanTraceIDField]), fields[spanParentIDField]
		isPresent[spanKey{traceID, string(fields[spanIDField])}] = true
		if key := (operation{encoded.Service, string(fields[spanNameField])}); slices.ContainsFunc(parentID, func(value byte) bool { return value != 0 }) {
			parents[key] = append(parents[key], spanKey{traceID, string(parentID)})
		}
	}
	incomplete := map[string]bool{}
	for _, keys := range parents {
		if slices.ContainsFunc(keys, func(key spanKey) bool { return isPresent[key] }) {
			for _, key := range keys {
				if !isPresent[key] {
					incomplete[key.traceID] = true
				}
			}
		}
	}
	return incomplete
}

// BuildGraph returns the call graph of the complete traces and of the edges that proxies counted.
// Request counts are scaled to the traffic before sampling.
func (s *Sample) BuildGraph(inv *inventory.Inventory) (*callgraph.Graph, error) {
	builder, incomplete := callgraph.NewBuilder(nil), s.findIncompleteTraces()
	s.visitSpans(incomplete, func(service string, span *tracepb.Span) {
		name := &commonpb.KeyValue{Key: serviceNameKey, Value: &commonpb.AnyValue{Value: &commonpb.AnyValue_StringValue{StringValue: service}}}
		// Build repeats the first error.
		_ = builder.AddResourceSpans(&tracepb.ResourceSpans{
			Resource: &resourcepb.Resource{Attributes: []*commonpb.KeyValue{name}}, ScopeSpans: []*tracepb.ScopeSpans{{Spans: []*tracepb.Span{span}}},
		})
	})
	graph, err := builder.Build(inv)
	switch {
	case errors.Is(err, callgraph.ErrNoSpans) && len(s.edges) == 0:
		return nil, ErrNoTraffic
	case errors.Is(err, callgraph.ErrNoSpans):
		graph = &callgraph.Graph{Operations: []string{""}, Anomalies: map[string]int64{}}
	case err != nil:
		return nil, err
	}
	if len(incomplete) > 0 {
		graph.Anomalies["incomplete traces (skipped)"] = int64(len(incomplete))
	}
	for index := range graph.Routes {
		graph.Routes[index].RequestCount = math.Ldexp(graph.Routes[index].RequestCount, s.SamplingLevel)
	}
	s.addCountedEdges(graph, inv)
	return graph, nil
}

// addCountedEdges adds the counted edges that no trace has. Their order within a request is unknown,
// so each becomes a background route of one call, which the planner prices as link load.
func (s *Sample) addCountedEdges(graph *callgraph.Graph, inv *inventory.Inventory) {
	// indexes and isTraced use a resource's own name for each of its graph nodes.
	indexes, isTraced := map[string]int32{}, map[edgeKey]bool{}
	inventoryNames, kinds := map[string]string{}, map[string]callgraph.NodeKind{}
	for _, resource := range inv.Resources {
		kinds[resource.Name] = callgraph.KindDatabase
		if resource.Cache {
			kinds[resource.Name] = callgraph.KindCache
		}
		for _, name := range resource.GraphNodes {
			inventoryNames[name] = resource.Name
		}
	}
	for index, node := range graph.Nodes {
		indexes[cmp.Or(inventoryNames[node.Name], node.Name)] = int32(index)
	}
	for _, edge := range graph.Edges {
		to := cmp.Or(inventoryNames[edge.To], edge.To)
		isTraced[edgeKey{edge.From, to}], isTraced[edgeKey{"", to}] = true, true
	}
	addNode := func(name string) int32 {
		if _, found := indexes[name]; !found {
			indexes[name] = int32(len(graph.Nodes))
			graph.Nodes = append(graph.Nodes, callgraph.Node{Name: name, Kind: cmp.Or(kinds[name], callgraph.KindService)})
		}
		return indexes[name]
	}
	for _, key := range slices.SortedFunc(maps.Keys(s.edges), compareEdgeKeys) {
		if isTraced[key] || key.from == key.to {
			continue
		}
		to, count := addNode(key.to), s.edges[key]
		if key.from == "" {
			graph.Anomalies["calls to "+key.to+" from an unknown caller (skipped)"] = count
			continue
		}
		calls := []callgraph.Call{{Node: addNode(key.from), Size: 2}, {Node: to, Size: 1}}
		graph.Edges = append(graph.Edges, callgraph.Edge{From: key.from, To: graph.Nodes[to].Name, CallCount: count})
		graph.Routes = append(graph.Routes, callgraph.Route{
			Service: key.from, Operation: untracedOperationPrefix + graph.Nodes[to].Name, Background: true,
			RequestCount: float64(count), Trees: []callgraph.Tree{{Share: 1, Calls: calls}},
		})
	}
}

func compareEdgeKeys(x, y edgeKey) int {
	return cmp.Or(cmp.Compare(x.from, y.from), cmp.Compare(x.to, y.to))
}
