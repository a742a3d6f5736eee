package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxConfirmationAge is how long an early confirmation permits a release. It adds to the window in which
	// a failure of the link leaves that release unsettled.
	maxConfirmationAge = 10 * time.Millisecond
	// minRequestInterval lets the target answer one request before the next replaces it.
	minRequestInterval = 3 * time.Millisecond
)

// earlyConfirmation crosses the link while the drain and the seal run. It shows that the link, the stream,
// the target and both stores have worked since writes were held. Safety does not depend on it: the target
// accepts a release only once it has the final position.
type earlyConfirmation struct {
	readTicket               uint64
	confirmed                domain.Position
	requestedAt, confirmedAt time.Duration
}

// requestEarlyConfirmation asks for the position that is saved now, if that is a new one.
func (n *Node) requestEarlyConfirmation(h *handoff) {
	saved := domain.Position{Timeline: h.sample.Position.Timeline, LSN: n.replica.MajorityLSN}
	if saved.Compare(h.request.Position) > 0 && n.now-h.early.requestedAt >= minRequestInterval {
		h.request.Position, h.early.requestedAt, h.early.readTicket = saved, n.now, n.store.requestRead()
	}
}

func (n *Node) observeEarlyConfirmation() {
	h, confirmed := n.handoff, n.peers[n.remoteRecord.Primary].Confirmed
	if h != nil && h.early.readTicket != 0 && confirmed.Compare(h.sample.Position) > 0 && confirmed.Compare(h.early.confirmed) > 0 {
		h.early.confirmed, h.early.confirmedAt = confirmed, n.now
	}
}

func (n *Node) hasEarlyConfirmation(h *handoff) bool {
	return h.early.confirmed != domain.Position{} && n.now-h.early.confirmedAt <= maxConfirmationAge && n.store.hasRead(h.early.readTicket)
}

// getConfirmationTimeout grows with the time that the target took for the last sample and the arm.
func (h *handoff) getConfirmationTimeout() time.Duration {
	const minTimeout, marginFactor = 180 * time.Millisecond, 5
	return max(minTimeout, marginFactor*(h.heldAt-h.sampledAt))
}
