package gate

import (
	"cmp"
	"context"
	"io"
	"net"
	"net/netip"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/gate/driver"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	// serverTimeout bounds each of the gate's own exchanges with the server.
	serverTimeout = 2 * time.Second
)

// serverDialer opens the connections over which a gate forwards requests.
type serverDialer struct {
	dialConfig    *Config
	getOwnAddress func() netip.Addr
	// serverPorts has a key for the local port of each open TCP connection to the server.
	serverPorts sync.Map
}

// serverConnection is a buffered connection to the local server.
type serverConnection struct {
	net.Conn
	reader *eventloop.Reader
	// detachCount is the gate's status.detachCount when the connection was opened.
	detachCount  int
	closeSocket  func()
	stopWatching func() bool
	// isProvisional marks a connection that was opened before a promotion or a seal, and is not yet checked.
	isProvisional bool
}

// dialServer opens a connection that closes when ctx ends, with a deadline of serverTimeout.
func (d *serverDialer) dialServer(ctx context.Context) (*serverConnection, error) {
	return d.dialAddress(ctx, "")
}

// openSocket connects to socketPath, or by TCP if that is empty.
func (d *serverDialer) openSocket(ctx context.Context, socketPath string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, serverTimeout)
	defer cancel()
	switch {
	case socketPath != "":
		return new(net.Dialer).DialContext(ctx, "unix", socketPath)
	case d.dialConfig.GetServerAddress != nil:
		return link.DialFrom(ctx, d.getOwnAddress(), d.dialConfig.GetServerAddress())
	}
	return new(net.Dialer).DialContext(ctx, "tcp", d.dialConfig.BackendAddress)
}

func (d *serverDialer) dialAddress(ctx context.Context, socketPath string) (*serverConnection, error) {
	connection, err := d.openSocket(ctx, socketPath)
	if err == nil {
		connection, err = d.dialConfig.Loop.Attach(connection)
	}
	if err != nil {
		return nil, err
	}
	if d.dialConfig.ObserveDial != nil && socketPath == "" {
		d.dialConfig.ObserveDial(connection.LocalAddr())
	}
	_ = connection.SetDeadline(time.Now().Add(serverTimeout))
	server := &serverConnection{Conn: connection, reader: eventloop.NewReader(connection), closeSocket: func() { _ = connection.Close() }}
	if local, isTCP := connection.LocalAddr().(*net.TCPAddr); isTCP {
		d.serverPorts.Store(local.Port, server)
		server.closeSocket = func() {
			d.serverPorts.CompareAndDelete(local.Port, server)
			_ = connection.Close()
		}
	}
	server.stopWatching = context.AfterFunc(ctx, server.closeSocket)
	return server, nil
}

// ListServerPorts returns the local ports of the gate's connections to the server. On a standby, those run only
// the short transactions of a preparation.
func (d *serverDialer) ListServerPorts() (ports []int) {
	for port := range d.serverPorts.Range {
		ports = append(ports, port.(int))
	}
	return ports
}

func (c *serverConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// timedExchanges gives each request its own serverTimeout, since a capture also waits for the agent's connections.
type timedExchanges struct{ *serverConnection }

func (c timedExchanges) Write(requests []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(serverTimeout))
	return c.serverConnection.Write(requests)
}

func (c *serverConnection) close() {
	c.stopWatching()
	_ = c.Close()
	c.closeSocket()
}

// abortIfInFlight closes the session without a reply if the outcome of a request is open, and
// reports whether it did.
func (s *session) abortIfInFlight() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isInFlightLocked() || s.ctx.Err() != nil {
		return false
	}
	s.stop(errAborted)
	s.gate.report.Load().setEntry(s, domain.SessionClosed, s.describeActivity())
	_ = s.server.SetDeadline(gatewire.ExpiredDeadline) // no admitted request is written after this returns
	if canceler := s.protocol.Canceler; canceler != nil {
		// PostgreSQL does not notice a closed connection while it runs a query.
		go s.gate.sendCancelRequest(context.WithoutCancel(s.ctx), canceler.EncodeCancelRequest())
	}
	return true
}

// cancelQuery cancels the running or queued query of the PostgreSQL session whose client knows key.
func (g *Gate) cancelQuery(ctx context.Context, key []byte) {
	var request []byte
	g.mutex.Lock()
	for s := range g.sessions {
		s.mutex.Lock()
		switch canceler := s.protocol.Canceler; {
		case canceler == nil || s.state != stateActive || !canceler.MatchesCancelKey(key):
		case s.queueState == queueWaiting:
			s.queueState = queueCanceled
			s.signalWakeup()
		case s.isInFlightLocked():
			request = canceler.EncodeCancelRequest()
		}
		s.mutex.Unlock()
	}
	g.mutex.Unlock()
	if request != nil {
		g.sendCancelRequest(ctx, request)
	}
}

// sendCancelRequest returns once the server has handled request. Cancellation is best effort.
func (d *serverDialer) sendCancelRequest(ctx context.Context, request []byte) {
	server, err := d.dialServer(ctx)
	if err != nil {
		return
	}
	defer server.close()
	if _, err := server.Write(request); err == nil {
		_, _ = io.Copy(io.Discard, server)
	}
}

func (s *session) newDialer(current *status) driver.Dialer {
	return func(options *driver.DialOptions) (io.ReadWriter, error) {
		if s.server != nil {
			s.closeServer()
		}
		server, err := s.gate.dialAddress(s.ctx, cmp.Or(options, &driver.DialOptions{}).SocketPath)
		if err != nil {
			return nil, err
		}
		s.server = server
		server.detachCount = current.detachCount
		_ = server.SetDeadline(s.getHoldDeadline())
		if options == nil || options.Negotiate == nil {
			return server, nil
		}
		negotiated, err := options.Negotiate(server.Conn)
		if err != nil {
			return nil, err
		}
		server.Conn, server.reader = negotiated, eventloop.NewReader(negotiated)
		return server, nil
	}
}
