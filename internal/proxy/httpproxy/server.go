package httpproxy

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// The limits of each listener.
const (
	maxConnectionCount   = 32768
	maxRequestCount      = 16384
	maxRequestHeaderSize = 128 << 10
	readHeaderTimeout    = 10 * time.Second
	// idleTimeout exceeds that of clients and load balancers, so that they close first.
	idleTimeout = 20 * time.Minute

	// The connection's window holds the windows of many stalled streams, so that a slow service does
	// not block the other calls on a peer connection.
	streamWindowSize     = 256 << 10
	connectionWindowSize = 1 << 30
)

const (
	// idleGracePeriod is how long a draining server lets clients leave by "Connection: close" before
	// it closes their idle connections, which would race with their next request.
	idleGracePeriod   = 500 * time.Millisecond
	drainPollInterval = 5 * time.Millisecond
)

// Serve serves HTTP/1.1 and cleartext HTTP/2 on listener. Closing the listener starts a drain: Serve
// finishes the open requests and upgraded connections, and returns. The end of ctx aborts them.
func Serve(ctx context.Context, listener net.Listener, handler http.HandlerFunc) error {
	var connectionCount, requestCount atomic.Int32
	var isDraining atomic.Bool
	server := &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			defer requestCount.Add(-1)
			if requestCount.Add(1) > maxRequestCount {
				writeError(writer, http.StatusServiceUnavailable, "more than %d concurrent requests; the request was not sent", maxRequestCount)
				return
			}
			handler(drainingWriter{ResponseWriter: writer, isDraining: &isDraining}, request)
		}),
		ConnState: func(connection net.Conn, state http.ConnState) {
			if state == http.StateNew && connectionCount.Add(1) > maxConnectionCount {
				_ = connection.Close()
			} else if state == http.StateClosed || state == http.StateHijacked {
				connectionCount.Add(-1)
			}
		},
		BaseContext:       func(net.Listener) context.Context { return ctx },
		MaxHeaderBytes:    maxRequestHeaderSize,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		Protocols:         &http.Protocols{},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          connectionWindowSize / streamWindowSize,
			MaxReceiveBufferPerStream:     streamWindowSize,
			MaxReceiveBufferPerConnection: connectionWindowSize,
		},
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()

	if err := server.Serve(listener); !errors.Is(err, net.ErrClosed) && !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	isDraining.Store(true)
	graceCtx, cancel := context.WithTimeout(ctx, idleGracePeriod)
	defer cancel()
	waitUntilZero(graceCtx, &connectionCount)
	// Shutdown fails only if ctx ends. It does not wait for upgraded connections.
	_ = server.Shutdown(ctx)
	waitUntilZero(ctx, &requestCount)
	return nil
}

func waitUntilZero(ctx context.Context, counter *atomic.Int32) {
	for counter.Load() > 0 && ctx.Err() == nil {
		time.Sleep(drainPollInterval)
	}
}

// drainingWriter ends the connection after each response that starts during a drain. The HTTP/2
// server turns the header into a GOAWAY frame.
type drainingWriter struct {
	http.ResponseWriter
	isDraining *atomic.Bool
}

func (w drainingWriter) WriteHeader(status int) {
	if status >= http.StatusOK && w.isDraining.Load() {
		w.Header().Set("Connection", "close")
	}
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap lets http.ResponseController flush and hijack.
func (w drainingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
