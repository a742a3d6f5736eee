package cli

import (
	"context"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/rollout"
)

func newBatchCommand(output *printer) *cobra.Command {
	advanceOrder := &api.Command{Kind: api.CommandAdvance}
	advance := newBatchStepCommand(output, advanceOrder, "Raise a batch's weight stage by stage; 100 hands over its resources", "final weight: 5, 20 or 100 (default: the next stage)")
	addDryRunFlag(advance, advanceOrder)
	addSkipAnalysisFlag(advance, advanceOrder)
	rollback := newBatchStepCommand(output, &api.Command{Kind: api.CommandRollback}, "Lower a batch's weight and bring its resources back", "final weight: 0, 5 or 20 (default: 0)")
	return newCommandGroup("batch", "Move one batch", advance, rollback)
}

func newBatchStepCommand(output *printer, order *api.Command, summary, weightUsage string) *cobra.Command {
	var weight domain.Weight
	command := &cobra.Command{
		Use:   string(order.Kind) + " BATCH",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("to") {
				return nil
			}
			order.Weight = &weight
			return rollout.CheckWeight(order.Kind, weight)
		},
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			order.Batch = arguments[0]
			return output.runOperatorCommand(ctx, controls, *order)
		}),
	}
	command.Flags().IntVar((*int)(&weight), "to", 0, weightUsage)
	return command
}
