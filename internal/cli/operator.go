package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/rpc"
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
		return nil, errors.New(configVariable + " is not set; run `export " + configVariable +
			"=FILE` with your client configuration, which for a lab is client.yaml in its directory")
	}
	controls, err := client.Load(path)
	if err != nil {
		return nil, fmt.Errorf("cannot use the client configuration that %s names: %w", configVariable, err)
	}
	return controls, nil
}

// bindClientAction is bindAction for a command that calls the control nodes.
func (p *printer) bindClientAction(
	action func(ctx context.Context, controls *client.Client, arguments []string) (report, error),
) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		return p.bindAction(func(ctx context.Context, arguments []string) (report, error) {
			p.setActivity("waiting for the control nodes")
			controls, err := loadClient()
			if err != nil {
				return nil, err
			}
			defer controls.Close()
			result, err := action(rpc.WithReason(ctx, p.reason), controls, arguments)
			switch {
			case errors.Is(err, client.ErrNoAnswer):
				err = fmt.Errorf("%w\ncheck that the control nodes in %s run and are reachable; traffic keeps flowing without them", err, os.Getenv(configVariable))
			case err != nil && result == nil:
				err = suggestNames(command, controls, arguments, err)
			}
			return result, err
		})(command, arguments)
	}
}

// runOperatorCommand is followCommand that adds the problems and the prediction to a dry run.
func (p *printer) runOperatorCommand(ctx context.Context, controls *client.Client, command api.Command) (report, error) {
	result, err := p.followCommand(ctx, controls, command)
	if result == nil {
		return nil, err
	}
	if command.DryRun && command.Kind != api.CommandFinalize && command.Kind != api.CommandFinalizeBatch && ctx.Err() == nil {
		p.addProblems(ctx, controls, result)
		if err == nil {
			p.addPredictions(ctx, controls, []api.Command{command}, []*commandReport{result})
		}
	}
	return *result, err
}

// followCommand follows command to its result, and prints its events as progress. Every outcome
// but api.CommandDone is an error that selects the exit code.
func (p *printer) followCommand(ctx context.Context, controls *client.Client, command api.Command) (*commandReport, error) {
	return p.followPrefixedCommand(ctx, controls, command, "")
}

// followPrefixedCommand is followCommand that starts each line of progress with prefix.
func (p *printer) followPrefixedCommand(ctx context.Context, controls *client.Client, command api.Command, prefix string) (*commandReport, error) {
	command.Reason, command.ApprovedActor = p.reason, p.approvedActor
	lastMessage := "waiting for the control nodes"
	result, err := controls.FollowCommand(ctx, command, func(event api.Event) {
		lastMessage = event.Message
		p.printProgress("%s%s", prefix, formatEvent(event))
	}, func(blocker string) { p.setActivity(prefix + cmp.Or(blocker, lastMessage)) })
	if err != nil {
		return nil, err
	}
	p.printWarnings(result.Warnings)
	result.NextAction = cmp.Or(result.NextAction, suggestNextAction(result))
	if err := result.GetError(); err != nil {
		return &commandReport{CommandResult: result}, withExitCode(outcomeExitCodes[result.Outcome], err)
	}
	return &commandReport{CommandResult: result}, nil
}

// suggestNextAction returns the next action of a failed command for which the cluster names none.
func suggestNextAction(result api.CommandResult) string {
	statusCommand := strings.TrimSpace("siteshift status " + cmp.Or(result.Batch, result.Resource))
	switch result.Outcome {
	case api.CommandDone:
		return ""
	case api.CommandDeclined:
		return "nothing has changed; see `" + statusCommand + "`"
	default:
		return "see `" + statusCommand + "`, remove the cause, and repeat the command"
	}
}

func formatEvent(event api.Event) string {
	return event.Time.Local().Format("15:04:05.000 ") + event.Message + formatSessions(event.Handoff)
}

// formatSessions returns a line for each session of handoff that its message does not name. handoff may be nil.
func formatSessions(handoff *api.HandoffReport) string {
	if handoff == nil || len(handoff.Sessions) == 0 {
		return ""
	}
	var lines strings.Builder
	for _, session := range handoff.Sessions[1:] {
		fmt.Fprintf(&lines, "\n  %s", session)
	}
	if handoff.OmittedSessionCount > 0 {
		fmt.Fprintf(&lines, "\n  %d more sessions are in the agent's log", handoff.OmittedSessionCount)
	}
	return lines.String()
}

type commandReport struct {
	api.CommandResult
	Prediction api.Prediction `json:"prediction,omitzero"`
	Problems   []api.Problem  `json:"problems,omitempty"`
}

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
	writePredictions(writer, &r)
}

// addDestinationFlag adds the required flag that names the site to which command moves something.
func addDestinationFlag(command *cobra.Command, order *api.Command) {
	command.Flags().StringVar((*string)(&order.Site), "to", "", "destination site")
	cobra.CheckErr(command.MarkFlagRequired("to"))
	cobra.CheckErr(command.RegisterFlagCompletionFunc("to", completeNames(siteNames)))
}

func addSkipAnalysisFlag(command *cobra.Command, order *api.Command) {
	command.Flags().BoolVar(&order.SkipAnalysis, "skip-analysis", false, "skip the soak and the traffic analysis, but no safety check")
}

func addTerminateSessionsFlag(command *cobra.Command, order *api.Command) {
	command.Flags().BoolVar(&order.TerminateSessions, "terminate-sessions", false, "close the database sessions that would block a handoff")
}

func addTransactionTimeoutFlag(command *cobra.Command, order *api.Command) {
	const usage = "how long a handoff waits for long transactions, with writes flowing; 0 holds writes at once"
	order.TransactionTimeout = command.Flags().Duration("transaction-timeout", rollout.DefaultTransactionTimeout, usage)
}

func addDryRunFlag(command *cobra.Command, order *api.Command) {
	command.Flags().BoolVar(&order.DryRun, "dry-run", false, "run the checks and the preparation, predict the stall and the latency, and change nothing")
}

func addOverrideFreezeFlag(command *cobra.Command, order *api.Command) {
	command.Flags().BoolVar(&order.OverridesFreeze, "override-freeze", false, "run during a freeze or outside the change windows; needs --reason, which the audit log keeps")
}
