package intake

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	tracepb "go.opentelemetry.io/proto/otlp/trace/v1"
	"google.golang.org/protobuf/proto"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/planner/callgraph"
	"siteshift.example/siteshift/internal/planner/callgraph/tracetest"
)

// distributeSpans gives each service's spans to the node that selectNode returns, unless that is nil.
func distributeSpans(t *testing.T, trees string, selectNode func(traceIndex int, service string) *testNode) {
	traceIndex := 0
	for line := range bytes.Lines(tracetest.EncodeTraces(trees)) {
		encoded, err := convertJSONToProtobuf(line)
		require.NoError(t, err)
		var traces tracepb.TracesData
		require.NoError(t, proto.Unmarshal(encoded, &traces))
		for _, part := range traces.GetResourceSpans() {
			if node := selectNode(traceIndex, part.GetResource().GetAttributes()[0].GetValue().GetStringValue()); node != nil {
				encoded, err = proto.Marshal(&tracepb.TracesData{ResourceSpans: []*tracepb.ResourceSpans{part}})
				require.NoError(t, err)
				_, err = node.window.addRequest(encoded)
				require.NoError(t, err)
			}
		}
		traceIndex++
	}
}

func TestNodesThatSampleAtDifferentRatesYieldWholeTraces(t *testing.T) {
	nodes := map[string]*testNode{"shop": startNode(t, "quiet"), "price": startNode(t, "busy")}
	distributeSpans(t, "2000x shop/buy(price(catalog-db*20))", func(_ int, service string) *testNode { return nodes[service] })
	sample := gatherSample(t, 2<<20, nodes["shop"].apiAddress, nodes["price"].apiAddress, nodes["price"].apiAddress)
	require.Positive(t, sample.SamplingLevel)
	graph, err := sample.BuildGraph(&inventory.Inventory{})
	require.NoError(t, err)
	require.Empty(t, graph.Anomalies)
	require.Equal(t, 23*graph.TraceCount, graph.SpanCount)
	require.Len(t, graph.Routes, 1)
	require.InEpsilon(t, 2000, graph.Routes[0].RequestCount, 0.25)
}

func TestFragmentsAreSkippedButAnUntracedCallerLeavesAnEntryPoint(t *testing.T) {
	node := startNode(t, "first")
	distributeSpans(t, "10x browser(shop/buy(price(catalog-db)))", func(traceIndex int, service string) *testNode {
		if service == "browser" || service == "shop" && traceIndex < 3 {
			return nil
		}
		return node
	})
	graph := node.buildGraph(t, &inventory.Inventory{})
	require.EqualValues(t, 3, graph.Anomalies["incomplete traces (skipped)"])
	require.Len(t, graph.Routes, 1)
	require.Equal(t, []any{"shop GET /buy", 7.0}, []any{graph.Routes[0].GetName(), graph.Routes[0].RequestCount})
}

func TestCountedEdgesAddOnlyWhatNoTraceHas(t *testing.T) {
	node := startNode(t, "first")
	inv := &inventory.Inventory{Resources: []inventory.Resource{{Name: "orders", GraphNodes: []string{"orders-db"}}, {Name: "sessions", Cache: true}}}
	for range 2 {
		node.window.AddEdges([]api.EdgeCount{
			{From: "shop", To: "orders", CallCount: 50}, {To: "orders", CallCount: 1}, {From: "legacy", To: "orders", CallCount: 4}, {To: "sessions", CallCount: 3},
		})
	}
	require.Len(t, node.buildGraph(t, inv).Edges, 2)
	node.exportTrees(t, "shop/buy(orders-db)")
	graph := node.buildGraph(t, inv)
	require.Equal(t, []callgraph.Edge{
		{From: "shop", To: "orders-db", CallCount: 1, SequentialCallCount: 1}, {From: "legacy", To: "orders-db", CallCount: 8},
	}, graph.Edges)
	require.Contains(t, graph.Nodes, callgraph.Node{Name: "sessions", Kind: callgraph.KindCache})
	require.Equal(t, map[string]int64{"calls to sessions from an unknown caller (skipped)": 6}, graph.Anomalies)
}

func TestMemoryStaysBoundedOverWeeksAndOldTrafficExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spansPerDay = 40_000
		window := NewWindow("first", bucketCount*24*time.Hour)
		for index := range uint64(21 * spansPerDay) {
			window.addSpan(storedSpan{EncodedSpan: api.EncodedSpan{Data: make([]byte, 320)}, level: getTraceLevel(binary.BigEndian.AppendUint64(nil, index))})
			if index%1000 == 0 {
				time.Sleep(24 * time.Hour / spansPerDay * 1000)
			}
		}
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		require.Less(t, memory.HeapAlloc, uint64(bucketCount*maxBucketByteCount*5/4))
		countSpans := func() (spanCount int) {
			require.NoError(t, window.StreamTraffic(t.Context(), &api.ReadTrafficRequest{MaxByteCount: 1 << 30}, func(chunk *api.TrafficChunk) error {
				spanCount += len(chunk.Spans)
				return nil
			}))
			return spanCount
		}
		require.Greater(t, countSpans(), spansPerDay)
		time.Sleep(window.duration)
		require.Zero(t, countSpans())
	})
}

// BenchmarkDriftSample reads as much as a drift check does from three busy nodes.
func BenchmarkDriftSample(b *testing.B) {
	const nodeCount, maxByteCount = 3, 4 << 20
	var addresses []string
	var nodes []*testNode
	for index := range nodeCount {
		nodes = append(nodes, startNode(b, fmt.Sprint("node-", index)))
		addresses = append(addresses, nodes[index].apiAddress)
	}
	var trees []string
	for index := range 180 {
		trees = append(trees, fmt.Sprintf("50x shop%d/buy(price%[1]d(catalog%[1]d-db*2) stock(stock-db))", index))
	}
	for index, line := range slices.Collect(bytes.Lines(tracetest.EncodeTraces(trees...))) {
		_, err := nodes[index%nodeCount].decodeRequest(line, true)
		require.NoError(b, err)
	}
	sample := gatherSample(b, maxByteCount, addresses...)
	b.Logf("%d spans at level %d", len(sample.spans), sample.SamplingLevel)
	b.Run("gather", func(b *testing.B) {
		for b.Loop() {
			gatherSample(b, maxByteCount, addresses...)
		}
	})
	b.Run("graph", func(b *testing.B) {
		for b.Loop() {
			_, err := sample.BuildGraph(&inventory.Inventory{})
			require.NoError(b, err)
		}
	})
}
