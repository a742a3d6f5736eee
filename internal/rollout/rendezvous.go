package rollout

import (
	"cmp"
	"slices"
	"time"

	"siteshift.example/siteshift/internal/ownership"
)

// forwardRendezvousTimeout is how long the ready resources of a cutover wait, with writes flowing, for one that has no running
// handoff. The leader has undone the cutover by then, so it ends only a rendezvous whose agent has lost its state.
const forwardRendezvousTimeout = forwardTimeout + 5*time.Second

// buildRendezvous lets one agent schedule the holds of an operation. The attempts of a cutover wait for each other until one
// has held writes, and the first attempts of a return for as long as their optional preparation lasts.
func (c *change) buildRendezvous(operation *Operation, transfer *Transfer) ownership.Rendezvous {
	if len(operation.Transfers) < 2 || operation.Command.DryRun {
		return ownership.Rendezvous{}
	}
	rendezvous := ownership.Rendezvous{Timeout: forwardRendezvousTimeout, Group: c.findHoldGroup(transfer.Resource)}
	var runningAgent string
	for index := range operation.Transfers {
		other := &operation.Transfers[index]
		if origin := c.getOriginRecord(other); origin.Role == ownership.RoleOwner {
			rendezvous.Agent = cmp.Or(origin.Primary, rendezvous.Agent)
			rendezvous.Count++
		}
		if running := &other.Pending.Handoff; running.Generation == operation.Generation {
			runningAgent = cmp.Or(running.Rendezvous.Agent, runningAgent)
		}
	}
	rendezvous.Agent = cmp.Or(runningAgent, rendezvous.Agent)
	if operation.Phase == PhaseReturn {
		rendezvous.Timeout = ownership.ReturnPreparationTimeout
	}
	if operation.Phase == PhaseReturn && transfer.AttemptCount > 1 || operation.Phase == PhaseCutover && operation.hasHeldWrites() {
		rendezvous.Count = 0
	}
	return rendezvous
}

// hasHeldWrites reports whether an order of the operation's cutover is known to have held writes.
func (o *Operation) hasHeldWrites() bool {
	return slices.ContainsFunc(o.Transfers, func(transfer Transfer) bool {
		return transfer.AttemptCount > 0 && !o.Command.DryRun && (!transfer.ArrivedAt.IsZero() || transfer.Holds.Reported > 0)
	})
}

// findHoldGroup returns the first store of the plan's hold group that has resource, or "".
func (c *change) findHoldGroup(resource string) string {
	if c.state.Plan == nil {
		return ""
	}
	definition, _ := c.Inventory.FindResource(resource)
	for _, group := range c.state.Plan.HoldGroups {
		if slices.ContainsFunc(group, func(store string) bool { return store == resource || slices.Contains(definition.GraphNodes, store) }) {
			return group[0]
		}
	}
	return ""
}
