package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/routing"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	// retryInterval separates the attempts of one session, and the route queries to one agent.
	retryInterval = 20 * time.Millisecond
	queryTimeout  = time.Second
	cancelTimeout = 5 * time.Second
)

// Config describes the resource that a Relay serves.
type Config struct {
	Resource   string
	Table      *routing.Table
	Credential *identity.Identity
	// TLS, if set, accepts TLS from clients.
	TLS *clienttls.Server
	// Handover, if set, receives the sessions of a predecessor. A successor takes its address over.
	Handover *net.UnixListener
	// LatencyAllowance extends the timeouts after which a gate that is slow to answer a Hello or a heartbeat gets a new connection.
	LatencyAllowance time.Duration
	// HoldTimeout is the longest wait of a request for a primary. Zero selects gatewire.HoldTimeout.
	HoldTimeout time.Duration
	// FirstReplyAllowance is the least time for which an unanswered first request causes no route query.
	FirstReplyAllowance time.Duration
	// AnswersOnlyRequests closes a session that has no request without an error.
	AnswersOnlyRequests bool
	// MovesRequests is set if the state of a session that must reconnect at once can hold a request, which the next gate starts unasked.
	MovesRequests bool
	// AdaptError, if set, changes an encoded error into the reply to the first of requests, which may be incomplete or empty.
	AdaptError func(reply, requests []byte)
}

func (c *Config) getHoldTimeout() time.Duration { return cmp.Or(c.HoldTimeout, gatewire.HoldTimeout) }

// Relay serves the sessions of one resource.
type Relay struct {
	Config
	loop *eventloop.Loop
	ctx  context.Context
	// shutdown ends when the listener is closed.
	shutdown    context.Context
	id          string
	encodeError func(message string) []byte
	// gates maps the name of an agent with a replica to its []gateClient, from their first use.
	gates      sync.Map
	stripes    stripes
	background sync.WaitGroup
}

// Serve calls handle for each client connection. Closing listener passes each session to the
// successor at its next transaction boundary, or ends it if there is none; the end of ctx ends it at
// once. Serve returns when all have ended.
// encodeError encodes a retryable error in the client's protocol.
func Serve(ctx context.Context, listener net.Listener, config Config,
	encodeError func(message string) []byte, handle func(relay *Relay, client net.Conn),
) {
	ctx, cancel := context.WithCancel(ctx)
	shutdown, beginShutdown := context.WithCancel(ctx)
	relay := &Relay{
		ctx: ctx, shutdown: shutdown, id: rand.Text(), Config: config, loop: eventloop.GetResourceLoop(config.Resource),
		encodeError: encodeError,
	}
	var inherited sync.WaitGroup
	onClosed := beginShutdown
	if predecessors := config.Handover; predecessors != nil {
		inherited.Go(func() { link.ServeConnections(ctx, predecessors, relay.receiveSessions) })
		// The socket closes first, so that this relay cannot be its own successor.
		onClosed = func() {
			_ = predecessors.Close()
			beginShutdown()
		}
	}
	relay.background.Go(relay.announceShutdown)
	listener = link.ObserveClose(relay.loop.AttachListener(listener), onClosed)
	link.ServeConnections(ctx, listener, func(_ context.Context, client net.Conn) { handle(relay, client) })
	inherited.Wait()
	cancel()
	relay.background.Wait()
}

// announceShutdown asks the primary's gate, which knows the transaction boundaries, to return this
// relay's sessions. It repeats the request, since sessions may still be on their way to the gate.
func (r *Relay) announceShutdown() {
	for <-r.shutdown.Done(); r.ctx.Err() == nil; time.Sleep(retryInterval) {
		for _, route := range r.listSessionRoutes() {
			r.callGate(gatewire.Hello{Purpose: gatewire.PurposeShutdown, Route: route, RelayID: r.id}, queryTimeout, awaitClose)
		}
	}
}

func awaitClose(gate net.Conn) { _, _ = io.Copy(io.Discard, gate) }

// CancelQuery asks the primary's gate to cancel the query of the PostgreSQL session with key, and
// returns once the server has received the request. Cancellation is best effort.
func (r *Relay) CancelQuery(key []byte) {
	for _, route := range r.listSessionRoutes() {
		r.callGate(gatewire.Hello{Purpose: gatewire.PurposeCancel, Route: route, CancelKey: key}, cancelTimeout, awaitClose)
	}
}

// callGate sends hello to the gate that hello.Route names, and calls readAnswer if that succeeds.
func (r *Relay) callGate(hello gatewire.Hello, timeout time.Duration, readAnswer func(gate net.Conn)) {
	ctx, cancel := context.WithTimeout(r.ctx, timeout)
	defer cancel()
	gate, err := link.DialNode(ctx, r.Credential, identity.RoleAgent, r.Table.GetGateAddresses(hello.Route.Agent))
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = gate.Close() })
	hello.Resource = r.Resource
	if gatewire.WriteHello(gate, hello, nil) == nil {
		readAnswer(gate)
	}
}
