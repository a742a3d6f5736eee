package rollout

import (
	"cmp"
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
	// Deferred is the sum of the times for which long transactions were deferred before the holds.
	Deferred time.Duration `json:"deferred,omitempty"`
	// Outage is the duration of the origin's failovers that have interrupted the attempts.
	Outage time.Duration `json:"outage,omitempty"`
	// HasBacklog is set once the new primary has been seen with a backlog, and IsDiverging once its agent has reported it as too slow.
	HasBacklog  bool `json:"has_backlog,omitempty"`
	IsDiverging bool `json:"is_diverging,omitempty"`
	// IsTargetClosed is set from a move that has ended without a writable primary, until the destination has one.
	IsTargetClosed bool `json:"is_target_closed,omitempty"`
}

func (a *HoldAccount) addLostOrder(order Order) {
	if a.LostAgent != order.Agent {
		a.Assumed, a.LostBudget, a.LostAgent, a.LostSince = a.Assumed+a.LostBudget, 0, order.Agent, order.OrderedAt
	}
	// The order either joined a running handoff, or started after the earlier ones had ended.
	a.LostBudget = max(a.LostBudget, a.boundLostHold(order.Agent, order.OrderedAt)+order.Handoff.StallBudget)
}

// addResult also closes the lost orders, because an agent answers only when no handoff is running.
func (a *HoldAccount) addResult(order Order, result ownership.HandoffResult, now time.Time) {
	hold := result.HoldDuration
	if !order.Handoff.IsReturn && hold > 0 && !result.IsDiverging {
		// The clients' longest wait counts up to the order's budget, so that the undo keeps its share. An undo that ends that wait needs more.
		hold = max(hold, min(result.Stall, order.Handoff.StallBudget))
	}
	if result.Outcome == ownership.OutcomeUnsettled || hold >= ownership.StallLimit {
		// The stall limit does not apply to the wait for a verdict, and that wait must not prevent the undo.
		hold = min(hold, order.Handoff.StallBudget)
	}
	if order.Handoff.IsReturn {
		a.Outage += result.UnchargedDuration
	} else {
		a.Assumed += result.UnchargedDuration
	}
	*a = HoldAccount{
		Reported: a.Reported + hold, Assumed: a.Assumed + a.boundLostHold(order.Agent, now), Outage: a.Outage,
		// The longest wait may include the deferral.
		Deferred:    a.Deferred + max(0, result.DeferralDuration-max(0, hold-result.HoldDuration)),
		IsDiverging: a.IsDiverging || result.IsDiverging, IsTargetClosed: result.IsTargetClosed,
	}
}

// boundLostHold returns the most that the lost orders add to the hold of an order to agent. An agent
// runs one handoff at a time, but a former primary may go on holding its clients.
func (a *HoldAccount) boundLostHold(agent string, now time.Time) time.Duration {
	if agent != a.LostAgent {
		return a.LostBudget
	}
	return min(a.LostBudget, max(0, now.Sub(a.LostSince)))
}

// describeLostOrders lets agent correct the charge for them, since only it knows what they and a failover have really taken.
func (a *HoldAccount) describeLostOrders(agent string, now time.Time) (lost ownership.LostOrders) {
	if a.LostBudget > 0 {
		lost = ownership.LostOrders{Age: now.Sub(a.LostSince), Charge: a.boundLostHold(agent, now)}
	}
	return lost
}

// chargeFailover counts a failover of the origin as an outage. It ends the forward attempts if it has taken their half of the stall
// limit, as one does that waits for a stopped agent.
func (c *change) chargeFailover(operation *Operation, transfer *Transfer) {
	const forwardShare = ownership.StallLimit / 2
	origin := c.getOriginRecord(transfer)
	isOwner := origin.Role == ownership.RoleOwner
	if operation.Phase == PhaseReturn && isOwner && origin.IsElecting() && origin.Epoch > 0 && transfer.FailingSince.IsZero() {
		transfer.FailingSince, transfer.FailingEpoch = c.Now, origin.Epoch-1
	}
	if transfer.FailingSince.IsZero() || !isOwner || origin.IsElecting() || origin.Epoch <= transfer.FailingEpoch || operation.Command.DryRun {
		return
	}
	if outage := c.measureSince(transfer.FailingSince); outage >= forwardShare && operation.Phase == PhaseCutover {
		transfer.Holds.Reported = max(transfer.Holds.Reported, forwardShare)
		transfer.LastFailure = fmt.Sprintf("a failover of up to %s has used the stall budget; repeat the command", outage.Round(100*time.Millisecond))
	} else {
		transfer.Holds.Outage += outage
	}
	transfer.FailingSince, transfer.FailingEpoch = time.Time{}, 0
}

func (c *change) isReleaseRefused(transfer *Transfer) bool {
	origin := c.getOriginRecord(transfer)
	return origin.Role == ownership.RoleOwner && origin.SealedIncarnation != 0 && transfer.OrderedEpoch > 0 && origin.Epoch > transfer.OrderedEpoch
}

// awaitsResultOfRefusal gives the former primary resultGracePeriod to report its hold, if chargeLostRelease would end the forward attempts without it.
func (c *change) awaitsResultOfRefusal(operation *Operation, transfer *Transfer) bool {
	order := &transfer.Pending
	if operation.Phase != PhaseCutover || !c.isReleaseRefused(transfer) || c.Now.Sub(order.OrderedAt) <= order.Handoff.StallBudget {
		return false
	}
	order.RefusedAt = cmp.Or(order.RefusedAt, c.Now)
	return c.Now.Sub(order.RefusedAt) < resultGracePeriod
}

// chargeLostRelease ends the forward attempts once an order without a result has led to a refused release. Its budget
// did not bound the wait for that verdict. Nothing has moved, so the undo needs no budget.
func (c *change) chargeLostRelease(operation *Operation, transfer *Transfer) {
	holds := &transfer.Holds
	if c.isReleaseRefused(transfer) && operation.Phase == PhaseCutover && !transfer.isPending() && holds.LostBudget > 0 && c.Now.Sub(holds.LostSince) > holds.LostBudget {
		holds.Reported = max(holds.Reported, ownership.StallLimit/2)
		transfer.LastFailure = "the wait for the verdict on a refused release may have used the stall budget; repeat the command"
	}
}

// getRemainingLimit returns what the holds and the deferrals have left of the resource's stall limit.
func (c *change) getRemainingLimit(transfer *Transfer) time.Duration {
	holds := transfer.Holds
	return ownership.StallLimit - holds.Reported - holds.Deferred - holds.Assumed - holds.boundLostHold(c.getOriginRecord(transfer).Primary, c.Now)
}

// computeTotalBudget returns what an attempt may hold and defer. A forward one leaves enough for an undo. An outage is only an
// estimate, and cannot be declined, so it lowers the budget but prevents no attempt.
func (c *change) computeTotalBudget(operation *Operation, transfer *Transfer) time.Duration {
	total := c.getRemainingLimit(transfer)
	if operation.Phase == PhaseCutover {
		total -= min(ownership.StallLimit/4, total/2)
	}
	afterOutage := total - transfer.Holds.Outage
	if afterOutage < minStallBudget && transfer.AbortCount > 1 && operation.Phase == PhaseReturn {
		return total // The least budget has not sufficed, and the resource still has to return.
	}
	return min(total, max(afterOutage, minStallBudget))
}

// computeStallBudget gives an attempt half of what is left of the resource's stall limit, so that a
// later attempt or an undo has some too. Reported forward attempts share the first half. In a batch, whose undo
// would hold every resource again, they only have to start within it. The last attempt to return may take the rest.
func (c *change) computeStallBudget(operation *Operation, transfer *Transfer) time.Duration {
	remaining, total := c.getRemainingLimit(transfer), c.computeTotalBudget(operation, transfer)
	switch {
	case operation.Phase == PhaseCutover && (!operation.isBatchCutover() || transfer.AbortCount == 0 || transfer.Holds.Reported >= ownership.StallLimit/2):
		return min(total, remaining/2, ownership.StallLimit/2-transfer.Holds.Reported)
	case transfer.AbortCount > 0 || transfer.Holds.IsDiverging:
		// A smaller budget would only hold writes for an abort, after one or on a server that is slow.
		return min(total, ownership.StallLimit/2)
	}
	return min(total, max(remaining/2, minStallBudget))
}
