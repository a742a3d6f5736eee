package rollout

import (
	"fmt"

	"siteshift.example/siteshift/api"
)

// movesForward reports whether command takes traffic or data away from the source site. No other command waits for a change window.
func (m Machine) movesForward(command api.Command) bool {
	return command.Kind == api.CommandAdvance || command.Kind == api.CommandRehearse || command.Kind == api.CommandFinalize ||
		command.Kind == api.CommandFinalizeBatch || command.Kind == api.CommandHandoff && command.Site == m.Inventory.TargetSite
}

// stopOnRestriction ends operation if a pause or the calendar forbids its next step. A dry run, and an override of the calendar,
// get a warning instead. An advance has waited for the end of a pause before.
func (c *change) stopOnRestriction(operation *Operation) bool {
	command := operation.Command
	switch {
	case !c.movesForward(command):
		return false
	case c.state.Mode == api.ModePaused && command.DryRun:
		addWarning(operation, "no step would start now, because "+pausedReason)
	case c.state.Mode == api.ModePaused:
		c.stopOperation(operation, pausedReason, "resume the migration, and repeat the command")
		return true
	}
	opening, restriction := c.Inventory.Planning.Calendar.FindOpening(c.WallTime)
	switch {
	case restriction == "":
		return false
	case command.DryRun && !command.OverridesFreeze:
		addWarning(operation, "the command would be declined now, because "+restriction)
		return false
	case command.OverridesFreeze:
		if warning := "--override-freeze applies, because " + restriction; addWarning(operation, warning) {
			c.logEvent(operation, "%s", warning)
		}
		return false
	}
	c.stopOperation(operation, "no step starts while "+restriction,
		fmt.Sprintf("repeat the command from %s on, or with --override-freeze and --reason", opening.Format("Monday 2006-01-02 15:04 MST")))
	return true
}
