package rollout

import (
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/rendezvous"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

type handoffStep int

const (
	stepDeliver handoffStep = iota
	stepArm
	stepHold
	stepDecide
	stepSettle
	stepEnded
)

// modelHandoff is one order to an agent. It takes one step in each tick.
type modelHandoff struct {
	order          Order
	sender, origin domain.Site
	step           handoffStep
	deliverAt      time.Time
	// isReplay marks a copy of an order that the network delivers much later.
	isReplay bool
	// attached are later orders that wait for this one's result.
	attached []*modelHandoff
	basis    ownership.Record
	release  ownership.Release
	hold     time.Duration
	// The preparation ends at preparedAt, in a decline if failsPreparation is set.
	preparedAt                            time.Time
	failsPreparation, hasPassedRendezvous bool
	phases                                []ownership.PhaseDuration
}

type holdQueueKey struct {
	agent      string
	generation domain.Generation
}

func (c *modelCluster) getHoldQueue(h *modelHandoff) *rendezvous.HoldQueue {
	key := holdQueueKey{h.order.Handoff.Rendezvous.Agent, h.order.Handoff.Generation}
	if c.holdQueues[key] == nil {
		c.holdQueues[key] = &rendezvous.HoldQueue{}
	}
	return c.holdQueues[key]
}

// callRendezvous reports whether the real queue lets h hold writes.
func (c *modelCluster) callRendezvous(h *modelHandoff, hasEnded bool) bool {
	ordered, queue := h.order.Handoff.Rendezvous, c.getHoldQueue(h)
	request := api.RendezvousRequest{Resource: h.order.ID.Resource, Count: ordered.Count, Timeout: ordered.Timeout, HasEnded: hasEnded}
	if h.hasPassedRendezvous {
		request.Count = 0
	}
	queue.ObserveRequest(c.now, request)
	queue.AdmitWaiting(c.now)
	return queue.IsAdmitted(request.Resource)
}

// stepPreparation reports whether h has passed its preparation and its rendezvous.
func (c *modelCluster) stepPreparation(h *modelHandoff) bool {
	record := c.getRecord(h.origin, h.order.ID.Resource)
	switch {
	case h.order.Handoff.Generation < record.Generation || record.Primary != h.order.Agent:
		c.endHandoff(h, ownership.OutcomeDeclined)
	case c.now.Before(h.preparedAt):
		if h.order.Handoff.AwaitsBatch() {
			c.getHoldQueue(h).ObservePreparation(c.now, h.order.ID.Resource)
		}
	case h.failsPreparation:
		c.endHandoff(h, ownership.OutcomeDeclined)
	case c.callRendezvous(h, false):
		h.phases = []ownership.PhaseDuration{{Phase: "rendezvous", Duration: c.now.Sub(h.preparedAt)}}
		h.hasPassedRendezvous = true
	}
	return h.hasPassedRendezvous
}

func (c *modelCluster) getRecord(name domain.Site, resource string) ownership.Record {
	return c.sites[name].records[name][resource]
}

func (c *modelCluster) applyTransition(name domain.Site, resource string, transition ownership.Transition) (isApplied bool) {
	next, err := c.getRecord(name, resource).Apply(transition)
	c.sites[name].records[name][resource] = next
	return err == nil
}

func (c *modelCluster) sendOrder(sender domain.Site, order Order) {
	agent, _ := c.inv.FindAgent(order.Agent)
	c.handoffs = append(c.handoffs, &modelHandoff{order: order, sender: sender, origin: agent.Site})
	if c.drawFault() {
		c.handoffs = append(c.handoffs,
			&modelHandoff{order: order, origin: agent.Site, isReplay: true, deliverAt: c.now.Add(time.Duration(c.random.IntN(100)) * tickInterval)})
	}
}

// stepAgents advances every handoff, and ends every election.
func (c *modelCluster) stepAgents() {
	for _, handoff := range c.handoffs {
		if !c.now.Before(handoff.deliverAt) {
			c.stepHandoff(handoff)
		}
	}
	c.handoffs = slices.DeleteFunc(c.handoffs, func(handoff *modelHandoff) bool { return handoff.step == stepEnded })
	for _, name := range bothSites {
		for _, resource := range c.resources {
			if record := c.getRecord(name, resource); record.IsElecting() && c.random.IntN(5) == 0 && c.now.After(c.electionsBlockedUntil) {
				c.applyTransition(name, resource, ownership.Transition{
					Kind: ownership.Appoint, Basis: record, Agent: string(name) + []string{"-0", "-1"}[c.random.IntN(2)],
				})
			}
		}
	}
}

func (c *modelCluster) startElection(name domain.Site, resource string) {
	c.applyTransition(name, resource, ownership.Transition{Kind: ownership.StartElection, Basis: c.getRecord(name, resource)})
}

func (c *modelCluster) stepHandoff(h *modelHandoff) {
	resource, destination := h.order.ID.Resource, c.inv.GetOtherSite(h.origin)
	forcedOutcome := c.forcedOutcomes[string(h.origin)+"/"+resource]
	switch h.step {
	case stepDeliver:
		c.deliverOrder(h)
	case stepArm:
		if h.order.Handoff.Rendezvous.Agent != "" && !c.stepPreparation(h) {
			return
		}
		arm := ownership.EpochReservation{AttemptID: c.random.Uint64(), Epoch: max(h.basis.Epoch, h.basis.HighestUsedEpoch) + 1}
		switch {
		case c.isCut || c.drawFault() || forcedOutcome == ownership.OutcomeDeclined || c.hasLongTransaction && h.order.Handoff.AwaitsTransactions ||
			!c.applyTransition(destination, resource, ownership.Transition{Kind: ownership.ArmEpoch, Basis: c.getRecord(destination, resource), Reservation: arm}):
			c.endHandoff(h, ownership.OutcomeDeclined)
		case h.order.Handoff.DryRun:
			c.endHandoff(h, ownership.OutcomeReady)
		default:
			h.step, h.release = stepHold, ownership.Release{Epoch: c.getRecord(destination, resource).Reservation.Epoch}
		}
	case stepHold:
		c.addHold(h, min(tickInterval, h.order.Handoff.StallBudget-h.hold))
		isDrained := forcedOutcome != ownership.OutcomeAborted && c.random.Float64() >= 6*c.faultRate
		switch {
		case isDrained && c.applyTransition(h.origin, resource, ownership.Transition{
			Kind: ownership.ReleaseOwnership, Basis: h.basis, Release: h.release, Generation: h.order.Handoff.Generation,
		}):
			c.checkRelease(h.order)
			h.step = stepDecide
		case isDrained || h.hold >= h.order.Handoff.StallBudget:
			c.endHandoff(h, ownership.OutcomeAborted)
		}
	case stepDecide, stepSettle:
		c.applyReleaseDecision(h)
	case stepEnded:
	}
}

func (c *modelCluster) deliverOrder(h *modelHandoff) {
	resource := h.order.ID.Resource
	running := slices.IndexFunc(c.handoffs, func(other *modelHandoff) bool {
		return other.step > stepDeliver && other.step < stepEnded && other.order.Agent == h.order.Agent && other.order.ID.Resource == resource
	})
	h.basis = c.getRecord(h.origin, resource)
	switch {
	case c.isCut && h.sender != h.origin:
		c.endHandoff(h, "")
	case running >= 0:
		c.handoffs[running].attached, h.step = append(c.handoffs[running].attached, h), stepEnded
	case h.basis.Role != ownership.RoleOwner || h.basis.Primary != h.order.Agent:
		c.endHandoff(h, ownership.OutcomeDeclined)
	default:
		var duration time.Duration
		if c.drawPreparation != nil {
			duration, h.failsPreparation = c.drawPreparation(h.order)
		}
		h.step, h.preparedAt = stepArm, c.now.Add(duration)
		h.failsPreparation = h.failsPreparation || h.order.ID.Resource == "orders" && c.lag > defaultMaxLag && !h.order.Handoff.IsReturn
	}
}

// applyReleaseDecision has the destination decide, then the origin settle. Each needs the link.
func (c *modelCluster) applyReleaseDecision(h *modelHandoff) {
	resource, destination := h.order.ID.Resource, c.inv.GetOtherSite(h.origin)
	record := c.getRecord(destination, resource)
	switch {
	case c.isCut:
		// The agent reports the wait for the verdict, which the stall limit does not cover, as a hold.
		h.hold += ownership.StallLimit
		c.answerCallers(h, ownership.OutcomeUnsettled)
	case h.step == stepDecide:
		if c.drawFault() || !c.applyTransition(destination, resource, ownership.Transition{Kind: ownership.AcceptRelease, Basis: record, Release: h.release}) {
			c.applyTransition(destination, resource, ownership.Transition{Kind: ownership.RefuseRelease, Epoch: h.release.Epoch})
		}
		h.step, h.basis = stepSettle, c.getRecord(destination, resource)
	default:
		verdict := ownership.ReleaseDecision{Epoch: h.release.Epoch, Accepted: h.basis.Role == ownership.RoleOwner}
		c.applyTransition(h.origin, resource, ownership.Transition{Kind: ownership.ApplyReleaseDecision, Decision: verdict})
		c.endHandoff(h, map[bool]ownership.Outcome{true: ownership.OutcomeMoved, false: ownership.OutcomeAborted}[verdict.Accepted])
	}
}

func (c *modelCluster) endHandoff(h *modelHandoff, outcome ownership.Outcome) {
	if h.step > stepDeliver && h.order.Handoff.Rendezvous.Agent != "" {
		c.callRendezvous(h, true)
	}
	h.step = stepEnded
	c.answerCallers(h, outcome)
}

// answerCallers ends the calls that wait for h. An empty outcome is a transport error.
func (c *modelCluster) answerCallers(h *modelHandoff, outcome ownership.Outcome) {
	for _, caller := range append(h.attached, h) {
		if caller.isReplay {
			continue
		}
		calls := c.sites[caller.sender].calls
		if result, isWaiting := calls[caller.order.ID]; !isWaiting || result != nil {
			continue
		}
		calls[caller.order.ID] = &CallResult{Result: ownership.HandoffResult{Outcome: outcome, Reason: "model", HoldDuration: h.hold, Phases: h.phases}}
		calls[caller.order.ID].Result.HasLongTransaction = c.hasLongTransaction && h.order.Handoff.AwaitsTransactions
		if c.editResult != nil {
			c.editResult(h.order, &calls[caller.order.ID].Result)
		}
		if outcome == "" || c.isCut && caller.sender != h.origin || c.drawFault() {
			calls[caller.order.ID] = &CallResult{Error: "connection reset"}
		}
	}
}
