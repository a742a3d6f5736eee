// Package cli implements the siteshift command line, one file for each command. Commands block
// until done, print progress to stderr, and print one JSON document to stdout under --json.
package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Run executes the command line in arguments and returns the exit code.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	output := &printer{stdout: stdout, stderr: stderr}
	root := newRootCommand(output)
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	return output.finishCommand(root.ExecuteContext(ctx), arguments)
}

func newRootCommand(output *printer) *cobra.Command {
	root := newCommandGroup("siteshift", "Move a running business from one data center to another, batch by batch",
		newServeCommand(output),
		newValidateCommand(output),
		newAdoptCommand(output),
		newOnboardCommand(output),
		newDetachCommand(output),
		newGraphCommand(output),
		newPlanCommand(output),
		newRecordCommand(output),
		newApplyCommand(output),
		newStatusCommand(output),
		newBatchCommand(output),
		newResourceCommand(output),
		newInstanceCommand(output),
		newMigrateCommand(output),
		newVerifyCommand(output),
		newJobCommand(output),
		newResidualCommand(output),
		newRehearseCommand(output),
		newFinalizeCommand(output),
		newControlCommand(output),
		newCredentialCommand(output),
		newAuditCommand(output),
		newLabCommand(output),
		newDemoCommand(output),
	)
	addAttributionFlags(root, output)
	root.SilenceErrors, root.SilenceUsage = true, true
	root.PersistentFlags().BoolVar(&output.useJSON, "json", false, "print one JSON document to stdout")
	return root
}

// newCommandGroup returns a command that only holds subcommands. An unknown subcommand is a usage
// error.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
