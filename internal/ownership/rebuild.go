package ownership

import (
	"cmp"
	"fmt"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// rebuildProgressTimeout is how long a rebuild waits for a peer that makes no progress.
	rebuildProgressTimeout = 10 * time.Second
	// failingRebuildTimeout is how long a follower's standby, on which no write depends, waits for a rebuild that keeps failing.
	failingRebuildTimeout = 5 * time.Minute
)

// RebuildPhase is the progress of a rewind or a copy.
type RebuildPhase string

// The phases of a rebuild, in order.
const (
	RebuildRequested RebuildPhase = "requested"
	// RebuildRunning lasts until the replica has caught up again.
	RebuildRunning RebuildPhase = "running"
)

// Rebuild describes a replica that must discard its data.
type Rebuild struct {
	Phase RebuildPhase `json:"phase"`
	// Position is at or after every saved write that the replica holds. It is set in RebuildRequested.
	Position domain.Position `json:"position,omitzero"`
	// IsAcknowledged is set if another standby has acknowledged more than Position to the upstream.
	IsAcknowledged bool `json:"is_acknowledged,omitempty"`
	// FailureCount counts the failed attempts in RebuildRunning.
	FailureCount int `json:"failure_count,omitempty"`
}

// RecordFailure counts a failed attempt, and withdraws a request.
func (r *Rebuild) RecordFailure() {
	if r.FailureCount++; r.Phase != RebuildRunning {
		*r = Rebuild{}
	}
}

// RebuildDecision answers RebuildRequested. The zero value keeps the replica's data.
type RebuildDecision struct {
	// Request is the request that is answered.
	Request   Rebuild
	IsAllowed bool
	// NeedsBackup allows the rebuild only once the replica has a local backup, which may be the second copy of a saved write.
	NeedsBackup bool
	// Blocker names the peer that does not hold the replica's writes.
	Blocker string
}

// rebuildState times a request, and the progress of the peer that it waits for.
type rebuildState struct {
	requestedAt, progressAt, peerFailedAt time.Duration
	peerPosition                          domain.Position
	peerFailureCount                      int
}

// decideRebuild lets a replica discard its data only while the site's third replica holds every saved write that it holds, besides
// its upstream. So one replica is rebuilt at a time, the least advanced first. A request waits a lease period, in which a
// concurrent one becomes known.
func (n *Node) decideRebuild() RebuildDecision {
	decision := RebuildDecision{Request: n.replica.Rebuild}
	if decision.Request.Phase != RebuildRequested {
		n.rebuild = rebuildState{requestedAt: n.now, progressAt: n.now}
		return RebuildDecision{}
	}
	if n.now-n.rebuild.requestedAt < LeaseDuration {
		return decision
	}
	for _, agent := range n.config.LocalPeers {
		if decision.Blocker = n.findRebuildBlocker(agent); decision.Blocker != "" {
			n.rebuild.observePeer(n.now, n.peers[agent])
			timeout := rebuildProgressTimeout
			if n.record.Role == RoleFollower && n.record.Primary != n.config.Agent && n.peers[agent].Rebuild.Phase == RebuildRunning {
				timeout = failingRebuildTimeout
			}
			decision.IsAllowed = n.now-n.rebuild.progressAt >= timeout
			// What a follower holds is on a majority of the owner's replicas.
			decision.NeedsBackup = n.record.Role != RoleFollower
			return decision
		}
	}
	decision.IsAllowed = true
	return decision
}

// findRebuildBlocker returns "" unless the requested rebuild must wait for agent.
func (n *Node) findRebuildBlocker(agent string) string {
	request := n.replica.Rebuild
	peer, isKnown := n.peers[agent]
	isReachable := isKnown && n.now-peer.receivedAt < LeaseDuration
	switch {
	case agent == n.goal.Upstream:
	case isReachable && peer.Rebuild.Phase == RebuildRunning:
		return agent + " is being rebuilt"
	case n.record.Role == RoleFollower && n.record.Primary == n.config.Agent:
		// Its peers can advance only after it.
	case !isReachable && !request.IsAcknowledged:
		return agent + " is unreachable"
	case !isReachable:
	case peer.Rebuild.Phase == RebuildRequested:
		if cmp.Or(peer.Rebuild.Position.Compare(request.Position), cmp.Compare(agent, n.config.Agent)) < 0 {
			return agent + " is rebuilt first"
		}
	case peer.Position.Compare(request.Position) < 0:
		return fmt.Sprintf("%s has not reached %s", agent, request.Position)
	}
	return ""
}

// observePeer counts a higher position as progress, and so a rebuild that does not keep failing.
func (s *rebuildState) observePeer(now time.Duration, peer receivedStatus) {
	if peer.Rebuild.FailureCount != s.peerFailureCount {
		s.peerFailedAt = now
	}
	isRebuilding := peer.Rebuild.Phase == RebuildRunning && now-peer.receivedAt < LeaseDuration && now-s.peerFailedAt >= rebuildProgressTimeout/2
	if isRebuilding || peer.Position.Compare(s.peerPosition) > 0 {
		s.progressAt, s.peerPosition = now, peer.Position
	}
	s.peerFailureCount = peer.Rebuild.FailureCount
}
