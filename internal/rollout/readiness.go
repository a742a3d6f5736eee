package rollout

import (
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// healthTimeout limits the wait for the agents' answers. The handoff checks the lag again.
	healthTimeout = 2 * time.Second
	// capacityTimeout is the wait for instances that are starting.
	capacityTimeout = 5 * time.Second
	// A cutover waits for as long as the lag falls to lagProgressRatio of its value within
	// lagProgressTimeout. Its handoffs then wait for the lagging resources, whose logs get priority on the link.
	lagProgressTimeout = 10 * time.Second
	lagProgressRatio   = 0.95
)

// getNextStepWeight returns the weight of the operation's next step. A handoff counts as a step to 100.
func (c *change) getNextStepWeight(operation *Operation) domain.Weight {
	switch command := operation.Command; {
	case command.Kind == api.CommandHandoff:
		return fullWeight
	case command.DryRun:
		return *command.Weight
	default:
		return c.getNextStage(c.state.Batches[command.Batch].Weight)
	}
}

func (c *change) needsReadinessCheck(operation *Operation) bool {
	return operation.ReadyWeight < c.getNextStepWeight(operation)
}

// stepReadiness waits, with writes flowing, until the receiving site can take the next step.
func (c *change) stepReadiness(operation *Operation) {
	if !c.hasPeerMirrored(operation.RoutedVersion) {
		c.waitForPeer(operation)
		return
	}
	command, weight := operation.Command, c.getNextStepWeight(operation)
	if problems := c.findCapacityProblems(command.Batch, c.Inventory.TargetSite, weight); len(problems) > 0 {
		if c.measureSince(operation.PhaseStartedAt) < capacityTimeout {
			c.reportWait(operation, joinNames(problems))
		} else {
			c.stopOperation(operation, joinNames(problems), "start the instances or set analysis.required_instances, and repeat the command")
		}
		return
	}
	if weight == fullWeight && !command.DryRun && c.waitForLag(operation) {
		return
	}
	operation.ReadyWeight = weight
	c.continueAfterCheck(operation)
}

// waitForLag reports whether the lag is above its limit and still falling.
func (c *change) waitForLag(operation *Operation) bool {
	if !c.hasCurrentHealth(operation) {
		return operation.LagBytes > 0 || c.measureSince(operation.PhaseStartedAt) < healthTimeout
	}
	var lagBytes uint64
	var lagging []string
	for _, resource := range operation.Resources {
		if c.isLagging(resource) {
			lagging, lagBytes = append(lagging, resource), lagBytes+c.getReplication(resource).LagBytes
		}
	}
	if len(lagging) == 0 {
		return false
	}
	if lagBytes > 0 && (operation.LagBytes == 0 || float64(lagBytes) <= lagProgressRatio*float64(operation.LagBytes)) {
		operation.LagBytes, operation.PhaseStartedAt = lagBytes, c.Now
	}
	c.reportWait(operation, "the cutover waits, with writes flowing, because "+joinNames(collectProblems(lagging, c.findReplicationProblem)))
	return c.measureSince(operation.PhaseStartedAt) < lagProgressTimeout
}

func (c *change) isLagging(resource string) bool {
	replication := c.getReplication(resource)
	return replication != nil && replication.IsStreaming && c.findReplicationProblem(resource) != ""
}

// reportHandoffWaits passes on what the agents' running handoffs are waiting for.
func (c *change) reportHandoffWaits(operation *Operation) {
	waits := collectProblems(operation.Resources, func(resource string) string {
		if replication := c.getReplication(resource); replication != nil && replication.HandoffBlocker != "" {
			return resource + ": " + replication.HandoffBlocker
		}
		return ""
	})
	if len(waits) > 0 {
		c.reportWait(operation, joinNames(waits))
	} else {
		operation.Wait = Wait{}
	}
}

// continueAfterCheck leaves a phase that precedes a step.
func (c *change) continueAfterCheck(operation *Operation) {
	if operation.Command.DryRun || operation.Command.Kind == api.CommandHandoff {
		c.enterPhase(operation, PhasePreflight)
	} else {
		c.startNextStage(operation)
	}
}

// stopOperation ends an operation at a blocker, without an undo.
func (c *change) stopOperation(operation *Operation, reason, nextAction string) {
	outcome := api.CommandDeclined
	if operation.HasEffect {
		outcome = api.CommandIncomplete
	}
	operation.Result.NextAction = nextAction
	c.finishOperation(operation, outcome, reason)
}
