package ownership

import (
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// markerTimeout is how long a new primary may wait for a standby before the standbys must resume a paused replay.
const markerTimeout = 500 * time.Millisecond

// hasReplayed reports whether this replica follows its upstream, and has replayed position.
func (n *Node) hasReplayed(position domain.Position) bool {
	return position != domain.Position{} && n.hasReached(ModeFollow) && n.replica.Position.Covers(position)
}

// getStandbyPosition returns the highest replay position among the standbys that could acknowledge this replica's writes.
func (n *Node) getStandbyPosition() (position domain.Position) {
	for _, agent := range n.config.LocalPeers {
		peer := n.peers[agent]
		isFollowing := n.now-peer.receivedAt < LeaseDuration && peer.Ready && peer.Record.hasSamePrimary(n.record) && !peer.Disconnected
		if isFollowing && !peer.Leaving && !peer.DiskFull && peer.Restart == "" && peer.Position.Compare(position) > 0 {
			position = peer.Position
		}
	}
	return position
}

// canSaveAfter reports whether this replica, if promoted at position, could save a write at once. A standby
// acknowledges nothing on the new timeline until it has replayed all of the old one. A cache needs only a peer that grants its lease.
func (n *Node) canSaveAfter(position domain.Position) bool {
	return !n.replica.DiskFull && (!n.config.ReplaysLate && n.hasLease() || n.config.ReplaysLate && n.getStandbyPosition().Covers(position))
}

// describeSaveBlocker tells the other site why canSaveAfter is false for a position that this replica has replayed.
func (n *Node) describeSaveBlocker(position domain.Position) string {
	switch {
	case !n.hasReplayed(position) || n.canSaveAfter(position):
		return ""
	case n.replica.DiskFull:
		return fmt.Sprintf("the disk of %s is nearly full", n.config.Agent)
	case !n.config.ReplaysLate:
		return fmt.Sprintf("it could answer no request without a lease from one of %v", n.config.LocalPeers)
	}
	obstacle := fmt.Sprintf("it could save no write until one of %v has replayed that too", n.config.LocalPeers)
	statuses := n.listRecentStatuses(n.config.LocalPeers, LeaseDuration)
	if index := slices.IndexFunc(statuses, func(status Status) bool { return status.DiskFull }); index >= 0 {
		return fmt.Sprintf("%s, and the disk of %s is nearly full", obstacle, statuses[index].Agent)
	}
	return obstacle + "; look there for a paused replay, a long query or a slow disk"
}

// checkMarker times how long the owner's primary has been heard without reaching its goal.
func (n *Node) checkMarker() {
	primary, isHeard := n.peers[n.record.Primary]
	if !isHeard || n.record.Role != RoleOwner || primary.Ready || !primary.Record.hasSamePrimary(n.record) {
		n.markerCheckedAt = n.now
	}
}

func (n *Node) isMarkerOverdue() bool { return n.now-n.markerCheckedAt >= markerTimeout }
