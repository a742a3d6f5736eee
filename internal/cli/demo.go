package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/lab/demo"
	"siteshift.example/siteshift/internal/lab/load"
)

type demoReport struct{ *demo.Report }

func (r demoReport) writeText(writer io.Writer) { r.WriteText(writer) }

func newDemoCommand(output *printer) *cobra.Command {
	options := demo.Options{Load: load.GetDefaultOptions(), ReportProgress: output.printProgress}
	command := &cobra.Command{
		Use:     "demo",
		Short:   "Migrate the sample estate on a local lab under checked load, with one rollback",
		Args:    cobra.NoArgs,
		PreRunE: func(*cobra.Command, []string) error { return options.Load.Validate() },
		RunE: output.bindAction(func(ctx context.Context, _ []string) (report, error) {
			options.Load.LimitProbes()
			result, err := demo.RunDemo(ctx, options)
			if result == nil {
				return nil, err
			}
			return demoReport{result}, err
		}),
	}
	command.Flags().StringVar(&options.Directory, "directory", "", "directory of the lab (default: a temporary one, kept only after a failure)")
	command.Flags().IntVar(&options.Load.Rate, "rate", options.Load.Rate, "HTTP requests a second, over both ingresses")
	return command
}
