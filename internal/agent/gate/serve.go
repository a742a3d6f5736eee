package gate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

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
	listener = link.AcceptPeers(listener, credential, link.Policy{Roles: []identity.Role{identity.RoleProxy}})
	link.ServeConnections(ctx, listener, func(ctx context.Context, proxy net.Conn) {
		_ = proxy.SetDeadline(time.Now().Add(gatewire.HelloTimeout))
		hello, err := gatewire.ReadHello(proxy)
		_ = proxy.SetDeadline(time.Now().Add(answerTimeout))
		gate := findGate(hello.Resource)
		if err == nil && gate == nil {
			err = fmt.Errorf("this agent has no replica of resource %q", hello.Resource)
		}
		if err == nil {
			err = gate.serveConnection(ctx, proxy, hello)
		}
		if err != nil {
			slog.Debug("gate refused a connection", "address", proxy.RemoteAddr(), "error", err)
			_ = gatewire.WriteFrame(proxy, gatewire.FrameRefusal, 0, []byte(err.Error()))
			defer time.AfterFunc(answerTimeout, func() { _ = proxy.Close() }).Stop()
		}
		awaitProxyClose(proxy)
	})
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
		_ = proxy.SetDeadline(time.Time{})
		return g.serveSession(ctx, proxy, hello)
	}
	return fmt.Errorf("unknown purpose %q", hello.Purpose)
}
