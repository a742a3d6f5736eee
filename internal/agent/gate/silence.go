package gate

import (
	"io"
	"log/slog"
	"net"
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// serveHeartbeats exchanges heartbeats with one relay until their stream ends.
func (g *Gate) serveHeartbeats(proxy net.Conn, shared *proxyConnection, hello gatewire.Hello) {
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
		delete(g.silentSweepCounts, hello.RelayID)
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
	counts := map[string]int{}
	for s := range g.sessions {
		counts[s.relayID] = g.silentSweepCounts[s.relayID] + 1
		// A session that makes progress is spared, since it may have recovered before the heartbeats.
		consumedCount := s.consumedCount.Load()
		isStalled := consumedCount == s.sweptCount
		s.sweptCount = consumedCount
		if isStalled && counts[s.relayID] > maxSilentSweepCount && s.abortIfInFlight() {
			slog.Warn("closed a transaction of a silent proxy", "resource", g.config.Resource, "address", s.proxy.RemoteAddr())
		}
	}
	g.silentSweepCounts = nil
	if len(g.sessions) > 0 {
		g.silentSweepCounts = counts
		time.AfterFunc(gatewire.HeartbeatInterval, g.sweepSessions)
	}
}
