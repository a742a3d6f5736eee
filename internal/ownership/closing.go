package ownership

import "fmt"

// IsFinal reports whether the resource stays at the record's site for good, and has no copy at the other.
func (r Record) IsFinal() bool { return r.Finalized || r.FinalizedAlone }

// isFinalized reports whether this site keeps the resource for good. Only a takeover undoes that, so an old source
// counts too, if it has the site's last loss.
func (n *Node) isFinalized() bool { return n.isSourceSiteClosed() || n.isFinalizedAlone() }

func (n *Node) isSourceSiteClosed() bool {
	return n.config.IsFinalized && n.hasLastLoss(n.config.Takeovers) ||
		n.record.Finalized && n.hasLastLoss(n.record.Takeovers) || n.unverified.Finalized && n.hasLastLoss(n.unverified.Takeovers)
}

func (n *Node) isFinalizedAlone() bool {
	return n.config.IsFinalizedAlone && n.hasLastLoss(n.config.Takeovers) ||
		n.record.FinalizedAlone && n.hasLastLoss(n.record.Takeovers) || n.unverified.FinalizedAlone && n.hasLastLoss(n.unverified.Takeovers)
}

func (n *Node) hasLastLoss(marks Takeovers) bool { return marks.Lost.Epoch >= n.takeovers.Lost.Epoch }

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
