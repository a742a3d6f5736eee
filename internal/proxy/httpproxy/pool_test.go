package httpproxy

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/netutil"
	"golang.org/x/sync/errgroup"

	"siteshift.example/siteshift/internal/proxy/http1"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
	"siteshift.example/siteshift/test/loopback"
)

func addIdleConnection(t *testing.T, pool *connectionPool, idleTime time.Duration) (client, server net.Conn) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	client, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	pool.idle = append(pool.idle, &pooledConnection{ClientConnection: http1.NewClientConnection(client, func() {}), idleSince: time.Now().Add(-idleTime)})
	return client, server
}

func TestPoolLearnsHowLongAnInstanceKeepsIdleConnections(t *testing.T) {
	// The test makes the sweeps itself.
	pool := &connectionPool{}

	addIdleConnection(t, pool, 20*time.Second)
	require.Nil(t, pool.takeIdleConnection())
	pool.closeIdleConnections(defaultIdleLimit)
	addIdleConnection(t, pool, 3*time.Second)
	require.NotNil(t, pool.takeIdleConnection())

	client, server := addIdleConnection(t, pool, 11*time.Second)
	require.Nil(t, pool.takeIdleConnection())
	require.NoError(t, server.Close())
	require.Eventually(t, func() bool { return !link.IsIdle(client) }, time.Minute, time.Millisecond)
	pool.closeIdleConnections(defaultIdleLimit)
	addIdleConnection(t, pool, 3*time.Second)
	require.Nil(t, pool.takeIdleConnection())
}

func TestPoolReusesNoConnectionWhileAnInstanceClosesThemAtOnce(t *testing.T) {
	pool := &connectionPool{}
	// A negative idleTime keeps a connection new, however slowly the test runs.
	client, server := addIdleConnection(t, pool, -time.Hour)
	require.NoError(t, server.Close())
	require.Eventually(t, func() bool { return !link.IsIdle(client) }, time.Minute, time.Millisecond)
	pool.closeIdleConnections(-2 * time.Hour)
	require.Empty(t, pool.idle)

	addIdleConnection(t, pool, -time.Hour)
	require.Nil(t, pool.takeIdleConnection(), "its close may be under way")

	pool.idle[0].idleSince = time.Now().Add(-time.Second)
	addIdleConnection(t, pool, -time.Hour)
	require.NotNil(t, pool.takeIdleConnection(), "a connection has stayed open")
}

func TestPoolFreesTheWorkerOfAnInstanceThatHasOneForEachConnection(t *testing.T) {
	listener, err := loopback.Listen()
	require.NoError(t, err)
	server := &http.Server{Handler: http.NotFoundHandler(), ReadHeaderTimeout: time.Minute}
	go func() { _ = server.Serve(netutil.LimitListener(listener, 1)) }()
	defer server.Close()
	// The sweep would free the worker too, unless calls keep reusing its connection.
	pool := &connectionPool{isSweepScheduled: true, dial: func(context.Context) (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) }}
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	sendRequest := func() (*http.Response, error) {
		return pool.sendRequest(httpmessage.Outbound{Request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)})
	}
	finishResponse := func(response *http.Response) error {
		_, err := io.ReadAll(response.Body)
		return errors.Join(err, response.Body.Close())
	}
	first, err := sendRequest() //nolint:bodyclose // finishResponse closes it.
	require.NoError(t, err)
	var calls errgroup.Group
	const waitingCount = 3
	for range waitingCount {
		calls.Go(func() error {
			response, err := sendRequest() //nolint:bodyclose // As above.
			if err != nil {
				return err
			}
			return finishResponse(response)
		})
	}
	assert.Eventually(t, func() bool {
		pool.mutex.Lock()
		defer pool.mutex.Unlock()
		return pool.acceptQueue.overdueCount == waitingCount
	}, 20*time.Second, time.Millisecond)
	require.NoError(t, finishResponse(first))
	require.NoError(t, calls.Wait())
	require.Len(t, pool.idle, 1, "the last connection stays open")
}
