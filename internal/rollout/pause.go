package rollout

import (
	"fmt"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const pausedReason = "the migration is paused until `siteshift migrate resume`"

// submitMode executes a pause, a resume or an abort.
func (c *change) submitMode(command api.Command) {
	for _, running := range c.state.listRunning() {
		running.Wait = Wait{}
	}
	switch {
	case command.Kind == api.CommandPause:
		c.state.Mode = api.ModePaused
	case command.Kind == api.CommandAbort:
		if c.state.Mode == api.ModePaused {
			// The abort ends the pause, which must not resume these.
			for name := range c.state.Batches {
				c.cancelRepeat(name)
			}
			// Unlike a resume, an abort needs no approval.
			c.dropUnusedApprovals()
		}
		c.state.Mode, c.state.AbortID = api.ModeAborted, command.ID
		if rollback := c.state.resolveAbort(command); rollback.Kind == api.CommandRollback {
			c.logEvent(nil, "aborting the migration")
			c.submitRollback(rollback)
			return
		}
	case c.state.Mode == api.ModePaused:
		c.state.Mode = ""
	}
	reason := "the migration is not paused"
	if c.state.Mode != "" {
		reason = fmt.Sprintf("the migration is %s, and no further step starts", c.state.Mode)
	}
	c.finishOperation(c.createOperation(command), api.CommandDone, reason)
}

// resolveAbort returns the rollback of the batch that is advancing, or command itself if none is.
func (s State) resolveAbort(command api.Command) api.Command {
	for _, running := range s.listRunning() {
		if running.Command.Kind == api.CommandAdvance && !running.Command.DryRun {
			command.Kind, command.Batch, command.Weight = api.CommandRollback, running.Command.Batch, new(domain.Weight(0))
			break
		}
	}
	return command
}

// rejectAfterAbort ends an advance that continues an aborted migration. Any other advance starts anew.
func (c *change) rejectAfterAbort(operation *Operation) bool {
	if c.state.Mode != api.ModeAborted || operation.Command.DryRun {
		return false
	}
	if operation.Command.ContinuesMigration {
		c.finishOperation(operation, api.CommandAborted, "the migration was aborted")
		return true
	}
	c.state.Mode = ""
	return false
}

func (c *change) stepPaused(operation *Operation) {
	if c.state.Mode == api.ModePaused {
		c.reportWait(operation, pausedReason)
		return
	}
	// The checks are repeated, since the pause may have been long.
	operation.CheckedWeight, operation.ReadyWeight = 0, 0
	c.startNextStage(operation)
}
