package ownership

import "slices"

// LacksMajority reports whether a write or a handoff waits for a replica of this site to be recovered, rewound or copied.
func (n *Node) LacksMajority() bool {
	isOwner := n.record.Role == RoleOwner
	isAwaited := isOwner || n.record.WaitsForBothSites || n.findOwnerRequest().isHandoff()
	if !isAwaited || !n.record.isVerified() || n.record.Detached || n.config.IsReadReplica {
		return false
	}
	statuses := n.listLocalStatuses()
	// A primary that is being adopted commits without a standby.
	if slices.ContainsFunc(statuses, func(status Status) bool { return status.Adopting }) {
		return false
	}
	statuses = slices.DeleteFunc(statuses, func(status Status) bool {
		isOwnerPrimary := isOwner && status.Agent == n.record.Primary
		return !isOwnerPrimary && (!status.Ready || status.Disconnected || status.Rebuild.Phase != "")
	})
	return len(statuses) < n.getMajorityCount()
}
