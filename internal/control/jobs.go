package control

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// getJobSignal serves rpc.GetJobSignal.
func (n *node) getJobSignal(ctx context.Context, request *api.GetJobSignalRequest) (*api.JobSignal, error) {
	if rpc.GetCaller(ctx).Site != n.self.Site {
		return nil, rpc.DenyCaller(ctx, "read the job signal of site %s", n.self.Site)
	}
	job, found := n.getInventory().FindJob(request.Job)
	if !found {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("job %.100q is not in the inventory", request.Job))
	}
	current, err := n.views.ReadCurrent(ctx)
	if err != nil {
		return nil, err
	}
	if err := n.checkStartupComparison(current); err != nil {
		return nil, err
	}
	if request.HasPlan && current.State.Migration.Plan == nil {
		return &api.JobSignal{JobStatus: api.JobStatus{Name: job.Name}, Site: n.self.Site}, nil
	}
	return new(n.getMachine().GetJobSignal(current.State, current.RestoreID, job)), nil
}
