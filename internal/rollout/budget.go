package rollout

import (
	"fmt"
	"time"

	"siteshift.example/siteshift/internal/ownership"
)

// minStallBudget is the smallest budget that an agent accepts.
const minStallBudget = ownership.MinStallBudget

// HoldAccount bounds the time for which one cutover, with its undo, has held a resource's writes.
type HoldAccount struct {
	// Reported is the sum of the holds that agents reported.
	Reported time.Duration `json:"reported,omitempty"`
	// Assumed is an upper bound on the holds of ended orders whose results were lost.
	Assumed time.Duration `json:"assumed,omitempty"`
	// LostBudget bounds the total hold of the orders to LostAgent that have no result and may
	// still be running. The first of them was ordered at LostSince.
	LostBudget time.Duration `json:"lost_budget,omitempty"`
	LostAgent  string        `json:"lost_agent,omitempty"`
	LostSince  time.Time     `json:"lost_since,omitzero"`
}

func (a *HoldAccount) addLostOrder(order Order) {
	if a.LostAgent != order.Agent {
		*a = HoldAccount{Reported: a.Reported, Assumed: a.Assumed + a.LostBudget, LostAgent: order.Agent, LostSince: order.OrderedAt}
	}
	// The order either joined a running handoff, or started after the earlier ones had ended.
	a.LostBudget = max(a.LostBudget, a.boundLostHold(order.Agent, order.OrderedAt)+order.Handoff.StallBudget)
}

// addResult also closes the lost orders, because an agent answers only when no handoff is running.
func (a *HoldAccount) addResult(order Order, result ownership.HandoffResult, now time.Time) {
	hold := result.HoldDuration
	if !order.Handoff.IsReturn && hold > 0 {
		// The clients' longest wait counts up to the order's budget, so that the undo keeps its share.
		hold = max(hold, min(result.Stall, order.Handoff.StallBudget))
	}
	if result.Outcome == ownership.OutcomeUnsettled || hold >= ownership.StallLimit {
		// The stall limit does not apply to the wait for a verdict, and that wait must not prevent the undo.
		hold = min(hold, order.Handoff.StallBudget)
	}
	*a = HoldAccount{Reported: a.Reported + hold, Assumed: a.Assumed + a.boundLostHold(order.Agent, now)}
}

// boundLostHold returns the most that the lost orders add to the hold of an order to agent. An agent
// runs one handoff at a time, but a former primary may go on holding its clients.
func (a *HoldAccount) boundLostHold(agent string, now time.Time) time.Duration {
	if agent != a.LostAgent {
		return a.LostBudget
	}
	return min(a.LostBudget, max(0, now.Sub(a.LostSince)))
}

// chargeFailover ends the forward attempts once a failover of the origin has taken their half of the stall limit,
// as one does that waits for a stopped agent. A shorter one fits into the other half, since nothing has moved.
func (c *change) chargeFailover(operation *Operation, transfer *Transfer) {
	const forwardShare = ownership.StallLimit / 2
	origin := c.getOriginRecord(transfer)
	hasFailedOver := origin.Role == ownership.RoleOwner && !origin.IsElecting() && origin.Epoch > transfer.FailingEpoch
	if transfer.FailingSince.IsZero() || !hasFailedOver || operation.Phase != PhaseCutover || operation.Command.DryRun {
		return
	}
	if outage := c.measureSince(transfer.FailingSince); outage >= forwardShare {
		transfer.Holds.Reported = max(transfer.Holds.Reported, forwardShare)
		transfer.LastFailure = fmt.Sprintf("a failover of up to %s has used the stall budget; repeat the command", outage.Round(100*time.Millisecond))
	}
	transfer.FailingSince, transfer.FailingEpoch = time.Time{}, 0
}

// chargeLostRelease ends the forward attempts once an order without a result has led to a refused release. Its budget
// did not bound the wait for that verdict. Nothing has moved, so the undo needs no budget.
func (c *change) chargeLostRelease(operation *Operation, transfer *Transfer) {
	origin, holds := c.getOriginRecord(transfer), &transfer.Holds
	isRefused := origin.Role == ownership.RoleOwner && origin.SealedIncarnation != 0 && transfer.OrderedEpoch > 0 && origin.Epoch > transfer.OrderedEpoch
	if isRefused && operation.Phase == PhaseCutover && !transfer.isPending() && holds.LostBudget > 0 && c.Now.Sub(holds.LostSince) > holds.LostBudget {
		holds.Reported = max(holds.Reported, ownership.StallLimit/2)
		transfer.LastFailure = "the wait for the verdict on a refused release may have used the stall budget; repeat the command"
	}
}

// computeStallBudget gives an attempt half of what is left of the resource's stall limit, so that a
// later attempt or an undo has some too. Reported forward attempts share the first half, and the last
// attempt to return may take the rest.
func (c *change) computeStallBudget(operation *Operation, transfer *Transfer) time.Duration {
	holds := transfer.Holds
	remaining := ownership.StallLimit - holds.Reported - holds.Assumed - holds.boundLostHold(c.getOriginRecord(transfer).Primary, c.Now)
	if operation.Phase == PhaseCutover {
		return min(remaining/2, ownership.StallLimit/2-holds.Reported)
	}
	if transfer.AbortCount > 0 {
		// A smaller budget than that of the aborted attempt would only hold writes for another abort.
		return min(remaining, ownership.StallLimit/2)
	}
	return max(remaining/2, min(remaining, minStallBudget))
}
