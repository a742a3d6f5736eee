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

// Help lists commands in the order in which an operator needs them.
func init() { cobra.EnableCommandSorting = false }

// Run executes the command line in arguments and returns the exit code.
func Run(arguments []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	output := &printer{stdout: stdout, stderr: stderr}
	root := newRootCommand(output)
	root.SetArgs(arguments)
	command, err := root.ExecuteContextC(ctx)
	exitCode := output.finishCommand(err, arguments)
	if exitCode == exitUsage && !output.started {
		output.printUsageHint(command)
	}
	return exitCode
}

func newRootCommand(output *printer) *cobra.Command {
	root := newCommandGroup("siteshift", "Move a running business from one data center to another, batch by batch", newVersionCommand(output))
	root.Long, root.Version = rootDescription, readVersion().String()
	root.SetOut(output.stdout)
	root.SetErr(output.stderr)
	root.SetFlagErrorFunc(explainFlagError)
	addHelpGroup(root, "Inspect", newStatusCommand(output), newDashboardCommand(output), newAuditCommand(output), newVerifyCommand(output))
	addHelpGroup(root, "Move and roll back", newBatchCommand(output), newMigrateCommand(output), newResourceCommand(output))
	addHelpGroup(root, "Plan", newGraphCommand(output), newPlanCommand(output), newApplyCommand(output))
	addHelpGroup(root, "Take over and give back servers", newAdoptCommand(output), newOnboardCommand(output), newDetachCommand(output))
	addHelpGroup(root, "Close the source site", newResidualCommand(output), newRehearseCommand(output), newFinalizeCommand(output))
	addHelpGroup(root, "Run the cluster", newValidateCommand(output), newInventoryCommand(output), newServeCommand(output), newCredentialCommand(output),
		newControlCommand(output), newSiteCommand(output), newEvacuateCommand(output),
		newInstanceCommand(output), newJobCommand(output), newRecordCommand(output))
	addHelpGroup(root, "Try it on one machine", newDemoCommand(output), newLabCommand(output))
	root.InitDefaultCompletionCmd()
	addCompletions(root)
	addExamples(root)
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
		Args:  rejectUnknownCommand,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
