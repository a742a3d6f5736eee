package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

func newBatchCommand(output *printer) *cobra.Command {
	advanceOrder := &api.Command{Kind: api.CommandAdvance}
	advance := newBatchStepCommand(output, advanceOrder, "Raise a batch's weight stage by stage; 100 hands over its resources", "the next stage", "5", "20", "100")
	addSkipAnalysisFlag(advance, advanceOrder)
	addOverrideFreezeFlag(advance, advanceOrder)
	addTerminateSessionsFlag(advance, advanceOrder)
	addTransactionTimeoutFlag(advance, advanceOrder)
	rollbackOrder := &api.Command{Kind: api.CommandRollback}
	rollback := newBatchStepCommand(output, rollbackOrder, "Lower a batch's weight and bring its resources back", "0", "0", "5", "20")
	addAcceptOutageFlag(rollback, rollbackOrder)
	rollback.Flags().BoolVar(&rollbackOrder.ThrottlesWrites, "throttle-writes", false, "slow the clients of a lagging resource until it has caught up, even for over 5 s")
	return newCommandGroup("batch", "Advance, roll back or finalize one batch", advance, rollback, newBatchFinalizeCommand(output))
}

func newBatchStepCommand(output *printer, order *api.Command, summary, defaultWeight string, weights ...string) *cobra.Command {
	var percentage string
	weightUsage := fmt.Sprintf("final weight: %s, unless analysis.stages has others (default: %s)", english.WordSeries(weights, "or"), defaultWeight)
	command := &cobra.Command{
		Use:   string(order.Kind) + " BATCH",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		PreRunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("to") {
				return nil
			}
			weight, err := strconv.Atoi(strings.TrimSuffix(percentage, "%"))
			// The control node knows the stages.
			isPossible := weight > 0 && weight < 100 || slices.Contains(weights, strconv.Itoa(weight))
			if err != nil || !isPossible {
				return fmt.Errorf("--to is %q, expected the %s", percentage, weightUsage)
			}
			order.Weight = new(domain.Weight(weight))
			return nil
		},
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			order.Batch = arguments[0]
			result, err := output.runOperatorCommand(ctx, controls, *order)
			if err != nil && getExitCode(err, exitError) == exitError && !errors.Is(err, client.ErrNoAnswer) && isUnknownStage(ctx, controls, order.Weight) {
				err = withExitCode(exitUsage, err)
			}
			return result, err
		}),
	}
	command.Flags().StringVar(&percentage, "to", "", weightUsage)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("to", cobra.FixedCompletions(weights, cobra.ShellCompDirectiveNoFileComp|cobra.ShellCompDirectiveKeepOrder)))
	addDryRunFlag(command, order)
	return command
}

// isUnknownStage explains a refused command. Asking before the command would delay every rollback.
func isUnknownStage(ctx context.Context, controls *client.Client, weight *domain.Weight) bool {
	if weight == nil || *weight == 0 || *weight == 100 {
		return false
	}
	status, err := controls.GetStatus(ctx)
	return err == nil && !slices.Contains((&inventory.Inventory{Analysis: inventory.Analysis{Stages: status.Stages}}).GetStages(), *weight)
}

func addAcceptOutageFlag(command *cobra.Command, order *api.Command) {
	command.Flags().BoolVar(&order.AcceptsOutage, "accept-outage", false, "roll back even if that makes working calls fail")
}
