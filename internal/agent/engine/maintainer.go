package engine

import (
	"context"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// Maintainer does the work on a replica that is particular to its engine, and that ownership does not depend on.
type Maintainer interface {
	// Run does the periodic work until ctx ends.
	Run(ctx context.Context)
	// ObserveWeight takes the weight of the resource's batch.
	ObserveWeight(weight domain.Weight)
	// GetFindings returns the latest preflight findings of a primary.
	GetFindings() []domain.Finding
	// StartHandoff returns the engine's part of the tasks of a handoff that lasts for lifetime.
	StartHandoff(lifetime context.Context, order ownership.HandoffOrder, reportProgress func(step string)) TaskRunner
	// DescribeHandoffLoss follows the end of a handoff, and returns its ownership.HandoffResult.Warning and HasLostData.
	DescribeHandoffLoss(ctx context.Context) (warning string, isCertain bool)
	// CheckAutoAdoption returns the reason that a replica with data must not be adopted without the operator.
	CheckAutoAdoption(ctx context.Context) error
	// CheckBeforeCopy returns the reason that an empty replica could not serve the data of upstream.
	CheckBeforeCopy(ctx context.Context, upstream string) error
	// CheckSuccessors returns what a move of the primary to any of agents would lose.
	CheckSuccessors(ctx context.Context, agents []string) error
	// StartSwitchover returns nil, unless a move of the primary to any of agents must transfer what the log lacks. The caller then runs
	// ownership.TaskWarm and TaskSample before the drain, TaskRecheckDrained in place of CheckSuccessors, and TaskRecheckSealed.
	StartSwitchover(lifetime context.Context, agents []string) (TaskRunner, error)
	// ThrottleRecovery paces the crash recovery of a standby until it reaches goal.
	ThrottleRecovery(ctx context.Context, goal ownership.Goal)
	// FlushBuffers leaves little for a shutdown to write.
	FlushBuffers(ctx context.Context) error
	// PrepareDetach does the slow part of a primary's restart, if its release needs one.
	PrepareDetach(ctx context.Context) (needsRestart bool, err error)
	// ReleasePrimary follows the end of Run in a detach, and returns what the operator must know of the unfinished work.
	ReleasePrimary() (notes []string, err error)
}

// TaskRunner runs one task of a handoff.
type TaskRunner func(context.Context, ownership.TaskKind) error
