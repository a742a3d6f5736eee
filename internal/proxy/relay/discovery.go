package relay

import (
	"log/slog"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// querierIdleTimeout exceeds the longest time between two route queries of a waiting session.
const querierIdleTimeout = 3 * supersededTimeout

// routeQuerier keeps a connection for the route queries to one agent. A TLS handshake for each would
// saturate proxies and agents just when a primary is missing.
type routeQuerier struct {
	// mutex is held during a query and the retryInterval after it.
	mutex sync.Mutex
	// idleTimer retires multiplexer. Both are nil without a connection.
	multiplexer *eventloop.Multiplexer
	idleTimer   *time.Timer
}

// discoverRoute asks every gate for its route in the background, so that sessions find a new
// primary without the control plane.
func (r *Relay) discoverRoute() {
	for _, agent := range r.Table.ListAgents(r.Resource) {
		gate := &r.getGateClients(agent)[0]
		if !gate.routeQuerier.mutex.TryLock() {
			continue
		}
		r.background.Go(func() {
			defer gate.routeQuerier.mutex.Unlock()
			if err := gate.routeQuerier.queryRouteLocked(gate); err != nil {
				slog.Debug("route query failed", "resource", r.Resource, "agent", gate.agent, "error", err)
			}
			time.Sleep(retryInterval)
		})
	}
}

func (q *routeQuerier) queryRouteLocked(gate *gateClient) (err error) {
	if q.multiplexer == nil || !q.idleTimer.Stop() {
		q.multiplexer, _, err = gate.startMultiplexer("")
	}
	if err != nil {
		return err
	}
	if err := gate.observeRoute(q.multiplexer); err != nil {
		q.multiplexer.Retire()
		q.multiplexer, q.idleTimer = nil, nil
		return err
	}
	q.idleTimer = time.AfterFunc(querierIdleTimeout, q.multiplexer.Retire)
	return nil
}

// observeRoute passes the route that the gate knows to the routing table.
func (g *gateClient) observeRoute(multiplexer *eventloop.Multiplexer) error {
	stream, err := multiplexer.OpenStream()
	if err != nil {
		return err
	}
	defer stream.Close()
	_ = stream.SetDeadline(time.Now().Add(queryTimeout + g.relay.LatencyAllowance))
	hello := gatewire.Hello{Purpose: gatewire.PurposeRoute, Resource: g.relay.Resource, Route: domain.Route{Agent: g.agent}}
	if err := gatewire.WriteHello(stream, hello, nil); err != nil {
		return err
	}
	frame, err := gatewire.ReadFrame(stream)
	if err != nil {
		return err
	}
	redirect, err := gatewire.ReadRedirect(stream, frame)
	if err == nil && redirect.IsForwarded {
		g.relay.Table.ObserveForwardedRoute(g.relay.Resource, redirect.Route)
	} else if err == nil {
		g.relay.Table.ObserveRoute(g.relay.Resource, redirect.Route)
	}
	return err
}

// isSilent reports whether the gate has sent no heartbeat within maxSilence.
func (g *gateClient) isSilent() bool { return g.findLiveMultiplexer() == nil }

// findLiveMultiplexer returns that of the current connection, or nil if there is none or it is silent.
func (g *gateClient) findLiveMultiplexer() *eventloop.Multiplexer {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.current == nil || g.current.isSilentFor(maxSilence+g.relay.LatencyAllowance) {
		return nil
	}
	return g.current.multiplexer
}

func (c *sharedConnection) isSilentFor(duration time.Duration) bool {
	lastReceivedAt := c.lastReceivedAt.Load()
	return lastReceivedAt == nil || time.Since(*lastReceivedAt) > duration
}
