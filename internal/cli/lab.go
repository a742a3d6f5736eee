package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/lab"
)

func newLabCommand(output *printer) *cobra.Command {
	return newCommandGroup("lab", "Run a two-site cluster on this machine and inject faults into it",
		newLabUpCommand(output),
		newLabStatusCommand(output),
		newLabLoadCommand(output),
		newLabLinkCommand(output),
		newLabProcessCommand(output, "kill", "Send SIGKILL to a process", (*lab.Lab).KillProcess),
		newLabProcessCommand(output, "stop", "Shut a process down gracefully", (*lab.Lab).StopProcess),
		newLabProcessCommand(output, "pause", "Suspend a process with SIGSTOP", (*lab.Lab).PauseProcess),
		newLabProcessCommand(output, "resume", "Resume a paused process", (*lab.Lab).ResumeProcess),
		newLabProcessCommand(output, "start", "Start a process that is not running", (*lab.Lab).StartProcess),
		newLabProcessCommand(output, "wipe", "Kill a process and empty its data directory", (*lab.Lab).WipeProcess),
		newLabProcessCommand(output, "save-disk", "Copy the data directory of a process", (*lab.Lab).SaveDisk),
		newLabProcessCommand(output, "restore-disk", "Kill a process and restore its saved data directory", (*lab.Lab).RestoreDisk),
		bindLabAction(output, &cobra.Command{Use: "down", Short: "End every process of the lab", Args: cobra.NoArgs},
			func(ctx context.Context, l *lab.Lab, _ []string) (report, error) { return nil, l.Down(ctx) }),
		newLabDegradeCommand(output),
		newLabFindToolCommand(output),
		newLabServiceCommand(output),
		newLabSupportCommand(output, lab.RoleLink, (*lab.Lab).ServeLink),
	)
}

func addLabDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "directory", "", "directory of the lab")
	cobra.CheckErr(command.MarkFlagRequired("directory"))
}

// bindLabAction makes command run action on the existing lab that --directory names.
func bindLabAction(output *printer, command *cobra.Command, action func(ctx context.Context, l *lab.Lab, arguments []string) (report, error)) *cobra.Command {
	var directory string
	addLabDirectoryFlag(command, &directory)
	command.RunE = output.bindAction(func(ctx context.Context, arguments []string) (report, error) {
		l, err := lab.Open(directory)
		if err != nil {
			return nil, err
		}
		return action(ctx, l, arguments)
	})
	return command
}

func newLabProcessCommand(output *printer, name, summary string, apply func(*lab.Lab, context.Context, string) error) *cobra.Command {
	return bindLabAction(output, &cobra.Command{Use: name + " PROCESS", Short: summary, Args: cobra.ExactArgs(1)},
		func(ctx context.Context, l *lab.Lab, arguments []string) (report, error) {
			return nil, apply(l, ctx, arguments[0])
		})
}

// newLabSupportCommand returns the command that `lab up` starts the process with role by.
func newLabSupportCommand(output *printer, role lab.Role, serve func(*lab.Lab, context.Context) error) *cobra.Command {
	return bindLabAction(output, &cobra.Command{Use: "serve-" + string(role), Hidden: true, Args: cobra.NoArgs},
		func(ctx context.Context, l *lab.Lab, _ []string) (report, error) {
			slog.SetDefault(slog.New(slog.NewTextHandler(output.stderr, nil)))
			return nil, serve(l, ctx)
		})
}
