package ownership

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

// maxConfirmationAge is how long an early confirmation permits a release. It adds to the window in which
// a failure of the link leaves that release unsettled.
const maxConfirmationAge = 10 * time.Millisecond

// earlyConfirmation crosses the link while the seal runs. It shows that the link, the stream, the target
// and both stores work, and that the target has every write that the gate has confirmed. Safety does not
// depend on it: the target accepts a release only once it has the final position.
type earlyConfirmation struct {
	position    domain.Position
	readTicket  uint64
	isConfirmed bool
	confirmedAt time.Duration
}

func (n *Node) requestEarlyConfirmation(h *handoff) {
	// The target's confirmation of the sample itself dates from before the hold.
	if saved := n.replica.SavedPosition; h.early == (earlyConfirmation{}) && saved.Compare(h.sample.Position) > 0 {
		h.early, h.request.Position = earlyConfirmation{position: saved, readTicket: n.store.requestRead()}, saved
	}
}

func (n *Node) observeEarlyConfirmation() {
	if h := n.handoff; h != nil && !h.early.isConfirmed && n.isConfirmed(h.early.position) {
		h.early.isConfirmed, h.early.confirmedAt = true, n.now
	}
}

func (n *Node) hasEarlyConfirmation(h *handoff) bool {
	return h.early.isConfirmed && n.now-h.early.confirmedAt <= maxConfirmationAge && n.store.hasRead(h.early.readTicket)
}

// getConfirmationTimeout grows with the time that the target took for the last sample and the arm.
func (h *handoff) getConfirmationTimeout() time.Duration {
	const minTimeout, marginFactor = 180 * time.Millisecond, 5
	return max(minTimeout, marginFactor*(h.heldAt-h.sampledAt))
}
