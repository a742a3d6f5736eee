package ownership

import (
	"cmp"
	"fmt"
	"time"
)

// A sample's confirmation takes a flush at each site and a round trip. A stall takes about confirmationsPerStall
// of those, and the promotion. See journal/stall-reporting.md.
const (
	confirmationsPerStall = 3
	promotionDuration     = 40 * time.Millisecond
)

// BacklogTimeout is how long an agent may delay a HandoffResult in order to measure its Stall. It is DrainTimeout
// for an order with AwaitsDrain, while the clients have a backlog.
const (
	BacklogTimeout = StallLimit
	DrainTimeout   = 30 * time.Second
)

// ProbationDuration is the time after a cutover in which a backlog that diverges returns the resource.
const ProbationDuration = 10 * time.Minute

// predictStall follows the confirmation of a sample. A lag beyond maxLag is a backlog, which the hold waits for only once.
func (n *Node) predictStall(h *handoff) time.Duration {
	lag := n.now - h.sampledAt
	stall := lag + (confirmationsPerStall-1)*min(lag, maxLag) + h.taskResult.ClientDelay
	if n.config.IsHandoffExpensive {
		stall += promotionDuration
	}
	return stall
}

// getAllowedLag lets a resource return with any lag that leaves time for its release, if that lag does not fall.
func (n *Node) getAllowedLag(h *handoff) time.Duration {
	if h.order.IsReturn && n.now-h.phaseAt >= responseTimeout {
		return max(maxLag, (h.getArmTimeout()-releaseAllowance)/2)
	}
	return maxLag
}

// exceedsBudget trusts no estimate of the clients' backlog in a return. It does trust the promotion's, which no timeout can abort.
func (h *handoff) exceedsBudget() bool {
	if h.order.IsReturn {
		return h.taskResult.IsPromotionTooSlow && !h.order.ThrottlesWrites
	}
	return h.result.PredictedStall > h.getRemainingBudget()
}

// postponeHold gives the clients' latency one catchUpWindow to fall.
func (n *Node) postponeHold(h *handoff) {
	if n.now-h.phaseAt < catchUpWindow {
		h.startTask(TaskSample)
		return
	}
	if h.order.IsReturn {
		n.abortHandoff(fmt.Sprintf("the data disk of agent %s flushes too slowly for a promotion within %s; repair it, or accept that stall with --throttle-writes",
			n.remoteRecord.Primary, StallLimit))
		return
	}
	h.taskResult.IsOverloaded = h.taskResult.DelayCause != ""
	n.abortHandoff(fmt.Sprintf("the predicted stall is %s, expected at most %s: %s",
		h.result.PredictedStall.Round(time.Millisecond), h.getRemainingBudget().Round(time.Millisecond), cmp.Or(h.taskResult.DelayCause, "the other site lags")))
}
