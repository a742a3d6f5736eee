package ownership

import (
	"fmt"
	"time"
)

// DescribeElectionCause says why the last Step has returned transition, or returns "" unless that starts an unplanned election.
func (n *Node) DescribeElectionCause(transition *Transition) string {
	if transition == nil || transition.Kind != StartElection || transition.Incarnation != 0 {
		return ""
	}
	primary, wasHeard := n.peers[n.record.Primary]
	switch isOwn := n.record.Primary == n.config.Agent; {
	case n.record.IsElecting():
		return "a replica has already used the timeline of this election"
	case isOwn && n.record.Incarnation != n.replica.Incarnation:
		return "the primary's server or agent has stopped since its appointment"
	case isOwn:
		return "the primary's promotion has stalled"
	case !wasHeard:
		return "a majority suspects the primary, whose agent has never been heard"
	}
	return fmt.Sprintf("a majority suspects the primary, which has not renewed its lease for %s; its last status, %s ago, had renewed=%t ready=%t writable=%t",
		(n.now - n.lease.primarySeenAt).Round(time.Millisecond), (n.now - primary.receivedAt).Round(time.Millisecond), primary.Renewed, primary.Ready, primary.Writable)
}
