package intake

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/identity/identitytest"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/planner/callgraph"
	"siteshift.example/siteshift/internal/planner/callgraph/tracetest"
	"siteshift.example/siteshift/internal/transport/rpc"
	"siteshift.example/siteshift/test/loopback"
)

// testNode is the part of a control node that receives and serves traffic.
type testNode struct {
	*Receiver
	otlpAddress, apiAddress string
}

func startServer(t testing.TB, serve func(context.Context, net.Listener) error) (address string) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(t, serve(t.Context(), listener)) })
	t.Cleanup(server.Wait)
	return listener.Addr().String()
}

func startNode(t testing.TB, name string) *testNode {
	node, mux := &testNode{Receiver: NewReceiver(NewWindow(name, time.Hour))}, http.NewServeMux()
	rpc.ReadTraffic.Register(mux, node.window.StreamTraffic)
	node.otlpAddress = startServer(t, node.Serve)
	node.apiAddress = startServer(t, func(ctx context.Context, listener net.Listener) error {
		return rpc.Serve(ctx, listener, identitytest.NewNode(identity.RoleControl, name, "north"), mux)
	})
	return node
}

func (n *testNode) postRequest(t *testing.T, contentType, encoding string, body []byte) (statusCode int, text string) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+n.otlpAddress+"/v1/traces", bytes.NewReader(body))
	require.NoError(t, err)
	request.Header = http.Header{"Content-Type": {contentType}, "Content-Encoding": {encoding}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

// exportTrees exports trees in the notation of tracetest.EncodeTraces.
func (n *testNode) exportTrees(t *testing.T, trees ...string) {
	for line := range bytes.Lines(tracetest.EncodeTraces(trees...)) {
		statusCode, text := n.postRequest(t, jsonContentType, "", line)
		require.Equal(t, http.StatusOK, statusCode, text)
	}
}

func gatherSample(t testing.TB, maxByteCount int, addresses ...string) *Sample {
	client := rpc.NewClient(identitytest.NewUser(identity.RoleViewer))
	defer client.Close()
	return GatherSample(t.Context(), client, addresses, api.ReadTrafficRequest{MaxByteCount: maxByteCount})
}

func (n *testNode) buildGraph(t *testing.T, inv *inventory.Inventory) *callgraph.Graph {
	graph, err := gatherSample(t, maxBucketByteCount, n.apiAddress).BuildGraph(inv)
	require.NoError(t, err)
	return graph
}
