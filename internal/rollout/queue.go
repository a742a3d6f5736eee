package rollout

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
)

// canRunConcurrently reports whether two commands may both be accepted if they share no resource. An advance may still have to queue.
func canRunConcurrently(first, second api.Command) bool {
	if kinds := []api.CommandKind{first.Kind, second.Kind}; slices.Contains(kinds, api.CommandHandoff) {
		return !slices.Contains(kinds, api.CommandMoveControl)
	}
	return first.Batch != "" && second.Batch != "" && (first.Batch != second.Batch || isRollbackDryRun(first) || isRollbackDryRun(second))
}

// findQueueReason says which other operation an advance must wait for before it enters phase, or returns "".
//
//   - Before anything, it waits for the earlier commands on batches that conflict with its own.
//   - Drift is checked for one step at a time, against the weights that the others have reached.
//   - Resources are handed over for one batch at a time, since all handoffs share the link and the hosts.
//
// A queued operation holds nothing, and waits only for earlier or active ones, so no cycle can form. No other kind of command queues.
func (c *change) findQueueReason(operation *Operation, phase Phase) string {
	if operation.Command.Kind != api.CommandAdvance {
		return ""
	}
	isEarlier := true
	for _, other := range c.state.listRunning() {
		var reason string
		switch {
		case other == operation:
			isEarlier = false
		case phase == PhasePreflight && isEarlier && other.Command.Batch != "" && !other.Command.DryRun && !operation.Command.DryRun:
			reason = c.state.Plan.FindConflict(operation.Command.Batch, other.Command.Batch)
		case phase == PhaseDriftCheck && other.Phase == PhaseDriftCheck:
			reason = "one step is checked for drift at a time"
		case phase == PhaseReadiness && c.isNextStepHandoff(operation) && c.isHandingOver(other):
			reason = "one batch hands its resources over at a time"
		}
		if reason != "" {
			return fmt.Sprintf("%s comes first: %s", describeCommand(other.Command), reason)
		}
	}
	return ""
}

func (c *change) isNextStepHandoff(operation *Operation) bool {
	return len(operation.Resources) > 0 && c.getNextStepWeight(operation) == fullWeight
}

// isHandingOver includes the hooks before a cutover, which may drain a batch and so must not precede a wait. It excludes
// a transfer that has failed, whose retries can last indefinitely.
func (c *change) isHandingOver(operation *Operation) bool {
	if operation.Phase == PhaseReadiness || operation.Phase == PhaseExternals || operation.Phase == PhaseHooks && operation.HookLevel == c.getHookLevel(fullWeight)-1 {
		return c.isNextStepHandoff(operation)
	}
	return (operation.Phase == PhaseCutover || operation.Phase == PhaseReturn) &&
		slices.ContainsFunc(operation.Transfers, func(transfer Transfer) bool { return transfer.ArrivedAt.IsZero() && transfer.LastFailure == "" })
}

// enterQueueIfDue makes operation wait if it may not enter phase yet.
func (c *change) enterQueueIfDue(operation *Operation, phase Phase) bool {
	if c.findQueueReason(operation, phase) == "" {
		return false
	}
	// The readiness is checked again, since the wait may be long.
	operation.QueuedFor, operation.ReadyWeight = phase, 0
	c.enterPhase(operation, PhaseQueued)
	return true
}

func (c *change) stepQueued(operation *Operation) {
	switch reason := c.findQueueReason(operation, operation.QueuedFor); {
	case reason != "":
		c.reportWait(operation, reason)
	case operation.QueuedFor == PhasePreflight:
		c.enterPhase(operation, PhasePreflight)
	default:
		c.continueAfterCheck(operation)
	}
}
