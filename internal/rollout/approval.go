package rollout

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/identity"
)

const (
	approvalLifetime = 24 * time.Hour
	// maxApprovalCount allows for a `migrate` of that many batches.
	maxApprovalCount = 1024
)

// approvalExemptions are the commands that only stop or reverse the migration. They never wait for a
// second operator.
var approvalExemptions = []api.CommandKind{api.CommandRollback, api.CommandPause, api.CommandAbort, api.CommandEndRehearsal}

// Approval lets one operator run one command, once.
type Approval struct {
	// Digest covers the command's arguments and the operator who may run it.
	Digest    string    `json:"digest"`
	Approver  string    `json:"approver"`
	ExpiresAt time.Time `json:"expires_at"`
	// Scope covers what the command would have moved at the time, and to which weight. Release d60c6e8 omits it.
	Scope string `json:"scope,omitempty"`
	// OperationID is set by the use. While that operation runs, repeating the command reattaches to it.
	OperationID string `json:"operation_id,omitempty"`
}

func computeApprovalDigest(command api.Command, actor string) string {
	command.ID, command.ApprovedActor, command.ContinuesMigration, command.Attribution = "", "", false, api.Attribution{Actor: actor}
	command.BatchDigest = ""
	return computeDigest(command)
}

// computeApprovalScope covers the members of the batch that command names, or else of the plan if it closes the source site.
func (c *change) computeApprovalScope(command api.Command) string {
	members := listMembers(c.state.Plan, command.Batch)
	switch command.Kind {
	case api.CommandAdvance:
		return computeDigest([]any{c.resolveAdvanceWeight(command), slices.Sorted(slices.Values(members))})
	case api.CommandFinalizeBatch:
	case api.CommandHandoff:
		members = c.listBatchMembersOf(command.Resource)
	case api.CommandFinalize, api.CommandRehearse:
		members = listPlanMembers(c.state.Plan)
	default:
		return ""
	}
	return computeDigest(slices.Sorted(slices.Values(members)))
}

func (c *change) computeBatchDigest(name string, weight domain.Weight, resources []string) string {
	return computeDigest([]any{weight, listMembers(c.state.Plan, name), c.listResourcesAwayFrom(c.Inventory.TargetSite, resources)})
}

// declineOnChangedBatch declines an advance that was confirmed for another state of its batch.
func (c *change) declineOnChangedBatch(command api.Command) bool {
	name := command.Batch
	if command.Kind != api.CommandAdvance || command.BatchDigest == "" ||
		command.BatchDigest == c.computeBatchDigest(name, c.state.Batches[name].Weight, c.listBatchResources(name)) {
		return false
	}
	c.finishUnsubmitted(command, api.CommandDeclined, fmt.Sprintf("the weight, the members or the owners of batch %s have changed since they were shown", name),
		"review the batch, and give the command again")
	return true
}

// dropUsedApprovals removes the approvals whose operations have ended.
func (c *change) dropUsedApprovals() {
	c.state.Approvals = slices.DeleteFunc(slices.Clone(c.state.Approvals), func(approval Approval) bool {
		if approval.OperationID == "" {
			return false
		}
		operation := c.state.findOperation(approval.OperationID)
		return operation == nil || operation.Phase == PhaseFinished
	})
}

// dropUnusedApprovals follows the abort of a paused migration, and a restore or a loss of the store, in whose lost changes they may have been used.
func (c *change) dropUnusedApprovals() {
	c.state.Approvals = slices.DeleteFunc(slices.Clone(c.state.Approvals), func(approval Approval) bool { return approval.OperationID == "" })
}

func computeDigest(value any) string {
	encoded, _ := json.Marshal(value) // Every value was decoded from JSON.
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:16])
}

func (m Machine) needsApproval(command api.Command) bool {
	return m.Inventory.Security.RequireApproval && !command.DryRun && !slices.Contains(approvalExemptions, command.Kind)
}

// checkApprovalRequest returns an error if command asks for an approval that cannot be given.
func (m Machine) checkApprovalRequest(command api.Command) error {
	switch {
	case command.ApprovedActor == "":
		return nil
	case !m.needsApproval(command) || command.Kind == api.CommandMoveControl && command.Force:
		return fmt.Errorf("%s needs no approval: run it without --approve-for", describeCommand(command))
	case command.ApprovedActor == command.Actor:
		return fmt.Errorf("operator %q cannot approve their own command", command.Actor)
	}
	return identity.CheckName(command.ApprovedActor)
}

// submitWithApproval stores an approval, or submits command if it has the approval that it needs.
func (c *change) submitWithApproval(command api.Command) error {
	if !c.needsApproval(command) {
		return c.submitToWriter(command)
	}
	c.dropUsedApprovals()
	approvals := slices.DeleteFunc(slices.Clone(c.state.Approvals), func(approval Approval) bool {
		isRevoked := c.Trust.IsRevokedSince(approval.Approver, approval.ExpiresAt.Add(-approvalLifetime))
		return approval.OperationID == "" && (c.WallTime.After(approval.ExpiresAt) || isRevoked)
	})
	scope := c.computeApprovalScope(command)
	if actor := command.ApprovedActor; actor != "" {
		digest := computeApprovalDigest(command, actor)
		approvals = slices.DeleteFunc(approvals, func(approval Approval) bool { return approval.Digest == digest && approval.OperationID == "" })
		approval := Approval{Digest: digest, Scope: scope, Approver: command.Actor, ExpiresAt: c.WallTime.Add(approvalLifetime)}
		c.state.Approvals = keepLast(append(approvals, approval), maxApprovalCount)
		c.finishUnsubmitted(command, api.CommandDone, fmt.Sprintf("%s has approved that %s runs %s once, within %s",
			command.Actor, actor, describeCommand(command), approvalLifetime), "")
		return nil
	}
	digest := computeApprovalDigest(command, command.Actor)
	index := slices.IndexFunc(approvals, func(approval Approval) bool {
		return approval.Digest == digest && (approval.OperationID != "" || approval.Scope == "" || approval.Scope == scope)
	})
	if index < 0 {
		c.finishUnsubmitted(command, api.CommandDeclined, describeCommand(command)+" needs the approval of a second operator",
			fmt.Sprintf("another operator runs the same command with --approve-for %s; then repeat it", command.Actor))
		return nil
	}
	command.Approver, c.state.Approvals = approvals[index].Approver, approvals
	if err := c.submitToWriter(command); err != nil {
		return err
	}
	if operation := c.state.findOperation(command.ID); operation.Result.Outcome != api.CommandDeclined && approvals[index].OperationID == "" {
		approvals[index].OperationID = operation.Command.ID
	}
	return nil
}

// finishUnsubmitted stores the result of a command that was not run. Its operation names no batch,
// so that nothing else takes it for a step.
func (c *change) finishUnsubmitted(command api.Command, outcome api.CommandOutcome, reason, nextAction string) {
	c.state.Operations = append(c.state.Operations, Operation{
		Command: api.Command{ID: command.ID, Attribution: command.Attribution},
		Result:  api.CommandResult{Kind: command.Kind, Batch: command.Batch, Resource: command.Resource, NextAction: nextAction},
	})
	c.finishOperation(&c.state.Operations[len(c.state.Operations)-1], outcome, reason)
}
