package ownership

import (
	"cmp"

	"siteshift.example/siteshift/internal/domain"
)

// logSource is a peer that has won elections and could not open, for example on a full disk.
type logSource struct {
	agent    string
	position domain.Position
}

// chooseElectionGoal lets a replica fetch the log of such a peer before it promises. No shorter log may win, but among
// equal ones that peer ranks last. The result is a longer prefix of the same timeline, as if the stream had delivered it.
func (n *Node) chooseElectionGoal() Goal {
	source := &n.promotions.logSource
	for _, agent := range n.config.LocalPeers {
		promise := n.peers[agent].Promise
		position := cmp.Or(promise.UnopenedStart, promise.Position)
		if n.config.CanFetchLog && promise.Epoch == n.record.Epoch && promise.FailedPromotionCount >= maxFailedPromotionCount && position.Compare(source.position) > 0 {
			*source = logSource{agent: agent, position: position}
		}
	}
	return Goal{Mode: ModeFreeze, Epoch: n.record.Epoch, Upstream: source.agent, MinPosition: source.position}
}
