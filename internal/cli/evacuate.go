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
	"siteshift.example/siteshift/internal/transport/rpc"
)

func newEvacuateCommand(output *printer) *cobra.Command {
	var request api.EvacuateRequest
	command := &cobra.Command{
		Use:   "evacuate AGENT",
		Short: "Move the primaries of a data host to the other hosts of its site, before maintenance",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			request.Agent = arguments[0]
			output.setActivity("waiting for " + request.Agent)
			result, err := client.CallWithoutTimeout(ctx, controls, rpc.Evacuate, &request)
			if err != nil {
				return nil, err
			}
			return evacuationReport{result}, evacuationReport{result}.findFailure()
		}),
	}
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "check that each primary can move, and change nothing")
	command.Flags().BoolVar(&request.TerminateSessions, "terminate-sessions", false, "close the sessions that would block the move or cannot follow it, instead of declining")
	return command
}

type evacuationReport struct{ *api.Evacuation }

// findFailure selects exitDeclined only if nothing has changed. An agent stops at its first failure.
func (r evacuationReport) findFailure() error {
	switch {
	case !r.HasProblem():
		return nil
	case slices.ContainsFunc(r.Primaries, func(primary api.EvacuatedPrimary) bool { return primary.IsUnsettled }):
		return withExitCode(exitIncomplete, errors.New("an election has not ended; repeat the command once `siteshift status` shows a primary"))
	case r.Primaries[0].Successor == "":
		return withExitCode(exitDeclined, errors.New("no primary has moved"))
	default:
		return withExitCode(exitIncomplete, fmt.Errorf("%s still has primaries; repeat the command once the problem is fixed", r.Agent))
	}
}

func (r evacuationReport) writeText(writer io.Writer) {
	if len(r.Primaries) == 0 {
		fmt.Fprintf(writer, "%s has no primary\n", r.Agent)
	}
	for _, primary := range r.Primaries {
		switch {
		case primary.IsUnsettled:
			fmt.Fprintf(writer, "%s: %s\n", primary.Resource, primary.Problem)
		case primary.Problem != "":
			fmt.Fprintf(writer, "%s: cannot move: %s\n", primary.Resource, primary.Problem)
		case primary.Successor != "":
			fmt.Fprintf(writer, "%s: moved to %s\n", primary.Resource, primary.Successor)
		default:
			fmt.Fprintf(writer, "%s: can move\n", primary.Resource)
		}
		for _, session := range primary.Sessions {
			fmt.Fprintf(writer, "  %s\n", session)
		}
	}
}
