package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/transport/rpc"
)

func newOnboardCommand(output *printer) *cobra.Command {
	var isDryRun, reopens bool
	var selection resourceSelection
	command := &cobra.Command{
		Use:   "onboard {NAME... | --batch BATCH | --all}",
		Short: "List the clients that bypass the proxies, and close direct access once there are none",
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			access := api.DirectAccessClosed
			if reopens {
				access = api.DirectAccessOpen
			} else if isDryRun {
				access = ""
			}
			return output.runForSelection(ctx, controls, selection, arguments, isAnyResource, func(ctx context.Context, name string) (resourceReport, error) {
				return output.onboardResource(ctx, controls, api.OnboardRequest{Resource: name, Access: access})
			})
		}),
	}
	selection.addFlags(command, 8)
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only list the clients")
	command.Flags().BoolVar(&reopens, "reopen", false, "open direct access again")
	command.MarkFlagsMutuallyExclusive("dry-run", "reopen")
	return command
}

func (p *printer) onboardResource(ctx context.Context, controls *client.Client, request api.OnboardRequest) (resourceReport, error) {
	for {
		result, err := client.CallWithoutTimeout(ctx, controls, rpc.Onboard, &request)
		if err != nil {
			return nil, err
		}
		isBlocked := slices.ContainsFunc(result.Clients, func(client api.DirectClient) bool { return client.IsBlocking })
		isConnected := slices.ContainsFunc(result.Clients, func(client api.DirectClient) bool { return client.IsBlocking && client.ConnectionCount > 0 })
		switch {
		case len(result.Failures) > 0:
			return onboardingReport{result}, withExitCode(exitIncomplete, errors.New("the result is incomplete; repeat the command:\n  "+strings.Join(result.Failures, "\n  ")))
		case request.Access == api.DirectAccessOpen || !isBlocked:
			return onboardingReport{result}, nil
		case isConnected || request.Access == "":
			return onboardingReport{result}, withExitCode(exitDeclined,
				errors.New("clients still bypass the proxies; move them, or list them under allowed_direct_clients"))
		}
		// A client that has just left counts for a few more seconds, in case it reconnects.
		p.setActivity("waiting to see that the direct clients do not reconnect")
		time.Sleep(adoptionPollInterval)
	}
}

type onboardingReport struct{ *api.OnboardResult }

func (r onboardingReport) summarizeResult() string {
	return fmt.Sprintf("direct access is %s", r.Access)
}

func (r onboardingReport) writeText(writer io.Writer) {
	table := tabwriter.NewWriter(writer, 0, 0, 2, ' ', 0)
	if len(r.Clients) > 0 {
		fmt.Fprintln(table, "AGENT\tADDRESS\tUSER\tAPPLICATION\tCONNECTIONS\tLAST SEEN\tSTATE")
	}
	for _, client := range r.Clients {
		state := "gone"
		if client.IsAllowed {
			state = "allowed"
		} else if client.IsBlocking {
			state = "blocking"
		}
		fmt.Fprintf(table, "%s\t%s\t%q\t%q\t%d\t%s\t%s\n",
			client.Agent, client.Address, client.User, client.Application, client.ConnectionCount, client.LastSeen.Local().Format(time.DateTime), state)
	}
	table.Flush()
	fmt.Fprintf(writer, "direct access to %s is %s\n", r.Resource, r.Access)
}
