package gate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/eventloop"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	answerTimeout = 5 * time.Second
	// lingerTimeout is how long a finished connection waits for a paused proxy to read the last frame.
	lingerTimeout = 10 * time.Minute
)

// Serve accepts proxy connections for the gates that findGate returns by resource name. It returns after ctx
// has ended and every session is closed.
func Serve(ctx context.Context, listener net.Listener, credential *identity.Identity, findGate func(resource string) *Gate) {
	d := &dispatcher{findGate: findGate}
	listener = link.ObserveClose(eventloop.SelectLoop().AttachListener(listener), func() { d.isListenerClosed.Store(true) })
	link.ServeConnections(ctx, link.AcceptPeers(listener, credential, link.Policy{Roles: []identity.Role{identity.RoleProxy}}), d.serveProxy)
}

// dispatcher passes each connection, and each stream of a shared one, to the gate that its Hello names.
type dispatcher struct {
	findGate func(resource string) *Gate
	// isListenerClosed refuses new streams too.
	isListenerClosed atomic.Bool
}

func (d *dispatcher) serveProxy(ctx context.Context, proxy net.Conn) {
	_ = proxy.SetReadDeadline(time.Now().Add(gatewire.HelloTimeout))
	hello, err := gatewire.ReadHello(proxy)
	_ = proxy.SetReadDeadline(time.Time{})
	if err == nil {
		err = d.serveHello(ctx, proxy, hello)
	}
	if err != nil {
		slog.Debug("gate refused a connection", "address", proxy.RemoteAddr(), "error", err)
		_ = gatewire.WriteFrame(proxy, gatewire.FrameRefusal, 0, []byte(err.Error()))
		defer time.AfterFunc(answerTimeout, func() { _ = proxy.Close() }).Stop()
	}
	awaitProxyClose(proxy)
}

// serveHello returns an error only if it refuses hello.
func (d *dispatcher) serveHello(ctx context.Context, proxy net.Conn, hello gatewire.Hello) error {
	gate := d.findGate(hello.Resource)
	_, isStream := proxy.(*eventloop.Conn)
	switch {
	case gate == nil:
		return fmt.Errorf("this agent has no replica of resource %q", hello.Resource)
	case d.isListenerClosed.Load():
		return errors.New("this agent has stopped listening")
	case hello.Purpose != gatewire.PurposeMultiplex || isStream:
		return gate.serveConnection(ctx, proxy, hello)
	}
	if err := eventloop.Unwrap(proxy).MoveToLoop(gate.config.Loop); err != nil {
		return err
	}
	_ = gatewire.WriteFrame(proxy, gatewire.FrameReply, 0, nil)
	err := eventloop.NewMultiplexer(proxy).Serve(func(stream *eventloop.Conn) { d.serveProxy(ctx, stream) })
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
func (g *Gate) serveConnection(ctx context.Context, proxy net.Conn, hello gatewire.Hello) error {
	switch hello.Purpose {
	case gatewire.PurposeRoute:
		return gatewire.WriteRedirect(proxy, 0, gatewire.Redirect{Route: g.status.Load().getRoute(hello.Route)})
	case gatewire.PurposeWatch:
		g.serveWatch(ctx, proxy, hello.Route)
		return nil
	case gatewire.PurposeHeartbeat:
		g.serveHeartbeats(proxy, hello.RelayID)
		return nil
	case gatewire.PurposeCancel:
		g.cancelQuery(ctx, hello.CancelKey)
		return nil
	case gatewire.PurposeShutdown:
		g.closeRelaySessions(hello.RelayID)
		return nil
	case gatewire.PurposeSession:
		return g.serveSession(ctx, proxy, hello)
	}
	return fmt.Errorf("unknown purpose %q", hello.Purpose)
}
