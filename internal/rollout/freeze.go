package rollout

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
)

// movesForward reports whether command takes traffic or data away from the source site. No other command waits for a change window.
func (m Machine) movesForward(command api.Command) bool {
	return command.Kind == api.CommandAdvance || command.Kind == api.CommandRehearse || command.Kind == api.CommandFinalize ||
		command.Kind == api.CommandFinalizeBatch || command.Kind == api.CommandHandoff && command.Site == m.Inventory.TargetSite
}

// findRestriction returns why a pause or the calendar forbids a step of command now, or "".
func (c *change) findRestriction(command api.Command) (reason, nextAction string) {
	if !c.movesForward(command) {
		return "", ""
	}
	if c.state.Mode == api.ModePaused {
		return pausedReason, "resume the migration, and repeat the command"
	}
	opening, restriction := c.Inventory.Planning.Calendar.FindOpening(c.WallTime)
	if restriction == "" || command.OverridesFreeze {
		return "", ""
	}
	return "no step starts while " + restriction,
		fmt.Sprintf("repeat the command from %s on, or with --override-freeze and --reason", opening.Format("Monday 2006-01-02 15:04 MST"))
}

// stopOnRestriction ends operation if a pause or the calendar forbids its next step. An override of the calendar gets a warning,
// and a dry run continues until finishDryRun. An advance has waited for the end of a pause before.
func (c *change) stopOnRestriction(operation *Operation) bool {
	command := operation.Command
	if reason, nextAction := c.findRestriction(command); reason != "" && !command.DryRun {
		c.stopOperation(operation, reason, nextAction)
		return true
	}
	if _, restriction := c.Inventory.Planning.Calendar.FindOpening(c.WallTime); restriction != "" && command.OverridesFreeze && c.movesForward(command) {
		if warning := "--override-freeze applies, because " + restriction; addWarning(operation, warning) {
			c.logEvent(operation, "%s", warning)
		}
	}
	return false
}

// finishDryRun ends a dry run whose other checks have passed. The restrictions come last, so that it also finds
// the other blockers ahead of a change window.
func (c *change) finishDryRun(operation *Operation) {
	if reason, nextAction := c.findRestriction(operation.Command); reason != "" {
		c.stopOperation(operation, reason+"; the dry run found no other blocker", nextAction)
	} else {
		c.finishOperation(operation, api.CommandDone, "the dry run found no blocker")
	}
}

// undoRestrictedWait undoes a cutover that has moved nothing and waits for a long transaction, once a pause or the calendar
// forbids a step. That wait can last for hours. The batch keeps the weight of its last stage.
func (c *change) undoRestrictedWait(operation *Operation) bool {
	hasArrival := slices.ContainsFunc(operation.Transfers, func(transfer Transfer) bool { return transfer.AttemptCount > 0 && !transfer.ArrivedAt.IsZero() })
	index := slices.IndexFunc(operation.Transfers, func(transfer Transfer) bool { return transfer.HasLongTransaction })
	if hasArrival || index < 0 || operation.Command.DryRun {
		return false
	}
	reason, nextAction := c.findRestriction(operation.Command)
	if reason != "" {
		operation.Initial, operation.Result.NextAction = c.state.Batches[operation.Command.Batch], nextAction
		c.startUndo(operation, fmt.Sprintf("%s was waiting for a long transaction, and %s", operation.Transfers[index].Resource, reason))
	}
	return reason != ""
}
