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
			// The abort may end the pause, which must not resume these.
			for name := range c.state.Batches {
				c.cancelRepeat(name)
			}
			// Unlike a resume, an abort needs no approval.
			c.dropUnusedApprovals()
		}
		c.state.AbortID, c.state.IsAbortPending = command.ID, c.state.Mode == api.ModePaused && command.KeepsPause
		if !c.state.IsAbortPending {
			c.state.Mode = api.ModeAborted
		}
		if c.rollBackAdvances(command) {
			return
		}
	case c.state.Mode == api.ModePaused && c.state.IsAbortPending:
		c.state.Mode, c.state.IsAbortPending = api.ModeAborted, false
	case c.state.Mode == api.ModePaused:
		c.state.Mode = ""
	}
	reason := "the migration is not paused"
	if c.state.Mode != "" {
		reason = fmt.Sprintf("the migration is %s, and no further step starts", c.state.Mode)
	}
	c.finishOperation(c.createOperation(command), api.CommandDone, reason)
}

// rollBackAdvances executes an abort. It reports whether a batch was advancing, whose rollback then has the abort's ID.
func (c *change) rollBackAdvances(abort api.Command) bool {
	rollbacks := c.state.resolveAbort(abort)
	for _, running := range c.state.listRunning() {
		if isUnstartedAdvance(running) {
			c.finishOperation(running, api.CommandAborted, "the migration was aborted")
		}
	}
	if len(rollbacks) == 0 {
		return false
	}
	c.logEvent(nil, "aborting the migration")
	var rollbackIDs []string
	for _, rollback := range rollbacks {
		c.submitRollback(rollback)
		rollbackIDs = append(rollbackIDs, rollback.ID)
	}
	c.state.findOperation(abort.ID).SiblingIDs = rollbackIDs[1:]
	return true
}

// isUnstartedAdvance reports whether operation waits for a conflicting batch.
func isUnstartedAdvance(operation *Operation) bool {
	return operation.Phase == PhaseQueued && operation.QueuedFor == PhasePreflight
}

// resolveAbort returns the rollback of each batch that is advancing. The first has the ID of abort.
func (s State) resolveAbort(abort api.Command) (rollbacks []api.Command) {
	for _, running := range s.listRunning() {
		if running.Command.Kind == api.CommandAdvance && !running.Command.DryRun && !isUnstartedAdvance(running) {
			rollback := abort
			rollback.Kind, rollback.Batch, rollback.Weight = api.CommandRollback, running.Command.Batch, new(domain.Weight(0))
			if len(rollbacks) > 0 {
				rollback.ID = fmt.Sprintf("%s-%d", abort.ID, len(rollbacks))
			}
			rollbacks = append(rollbacks, rollback)
		}
	}
	return rollbacks
}

// rejectAfterAbort ends an advance that continues an aborted migration. Any other advance starts anew.
func (c *change) rejectAfterAbort(operation *Operation) bool {
	if c.state.Mode != api.ModeAborted && !c.state.IsAbortPending || operation.Command.DryRun {
		return false
	}
	if operation.Command.ContinuesMigration {
		c.finishOperation(operation, api.CommandAborted, "the migration was aborted")
		return true
	}
	if c.state.IsAbortPending = false; c.state.Mode == api.ModeAborted {
		c.state.Mode = ""
	}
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
