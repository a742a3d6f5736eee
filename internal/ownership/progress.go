package ownership

import (
	"cmp"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// ReplayStallTimeout is how long a standby's position may stand still while its upstream's advances.
const ReplayStallTimeout = 10 * time.Second

// PeerPosition is the position from which a peer needs the log. It is zero if the peer has not reported one.
type PeerPosition struct {
	// Agent is "" for the other site.
	Agent    string
	Position domain.Position
}

// stallState holds the positions of a standby and its upstream at startedAt.
type stallState struct {
	position, upstreamPosition domain.Position
	startedAt                  time.Duration
	isStalled                  bool
	// partialLSN is the furthest that the standby has received the record after position.
	partialLSN domain.LSN
}

// ObservePartialRecord passes the end of what a standby has received, while it has replayed every complete record. One record can
// take longer than ReplayStallTimeout on the link, and a successor would have to fetch it from its start.
func (n *Node) ObservePartialRecord(now time.Duration, receivedLSN domain.LSN) {
	if receivedLSN > n.stall.partialLSN {
		n.stall.partialLSN, n.stall.startedAt, n.stall.isStalled = receivedLSN, now, false
	}
}

// checkStall times a standby that does not advance. An idle primary's position may lie inside a record, which no standby
// can replay, so the upstream must have advanced meanwhile, or be waiting for a position in a handoff.
func (n *Node) checkStall() {
	position, upstream := n.replica.Position, n.peers[n.goal.Upstream]
	isBehind := n.goal.Mode == ModeFollow && position != domain.Position{} && n.replica.Rebuild.Phase != RebuildRequested &&
		n.now-upstream.receivedAt < 3*remoteHeartbeatInterval && n.isAheadOfReplica(upstream.Position)
	if !isBehind || position != n.stall.position {
		n.stall = stallState{position: position, upstreamPosition: upstream.Position, startedAt: n.now}
		return
	}
	if !n.isAheadOfReplica(n.stall.upstreamPosition) {
		n.stall.upstreamPosition = upstream.Position
	}
	isAwaited := upstream.Position != n.stall.upstreamPosition || n.isAheadOfReplica(upstream.Request.Position)
	n.stall.isStalled = n.stall.isStalled || isAwaited && n.now-n.stall.startedAt >= ReplayStallTimeout
}

// isAheadOfReplica compares an upstream's position with this replica's. Without an ordered log it judges only a follower's primary,
// for which any other timeline than its own is the owner's later one.
func (n *Node) isAheadOfReplica(position domain.Position) bool {
	own := n.replica.Position
	if n.config.HasOrderedLog() {
		return position.Compare(own) > 0
	}
	return n.record.Primary == n.config.Agent && position != domain.Position{} && (position.Timeline != own.Timeline || position.LSN > own.LSN)
}

// findSitePosition returns the lowest position of the site's replicas that are heard and keep their data.
func (n *Node) findSitePosition() domain.Position {
	lowest := n.replica.Position
	for _, agent := range n.config.LocalPeers {
		peer := n.peers[agent]
		if n.now-peer.receivedAt < LeaseDuration && peer.Ready && peer.Rebuild.Phase == "" && peer.Position.Compare(lowest) < 0 {
			lowest = peer.Position
		}
	}
	return lowest
}

func (n *Node) listPeerPositions() (positions [3]PeerPosition) {
	remote := n.peers[n.remoteRecord.Primary]
	positions[0].Position = cmp.Or(remote.SitePosition, remote.Position)
	for index, agent := range n.config.LocalPeers[:min(len(n.config.LocalPeers), len(positions)-1)] {
		positions[index+1] = PeerPosition{Agent: agent, Position: n.peers[agent].Position}
	}
	return positions
}
