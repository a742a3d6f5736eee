package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/domain"
)

func newControlConfirmCommand(output *printer) *cobra.Command {
	order := api.Command{Kind: api.CommandConfirm}
	return &cobra.Command{
		Use:   "confirm [BATCH=WEIGHT]...",
		Short: "State the weight of every batch, after the stores of both sites were restored or lost",
		Args:  cobra.ArbitraryArgs,
		PreRunE: func(_ *cobra.Command, arguments []string) (err error) {
			order.Weights, err = parseBatchWeights(arguments)
			return err
		},
		RunE: output.bindClientAction(func(ctx context.Context, controls *client.Client, _ []string) (report, error) {
			return output.runOperatorCommand(ctx, controls, order)
		}),
	}
}

func parseBatchWeights(arguments []string) (map[string]domain.Weight, error) {
	weights := map[string]domain.Weight{}
	for _, argument := range arguments {
		separatorIndex := strings.LastIndexByte(argument, '=')
		weight, err := strconv.Atoi(strings.TrimSuffix(argument[separatorIndex+1:], "%"))
		if separatorIndex < 1 || err != nil {
			return nil, fmt.Errorf("an argument is %q, expected BATCH=WEIGHT, such as checkout=20", argument)
		}
		name := argument[:separatorIndex]
		if _, isRepeated := weights[name]; isRepeated {
			return nil, fmt.Errorf("batch %q is named twice", name)
		}
		weights[name] = domain.Weight(weight)
	}
	return weights, nil
}
