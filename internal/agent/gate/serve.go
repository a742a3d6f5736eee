package gate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/platform/panics"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	answerTimeout = 5 * time.Second
	// lingerTimeout is how long a finished connection waits for a paused proxy to read the last frame.
	lingerTimeout = 10 * time.Minute
	// maxPinnedConnectionCount is the number of shared connections that stay on a gate's loop when that has workers.
	maxPinnedConnectionCount = 2
)

// Serve accepts proxy connections for the gates that findGate returns by resource name. Closing listener
// makes the proxies open no more streams, and disconnect once their sessions have left. The end of ctx closes
// every session. Serve returns when no connection is left.
func Serve(ctx context.Context, listener net.Listener, credential *identity.Identity, findGate func(resource string) *Gate) {
	listening, stopListening := context.WithCancel(ctx)
	defer stopListening()
	d := &dispatcher{findGate: findGate, listening: listening}
	listener = link.ObserveClose(eventloop.SelectLoop().AttachListener(listener), stopListening)
	listener = link.AcceptPeers(listener, credential, link.Policy{Roles: []identity.Role{identity.RoleProxy}})
	link.ServeConnections(ctx, listener, func(ctx context.Context, proxy net.Conn) { d.serveProxy(ctx, proxy, nil) })
}

// dispatcher passes each connection, and each stream of a shared one, to the gate that its Hello names.
type dispatcher struct {
	findGate func(resource string) *Gate
	// The end of listening refuses new streams too.
	listening context.Context
	// connections maps a gatewire.Hello.ConnectionID to its *proxyConnection.
	connections sync.Map
}

// serveProxy takes the shared connection of which proxy is a stream, or nil.
func (d *dispatcher) serveProxy(ctx context.Context, proxy net.Conn, shared *proxyConnection) {
	defer panics.Recover(func(error) { _ = proxy.Close() })
	_ = proxy.SetReadDeadline(time.Now().Add(gatewire.HelloTimeout))
	hello, err := gatewire.ReadHello(proxy)
	_ = proxy.SetReadDeadline(time.Time{})
	if err == nil {
		err = d.serveHello(ctx, proxy, shared, hello)
	}
	if err != nil {
		slog.Debug("gate refused a connection", "address", proxy.RemoteAddr(), "error", err)
		_ = gatewire.WriteFrame(proxy, gatewire.FrameRefusal, 0, []byte(err.Error()))
		defer time.AfterFunc(answerTimeout, func() { _ = proxy.Close() }).Stop()
	}
	awaitProxyClose(proxy)
}

// serveHello returns an error only if it refuses hello.
func (d *dispatcher) serveHello(ctx context.Context, proxy net.Conn, shared *proxyConnection, hello gatewire.Hello) error {
	gate := d.findGate(hello.Resource)
	if hello.Purpose == gatewire.PurposeHeartbeat || hello.Purpose == gatewire.PurposeWatch {
		// A proxy retires a shared connection whose heartbeats have ended.
		defer context.AfterFunc(d.listening, func() { _ = proxy.Close() })()
	}
	switch {
	case gate == nil:
		return fmt.Errorf("this agent has no replica of resource %q", hello.Resource)
	case d.listening.Err() != nil:
		return errors.New("this agent has stopped listening")
	case hello.Purpose == gatewire.PurposeAbort:
		// A connection that still works delivers its closes, and the requests before them.
		if ended, found := d.connections.Load(hello.ConnectionID); found && ended.(*proxyConnection).isStale() {
			ended.(*proxyConnection).multiplexer.Abort()
		}
		return nil
	case hello.Purpose != gatewire.PurposeMultiplex || shared != nil:
		return gate.serveConnection(ctx, proxy, shared, hello)
	}
	if err := eventloop.Unwrap(proxy).MoveToLoop(gate.config.Loop); err != nil {
		return err
	}
	defer gate.connectionCount.Add(-1)
	if gate.connectionCount.Add(1) > maxPinnedConnectionCount {
		eventloop.Unwrap(proxy).Distribute()
	}
	shared = &proxyConnection{site: link.GetPeer(proxy).Site, multiplexer: eventloop.NewMultiplexer(proxy)}
	shared.confirmedAt.Store(new(time.Now()))
	if hello.ConnectionID != "" {
		d.connections.Store(hello.ConnectionID, shared)
		defer d.connections.Delete(hello.ConnectionID)
	}
	_ = gatewire.WriteFrame(proxy, gatewire.FrameReply, gatewire.FeatureCloseChecks, nil)
	err := shared.multiplexer.Serve(func(stream *eventloop.Conn) { d.serveProxy(ctx, stream, shared) })
	slog.Debug("shared connection ended", "address", proxy.RemoteAddr(), "reason", err)
	return nil
}

// awaitProxyClose discards input until the proxy closes the connection. Closing a socket that has
// unread input resets it, which can discard the last frame.
func awaitProxyClose(proxy net.Conn) {
	gatewire.CloseWrite(proxy)
	defer time.AfterFunc(lingerTimeout, func() { _ = proxy.Close() }).Stop()
	// A late session.wakeUp can still interrupt the read.
	for err := os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); {
		_ = proxy.SetReadDeadline(time.Time{})
		_, err = io.Copy(io.Discard, proxy)
	}
}

// serveConnection returns an error only if it refuses hello.
func (g *Gate) serveConnection(ctx context.Context, proxy net.Conn, shared *proxyConnection, hello gatewire.Hello) error {
	switch hello.Purpose {
	case gatewire.PurposeRoute:
		return gatewire.WriteRedirect(proxy, 0, gatewire.Redirect{IsForwarded: g.observeRequest(), Route: g.status.Load().getRoute(hello.Route)})
	case gatewire.PurposeWatch:
		g.serveWatch(ctx, proxy, hello.Route)
		return nil
	case gatewire.PurposeHeartbeat:
		if shared == nil {
			return errors.New("heartbeats need a shared connection")
		}
		g.serveHeartbeats(proxy, shared)
		return nil
	case gatewire.PurposeGreeting:
		return g.serveGreeting(ctx, proxy)
	case gatewire.PurposeCancel:
		g.cancelQuery(ctx, hello.CancelKey)
		return nil
	case gatewire.PurposeShutdown:
		g.returnSelectedSessions(func(s *session) bool { return s.relayID == hello.RelayID })
		return nil
	case gatewire.PurposeSession:
		g.observeRequest()
		if g.config.CheckAdmission != nil {
			if err := g.config.CheckAdmission(hello.HeldFor); err != nil {
				return err
			}
		}
		return g.serveSession(ctx, proxy, shared, hello)
	}
	return fmt.Errorf("%s %q", gatewire.UnknownPurposeText, hello.Purpose)
}
