package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/rollout"
)

func newFinalizeCommand(output *printer) *cobra.Command {
	order := api.Command{Kind: api.CommandFinalize}
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Stop replicating to the source site, for good; no batch can be rolled back afterwards",
		Args:  cobra.NoArgs,
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			if !isConfirmed && !order.DryRun {
				if err := output.confirmFinalize(ctx, controls, order.MovedMembers); err != nil {
					return nil, err
				}
			}
			return output.runOperatorCommand(ctx, controls, order)
		}),
	}
	addFinalizeFlags(command, &order, &isConfirmed)
	return command
}

func newBatchFinalizeCommand(output *printer) *cobra.Command {
	order := api.Command{Kind: api.CommandFinalizeBatch}
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "finalize BATCH",
		Short: "Stop replicating a moved batch to the source site, to free its hosts; it cannot be rolled back afterwards",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			order.Batch = arguments[0]
			if !isConfirmed && !order.DryRun {
				warning := fmt.Sprintf("the source site stops receiving the writes of batch %[1]s, and it cannot be rolled back", order.Batch)
				if err := output.askForName(ctx, warning, order.Batch); err != nil {
					return nil, err
				}
			}
			return output.runOperatorCommand(ctx, controls, order)
		}),
	}
	addFinalizeFlags(command, &order, &isConfirmed)
	return command
}

func addFinalizeFlags(command *cobra.Command, order *api.Command, isConfirmed *bool) {
	command.Flags().BoolVar(&order.DryRun, "dry-run", false, "run the checks, and change nothing")
	addOverrideFreezeFlag(command, order)
	command.Flags().BoolVar(isConfirmed, "yes", false, "do not ask for confirmation")
	command.Flags().StringArrayVar(&order.MovedMembers, "moved", nil, "confirm that this member, which siteshift does not manage, no longer needs the source site; repeatable")
}

// confirmFinalize shows the residual traffic, and requires the source site's name on standard input.
func (p *printer) confirmFinalize(ctx context.Context, controls *client.Client, movedMembers []string) error {
	residual, err := p.measureResidual(ctx, controls, 2*minMeasurementDuration)
	if err != nil {
		return err
	}
	if len(residual.Blockers) > 0 {
		return withExitCode(exitDeclined, fmt.Errorf("finalize declined: %s; next action: move these with `siteshift migrate`, and check with `siteshift residual`",
			strings.Join(residual.Blockers, "; ")))
	}
	if reason, nextAction := rollout.DescribeUnconfirmedMembers(residual.UnmanagedMembers, movedMembers); reason != "" {
		return withExitCode(exitDeclined, fmt.Errorf("finalize declined: %s; next action: %s", reason, nextAction))
	}
	p.setActivity("")
	residual.writeText(p.stderr)
	return p.askForName(ctx, fmt.Sprintf("site %s stops receiving writes, and no batch can be rolled back", residual.SourceSite), string(residual.SourceSite))
}

// askForName prints the consequence of a finalize, and requires name on standard input.
func (p *printer) askForName(ctx context.Context, consequence, name string) error {
	p.setActivity("")
	p.printProgress("This cannot be undone: %s. No data is deleted.\nType %s to continue:", consequence, name)
	if !readConfirmation(ctx, name) {
		return withExitCode(exitDeclined, fmt.Errorf("finalize was not confirmed: type %s, or add --yes", name))
	}
	return nil
}

// readConfirmation reports whether the next line of standard input is name.
func readConfirmation(ctx context.Context, name string) bool {
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(io.LimitReader(os.Stdin, 1<<10)).ReadString('\n') // No answer is a refusal.
		answers <- answer
	}()
	select {
	case answer := <-answers:
		return strings.EqualFold(strings.TrimSpace(answer), name)
	case <-ctx.Done():
		return false
	}
}
