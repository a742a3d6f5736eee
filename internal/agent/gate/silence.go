package gate

import (
	"io"
	"log/slog"
	"net"
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// silence describes one connection of a proxy, whose other connections may take another path.
type silence struct {
	// sweepCount is the number of sweeps without input since the last heartbeat or keepalive.
	sweepCount                   int
	receiveCount, keepaliveCount uint64
}

func startSilence(multiplexer *eventloop.Multiplexer) silence {
	return silence{receiveCount: multiplexer.GetReceiveCount(), keepaliveCount: multiplexer.GetKeepaliveCount()}
}

// addSweep allows for a heartbeat or an echo that waits behind the sessions' data on a slow path. connection may be nil.
func (s silence) addSweep(connection *proxyConnection) silence {
	if connection == nil || connection.multiplexer.GetReceiveCount() == s.receiveCount {
		// A starved gate must not take its own delay for the proxy's. The first sweeps skip that system call.
		if connection == nil || s.sweepCount < 2 || !connection.multiplexer.IsBehind() {
			s.sweepCount++
		}
		return s
	}
	if connection.isStale() {
		connection.multiplexer.SendKeepalive()
	}
	next := startSilence(connection.multiplexer)
	// Other input does not show that the proxy hears the gate.
	if next.keepaliveCount == s.keepaliveCount {
		next.sweepCount = s.sweepCount
	}
	return next
}

// serveHeartbeats exchanges the heartbeats of shared until their stream ends.
func (g *Gate) serveHeartbeats(proxy net.Conn, shared *proxyConnection) {
	defer proxy.Close()
	var reporter unansweredReporter
	// The rest of what an outage has delayed arrives right after the end of this stream.
	defer time.AfterFunc(gatewire.HeartbeatInterval, func() { shared.confirmedAt.Store(nil) })
	for {
		sentAt, heartbeat := time.Now(), []byte{gatewire.HeartbeatRegular}
		if shared.isStale() {
			heartbeat[0] = gatewire.HeartbeatUrgent
		}
		if _, err := proxy.Write(heartbeat); err != nil {
			return
		}
		if _, err := io.ReadFull(proxy, heartbeat); err != nil {
			return
		}
		shared.confirmedAt.Store(&sentAt)
		g.mutex.Lock()
		if _, hasSessions := g.silences[shared]; hasSessions {
			g.silences[shared] = startSilence(shared.multiplexer)
		}
		g.mutex.Unlock()
		reporter.reportSessions(g, shared)
	}
}

// sweepSessions ends the transactions of proxies that are paused or cut off, which would keep their
// locks from every other client. It repeats itself while the gate has sessions.
func (g *Gate) sweepSessions() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// The silence is counted in steps, so that a pause of the agent uses up only one.
	maxSilentSweepCount := int(g.config.SilenceTimeout / gatewire.HeartbeatInterval)
	silences := map[*proxyConnection]silence{}
	for s := range g.sessions {
		if _, isSwept := silences[s.connection]; !isSwept {
			silences[s.connection] = g.silences[s.connection].addSweep(s.connection)
		}
		// A session that makes progress is spared, since it may have recovered before the heartbeats.
		consumedCount := s.consumedCount.Load()
		isStalled := consumedCount == s.sweptCount
		s.sweptCount = consumedCount
		if isStalled && silences[s.connection].sweepCount > maxSilentSweepCount && s.abortIfInFlight() {
			slog.Warn("closed a transaction of a silent proxy", "resource", g.config.Resource, "address", s.proxy.RemoteAddr())
		}
	}
	g.silences = nil
	if len(g.sessions) > 0 {
		g.silences = silences
		time.AfterFunc(gatewire.HeartbeatInterval, g.sweepSessions)
	}
}
