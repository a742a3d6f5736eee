package ownership

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// remoteReportTimeout is how long an election among restarted replicas waits for the other site's position.
const remoteReportTimeout = 2 * remoteHeartbeatInterval

// RemoteLog is the furthest saved position that a replica of the other site is known to hold. No
// primary may start before it.
type RemoteLog struct {
	Agent    string          `json:"agent"`
	Position domain.Position `json:"position"`
}

func (s Status) hasFollowerPosition() bool {
	return s.Record.Role == RoleFollower && s.Ready && !s.Recovery.Active && !s.Record.Takeovers.IsDeposed()
}

func (n *Node) observeRemoteLog(status Status) {
	position := status.SavedRank
	if n.config.HasOrderedLog() {
		// Only saved WAL crosses the link.
		position = status.Position
	}
	if status.hasFollowerPosition() && !n.predatesTakeover(status) && position.Compare(n.remoteLog.Position) > 0 {
		n.remoteLog = RemoteLog{Agent: status.Agent, Position: position}
	}
}

// compareWithOtherSite checks the winner of an election without a majority that has caught up. Such an
// election assumes that one disk at most is old, and only the other site can show that more are. That site
// may lack the last saved writes itself, so the election waits for the operator.
func (n *Node) compareWithOtherSite(winner Status, promises []Status) (blocker string) {
	isFirstElection := n.record.Epoch == firstEpoch
	if n.config.IsCache() || n.isFinalized() || isFirstElection {
		return ""
	}
	remote := slices.MaxFunc(promises, func(a, b Status) int {
		return a.Promise.RemoteLog.Position.Compare(b.Promise.RemoteLog.Position)
	}).Promise.RemoteLog
	// The other site's former primary may have unsaved records after the position that this site accepted.
	isBeforeHandoff := n.config.HasOrderedLog() && n.record.Decision.Accepted && remote.Position.Timeline <= n.record.MinPosition.Timeline
	if !isBeforeHandoff && remote.Position.Compare(winner.Promise.Position) > 0 {
		const format = "the logs of site %s end at %s, but %s has saved writes up to %s: two disks or more are old; " +
			"bring back a current one, or replace a replica's data directory with a copy of that of %[3]s, which may lack the last saved writes"
		return fmt.Sprintf(format, n.config.Site, winner.Promise.Position, remote.Agent, remote.Position)
	}
	hasReport := slices.ContainsFunc(n.listRecentStatuses(n.config.RemotePeers, remoteReportTimeout), func(status Status) bool {
		return status.hasFollowerPosition() && status.Agent == status.Record.Primary && status.ElectionEpoch == n.record.Epoch
	})
	if !hasReport && n.now-n.lease.primarySeenAt < remoteReportTimeout {
		return fmt.Sprintf("the election of epoch %d waits for the position of site %s", n.record.Epoch, n.config.RemoteSite)
	}
	return ""
}
