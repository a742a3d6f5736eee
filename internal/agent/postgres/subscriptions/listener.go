package subscriptions

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/tcplistener"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	barrierRetryDelay = 20 * time.Millisecond
	dialTimeout       = 10 * time.Second
	// unreachableDuration is how long a route refuses connections after its publisher has. libpq
	// tries the next host of a connection string after a refusal, but not after a closed connection.
	unreachableDuration = time.Second
)

// routeListener serves one route.
type routeListener struct {
	route
	awaitBarrier func(context.Context) error
	ctx          context.Context
	cancel       context.CancelFunc

	mutex sync.Mutex
	// listener is nil while connections are refused.
	listener net.Listener
}

// startServing replaces port 0 in the route.
func (l *routeListener) startServing() error {
	listener, err := tcplistener.Listen("tcp4", l.relay.String())
	if err != nil {
		return err
	}
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.listener, l.relay = listener, listener.Addr().(*net.TCPAddr).AddrPort()
	go link.ServeConnections(l.ctx, listener, l.serveWorker)
	return nil
}

func (l *routeListener) stopServing() {
	l.cancel()
	l.refuseConnections(0)
}

// refuseConnections keeps the open ones.
func (l *routeListener) refuseConnections(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.listener == nil {
		return
	}
	_ = l.listener.Close()
	l.listener = nil
	go func() {
		if clock.Sleep(l.ctx, duration) == nil {
			_ = clock.WaitUntil(l.ctx, unreachableDuration, l.resumeListening) // It fails only after stopServing.
		}
	}()
}

func (l *routeListener) resumeListening() (err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := l.ctx.Err(); err != nil {
		return err
	}
	if l.listener, err = tcplistener.Listen("tcp4", l.relay.String()); err == nil {
		go link.ServeConnections(l.ctx, l.listener, l.serveWorker)
	}
	return err
}

// serveWorker leaves the timeouts of an open connection to the worker and the publisher.
func (l *routeListener) serveWorker(ctx context.Context, worker net.Conn) {
	connection, err := l.publisher.dialServer(ctx)
	if err != nil {
		slog.Warn("cannot connect to the publisher of a subscription", "error", err)
		l.refuseConnections(unreachableDuration)
		return
	}
	awaitRelease := func(ctx context.Context) error {
		return clock.WaitUntil(ctx, barrierRetryDelay, func() error { return l.awaitBarrier(ctx) })
	}
	// The worker reports a broken connection.
	_ = engine.Relay(ctx, worker, connection, func(ctx context.Context, destination io.Writer, source io.Reader) error {
		return engine.CopyAfterBarrier(ctx, destination, source, awaitRelease)
	}, engine.CopyBytes)
}
