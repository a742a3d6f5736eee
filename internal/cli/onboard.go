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
)

func newOnboardCommand(output *printer) *cobra.Command {
	var isDryRun, reopens bool
	command := &cobra.Command{
		Use:   "onboard NAME",
		Short: "List the clients that bypass the proxies, and close direct access once there are none",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			request := api.OnboardRequest{Resource: arguments[0], Access: api.DirectAccessClosed}
			if reopens {
				request.Access = api.DirectAccessOpen
			} else if isDryRun {
				request.Access = ""
			}
			for {
				result, err := client.CallWithoutTimeout(ctx, controls, api.Onboard, &request)
				if err != nil {
					return nil, err
				}
				isBlocked := slices.ContainsFunc(result.Clients, func(client api.DirectClient) bool { return client.IsBlocking })
				isConnected := slices.ContainsFunc(result.Clients, func(client api.DirectClient) bool { return client.IsBlocking && client.ConnectionCount > 0 })
				switch {
				case len(result.Failures) > 0:
					return onboardingReport{result}, withExitCode(exitIncomplete, errors.New("the list is incomplete:\n  "+strings.Join(result.Failures, "\n  ")))
				case reopens || !isBlocked:
					return onboardingReport{result}, nil
				case isConnected || isDryRun:
					return onboardingReport{result}, withExitCode(exitDeclined, errors.New("clients still bypass the proxies; move them, or list them under allowed_direct_clients"))
				}
				// A client that has just left counts for a few more seconds, in case it reconnects.
				output.setActivity("waiting to see that the direct clients do not reconnect")
				time.Sleep(adoptionPollInterval)
			}
		}),
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "only list the clients")
	command.Flags().BoolVar(&reopens, "reopen", false, "open direct access again")
	command.MarkFlagsMutuallyExclusive("dry-run", "reopen")
	return command
}

type onboardingReport struct{ *api.OnboardResult }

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
		fmt.Fprintf(table, "%s\t%s\t%q\t%q\t%d\t%s\t%s\n", client.Agent, client.Address, client.User, client.Application, client.ConnectionCount, client.LastSeen.Local().Format(time.DateTime), state)
	}
	table.Flush()
	fmt.Fprintf(writer, "direct access to %s is %s\n", r.Resource, r.Access)
}
