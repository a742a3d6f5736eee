package ownership

import (
	"cmp"
	"fmt"
	"slices"

	"siteshift.example/siteshift/internal/domain"
)

// FirstEpoch is the epoch in which a new resource first opens.
const FirstEpoch = firstEpoch

// findAsynchronousWinner elects the most advanced replica of data that is replicated asynchronously.
// Only the last primary is known to hold every confirmed write, so unless the operator has allowed a
// failover, the winner must equal it. The other promises expose a last primary with an old disk.
func (n *Node) findAsynchronousWinner(promises []Status) (winner Status, blocker string) {
	record, isComplete := n.record, len(promises) == n.getReplicaCount()
	needsPromises := fmt.Sprintf("the election of epoch %d needs a promise from %v", record.Epoch, n.listMissingAgents(promises))
	if len(promises) < n.getMajorityCount() {
		return winner, needsPromises
	}
	isLastPrimary := func(status Status) bool { return status.Agent == record.LastPrimary }
	winner = slices.MaxFunc(promises, func(a, b Status) int {
		return cmp.Or(a.Promise.Position.Compare(b.Promise.Position), compareBools(!a.Leaving, !b.Leaving),
			compareBools(isLastPrimary(a), isLastPrimary(b)), cmp.Compare(b.Agent, a.Agent))
	})
	const remedy = "; `siteshift resource failover` promotes the most advanced replica, and may lose writes"
	voters := filterStatuses(promises, func(status Status) bool { return status.Promise.CaughtUp })
	holders := filterStatuses(promises, func(status Status) bool {
		return status.Promise.Position == winner.Promise.Position && isLastPrimary(status)
	})
	switch {
	case isComplete && record.LastPrimary == "" && record.Epoch == firstEpoch && domain.Epoch(winner.Promise.Position.Timeline) < firstEpoch:
		// Nothing has been confirmed yet.
	case winner.Promise.Empty && !isComplete:
		return winner, needsPromises
	case winner.Promise.Empty:
		return winner, fmt.Sprintf("the election of epoch %d needs data; copy a data directory from site %s", record.Epoch, n.config.RemoteSite)
	case record.FailoverEpoch == record.Epoch:
	case !isComplete && (len(voters) < n.getMajorityCount() || !slices.ContainsFunc(promises, isLastPrimary)):
		return winner, needsPromises + remedy
	case record.LastPrimary == "" && slices.ContainsFunc(promises, func(status Status) bool { return status.Promise.Empty }):
		return winner, fmt.Sprintf("the election of epoch %d has an empty replica, which may have been the primary", record.Epoch) + remedy
	case record.LastPrimary != "" && len(holders) == 0:
		return winner, fmt.Sprintf("the last primary %s has come back without all its data", record.LastPrimary) + remedy
	}
	return winner, ""
}

func (r *Record) allowFailover(t Transition) error {
	if !r.IsElecting() || r.Epoch != t.Epoch {
		return fmt.Errorf("epoch %d is not being elected", t.Epoch)
	}
	r.FailoverEpoch = r.Epoch
	return nil
}
