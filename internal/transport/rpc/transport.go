package rpc

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	maxHeaderSize     = 16 << 10
	readHeaderTimeout = 10 * time.Second
	// A server keeps an idle connection for twice as long, so that the client closes first.
	clientIdleTimeout = time.Minute
)

// Client calls procedures over mutual TLS. It is safe for concurrent use.
type Client struct {
	// transports is keyed by the role that the server must have.
	transports map[identity.Role]*http.Transport
	// paths maps the first address of a node that has several to its *pathSelector.
	paths sync.Map
}

// NewClient returns a client that authenticates as self.
func NewClient(self *identity.Identity) *Client {
	client := &Client{transports: map[identity.Role]*http.Transport{}}
	for _, role := range []identity.Role{Control, Agent, Proxy} {
		client.transports[role] = &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				return link.DialNode(ctx, self, role, []string{address})
			},
			MaxIdleConnsPerHost: 64,
			IdleConnTimeout:     clientIdleTimeout,
		}
	}
	return client
}

// Do implements connect.HTTPClient.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	if reason := GetReason(request.Context()); reason != "" {
		request.Header.Set(reasonHeader, url.PathEscape(reason))
	}
	response, err := c.transports[getServerRole(request.URL.Path)].RoundTrip(request)
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		err = connect.NewError(connect.CodeUnauthenticated,
			fmt.Errorf("%s belongs to another cluster than the credential, or the credential's CA is retired", request.URL.Host))
	} else if failure, found := errors.AsType[*net.OpError](err); found && failure.Op == "remote error" {
		err = connect.NewError(connect.CodeUnauthenticated,
			fmt.Errorf("%s refused the credential, which may be expired, revoked or replaced: %w", request.URL.Host, failure))
	}
	return response, err
}

// Close closes the idle connections.
func (c *Client) Close() {
	for _, transport := range c.transports {
		transport.CloseIdleConnections()
	}
}

// Serve serves handler on listener until ctx ends, to clients that hold a credential or a token.
func Serve(ctx context.Context, listener net.Listener, self *identity.Identity, handler http.Handler) error {
	return ServePeers(ctx, link.AcceptPeers(listener, self, link.Policy{Roles: RenewCertificate.Callers}), handler)
}

// ServePeers is Serve for a listener from link.AcceptPeers.
func ServePeers(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: readHeaderTimeout, IdleTimeout: 2 * clientIdleTimeout, MaxHeaderBytes: maxHeaderSize,
		ErrorLog:    slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, callerKey{}, link.GetPeer(connection))
		},
	}
	// The listener negotiates HTTP/2 with standard clients, and hides its TLS from the server.
	server.Protocols = &http.Protocols{}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	defer server.Close()
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
