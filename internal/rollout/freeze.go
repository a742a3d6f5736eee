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

// stopOnFreeze ends operation if the calendar forbids its next step. A dry run and an override get a warning instead.
func (c *change) stopOnFreeze(operation *Operation) bool {
	command := operation.Command
	if !c.movesForward(command) {
		return false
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
