package httpproxy

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"reflect"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/transport/servicetls"
)

const (
	// callerHeader describes the verified certificate of the client. Only a proxy sets it.
	callerHeader = "Siteshift-Caller"
	// refusalTimeout is how long a probe waits for an instance to refuse the proxy's certificate, which in TLS 1.3 follows the handshake.
	refusalTimeout = 50 * time.Millisecond
)

// isCallerName also matches the spellings that CGI and WSGI map to the same variable.
func isCallerName(name string) bool {
	const prefix, suffix = "Siteshift", "Caller"
	return len(name) == len(callerHeader) && strings.EqualFold(name[:len(prefix)], prefix) && strings.EqualFold(name[len(prefix)+1:], suffix)
}

// tlsListener follows the inventory, so that TLS starts or changes without a new socket.
type tlsListener struct {
	net.Listener
	proxy  *Proxy
	origin callOrigin
}

// AcceptIngress returns the listener for ServeIngress, which applies ingress_tls.
func (p *Proxy) AcceptIngress(listener net.Listener) net.Listener {
	return tlsListener{budgetedListener{listener}, p, originIngress}
}

// AcceptEgress returns the listener for ServeEgress, which applies egress_tls.
func (p *Proxy) AcceptEgress(listener net.Listener) net.Listener {
	return tlsListener{budgetedListener{listener}, p, originEgress}
}

func (l tlsListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if loader := l.getLoader(); err == nil && loader != nil {
		return loader.Accept(socket, l.getLoader), nil
	}
	return socket, err
}

func (l tlsListener) getLoader() *servicetls.Loader {
	return l.proxy.configuration.Load().listenerTLS[l.origin]
}

// admitClient refuses a cleartext request at a listener with TLS, also on a connection from before it had that.
func (p *Proxy) admitClient(writer http.ResponseWriter, request *http.Request, origin callOrigin) bool {
	loader := p.configuration.Load().listenerTLS[origin]
	if loader == nil {
		return true
	}
	connection := getClientConnection(request.Context()).tls
	if !connection.IsSecured() {
		writer.Header().Set("Connection", "close")
		writeError(writer, http.StatusBadRequest, "this listener requires TLS; the request was not sent")
		return false
	}
	if loader.RequiresCaller() && connection.GetCaller() == "" {
		writer.Header().Set("Connection", "close")
		writeError(writer, http.StatusMisdirectedRequest, "this listener now requires a client certificate; the request was not sent")
		return false
	}
	return true
}

// describeClient sets the fields that say how the client has connected, after the hop-by-hop ones have been deleted.
func (c *call) describeClient() {
	if connection := getClientConnection(c.request.Context()).tls; connection.IsSecured() {
		c.request.Header["X-Forwarded-Proto"], c.caller = []string{"https"}, connection.GetCaller()
	}
	if c.caller != "" {
		c.request.Header[callerHeader] = []string{c.caller}
	}
}

// setListenerTLS keeps the setting of previous for a listener whose new files have a problem. At the start it refuses all clients instead.
func (c *configuration) setListenerTLS(node inventory.Proxy, previous *configuration) {
	keys := [...]string{originIngress: "ingress_tls", originEgress: "egress_tls"}
	for origin, files := range [...]*inventory.ClientTLS{originIngress: node.IngressTLS, originEgress: node.EgressTLS} {
		if files == nil {
			continue
		}
		loader := servicetls.GetServerLoader(*files)
		config, problem := loader.GetConfig()
		isKept := previous.Inventory != nil && problem != nil && loader != previous.listenerTLS[origin]
		if isKept {
			loader = previous.listenerTLS[origin]
		}
		if isKept || config == nil {
			c.failure = errors.Join(c.failure, fmt.Errorf("%s: %w", keys[origin], problem))
		}
		c.listenerTLS[origin] = loader
	}
}

// selectInstanceTLS returns the setting of definition, or that of known if the new one has a problem.
func (c *configuration) selectInstanceTLS(definition inventory.Service, known *service) *inventory.InstanceTLS {
	if definition.TLS == nil || reflect.DeepEqual(definition.TLS, known.TLS) {
		return definition.TLS
	}
	if _, problem := servicetls.GetClientLoader(*definition.TLS).GetConfig(); problem != nil {
		c.failure = errors.Join(c.failure, fmt.Errorf("tls of service %q: %w", definition.Name, problem))
		return known.TLS
	}
	return definition.TLS
}

// GetInventoryFailure says which TLS settings of the latest inventory are not in effect.
func (p *Proxy) GetInventoryFailure() error { return p.configuration.Load().failure }

// secureConnection starts TLS on a new connection to an instance that has it.
func (u *upstream) secureConnection(ctx context.Context, socket net.Conn, protocols []string) (net.Conn, error) {
	if u.tls == nil {
		return socket, nil
	}
	handshakeContext, cancel := context.WithTimeout(ctx, instanceHandshakeTimeout)
	defer cancel()
	connection, err := servicetls.Connect(handshakeContext, socket, *u.tls, protocols...)
	return connection, u.checkDialError(ctx, err)
}

// awaitRefusal returns the alert that the instance has sent on a new connection, or nil.
func awaitRefusal(connection net.Conn) error {
	_ = connection.SetReadDeadline(time.Now().Add(refusalTimeout))
	_, err := connection.Read(make([]byte, 1))
	if failure, found := errors.AsType[*net.OpError](err); found && failure.Op == "remote error" {
		return err
	}
	return nil
}
