package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

// configVariable names the environment variable that holds the path of the client configuration.
const configVariable = "SITESHIFT_CONFIG"

var outcomeExitCodes = map[api.CommandOutcome]int{
	api.CommandDeclined:   exitDeclined,
	api.CommandAborted:    exitAborted,
	api.CommandIncomplete: exitIncomplete,
}

func loadClient() (*client.Client, error) {
	path := os.Getenv(configVariable)
	if path == "" {
		return nil, errors.New(configVariable + " is not set; it must name the client configuration file")
	}
	return client.Load(path)
}

// bindClientAction is bindAction for a command that calls the control nodes.
func (p *printer) bindClientAction(action func(ctx context.Context, controls *client.Client, arguments []string) (report, error)) func(*cobra.Command, []string) error {
	return p.bindAction(func(ctx context.Context, arguments []string) (report, error) {
		controls, err := loadClient()
		if err != nil {
			return nil, err
		}
		defer controls.Close()
		return action(api.WithReason(ctx, p.reason), controls, arguments)
	})
}

// runOperatorCommand follows command to its result, and prints its events as progress. Every outcome
// but api.CommandDone is an error that selects the exit code.
func (p *printer) runOperatorCommand(ctx context.Context, controls *client.Client, command api.Command) (report, error) {
	command.Reason, command.ApprovedActor = p.reason, p.approvedActor
	result, err := controls.RunCommand(ctx, command, func(event api.Event) { p.printProgress("%s", formatEvent(event)) })
	if err != nil {
		return nil, err
	}
	for _, warning := range result.Warnings {
		p.printProgress("warning: %s", warning)
	}
	if err := result.GetError(); err != nil {
		return commandReport{result}, withExitCode(outcomeExitCodes[result.Outcome], err)
	}
	return commandReport{result}, nil
}

func formatEvent(event api.Event) string {
	return event.Time.Local().Format("15:04:05.000 ") + event.Message
}

type commandReport struct{ api.CommandResult }

func (r commandReport) writeText(writer io.Writer) {
	if r.Outcome != api.CommandDone {
		return
	}
	fmt.Fprint(writer, r.Reason)
	if r.RoutingDuration > 0 {
		fmt.Fprintf(writer, "; routing took %s", r.RoutingDuration.Round(time.Millisecond))
	}
	if r.OwnershipDuration > 0 {
		fmt.Fprintf(writer, "; ownership took %s", r.OwnershipDuration.Round(time.Millisecond))
	}
	fmt.Fprintln(writer)
}

// addDestinationFlag adds the required flag that names the site to which command moves something.
func addDestinationFlag(command *cobra.Command, order *api.Command) {
	command.Flags().StringVar((*string)(&order.Site), "to", "", "destination site")
	cobra.CheckErr(command.MarkFlagRequired("to"))
}

func addSkipAnalysisFlag(command *cobra.Command, order *api.Command) {
	command.Flags().BoolVar(&order.SkipAnalysis, "skip-analysis", false, "skip the soak and the traffic analysis, but no safety check")
}

func addDryRunFlag(command *cobra.Command, order *api.Command) {
	command.Flags().BoolVar(&order.DryRun, "dry-run", false, "run the checks and the preparation, and change nothing")
}
