package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/lab"
)

type labUpReport struct{ *lab.Status }

func newLabUpCommand(output *printer) *cobra.Command {
	options := lab.Options{Size: lab.SizeSmall, ReportProgress: output.printProgress}
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a seeded lab with its plan applied",
		Args:  cobra.NoArgs,
		RunE: output.bindAction(func(ctx context.Context, _ []string) (report, error) {
			l, err := lab.Up(ctx, options)
			if err != nil {
				return nil, err
			}
			status, err := l.GetStatus(ctx)
			if err != nil {
				return nil, err
			}
			return labUpReport{status}, nil
		}),
	}
	addLabDirectoryFlag(command, &options.Directory)
	command.Flags().Var(&options.Size, "size", "small: the whole sample estate; minimal: two databases and a cache, with no services or plan")
	command.Flags().BoolVar(&options.HasBackupPath, "backup-path", false, "add a second path between the sites, which can be cut separately")
	command.Flags().BoolVar(&options.HasMySQL, "mysql", false, "add an empty MySQL database, which needs MySQL 8.4")
	return command
}

func (r labUpReport) writeText(writer io.Writer) {
	fmt.Fprintf(writer,
		"The lab runs %d processes. Next:\n  export SITESHIFT_CONFIG=%s\n  siteshift status\n  siteshift dashboard    # prints an address to open in your browser\n",
		len(r.Processes), r.ClientConfig)
}
