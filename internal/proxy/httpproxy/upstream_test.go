package httpproxy

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"siteshift.example/siteshift/test/loopback"
)

func TestAnUnansweredCallMakesAnInstanceWithoutHealthPathDueForAProbe(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		cancel()
		<-request.Context().Done()
	}))
	defer server.Close()
	instance := newUpstream(server.Listener.Addr().String(), nil)
	_, err := instance.sendCall(&call{request: httptest.NewRequestWithContext(ctx, http.MethodGet, "/", nil)}) //nolint:bodyclose // There is no response.
	require.ErrorIs(t, err, context.Canceled)
	require.NoError(t, server.Listener.Close())
	require.Eventually(t, func() bool { return instance.getHealth() == ejected }, 30*time.Second, 10*time.Millisecond)
}

// pausableListener leaves connections unanswered while isPaused is set, as the kernel does for a stopped process.
type pausableListener struct {
	net.Listener
	t        *testing.T
	isPaused atomic.Bool
}

func (l *pausableListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil || !l.isPaused.Load() {
			return connection, err
		}
		context.AfterFunc(l.t.Context(), func() { _ = connection.Close() })
	}
}

func TestAPausedGRPCInstanceFailsItsProbeUntilItResumes(t *testing.T) {
	socket, err := loopback.Listen()
	require.NoError(t, err)
	listener, server := &pausableListener{Listener: socket, t: t}, grpc.NewServer()
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	instance := newUpstream(socket.Addr().String(), nil)
	connection, err := instance.connectHTTP2()
	require.NoError(t, err)
	defer connection.Drain()
	listener.isPaused.Store(true)
	require.Error(t, instance.probeHealth())
	listener.isPaused.Store(false)
	require.Eventually(t, func() bool { return instance.probeHealth() == nil }, 30*time.Second, 10*time.Millisecond)
}

func TestAPausedHTTP1InstanceIsAvoidedUntilItResumes(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	defer server.Close()
	instance := newUpstream(server.Listener.Addr().String(), nil)
	instance.unansweredSince.Store(getUptime())
	require.Eventually(t, func() bool { return instance.getHealth() == outlier }, 30*time.Second, 10*time.Millisecond)
	server.Start()
	require.Eventually(t, func() bool { return instance.getHealth() == healthy }, 30*time.Second, 10*time.Millisecond)
}

func TestAnHTTP1InstanceAtTheAddressOfAGRPCInstancePassesItsProbe(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	instance := newUpstream(server.Listener.Addr().String(), nil)
	instance.expectsHTTP2.Store(true)
	require.Eventually(t, func() bool { return instance.probeHealth() == nil }, 30*time.Second, 10*time.Millisecond)
}

func TestAPausedGRPCInstanceFailsItsProbeAfterAHandshakeTimeout(t *testing.T) {
	t.Parallel()
	socket, err := loopback.Listen()
	require.NoError(t, err)
	defer socket.Close()
	instance := newUpstream(socket.Addr().String(), nil)
	_, err = instance.connectHTTP2()
	require.Error(t, err)
	require.Error(t, instance.probeHealth())
}
