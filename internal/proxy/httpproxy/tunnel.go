package httpproxy

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/proxy/httpmessage"
	"siteshift.example/siteshift/internal/proxy/routing"
	"siteshift.example/siteshift/internal/transport/link"
)

// newTunnelRequest returns the call that stands for one connection to a TCP service.
func newTunnelRequest(ctx context.Context, serviceName, remoteAddress string) *http.Request {
	return (&http.Request{Method: http.MethodConnect, Host: serviceName, URL: &url.URL{}, Header: http.Header{}, RemoteAddr: remoteAddress}).WithContext(ctx)
}

// ServeTunnel is the handler for ServeTCP and ServePassthrough.
func (p *Proxy) ServeTunnel(writer http.ResponseWriter, request *http.Request) {
	p.serveCall(writer, request, request.Host, call{origin: originEgress, baggage: baggage{bucket: routing.NoBucket}})
}

// admitProtocol refuses a tunnel to an HTTP service, through which a client could forge callerHeader, and a request to any other.
func admitProtocol(writer http.ResponseWriter, c *call) bool {
	switch {
	case c.isTunnel && (c.service.IsHTTP() || c.origin == originIngress):
		writeError(writer, http.StatusMethodNotAllowed, "method CONNECT needs the egress listener, and a service with protocol tcp or tls_passthrough")
	case !c.isTunnel && !c.service.IsHTTP():
		writeError(writer, http.StatusMethodNotAllowed, "service %q has protocol %s, which needs method CONNECT", c.service.Name, c.service.Protocol)
	default:
		return true
	}
	return false
}

// mayBeInstance reports whether the host of a client has an instance of any service. A TCP listener also serves outside clients.
func (p *Proxy) mayBeInstance(remoteAddress string) bool {
	address, _ := netip.ParseAddrPort(remoteAddress) // The zero value is no loopback address.
	return p.table.Edges.HasInstance(remoteAddress) || address.Addr().IsLoopback() && p.table.Edges.HasInstance(p.node.Peer.Address)
}

// serveTunnel steers, relays and counts one connection.
func (p *Proxy) serveTunnel(writer http.ResponseWriter, request *http.Request, c *call) {
	c.writer, c.request = writer, newTunnelRequest(request.Context(), c.service.Name, request.RemoteAddr)
	var state *routingState
	// No weight applies to an external resource, so no analysis counts its connections.
	isSteered := c.origin != originPeer && c.service.External == nil
	if isSteered {
		state = p.steerCall(c.request, c)
	}
	c.servingSite = c.decision.Site
	startTime := time.Now()
	response, external, err := p.dispatchTunnel(c)
	c.markAnswered()
	connectTime := c.responseTime.Sub(startTime)
	recordOutcome := func(outcome api.Outcome, replyTime time.Duration) {
		if c.tunnelInstance != nil {
			c.tunnelInstance.recordOutcome(outcome.IsError())
		}
		if c.responseTime = time.Now(); state != nil {
			p.finishCall(c, state, outcome, connectTime+replyTime)
		}
	}
	if err != nil {
		c.writeDispatchError(err)
		recordOutcome(api.OutcomeReset, 0)
		return
	}
	defer response.Body.Close()
	if c.tunnelInstance != nil {
		c.tunnelInstance.openCallCount.Add(1)
		defer c.tunnelInstance.openCallCount.Add(-1)
	}
	client, err := acceptTunnel(writer)
	if err != nil {
		return
	}
	relay := newTunnelRelay(client, response.Body.(io.ReadWriteCloser), recordOutcome)
	defer p.watchSourceStream(c, 0, relay.startDrain)()
	defer callAtUpgradeClose(request.Context(), relay.startDrain)()
	if isSteered {
		p.addStream(c, c.servingSite, relay.startDrain)
		defer p.streams.removeStream(c)
	}
	if external != nil {
		if isAbandoned(client, external.wasHeld) {
			relay.closeEnds(false)
			return
		}
		relay.admitsInput = func() bool { return external.admitInput(request.Context(), client) }
		// A request that followed the hold would meet the fence.
		relay.requestCutDelay, relay.drainTimeout = 0, externalDrainTimeout
		defer context.AfterFunc(external.route.lifetime, relay.startDrain)()
	}
	relay.relayBytes(request.Context())
}

// dispatchTunnel returns no externalConnection for an ordinary service.
func (p *Proxy) dispatchTunnel(c *call) (*http.Response, *externalConnection, error) {
	if c.service.External != nil {
		external := &externalConnection{table: &p.externals, service: c.service}
		response, err := p.dispatchExternal(c, external)
		return response, external, err
	}
	response, err := p.dispatchRequest(c)
	return response, nil, err
}

// acceptTunnel answers a CONNECT, and returns the client's end of the tunnel.
func acceptTunnel(writer http.ResponseWriter) (io.ReadWriteCloser, error) {
	if acceptor, found := writer.(interface {
		AcceptTunnel() (io.ReadWriteCloser, error)
	}); found {
		return acceptor.AcceptTunnel()
	}
	socket, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return nil, err
	}
	_, _ = io.WriteString(socket, "HTTP/1.1 200 OK\r\n\r\n") // The relay finds a client that has left.
	prefix, _ := buffers.Peek(buffers.Reader.Buffered())
	return &prefixedSocket{socket, prefix}, nil
}

// openTunnel returns a response whose body is the connection. No byte of the client has been sent, so any failure allows another attempt.
func (u *upstream) openTunnel(c *call) (*http.Response, error) {
	if u.isPeer {
		response, err := u.sendRequest(httpmessage.Outbound{Request: c.request})
		if err != nil {
			return nil, fmt.Errorf("%w: %w", errNotSent, err)
		}
		if response.StatusCode != http.StatusOK && response.Header.Get(notSentHeader) == "" && response.Header.Get(shedHeader) == "" {
			_ = response.Body.Close()
			return nil, fmt.Errorf("%w: the peer answered CONNECT with status %d", errNotSent, response.StatusCode)
		}
		return response, nil
	}
	socket, err := u.dialForCall(c.request.Context())
	if err == nil && c.service.Protocol != inventory.ProtocolTLSPassthrough {
		socket, err = u.secureConnection(c.request.Context(), socket, nil)
	}
	if err != nil {
		return nil, err
	}
	c.tunnelInstance = u
	return &http.Response{StatusCode: http.StatusOK, Body: link.NewRawSocket(socket)}, nil
}
