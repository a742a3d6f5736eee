package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/cli/job"
	"siteshift.example/siteshift/internal/platform/processgroup"
)

func newJobCommand(output *printer) *cobra.Command {
	runner := job.Runner{ReportProgress: output.printProgress}
	var shouldWait bool
	run := &cobra.Command{
		Use:   "run JOB --proxy HOST:PORT [--wait] -- COMMAND [ARGUMENT...]",
		Short: "Run a command only while this site is the job's active site",
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected the job's name, then -- and the command")
			}
			if _, _, err := net.SplitHostPort(runner.ProxyAddress); err != nil {
				return fmt.Errorf("--proxy is %q, expected a proxy's egress address as host:port", runner.ProxyAddress)
			}
			return nil
		},
		RunE: output.bindAction(func(ctx context.Context, arguments []string) (report, error) {
			runner.Job, runner.BuildCommand = arguments[0], func() *exec.Cmd {
				command := exec.Command(arguments[1], arguments[2:]...)
				command.Stdin, command.Stdout, command.Stderr = os.Stdin, output.stdout, output.stderr
				if output.useJSON {
					command.Stdout = output.stderr
				}
				return command
			}
			if shouldWait {
				return nil, selectJobExitCode(runner.RunWhileActive(ctx))
			}
			return nil, selectJobExitCode(runner.RunOnce(ctx))
		}),
	}
	run.Flags().StringVar(&runner.ProxyAddress, "proxy", "", "egress address of a proxy at this site")
	run.Flags().BoolVar(&shouldWait, "wait", false, "start the command each time that this site becomes active, until it exits by itself")
	run.Flags().BoolVar(&runner.IsUntraced, "untraced", false, "allow set-user-ID programs and debuggers; a descendant can then outlive the lease")
	return newCommandGroup("job", "Run cron jobs and queue consumers at one site only", run)
}

// selectJobExitCode passes on the exit code of a command that ended by itself.
func selectJobExitCode(err error) error {
	exitError, hasExited := errors.AsType[processgroup.ExitError](err)
	switch {
	case errors.Is(err, job.ErrNotActive):
		return withExitCode(exitDeclined, err)
	case errors.Is(err, job.ErrStopped):
		return withExitCode(exitAborted, err)
	case hasExited && exitError.Status.ExitStatus() > 0:
		return withExitCode(exitError.Status.ExitStatus(), err)
	default:
		return err
	}
}
