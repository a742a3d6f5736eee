package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"siteshift.example/siteshift/internal/lab/toolchain"
	"siteshift.example/siteshift/internal/proxy/httpproxy"
	"siteshift.example/siteshift/internal/transport/link"
)

func TestEndpointsCanExchangeTheirAddresses(t *testing.T) {
	addresses, claim, err := toolchain.ClaimLoopbackRange()
	require.NoError(t, err)
	defer claim.Close()
	server := newEndpointServer(t.Context(), &listenerSet{byAddress: map[string]*net.TCPListener{}})
	defer func() { require.NoError(t, server.drainEndpoints()) }()
	for _, names := range [][]string{{"first", "second"}, {"second", "first"}} {
		var endpoints []endpoint
		for index, name := range names {
			var serve serveFunc = func(ctx context.Context, listener net.Listener) error {
				link.ServeConnections(ctx, listener, func(_ context.Context, client net.Conn) { _, _ = io.WriteString(client, name) })
				return nil
			}
			endpoints = append(endpoints, endpoint{endpointKey{name: name, address: addresses.GetAddress(2, 7000+index)}, func() (serveFunc, error) { return serve, nil }})
		}
		require.NoError(t, server.setEndpoints(endpoints))
		for _, expected := range endpoints {
			client, err := net.Dial("tcp", expected.address)
			require.NoError(t, err)
			answer, _ := io.ReadAll(client)
			require.NoError(t, client.Close())
			require.Equal(t, expected.name, string(answer))
		}
	}
}

// memoryListener reports its close as a socket does.
type memoryListener struct{ *bufconn.Listener }

func (l memoryListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, net.ErrClosed
	}
	return connection, nil
}

func TestARequestThatADrainAcceptsLateHasTheWholeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const poolSize, requestInterval, workDuration = 40, 100 * time.Millisecond, 9 * time.Second
		server, listener := newEndpointServer(t.Context(), &listenerSet{}), memoryListener{bufconn.Listen(1 << 10)}
		server.startEndpoint(endpointKey{}, func(ctx context.Context, _ net.Listener) error {
			return httpproxy.Serve(ctx, listener, func(writer http.ResponseWriter, _ *http.Request) {
				time.Sleep(workDuration)
				writer.WriteHeader(http.StatusNoContent)
			})
		})
		var pool []net.Conn
		for range poolSize {
			client, err := listener.Dial()
			require.NoError(t, err)
			pool = append(pool, client)
		}
		synctest.Wait()
		require.NoError(t, listener.Close())
		go server.drainFunctions[endpointKey{}]()
		for _, client := range pool[1:] {
			time.Sleep(requestInterval)
			require.NoError(t, client.Close())
		}
		_, err := io.WriteString(pool[0], "GET / HTTP/1.1\r\nHost: orders\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(pool[0]), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		time.Sleep(time.Minute)
	})
}
