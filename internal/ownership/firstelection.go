package ownership

import "slices"

// FirstEpoch is the epoch in which a new resource first opens.
const FirstEpoch = firstEpoch

// opensEmpty reports whether promises are those of a new Redis that holds data. It has confirmed nothing
// yet, so this is the only election that an empty replica may win.
func (n *Node) opensEmpty(promises []Status) bool {
	return n.config.StartsEmpty && n.record.Epoch == max(firstEpoch, n.record.ReadoptionEpoch) && n.record.LastPrimary == "" &&
		len(promises) == n.getReplicaCount() && !slices.ContainsFunc(promises, func(status Status) bool { return !status.Promise.Empty })
}

// isReset reports whether r is the result of resetRecord. The record of a store that has lost its disks has used no epoch.
func (r Record) isReset() bool { return !r.Initialized && !r.Unverified && r.HighestUsedEpoch != 0 }
