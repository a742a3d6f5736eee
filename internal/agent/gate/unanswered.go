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
		if s.isInFlightLocked() || s.isListeningLocked() {
			r.consumedCounts[s] = s.consumedCount.Load()
			if count, wasInFlight := previousCounts[s]; wasInFlight && count == r.consumedCounts[s] && !eventloop.Unwrap(s.proxy).IsCongested() {
				_ = gatewire.WriteFrame(s.proxy, gatewire.FrameUnanswered, 0, nil) // The session notices a failure by itself.
			}
		}
		s.mutex.Unlock()
	}
}

// isListeningLocked starts a check in the background if its result may be outdated.
func (s *session) isListeningLocked() bool {
	listener := s.protocol.Listener
	if s.state != stateActive || listener == nil {
		return false
	}
	if check := listener.TakeListenerCheck(); check != nil {
		go s.runParked(s.ctx, func(current *status) error {
			if s.server == nil || s.server.isProvisional || s.server.detachCount != current.detachCount || !current.admitsEpoch(s.route.Epoch) {
				return nil // The hold captures the channels.
			}
			return check(timedExchanges{s.server})
		})
	}
	return listener.IsListening()
}
