package agent

import (
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// statusPositionAge is the age that the position in a status from the other site can have.
const statusPositionAge = 1500 * time.Millisecond

// outbound is the state of what one replica sends to the other site while it is the owner's primary.
type outbound struct {
	mutex sync.Mutex
	lag   lagTracker
	// remoteStatus is the latest status of the other site's primary.
	remoteStatus ownership.Status
}

func (o *outbound) observeStatus(status ownership.Status) {
	if status.Record.Role == ownership.RoleFollower && status.Record.Primary == status.Agent {
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.remoteStatus = status
	}
}

// resetLag forgets the samples of a previous epoch.
func (o *outbound) resetLag() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lag = lagTracker{}
}

func (o *outbound) observePosition(position domain.Position) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.lag.observePrimary(time.Now(), position.LSN)
}

// getReplicationStatus reads a PostgreSQL's replay position from its stream, and a Redis's from the
// statuses of the other site.
func (s *supervisor) getReplicationStatus() *api.ReplicationStatus {
	replayedLSN, isStreaming := s.downstreams.GetRemoteReplay()
	timeline, asOf, o := s.getReport().Position.Timeline, time.Now(), &s.outbound
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if remote := o.remoteStatus.Position; s.kind == domain.KindRedis {
		asOf, isStreaming = asOf.Add(-statusPositionAge), s.downstreams.HasRemoteStream() && remote.Timeline == timeline
		if remote.Timeline == timeline {
			replayedLSN = remote.LSN
		}
	}
	o.lag.observeReplay(replayedLSN)
	status := &api.ReplicationStatus{IsStreaming: isStreaming, WriteRate: o.lag.computeWriteRate()}
	status.LagBytes, status.Lag = o.lag.computeLag(asOf)
	return status
}
