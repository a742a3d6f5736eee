package cli

import (
	"context"
	"errors"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/callgraph"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

// clusterArgument stands for the cluster's recent traffic, in place of trace files.
const clusterArgument = "@cluster"

func importClusterTraffic(ctx context.Context, output *printer, paths []string, inv *inventory.Inventory) (*callgraph.Graph, error) {
	if len(paths) > 1 || len(inv.Services)+len(inv.Resources) == 0 {
		return nil, withExitCode(exitUsage, errors.New(clusterArgument+" needs --inventory with the cluster's services and resources, and no trace file beside it"))
	}
	controls, err := loadClient()
	if err != nil {
		return nil, err
	}
	defer controls.Close()
	sample := controls.GatherSample(ctx)
	output.printWarnings(sample.Warnings)
	if sample.SamplingLevel > 0 {
		output.printProgress("the sample holds one received trace in 2^%d", sample.SamplingLevel)
	}
	return sample.BuildGraph(inv)
}

// readBegunBatches returns the applied plan with only the batches that are not pending.
func readBegunBatches(ctx context.Context) (domain.Plan, error) {
	controls, err := loadClient()
	if err != nil {
		return domain.Plan{}, err
	}
	defer controls.Close()
	status, err := controls.QueryStatus(ctx, api.GetStatusRequest{IncludePlan: true})
	if err != nil || status.Plan == nil {
		return domain.Plan{}, err
	}
	status.Plan.Batches = slices.DeleteFunc(status.Plan.Batches, func(batch domain.Batch) bool {
		return slices.ContainsFunc(status.Batches, func(stage api.BatchStatus) bool { return stage.Name == batch.Name && stage.State == api.BatchPending })
	})
	return *status.Plan, nil
}
