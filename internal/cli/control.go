package cli

import (
	"context"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

func newControlCommand(output *printer) *cobra.Command {
	return newCommandGroup("control", "Manage the control nodes and their state",
		newControlMoveCommand(output),
		newControlBackupCommand(output),
		newControlRestoreCommand(output),
		newControlConfirmCommand(output),
	)
}

func newControlMoveCommand(output *printer) *cobra.Command {
	order := api.Command{Kind: api.CommandMoveControl}
	command := &cobra.Command{
		Use:   "move --to SITE",
		Short: "Hand the migration state to a site, so that the other can be switched off",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			return output.runOperatorCommand(ctx, controls, order)
		}),
	}
	addDestinationFlag(command, &order)
	command.Flags().BoolVar(&order.Force, "force", false, "take the state although the other site is gone; changes that it has not mirrored are lost")
	command.Flags().BoolVar(&order.StartsJobs, "start-jobs", false, "with --force: the other site runs no job, so start those that wait for it")
	return command
}
