package control

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
)

// getJobSignal serves api.GetJobSignal.
func (n *node) getJobSignal(ctx context.Context, request *api.GetJobSignalRequest) (*api.JobSignal, error) {
	if api.GetCaller(ctx).Site != n.self.Site {
		return nil, api.DenyCaller(ctx, "read the job signal of site %s", n.self.Site)
	}
	job, found := n.inv.FindJob(request.Job)
	if !found {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("job %.100q is not in the inventory", request.Job))
	}
	current, err := n.views.readCurrent(ctx)
	if err != nil {
		return nil, err
	}
	return new(n.machine.GetJobSignal(current.state, current.restoreID, job)), nil
}
