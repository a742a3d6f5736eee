package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
)

func newMigrateCommand(output *printer) *cobra.Command {
	order := api.Command{Kind: api.CommandAdvance, Weight: new(domain.Weight(100))}
	command := &cobra.Command{
		Use:   "migrate",
		Short: "Move every remaining batch in plan order, stopping at the first failure",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			status, err := controls.GetStatus(ctx)
			if err != nil {
				return nil, err
			}
			if len(status.Batches) == 0 {
				return nil, errors.New("no plan has been applied; run siteshift apply")
			}
			migration := migrateReport{Batches: []report{}}
			for index, batch := range status.Batches {
				if batch.State == api.BatchMoved {
					continue
				}
				output.printProgress("batch %d of %d: %s", index+1, len(status.Batches), batch.Name)
				order.Batch = batch.Name
				result, err := output.runOperatorCommand(ctx, controls, order)
				if result != nil {
					migration.Batches = append(migration.Batches, result)
				}
				order.ContinuesMigration = true
				if err != nil {
					return migration, fmt.Errorf("batch %s: %w", batch.Name, err)
				}
			}
			return migration, nil
		}),
	}
	addSkipAnalysisFlag(command, &order)
	command.AddCommand(
		output.newPlainCommand(api.CommandPause, "Start no further step; a running analysis continues, and can still roll back"),
		output.newPlainCommand(api.CommandResume, "Continue a paused migration"),
		output.newPlainCommand(api.CommandAbort, "End the migration, and roll back the batch that is moving"),
	)
	return command
}

// newPlainCommand returns a command without arguments that submits an order of kind.
func (p *printer) newPlainCommand(kind api.CommandKind, summary string) *cobra.Command {
	return &cobra.Command{
		Use:   string(kind),
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: p.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			return p.runOperatorCommand(ctx, controls, api.Command{Kind: kind})
		}),
	}
}

// migrateReport holds the result of each batch that the command advanced.
type migrateReport struct {
	Batches []report `json:"batches"`
}

func (r migrateReport) writeText(writer io.Writer) {
	if len(r.Batches) == 0 {
		fmt.Fprintln(writer, "no batch was advanced")
	}
	for _, batch := range r.Batches {
		batch.writeText(writer)
	}
}
