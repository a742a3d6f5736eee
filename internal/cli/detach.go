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
)

func newDetachCommand(output *printer) *cobra.Command {
	var request api.DetachRequest
	command := &cobra.Command{
		Use:   "detach NAME",
		Short: "Give a database or cache back, as a plain server that needs no agent",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			request.Resource = arguments[0]
			output.setActivity("waiting for the agents")
			result, err := client.CallWithoutTimeout(ctx, controls, api.Detach, &request)
			if err != nil {
				return nil, err
			}
			if result.Problem != "" {
				return detachReport{result}, withExitCode(exitDeclined, errors.New("nothing has changed: "+result.Problem))
			}
			if request.DryRun {
				output.printProgress("this is a dry run; after a detach:")
			}
			// The other site may be switched off for good. Its replicas can never become writable.
			primary := result.Replicas[slices.IndexFunc(result.Replicas, func(replica api.DetachedReplica) bool { return replica.Primary == replica.Agent })]
			if slices.ContainsFunc(result.Replicas, func(replica api.DetachedReplica) bool { return replica.Error != "" && replica.Site == primary.Site }) {
				err = withExitCode(exitIncomplete, fmt.Errorf("an agent of site %s has failed; repeat the command once it works", primary.Site))
			}
			return detachReport{result}, err
		}),
	}
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "say what would happen to each server, and change nothing")
	command.Flags().StringVar(&request.StandbyUpstream, "standby-upstream", "", "keep the owning site's standbys replicating, with this primary_conninfo or Redis host:port")
	return command
}

type detachReport struct{ *api.DetachResult }

func (r detachReport) writeText(writer io.Writer) {
	for _, replica := range r.Replicas {
		switch {
		case replica.Error != "":
			fmt.Fprintf(writer, "%s: not detached: %s\n", replica.Agent, replica.Error)
		case replica.Outcome != "":
			fmt.Fprintf(writer, "%s: the server at %s %s\n", replica.Agent, replica.Address, replica.Outcome)
		}
	}
}
