package gate

import (
	"io"
	"log/slog"
	"net"
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// maxSilentSweepCount counts the silence in steps, so that a pause of the agent uses up only one.
const maxSilentSweepCount = int(gatewire.SilenceTimeout / gatewire.HeartbeatInterval)

// serveHeartbeats exchanges heartbeats with one relay until it stops answering.
func (g *Gate) serveHeartbeats(proxy net.Conn, relayID string) {
	defer proxy.Close()
	for heartbeat := make([]byte, 1); ; {
		_ = proxy.SetDeadline(time.Now().Add(answerTimeout))
		if _, err := proxy.Write(heartbeat); err != nil {
			return
		}
		if _, err := io.ReadFull(proxy, heartbeat); err != nil {
			return
		}
		g.mutex.Lock()
		delete(g.silentSweepCounts, relayID)
		g.mutex.Unlock()
	}
}

// sweepSessions ends the transactions of proxies that are paused or cut off, which would keep their
// locks from every other client. It repeats itself while the gate has sessions.
func (g *Gate) sweepSessions() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	counts := map[string]int{}
	for s := range g.sessions {
		counts[s.relayID] = g.silentSweepCounts[s.relayID] + 1
		// A session that makes progress is spared, since it may have recovered before the heartbeats.
		consumedCount := s.consumedCount.Load()
		isStalled := consumedCount == s.sweptCount
		if s.sweptCount = consumedCount; isStalled && counts[s.relayID] > maxSilentSweepCount && s.abortIfInFlight() {
			slog.Warn("closed a transaction of a silent proxy", "resource", g.config.Resource, "address", s.proxy.RemoteAddr())
		}
	}
	if g.silentSweepCounts = nil; len(g.sessions) > 0 {
		g.silentSweepCounts = counts
		time.AfterFunc(gatewire.HeartbeatInterval, g.sweepSessions)
	}
}
