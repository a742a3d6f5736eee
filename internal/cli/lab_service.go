package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/platform/processors"
)

// maxServiceWorkerCount sizes a service as a small container.
const maxServiceWorkerCount = 4

func newLabServiceCommand(output *printer) *cobra.Command {
	return &cobra.Command{
		Use:    "service",
		Short:  "Run one service of the sample estate, configured by environment variables",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: output.bindAction(func(ctx context.Context, _ []string) (report, error) {
			slog.SetDefault(slog.New(slog.NewTextHandler(output.stderr, nil)))
			go processors.AdaptFromOneWorker(ctx, maxServiceWorkerCount)
			return nil, estate.Run(ctx, estate.ReadEnvironment())
		}),
	}
}
