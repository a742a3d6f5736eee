package gate

import (
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
	"siteshift.example/siteshift/internal/transport/eventloop"
)

// minReportInterval yields one report a second at regular heartbeats.
const minReportInterval = time.Second - gatewire.HeartbeatInterval/2

// unansweredReporter tells a proxy which of its sessions depend on the server without sending anything, as one in BLPOP or LISTEN does.
// The proxy counts them as residual traffic.
type unansweredReporter struct {
	reportedAt time.Time
	// consumedCounts has the sessions that were in flight or listening at reportedAt.
	consumedCounts map[*session]uint64
}

// reportSessions follows each heartbeat of shared.
func (r *unansweredReporter) reportSessions(g *Gate, shared *proxyConnection) {
	if time.Since(r.reportedAt) < minReportInterval {
		return
	}
	previousCounts := r.consumedCounts
	r.reportedAt, r.consumedCounts = time.Now(), map[*session]uint64{}
	for _, s := range g.listSessions() {
		if s.connection != shared || !s.client.CountsUnanswered {
			continue
		}
		s.mutex.Lock()
		if listener := s.protocol.Listener; s.isInFlightLocked() || s.state == stateActive && listener != nil && listener.IsListening() {
			r.consumedCounts[s] = s.consumedCount.Load()
			if count, wasInFlight := previousCounts[s]; wasInFlight && count == r.consumedCounts[s] && !eventloop.Unwrap(s.proxy).IsCongested() {
				_ = gatewire.WriteFrame(s.proxy, gatewire.FrameUnanswered, 0, nil) // The session notices a failure by itself.
			}
		}
		s.mutex.Unlock()
	}
}
