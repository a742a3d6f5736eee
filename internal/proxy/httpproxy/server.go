package httpproxy

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/proxy/h2c"
	"siteshift.example/siteshift/internal/proxy/http1"
	"siteshift.example/siteshift/internal/transport/servicetls"
)

// The limits of each listener.
const (
	maxConnectionCount   = 32768
	maxRequestCount      = 16384
	maxRequestHeaderSize = 128 << 10
	readHeaderTimeout    = 10 * time.Second
	// idleTimeout exceeds that of clients and load balancers, so that they close first.
	idleTimeout = 20 * time.Minute
)

const (
	// idleGracePeriod is how long a draining server waits for another connection to leave by "Connection: close" before
	// it closes the idle ones, which would race with their next request. maxGracePeriod limits the sum of those waits.
	idleGracePeriod   = 500 * time.Millisecond
	maxGracePeriod    = 5 * time.Second
	drainPollInterval = 5 * time.Millisecond
)

// clientConnection is the state that the requests of one connection share.
type clientConnection struct {
	privatePool privatePool
	// tls is nil unless the listener had TLS when it accepted the connection.
	tls *servicetls.Connection
}

type clientConnectionKey struct{}

// getClientConnection returns a state of its own for a request that Serve has not received.
func getClientConnection(ctx context.Context) *clientConnection {
	if client, found := ctx.Value(clientConnectionKey{}).(*clientConnection); found {
		return client
	}
	return &clientConnection{privatePool: privatePool{ctx: ctx}}
}

// Serve serves HTTP/1.1 and HTTP/2 on listener. Closing the listener starts a drain: Serve
// finishes the open requests and upgraded connections, and returns. The end of ctx aborts them.
func Serve(ctx context.Context, listener net.Listener, handler http.HandlerFunc) error {
	var requestCount atomic.Int32
	standard := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			defer requestCount.Add(-1)
			if requestCount.Add(1) > maxRequestCount {
				writeError(writer, http.StatusServiceUnavailable, "more than %d concurrent requests; the request was not sent", maxRequestCount)
				return
			}
			handler(writer, request)
		}),
		ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
			secured, _ := socket.(*servicetls.Connection)
			return context.WithValue(ctx, clientConnectionKey{}, &clientConnection{privatePool: privatePool{ctx: ctx}, tls: secured})
		},
		MaxHeaderBytes:    maxRequestHeaderSize - 4<<10, // net/http adds the size of its buffer.
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	drain, startDrain := context.WithCancel(ctx)
	http2Server := &h2c.Server{
		Handler: standard.Handler, MaxHeaderSize: maxRequestHeaderSize, HandshakeTimeout: readHeaderTimeout, IdleTimeout: idleTimeout, Drain: drain,
	}
	server := http1.NewServer(standard, http2Server.ServeConnection, maxConnectionCount)
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	server.Serve(ctx, listener)

	startDrain()
	graceStartedAt := time.Now()
	waitWhileConnectionsLeave(ctx, server)
	if extendDrain, isFound := ctx.Value(drainExtensionKey{}).(func(time.Duration)); isFound {
		extendDrain(max(0, time.Since(graceStartedAt)-idleGracePeriod))
	}
	server.StartShutdown(ctx)
	waitUntilDrained(ctx, server)
	return nil
}

type drainExtensionKey struct{}

// WithDrainExtension returns a context for Serve, which calls extendDrain with the further time for which its drain has accepted requests.
func WithDrainExtension(ctx context.Context, extendDrain func(extension time.Duration)) context.Context {
	return context.WithValue(ctx, drainExtensionKey{}, extendDrain)
}

// waitWhileConnectionsLeave lets a client use up its pool, of which each request takes one connection.
func waitWhileConnectionsLeave(ctx context.Context, server *http1.Server) {
	ctx, cancel := context.WithTimeout(ctx, maxGracePeriod)
	defer cancel()
	for count, leftAt := server.CountConnections(), time.Now(); count > 0 && ctx.Err() == nil && time.Since(leftAt) < idleGracePeriod; {
		time.Sleep(drainPollInterval)
		if current := server.CountConnections(); current < count {
			count, leftAt = current, time.Now()
		}
	}
}

func waitUntilDrained(ctx context.Context, server *http1.Server) {
	for server.CountConnections() > 0 && ctx.Err() == nil {
		time.Sleep(drainPollInterval)
	}
}
