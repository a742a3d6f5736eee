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
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/rpc"
)

func newDetachCommand(output *printer) *cobra.Command {
	var request api.DetachRequest
	var selection resourceSelection
	command := &cobra.Command{
		Use:   "detach {NAME... | --batch BATCH | --all}",
		Short: "Give a database or cache back, as a plain server that needs no agent",
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			if request.DryRun {
				output.printProgress("this is a dry run; after a detach:")
			}
			needsCommand := func(resource api.ResourceStatus) bool {
				return needsDetach(resource) || request.StartPatroni && resource.GetUnmanagedState() == api.ManagementDetached
			}
			return output.runForSelection(ctx, controls, selection, arguments, needsCommand, func(ctx context.Context, name string) (resourceReport, error) {
				return output.detachResource(ctx, controls, request, name)
			})
		}),
	}
	selection.addFlags(command, 4)
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "say what would happen to each server, and change nothing")
	command.Flags().StringVar(&request.StandbyUpstream, "standby-upstream", "",
		"keep the owning site's standbys replicating, with this primary_conninfo or Redis host:port")
	command.Flags().DurationVar(&request.TransactionTimeout, "transaction-timeout", rollout.DefaultTransactionTimeout,
		"how long to wait for the transactions that the detach would close, up to 10m")
	command.Flags().BoolVar(&request.TerminateSessions, "terminate-sessions", false, "close the transactions that outlast that wait, instead of declining")
	command.Flags().BoolVar(&request.StartPatroni, "start-patroni", false, "then run patroni_start_command for each running server, and resume the Patroni cluster")
	return command
}

// needsDetach reports whether an agent manages resource, or may not have completed its detach.
func needsDetach(resource api.ResourceStatus) bool {
	state := resource.GetUnmanagedState()
	isIncomplete := func(replica api.ReplicaStatus) bool {
		return replica.Blocker == api.IncompleteDetachBlocker || replica.Management != api.ManagementDetached && replica.Management != api.ManagementObserved
	}
	return state == "" || state == api.ManagementDetached &&
		(len(resource.UnreachableAgents) > 0 || slices.ContainsFunc(slices.Concat(resource.Replicas, resource.ReadReplicas), isIncomplete))
}

func (p *printer) detachResource(ctx context.Context, controls *client.Client, request api.DetachRequest, name string) (resourceReport, error) {
	request.Resource = name
	p.setActivity("waiting for the agents")
	result, err := client.CallWithoutTimeout(ctx, controls, rpc.Detach, &request)
	if err != nil {
		return nil, err
	}
	if result.Problem != "" {
		return detachReport{result}, withExitCode(exitDeclined, errors.New("nothing has changed: "+result.Problem))
	}
	return detachReport{result}, detachReport{result}.checkCompletion()
}

type detachReport struct{ *api.DetachResult }

func (r detachReport) checkCompletion() error {
	if site := r.FindFailedSite(); site != "" {
		return withExitCode(exitIncomplete, fmt.Errorf("an agent of site %s has failed; repeat the command once it works", site))
	}
	if r.PatroniError != "" {
		return withExitCode(exitIncomplete, errors.New(r.PatroniError))
	}
	return nil
}

func (r detachReport) summarizeResult() string { return describeDetachOutcome(r.GetPrimary()) }

func describeDetachOutcome(replica api.DetachedReplica) string {
	if replica.Address == "" {
		return fmt.Sprintf("%s: the server %s", replica.Agent, replica.Outcome)
	}
	return fmt.Sprintf("%s: the server at %s %s", replica.Agent, replica.Address, replica.Outcome)
}

func (r detachReport) writeText(writer io.Writer) {
	for _, replica := range r.Replicas {
		if replica.Blocker != "" && r.Problem == "" {
			fmt.Fprintf(writer, "%s: --terminate-sessions has overridden: %s\n", replica.Agent, replica.Blocker)
		}
		switch {
		case replica.Error != "":
			fmt.Fprintf(writer, "%s: not detached: %s\n", replica.Agent, replica.Error)
		case replica.Outcome != "":
			fmt.Fprintln(writer, describeDetachOutcome(replica))
		}
	}
	if r.IsHandedBack {
		fmt.Fprintln(writer, "Patroni manages the running servers")
	}
}
