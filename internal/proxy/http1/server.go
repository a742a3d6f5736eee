package http1

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	// sweepInterval is half of the time for which the context of a request outlasts its client's connection.
	// One sweep spares each request a timer and a goroutine.
	sweepInterval = 100 * time.Millisecond
	// idleSweepInterval applies while every connection is idle, and is the resolution of the idle timeout.
	idleSweepInterval = time.Second
)

// Server serves plain requests itself. At any other it passes the connection to an http.Server, which
// returns it at the next plain request. A handler must not use its request after it has returned,
// except to go on reading a body that is longer than 4 KiB.
type Server struct {
	standard           *http.Server
	handler            http.Handler
	serveHTTP2         func(net.Conn)
	extendContext      func(context.Context, net.Conn) context.Context
	maxConnectionCount int
	isDraining         atomic.Bool
	isShuttingDown     atomic.Bool
	// sweepRequests ends an idleSweepInterval.
	sweepRequests chan struct{}

	mutex       sync.Mutex
	connections map[*serverConnection]struct{}
}

// NewServer returns a server with the Handler, ConnContext, ReadHeaderTimeout and IdleTimeout of standard, which it
// modifies. It passes each HTTP/2 connection to serveHTTP2, and closes those beyond maxConnectionCount.
func NewServer(standard *http.Server, serveHTTP2 func(net.Conn), maxConnectionCount int) *Server {
	s := &Server{
		standard: standard, handler: standard.Handler, serveHTTP2: serveHTTP2, maxConnectionCount: maxConnectionCount, connections: map[*serverConnection]struct{}{},
	}
	s.sweepRequests, s.extendContext = make(chan struct{}, 1), standard.ConnContext
	// The built-in handler of "OPTIONS *" would skip the check of the framing.
	standard.Handler, standard.DisableGeneralOptionsHandler = http.HandlerFunc(s.serveStandardRequest), true
	standard.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	standard.ConnState = func(socket net.Conn, state http.ConnState) {
		switch connection := socket.(*serverConnection); {
		case state == http.StateHijacked:
			connection.head.isSplittingLines.Store(false)
		case state == http.StateIdle && connection.hasUnreadBody:
			connection.discardsOnClose.Store(false)
			connection.delayReset()
			connection.abort()
		case state == http.StateIdle || state == http.StateNew:
			connection.head.startHead()
		}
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
		parent, cancel := context.WithCancel(ctx)
		if s.extendContext != nil {
			parent = s.extendContext(parent, socket)
		}
		connection := newServerConnection(parent, s, socket)
		connection.cancelParent = cancel
		s.connections[connection] = struct{}{}
		s.requestSweep()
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
	s.requestSweep()
	// Shutdown fails only if ctx ends.
	go func() { _ = s.standard.Shutdown(ctx) }()
}

func (s *Server) requestSweep() {
	select {
	case s.sweepRequests <- struct{}{}:
	default:
	}
}

func (s *Server) sweepConnections(ctx context.Context) {
	for isLastSweep, isIdle := false, true; !isLastSweep; isIdle = s.closeExpiredConnections(isLastSweep) {
		if isIdle {
			select {
			case <-s.sweepRequests:
				isIdle = false
			case <-time.After(clock.UntilTick(idleSweepInterval)):
			case <-ctx.Done():
			}
		}
		if !isIdle {
			_ = clock.Sleep(ctx, sweepInterval)
		}
		isLastSweep = ctx.Err() != nil
	}
}

// closeExpiredConnections reports whether the next sweep can wait for idleSweepInterval.
func (s *Server) closeExpiredConnections(closesAll bool) (isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, isIdle := time.Now(), !s.isShuttingDown.Load()
	for connection := range s.connections {
		isExpired, isActive := connection.checkExpiry(now)
		if closesAll {
			connection.cancel()
		}
		if closesAll || isExpired {
			_ = connection.Conn.Close()
		}
		isIdle = isIdle && !isActive
	}
	return isIdle
}

// passToStandardServer gives up connection, which is between two requests.
func (s *Server) passToStandardServer(connection *serverConnection) {
	listener := &singleListener{connection: connection}
	_ = s.standard.Serve(listener) // It always ends with the listener's error or a shutdown.
	if !listener.isAccepted {
		_ = connection.Close()
	}
}

type connectionKey struct{}

func (s *Server) serveStandardRequest(writer http.ResponseWriter, request *http.Request) {
	connection := request.Context().Value(connectionKey{}).(*serverConnection)
	if connection.hasUnreadBody {
		panic(http.ErrAbortHandler) // net/http has parsed a buffered part of that body.
	}
	if connection.head.finishHead(request) {
		writer.Header().Set("Connection", "close")
		http.Error(writer, "siteshift proxy: Transfer-Encoding needs HTTP/1.1, and excludes Content-Length", http.StatusBadRequest)
		return
	}
	if request.Method == http.MethodOptions && request.RequestURI == "*" {
		return
	}
	if !isPlainRequest(request) {
		s.runStandardHandler(connection, writer, request)
		return
	}
	_, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	connection.restoreInput(buffers.Reader)
	go connection.serveRequests(request.WithContext(&connection.ctx))
}

// runStandardHandler replaces the context of request, which net/http also ends at a half-close.
func (s *Server) runStandardHandler(connection *serverConnection, writer http.ResponseWriter, request *http.Request) {
	connection.probe.startResponse()
	defer context.AfterFunc(request.Context(), connection.probeClient)()
	ctx, cancel := context.WithCancel(&connection.ctx)
	defer cancel()
	request = request.WithContext(ctx)
	body := &cancellingBody{ReadCloser: request.Body, cancel: cancel}
	request.Body = body
	// To an HTTP/1.0 client, an orderly close is the end of a complete response.
	isDelimitedByClose := !request.ProtoAtLeast(1, 1) && request.Method != http.MethodConnect
	if isDelimitedByClose {
		SetResetOnClose(connection, true)
	}
	connection.isUploadRejected = false
	s.handler.ServeHTTP(drainingWriter{ResponseWriter: writer, connection: connection}, request)
	if isDelimitedByClose {
		SetResetOnClose(connection, false)
	}
	connection.hasUnreadBody = request.ContentLength != 0 && !body.hasEnded.Load()
	connection.discardsOnClose.Store(connection.hasUnreadBody && connection.isUploadRejected)
	if connection.hasUnreadBody && !connection.isUploadRejected {
		// net/http goes on to read up to 256 KiB of the body, and may first clear a deadline that is set now.
		time.AfterFunc(resetDelay, func() { _ = connection.SetReadDeadline(time.Unix(1, 0)) })
	}
}

// cancellingBody cancels a request whose client has aborted the upload.
type cancellingBody struct {
	io.ReadCloser
	cancel   context.CancelFunc
	hasEnded atomic.Bool
}

func (b *cancellingBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer)
	if err == io.EOF {
		b.hasEnded.Store(true)
	} else if err != nil {
		b.cancel()
	}
	return size, err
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
	connection *serverConnection
}

func (w drainingWriter) WriteHeader(status int) {
	if status >= http.StatusOK {
		w.connection.isUploadRejected = httpmessage.IsUploadRejected(status)
	}
	if status >= http.StatusOK && w.connection.server.isDraining.Load() {
		w.Header().Set("Connection", "close")
	}
	RestoreSpellings(w.Header())
	w.ResponseWriter.WriteHeader(status)
}

// Unwrap lets http.ResponseController flush and hijack.
func (w drainingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
