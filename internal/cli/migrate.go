package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/rollout"
)

// maxParallelBatchCount keeps the results of the running advances among those that the control nodes retain.
const maxParallelBatchCount = 32

func newMigrateCommand(output *printer) *cobra.Command {
	order := api.Command{Kind: api.CommandAdvance, Weight: new(domain.Weight(100))}
	var maxRunningCount int
	command := &cobra.Command{
		Use:   "migrate",
		Short: "Move every remaining batch in plan order, stopping at the first failure",
		Args:  rejectUnknownCommand,
		PreRunE: func(*cobra.Command, []string) error {
			if maxRunningCount < 1 || maxRunningCount > maxParallelBatchCount {
				return fmt.Errorf("--parallel is %d, expected 1 to %d", maxRunningCount, maxParallelBatchCount)
			}
			return nil
		},
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			return output.runMigration(ctx, controls, order, maxRunningCount)
		}),
	}
	command.Flags().IntVar(&maxRunningCount, "parallel", 1, "advance up to this many batches at a time, if the plan lists no conflict between them")
	addSkipAnalysisFlag(command, &order)
	addDryRunFlag(command, &order)
	addOverrideFreezeFlag(command, &order)
	addTerminateSessionsFlag(command, &order)
	addTransactionTimeoutFlag(command, &order)
	command.AddCommand(
		output.newPlainCommand(api.CommandPause, "Start no further step; a running analysis continues, and can still roll back"),
		output.newPlainCommand(api.CommandResume, "Continue a paused migration"),
		output.newPlainCommand(api.CommandAbort, "End the migration, and roll back the batches that are moving"),
	)
	return command
}

// runMigration submits order for each batch that has not moved.
func (p *printer) runMigration(ctx context.Context, controls *client.Client, order api.Command, maxRunningCount int) (report, error) {
	monitor := &migrationMonitor{readStatus: controls.GetStatus}
	status, err := monitor.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	if len(status.Batches) == 0 {
		return nil, rollout.ErrNoPlan
	}
	if order.DryRun || p.approvedActor != "" {
		return p.reviewMigration(ctx, controls, order, status.Batches)
	}
	schedule := newMigrationSchedule(status.Batches, maxRunningCount)
	if maxRunningCount > 1 {
		withPlan, err := controls.QueryStatus(ctx, api.GetStatusRequest{IncludePlan: true})
		if err != nil {
			return nil, err
		}
		schedule.plan = withPlan.Plan
	}
	return schedule.runAdvances(func(index int, movedNames []string, isContinuation bool) (*commandReport, error) {
		batch, order := status.Batches[index], order
		p.printProgress("batch %d of %d: %s", index+1, len(status.Batches), batch.Name)
		if err := monitor.selectError(p.waitForSeeding(ctx, ignoreAbort(status.AbortID, monitor.getStatus), batch)); err != nil {
			return nil, err
		}
		order.Batch, order.ContinuesMigration = batch.Name, isContinuation
		prefix := ""
		if maxRunningCount > 1 {
			prefix = batch.Name + ": "
		}
		result, err := p.followPrefixedCommand(ctx, controls, order, prefix)
		if err != nil {
			return result, err
		}
		return result, monitor.selectError(checkEarlierBatches(ctx, selectBatches(monitor.getStatus, movedNames), batch.Name))
	})
}

// reviewMigration submits a dry run or an approval for each batch that has not moved. A dry run continues after a declined
// batch, so that it finds every blocker.
func (p *printer) reviewMigration(ctx context.Context, controls *client.Client, order api.Command, batches []api.BatchStatus) (report, error) {
	migration := migrateReport{Batches: []*commandReport{}}
	var orders []api.Command
	var failures []error
	for index, batch := range batches {
		if hasMoved(batch) {
			continue
		}
		p.printProgress("batch %d of %d: %s", index+1, len(batches), batch.Name)
		order.Batch, order.ContinuesMigration = batch.Name, len(orders) > 0
		result, err := p.followCommand(ctx, controls, order)
		if result != nil {
			migration.Batches, orders = append(migration.Batches, result), append(orders, order)
		}
		if err == nil {
			continue
		}
		err = fmt.Errorf("batch %s: %w", batch.Name, err)
		if !order.DryRun || result == nil || result.Outcome != api.CommandDeclined {
			return migration, err
		}
		failures = append(failures, err)
	}
	if order.DryRun && len(orders) > 0 {
		p.addProblems(ctx, controls, migration.Batches...)
		p.addPredictions(ctx, controls, orders, migration.Batches)
	}
	return migration, errors.Join(failures...)
}

// selectBatches wraps getStatus to omit the batches that names lacks.
func selectBatches(getStatus func(context.Context) (*api.Status, error), names []string) func(context.Context) (*api.Status, error) {
	return func(ctx context.Context) (*api.Status, error) {
		status, err := getStatus(ctx)
		if err == nil {
			status.Batches = slices.DeleteFunc(slices.Clone(status.Batches), func(batch api.BatchStatus) bool { return !slices.Contains(names, batch.Name) })
		}
		return status, err
	}
}

// checkEarlierBatches fails if a batch before batchName in the plan has been rolled back since it moved.
func checkEarlierBatches(ctx context.Context, getStatus func(context.Context) (*api.Status, error), batchName string) error {
	status, err := getStatus(ctx)
	if err != nil {
		return err
	}
	for _, batch := range status.Batches {
		if batch.Name == batchName {
			break
		}
		if batch.RollbackCause != "" {
			reason := fmt.Sprintf("it has moved, but batch %s was rolled back automatically: %s", batch.Name, batch.RollbackCause)
			return withExitCode(exitAborted, errors.New(reason))
		}
		if batch.Weight < 100 {
			return withExitCode(exitAborted, fmt.Errorf("it has moved, but batch %s was rolled back to weight %d", batch.Name, batch.Weight))
		}
	}
	return nil
}

// newPlainCommand returns a command without arguments that submits an order of kind.
func (p *printer) newPlainCommand(kind api.CommandKind, summary string) *cobra.Command {
	order := api.Command{Kind: kind}
	command := &cobra.Command{
		Use:   string(kind),
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: p.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			return p.runOperatorCommand(ctx, controls, order)
		}),
	}
	if kind == api.CommandAbort {
		addAcceptOutageFlag(command, &order)
	}
	return command
}

// migrateReport holds the result of each batch that the command advanced.
type migrateReport struct {
	Batches []*commandReport `json:"batches"`
}

// classifyFailure turns a declined batch into an incomplete migration if an earlier batch has moved.
func (r migrateReport) classifyFailure(err error) error {
	if coded, _ := errors.AsType[exitCodeError](err); coded.code == exitDeclined &&
		slices.ContainsFunc(r.Batches, func(batch *commandReport) bool { return batch.Outcome == api.CommandDone }) {
		return withExitCode(exitIncomplete, fmt.Errorf("the earlier batches have moved, but not %w", err))
	}
	return err
}

func (r migrateReport) writeText(writer io.Writer) {
	if len(r.Batches) == 0 {
		fmt.Fprintln(writer, "no batch was advanced")
	}
	for _, batch := range r.Batches {
		if batch.DryRun {
			fmt.Fprintf(writer, "%s: %s\n", batch.Batch, batch.Reason)
		} else {
			batch.writeText(writer)
		}
	}
	writePredictions(writer, r.Batches...)
}
