package cli

import (
	"context"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
)

func newResourceCommand(output *printer) *cobra.Command {
	order := api.Command{Kind: api.CommandHandoff}
	handoff := &cobra.Command{
		Use:   "handoff NAME --to SITE",
		Short: "Hand one resource to a site, without changing any weight",
		Args:  cobra.ExactArgs(1),
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, arguments []string) (report, error) {
			order.Resource = arguments[0]
			return output.runOperatorCommand(ctx, controls, order)
		}),
	}
	addDestinationFlag(handoff, &order)
	addDryRunFlag(handoff, &order)
	addOverrideFreezeFlag(handoff, &order)
	addTerminateSessionsFlag(handoff, &order)
	addTransactionTimeoutFlag(handoff, &order)
	return newCommandGroup("resource", "Hand over one database or cache", handoff)
}
