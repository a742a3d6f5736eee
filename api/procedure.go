// Package api defines the calls between siteshift's command line, control nodes, agents and
// proxies. Each call is a typed procedure on the Connect protocol, with Go structs encoded as JSON.
package api

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/internal/link"
)

// MaxMessageSize is the largest request or response, in bytes.
const MaxMessageSize = 64 << 20

type jsonCodec struct{}

func (jsonCodec) Name() string                        { return "json" }
func (jsonCodec) Marshal(message any) ([]byte, error) { return json.Marshal(message) }
func (jsonCodec) Unmarshal(data []byte, destination any) error {
	return json.Unmarshal(data, destination)
}

var sharedOptions = connect.WithOptions(connect.WithCodec(jsonCodec{}), connect.WithReadMaxBytes(MaxMessageSize), connect.WithCompressMinBytes(4096))

// Client calls procedures with the cluster's bearer token. It is safe for concurrent use.
type Client struct {
	transport *http.Transport
	token     string
}

// NewClient returns a client that authenticates with secret.
func NewClient(secret link.Secret) *Client {
	return &Client{token: secret.DeriveToken(), transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: time.Second}).DialContext,
		MaxIdleConnsPerHost: 64,
		IdleConnTimeout:     time.Minute,
	}}
}

// Do implements connect.HTTPClient.
func (c *Client) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.token)
	return c.transport.RoundTrip(request)
}

// Close closes the idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

// Serve serves handler on listener until ctx ends. It rejects requests without the bearer token.
func Serve(ctx context.Context, listener net.Listener, secret link.Secret, handler http.Handler) error {
	server := &http.Server{
		ReadHeaderTimeout: 10 * time.Second,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !secret.MatchesToken(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer ")) {
				http.Error(writer, "the bearer token does not match the cluster secret", http.StatusUnauthorized)
				return
			}
			handler.ServeHTTP(writer, request)
		}),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Unary is the URL path of a procedure with one request and one response.
type Unary[Request, Response any] string

// Call calls the procedure at address, which is a host:port.
func (p Unary[Request, Response]) Call(ctx context.Context, client *Client, address string, request *Request) (*Response, error) {
	response, err := connect.NewClient[Request, Response](client, "http://"+address+string(p), sharedOptions).CallUnary(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

// Register serves the procedure on mux.
func (p Unary[Request, Response]) Register(mux *http.ServeMux, handle func(context.Context, *Request) (*Response, error)) {
	mux.Handle(string(p), connect.NewUnaryHandlerSimple(string(p), handle, sharedOptions))
}

// Stream is the URL path of a procedure with one request and a stream of responses.
type Stream[Request, Response any] string

// Call calls the procedure at address and passes each response to receive, until the stream ends
// or receive fails.
func (p Stream[Request, Response]) Call(ctx context.Context, client *Client, address string, request *Request, receive func(*Response) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := connect.NewClient[Request, Response](client, "http://"+address+string(p), sharedOptions).CallServerStream(ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer func() {
		cancel()
		_ = stream.Close()
	}()
	for stream.Receive() {
		if err := receive(stream.Msg()); err != nil {
			return err
		}
	}
	return stream.Err()
}

// Register serves the procedure on mux.
func (p Stream[Request, Response]) Register(mux *http.ServeMux, handle func(ctx context.Context, request *Request, send func(*Response) error) error) {
	mux.Handle(string(p), connect.NewServerStreamHandlerSimple(string(p), func(ctx context.Context, request *Request, stream *connect.ServerStream[Response]) error {
		return handle(ctx, request, stream.Send)
	}, sharedOptions))
}

// Empty is a request or response with no fields.
type Empty struct{}
