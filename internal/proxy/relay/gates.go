package relay

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
	"siteshift.example/siteshift/internal/transport/link"
)

const (
	// maxSilence is the time without a heartbeat after which a gate gets no new session. The outcome of a
	// request is unknown once it is written, whereas one that waits here can go to the next primary.
	maxSilence = 2 * gatewire.HeartbeatInterval
	// echoTimeout replaces a connection that an outage has left in a long retransmission backoff.
	echoTimeout = time.Second
	// unusedTimeout is how long a connection without sessions stays open. It covers a handoff's preparation.
	unusedTimeout = 2 * time.Minute
)

// gateClient carries sessions to one agent, over one connection while that works.
type gateClient struct {
	relay *Relay
	agent string
	// routeQuerier is used only in the first client of an agent.
	routeQuerier routeQuerier

	mutex        sync.Mutex
	current      *sharedConnection
	sessionCount int
	usedAt       time.Time
	// endedIDs are the connections that have ended while they were silent, until reportEndedConnections.
	endedIDs []string
}

// sharedConnection is one attempt to connect to a gate.
type sharedConnection struct {
	id string
	// dialed is closed once multiplexer or err is set.
	dialed         chan struct{}
	multiplexer    *eventloop.Multiplexer
	err            error
	lastReceivedAt atomic.Pointer[time.Time]
	// hasCloseChecks is set with multiplexer.
	hasCloseChecks bool
}

// prepareConnection starts to connect, unless there is a connection.
func (g *gateClient) prepareConnection() *sharedConnection {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.usedAt = time.Now()
	if g.current == nil {
		created := &sharedConnection{id: rand.Text(), dialed: make(chan struct{})}
		g.current = created
		g.relay.background.Go(func() { g.maintainConnection(created) })
	}
	return g.current
}

// countSessions adds delta to the sessions, for which the gate needs heartbeats.
func (g *gateClient) countSessions(delta int) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sessionCount, g.usedAt = g.sessionCount+delta, time.Now()
}

// wasUsedWithin is also true while there are sessions.
func (g *gateClient) wasUsedWithin(duration time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.sessionCount > 0 || time.Since(g.usedAt) < duration
}

// openStream returns a connection for one Hello. It takes no round trip once the gate is connected.
func (g *gateClient) openStream(ctx context.Context, shared *sharedConnection) (net.Conn, error) {
	select {
	case <-shared.dialed:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	switch {
	case shared.err != nil:
		return nil, shared.err
	case shared.isSilentFor(maxSilence + g.relay.LatencyAllowance):
		return nil, fmt.Errorf("the gate of %s has been silent for more than %s", g.agent, maxSilence)
	}
	return shared.multiplexer.OpenStream()
}

func (g *gateClient) dialGate(ctx context.Context) (net.Conn, error) {
	r := g.relay
	attachSocket := func(socket net.Conn) (net.Conn, error) { return r.loop.Attach(socket) }
	return link.DialNodeOver(ctx, r.Credential, identity.RoleAgent, r.Table.GetGateAddresses(g.agent), attachSocket)
}

// maintainConnection connects, and echoes heartbeats until they fail or are not needed. It retires a connection
// whose heartbeat is overdue. Open sessions keep that one while it may recover.
func (g *gateClient) maintainConnection(shared *sharedConnection) {
	nextAttempt := time.Now().Add(gatewire.HeartbeatInterval)
	shared.multiplexer, shared.hasCloseChecks, shared.err = g.startMultiplexer(shared.id)
	shared.lastReceivedAt.Store(new(time.Now()))
	close(shared.dialed)
	retire := sync.OnceFunc(func() {
		g.mutex.Lock()
		g.current = nil
		g.mutex.Unlock()
		if shared.err == nil {
			shared.multiplexer.Retire()
		}
		g.relay.background.Go(func() {
			if clock.Sleep(g.relay.ctx, time.Until(nextAttempt)) == nil && g.wasUsedWithin(0) {
				g.prepareConnection()
			}
		})
	})
	g.echoHeartbeats(shared, retire)
	retire()
}

func (g *gateClient) startMultiplexer(connectionID string) (_ *eventloop.Multiplexer, hasCloseChecks bool, err error) {
	r := g.relay
	gate, err := g.dialGate(r.ctx)
	if err != nil {
		return nil, false, err
	}
	var answer gatewire.Frame
	_ = gate.SetDeadline(time.Now().Add(queryTimeout + r.LatencyAllowance))
	err = gatewire.WriteHello(gate, gatewire.Hello{Purpose: gatewire.PurposeMultiplex, Resource: r.Resource, ConnectionID: connectionID}, nil)
	if err == nil {
		answer, err = gatewire.ReadFrame(gate)
	}
	if err == nil && answer.Kind == gatewire.FrameRefusal {
		_, err = gatewire.ReadRedirect(gate, answer)
	}
	if err != nil {
		_ = gate.Close()
		return nil, false, err
	}
	_ = gate.SetDeadline(time.Time{})
	multiplexer := eventloop.NewMultiplexer(gate)
	r.background.Go(func() {
		defer context.AfterFunc(r.ctx, func() { _ = gate.Close() })()
		_ = multiplexer.Serve(nil) // Each session reports the end of its stream.
	})
	return multiplexer, answer.ConsumedCount&gatewire.FeatureCloseChecks != 0, nil
}

func (g *gateClient) echoHeartbeats(shared *sharedConnection, retire func()) {
	r := g.relay
	if shared.err != nil {
		return
	}
	gate, err := shared.multiplexer.OpenStream()
	if err != nil {
		return
	}
	defer gate.Close()
	err = gatewire.WriteHello(gate, gatewire.Hello{Purpose: gatewire.PurposeHeartbeat, Resource: r.Resource, RelayID: r.id}, nil)
	isRetired := false
	for heartbeat := []byte{0}; err == nil && r.ctx.Err() == nil && g.wasUsedWithin(unusedTimeout); _, err = gate.Write(heartbeat) {
		outage := outageTracker{receiveCount: shared.multiplexer.GetReceiveCount()}
		for err = os.ErrDeadlineExceeded; errors.Is(err, os.ErrDeadlineExceeded); {
			if isRetired && shared.multiplexer.CountStreams() <= 1 {
				g.recordEndedConnection(shared.id)
				return
			}
			_ = gate.SetReadDeadline(time.Now().Add(echoTimeout + r.LatencyAllowance))
			_, err = io.ReadFull(gate, heartbeat)
			if err != nil {
				isRetired = true
				retire()
			}
			if errors.Is(err, os.ErrDeadlineExceeded) && outage.recordTimeout(shared.multiplexer, g.findLiveMultiplexer()) {
				slog.Warn("closing the sessions of a silent connection to a gate that answers on another", "resource", r.Resource,
					"address", shared.multiplexer.GetRemoteAddress())
				shared.multiplexer.Abort()
				g.recordEndedConnection(shared.id)
				return
			}
		}
		if err != nil {
			return
		}
		shared.lastReceivedAt.Store(new(time.Now()))
		if !isRetired {
			g.reportEndedConnections(shared.multiplexer)
		}
		// Even an urgent echo waits, so that a proxy which was paused first passes on the closes of its clients.
		// The echoes of all connections share one wakeup of the process.
		pause := max(retryInterval, clock.UntilTick(gatewire.HeartbeatInterval))
		if heartbeat[0] == gatewire.HeartbeatUrgent {
			pause = retryInterval
		}
		// The gate sends nothing before the echo, so this read is a pause that ends with the connection.
		_ = gate.SetReadDeadline(time.Now().Add(pause))
		if _, err := gate.Read(heartbeat); !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}
