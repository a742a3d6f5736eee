package ownership

import "slices"

// CanBeAbsent reports whether this standby may stay stopped for optional work of any duration. That needs both other
// replicas of its site, and ends as soon as one of them fails, announces a restart, or takes part in a handoff.
// The standby announces RestartRunning a lease period before it stops, so of two that begin together neither stops.
// That work is the addition of data checksums, so it also waits for the upgrade of every agent that may rewind from this replica.
func (n *Node) CanBeAbsent() bool {
	if n.config.IsReadReplica {
		return true
	}
	for _, agent := range slices.Concat(n.config.LocalPeers, n.config.RemotePeers) {
		if peer, isKnown := n.peers[agent]; isKnown && !peer.HandlesChecksums && (!n.record.IsFinal() || slices.Contains(n.config.LocalPeers, agent)) {
			return false
		}
	}
	peers := n.listRecentStatuses(n.config.LocalPeers, LeaseDuration)
	isNeeded := func(peer Status) bool {
		// A primary keeps these from its time as a standby.
		isInterrupted := (peer.Restart != "" || peer.Disconnected) && peer.Agent != n.record.Primary
		return !peer.Ready || peer.Leaving || isInterrupted || peer.DiskFull || peer.Damaged || peer.Suspects || peer.Rebuild.Phase != "" ||
			!peer.Record.hasSamePrimary(n.record) || peer.Request != HandoffRequest{}
	}
	return n.goal.Mode == ModeFollow && !n.record.IsElecting() && n.record.Primary != n.config.Agent &&
		len(peers) == len(n.config.LocalPeers) && !slices.ContainsFunc(peers, isNeeded)
}
