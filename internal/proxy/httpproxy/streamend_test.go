package httpproxy_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/proxy/httpproxy"
)

func TestRollbackEndsEventStreamThatHasNoResponseHeaders(t *testing.T) {
	received, responses := make(chan struct{}, 1), make(chan result, 1)
	f := newFixtureWithHandler(t, func(_ http.ResponseWriter, request *http.Request) {
		received <- struct{}{}
		<-request.Context().Done()
	}, drainStreams(""))
	for operation, expectedStatus := range map[string]int{"GET /events": http.StatusOK, "POST /events": http.StatusBadGateway} {
		f.setWeight(100)
		go func() { responses <- f.callIngress(operation, "", "Accept", "text/event-stream") }()
		require.Eventually(t, func() bool { return len(received) > 0 }, testTimeout, pollInterval)
		<-received
		f.setWeight(0)
		response := <-responses
		require.Equal(t, expectedStatus, response.status)
		require.Equal(t, expectedStatus == http.StatusOK, response.header.Get("Content-Type") == "text/event-stream")
	}
}

func TestTheEndOfAListenersDrainClosesWebSocketsWithAStatus(t *testing.T) {
	f := newFixtureWithHandler(t, sendSiteMessages)
	ctx, closeUpgrades := httpproxy.WithUpgradeClose(t.Context())
	listener := openListener(t)
	f.north.ingress = listener
	go func() { _ = httpproxy.Serve(ctx, listener, f.north.ServeIngress) }()
	connection := f.openWebSocket("north")
	closeUpgrades()
	readUntilClosed(t, connection)
}

func TestGRPCStreamWhoseUpstreamDisconnectsEndsWithUnavailable(t *testing.T) {
	var instance *httptest.Server
	f := newFixture(t, []string{startInstance(t, "north", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/grpc")
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}, func(server *httptest.Server) {
		instance, server.Config.Protocols = server, &http.Protocols{}
		server.Config.Protocols.SetUnencryptedHTTP2(true)
	})}, nil)
	request := newRequest(t, f.north.ingress, "POST /shop.Orders/Watch", strings.NewReader("\x00\x00\x00\x00\x00"), "Content-Type", "application/grpc")
	response, err := newClient(t, 2).Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	instance.CloseClientConnections()
	_, err = io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "14", response.Trailer.Get("Grpc-Status"))
}
