package ownership

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

func (n *Node) listGivenPromises(epoch domain.Epoch) []Status {
	return filterStatuses(n.listLocalStatuses(), func(status Status) bool { return status.Promise.Given && status.Promise.Epoch == epoch })
}

// discardData returns p as the promise of an empty disk.
func (p Promise) discardData() Promise {
	return Promise{Given: true, Epoch: p.Epoch, Empty: true, RemoteLog: p.RemoteLog}
}

// listPromises returns the statuses with a promise for epoch. Data that is not this resource's, has a forked log, or lacks
// files which another replica has, counts as an empty disk. A promise is left out while that is undecided.
func (n *Node) listPromises(epoch domain.Epoch) (promises []Status) {
	given, _ := n.matchLogs(n.listGivenPromises(epoch))
	systemCounts := map[uint64]int{}
	var majoritySystemID uint64
	for _, status := range given {
		if id := status.Promise.SystemID; id != 0 {
			if systemCounts[id]++; systemCounts[id] >= n.getMajorityCount() {
				majoritySystemID = id
			}
		}
	}
	isDisputed := func(promise Promise) bool {
		return len(systemCounts) > 1 && promise.SystemID != 0 && promise.SystemID != majoritySystemID
	}
	// No earlier election has begun a timeline from epoch on. Only a majority of such logs shows that the epoch is too low.
	isAhead := func(promise Promise) bool { return epoch.IsReachedBy(promise.Position.Timeline) }
	expected := filterStatuses(given, func(status Status) bool {
		return !isAhead(status.Promise) && (!status.Promise.Empty || status.isUnderRepair())
	})
	isStray := func(promise Promise) bool {
		return n.config.HasOrderedLog() && n.record.LastPrimary != "" && len(expected) >= n.getMajorityCount() && isAhead(promise)
	}
	hasCompleteReplica := slices.ContainsFunc(given, func(status Status) bool {
		return !status.Promise.Empty && !status.Promise.Incomplete && !isDisputed(status.Promise) && !isStray(status.Promise)
	})
	for _, status := range given {
		promise := status.Promise
		if isDisputed(promise) && majoritySystemID == 0 {
			continue
		}
		if isDisputed(promise) || isStray(promise) || promise.Incomplete && hasCompleteReplica {
			status.Promise = promise.discardData()
		}
		promises = append(promises, status)
	}
	return promises
}

// countCoveredIncompleteLogs returns the number of replicas that lack files, and whose intact log is no longer than that of
// any of voters. Such a replica cannot win, but it shows that no saved write is missing from the winner.
func (n *Node) countCoveredIncompleteLogs(voters []Status) int {
	given, _ := n.matchLogs(n.listGivenPromises(n.record.Epoch))
	return len(filterStatuses(given, func(status Status) bool {
		promise := status.Promise
		return promise.Incomplete && !promise.Empty && !slices.ContainsFunc(voters, func(voter Status) bool {
			return voter.Agent == status.Agent || voter.Promise.SystemID != promise.SystemID || voter.Promise.Position.Compare(promise.Position) < 0
		})
	}))
}

func (s Status) isUnderRepair() bool { return s.Promise.DiscardedPosition != domain.Position{} }

// compareWithDiscardedLogs returns a blocker unless a log that ends at position holds what the replicas under repair held.
func (n *Node) compareWithDiscardedLogs(position domain.Position, underRepair []Status) (blocker string) {
	for _, status := range underRepair {
		if discarded := status.Promise.DiscardedPosition; discarded.Compare(position) > 0 {
			const format = "the logs of site %s end at %s, but %s held writes up to %s before its repair began: a disk is old or lost; " +
				"bring it back, or replace a replica's data directory with a copy from site %s"
			return fmt.Sprintf(format, n.config.Site, position, status.Agent, discarded, n.config.RemoteSite)
		}
	}
	return ""
}
