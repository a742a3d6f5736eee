// Package relay carries database client sessions from a proxy to the gate of a resource's primary,
// and follows the gates' redirects. It does not parse the client's protocol. It sends a request to
// a second gate only if the first has said that none of it reached the server.
package relay

import (
	"context"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/eventloop"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/link"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/proxy/clienttls"
	"siteshift.example/siteshift/internal/proxy/routing"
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
}

// Relay serves the sessions of one resource.
type Relay struct {
	Config
	loop *eventloop.Loop
	ctx  context.Context
	// shutdown ends when the listener is closed.
	shutdown    context.Context
	id          string
	encodeError func(message string) []byte
	// gates has an entry for each agent with a replica.
	gates      map[string][]gateClient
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
		ctx: ctx, shutdown: shutdown, id: rand.Text(), Config: config, loop: eventloop.SelectLoop(),
		encodeError: encodeError, gates: map[string][]gateClient{},
	}
	for _, agent := range config.Table.ListAgents(config.Resource) {
		relay.gates[agent] = relay.newGateClients(agent)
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
		route, _ := r.Table.GetRoute(r.Resource)
		r.callGate(gatewire.Hello{Purpose: gatewire.PurposeShutdown, Route: route, RelayID: r.id}, queryTimeout, awaitClose)
	}
}

func awaitClose(gate net.Conn) { _, _ = io.Copy(io.Discard, gate) }

// CancelQuery asks the primary's gate to cancel the query of the PostgreSQL session with key, and
// returns once the server has received the request. Cancellation is best effort.
func (r *Relay) CancelQuery(key []byte) {
	route, _ := r.Table.GetRoute(r.Resource)
	r.callGate(gatewire.Hello{Purpose: gatewire.PurposeCancel, Route: route, CancelKey: key}, cancelTimeout, awaitClose)
}

// discoverRoute asks every gate for its route in the background, so that sessions find a new
// primary without the control plane.
func (r *Relay) discoverRoute() {
	for agent, clients := range r.gates {
		gate := &clients[0]
		if !gate.isQuerying.CompareAndSwap(false, true) {
			continue
		}
		r.background.Go(func() {
			defer gate.isQuerying.Store(false)
			r.callGate(gatewire.Hello{Purpose: gatewire.PurposeRoute, Route: domain.Route{Agent: agent}}, queryTimeout, r.observeRoute)
			time.Sleep(retryInterval)
		})
	}
}

func (r *Relay) observeRoute(gate net.Conn) {
	frame, err := gatewire.ReadFrame(gate)
	if err != nil {
		return
	}
	if redirect, err := gatewire.ReadRedirect(gate, frame); err == nil {
		r.Table.ObserveRoute(r.Resource, redirect.Route)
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
	if hello.Resource = r.Resource; gatewire.WriteHello(gate, hello, nil) == nil {
		readAnswer(gate)
	}
}
