package http1

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/link"
)

// sweepInterval is the resolution of the idle timeouts, and the longest time for which the context of
// a request outlasts its client's connection. One sweep spares each request a timer and a goroutine.
const sweepInterval = 100 * time.Millisecond

// Server serves plain requests itself. At any other it passes the connection to an http.Server, which
// returns it at the next plain request. A handler must not use its request after it has returned,
// except to go on reading a body that is longer than 4 KiB.
type Server struct {
	standard           *http.Server
	handler            http.Handler
	serveHTTP2         func(net.Conn)
	maxConnectionCount int
	isDraining         atomic.Bool
	isShuttingDown     atomic.Bool

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
}

// NewServer returns a server with the Handler, ReadHeaderTimeout and IdleTimeout of standard, which it
// modifies. It passes each HTTP/2 connection to serveHTTP2, and closes those beyond maxConnectionCount.
func NewServer(standard *http.Server, serveHTTP2 func(net.Conn), maxConnectionCount int) *Server {
	s := &Server{standard: standard, handler: standard.Handler, serveHTTP2: serveHTTP2, maxConnectionCount: maxConnectionCount, connections: map[*serverConnection]struct{}{}}
	standard.Handler = http.HandlerFunc(s.serveStandardRequest)
	standard.ConnContext = func(_ context.Context, connection net.Conn) context.Context {
		return connection.(*serverConnection).ctx
	}
	return s
}

// Serve accepts connections until listener is closed. From then on each response ends its connection.
// The end of ctx closes all connections, and the caller must end it eventually.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	go s.sweepConnections(ctx)
	link.AcceptConnections(listener, func(socket net.Conn) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if len(s.connections) >= s.maxConnectionCount || ctx.Err() != nil {
			_ = socket.Close()
			return
		}
		connection := newServerConnection(ctx, s, socket)
		s.connections[connection] = struct{}{}
		go connection.serveProtocol()
	})
	s.isDraining.Store(true)
}

// CountConnections returns the number of open connections, upgraded ones included.
func (s *Server) CountConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}

// StartShutdown closes each connection once it is idle.
func (s *Server) StartShutdown(ctx context.Context) {
	s.isShuttingDown.Store(true)
	// Shutdown fails only if ctx ends.
	go func() { _ = s.standard.Shutdown(ctx) }()
}

func (s *Server) sweepConnections(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for isLastSweep := false; !isLastSweep; {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			isLastSweep = true
		}
		s.mutex.Lock()
		for connection := range s.connections {
			if isLastSweep || connection.checkExpiry() {
				_ = connection.Conn.Close()
			}
		}
		s.mutex.Unlock()
	}
}

// passToStandardServer gives up connection, which is between two requests.
func (s *Server) passToStandardServer(connection *serverConnection) {
	listener := &singleListener{connection: connection}
	_ = s.standard.Serve(listener) // It always ends with the listener's error or a shutdown.
	if !listener.isAccepted {
		_ = connection.Close()
	}
}

func (s *Server) serveStandardRequest(writer http.ResponseWriter, request *http.Request) {
	if !isPlainRequest(request) {
		s.handler.ServeHTTP(drainingWriter{ResponseWriter: writer, isDraining: &s.isDraining}, request)
		return
	}
	hijacked, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	connection := hijacked.(*serverConnection)
	connection.restoreInput(buffers.Reader)
	go connection.serveRequests(request.WithContext(connection.ctx))
}

// singleListener yields one connection, and then is closed.
type singleListener struct {
	connection net.Conn
	isAccepted bool
}

func (l *singleListener) Accept() (net.Conn, error) {
	if l.isAccepted {
		return nil, net.ErrClosed
	}
	l.isAccepted = true
	return l.connection, nil
}

func (l *singleListener) Close() error { return nil }

func (l *singleListener) Addr() net.Addr { return l.connection.LocalAddr() }

// drainingWriter ends the connection after each response that starts during a drain.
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
