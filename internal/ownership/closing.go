package ownership

import "fmt"

// IsFinal reports whether the resource stays at the record's site for good, and has no copy at the other.
func (r Record) IsFinal() bool { return r.Finalized || r.FinalizedAlone }

// isFinalized reports whether this site keeps the resource for good. That is never undone, so an old source counts too.
func (n *Node) isFinalized() bool { return n.isSourceSiteClosed() || n.isFinalizedAlone() }

func (n *Node) isSourceSiteClosed() bool {
	return n.config.IsFinalized || n.record.Finalized || n.unverified.Finalized
}

func (n *Node) isFinalizedAlone() bool {
	return n.config.IsFinalizedAlone || n.record.FinalizedAlone || n.unverified.FinalizedAlone
}

// isClosed reports whether the other site has finalized the resource. No write reaches this site any more,
// so a server that kept running would answer its direct clients with frozen data.
func (n *Node) isClosed() bool {
	return n.record.Role == RoleFollower && (n.record.Closed || n.remoteRecord.IsFinal())
}

func (r *Record) closeFollower(Transition) error {
	if r.Role != RoleFollower {
		return fmt.Errorf("role is %s, expected %s", r.Role, RoleFollower)
	}
	r.Closed = true
	return nil
}
