package relay

import (
	"io"
	"net"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const (
	// echoTimeout replaces a connection that an outage has left in a long retransmission backoff.
	echoTimeout                 = time.Second
	heartbeatConnectionLifetime = time.Hour
)

// heartbeats counts a relay's sessions at each gate. An agent has an entry while its sender runs.
type heartbeats struct {
	mutex         sync.Mutex
	sessionCounts map[string]int
}

// beginHeartbeats sends heartbeats to the gate of agent, at least until end is called.
func (r *Relay) beginHeartbeats(agent string) (end func()) {
	h := &r.heartbeats
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.sessionCounts == nil {
		h.sessionCounts = map[string]int{}
	}
	if _, isRunning := h.sessionCounts[agent]; !isRunning {
		r.background.Go(func() { r.sendHeartbeats(agent) })
	}
	h.sessionCounts[agent]++
	return func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.sessionCounts[agent]--
	}
}

func (r *Relay) sendHeartbeats(agent string) {
	hello := gatewire.Hello{Purpose: gatewire.PurposeHeartbeat, Route: domain.Route{Agent: agent}, RelayID: r.id}
	for isNeeded := true; isNeeded && r.awaitNextHeartbeat(agent); {
		r.callGate(hello, heartbeatConnectionLifetime, func(gate net.Conn) {
			for isNeeded && echoHeartbeat(gate) == nil {
				isNeeded = r.awaitNextHeartbeat(agent)
			}
		})
	}
}

// awaitNextHeartbeat reports whether the gate of agent still has sessions. If not, the sender must exit.
func (r *Relay) awaitNextHeartbeat(agent string) bool {
	select {
	case <-time.After(gatewire.HeartbeatInterval):
	case <-r.ctx.Done():
		return false
	}
	h := &r.heartbeats
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.sessionCounts[agent] == 0 {
		delete(h.sessionCounts, agent)
		return false
	}
	return true
}

func echoHeartbeat(gate net.Conn) error {
	_ = gate.SetDeadline(time.Now().Add(echoTimeout))
	heartbeat := []byte{0}
	if _, err := io.ReadFull(gate, heartbeat); err != nil {
		return err
	}
	_, err := gate.Write(heartbeat)
	return err
}
