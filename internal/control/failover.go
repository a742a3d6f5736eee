package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/ownership"
)

// allowFailover serves api.AllowFailover.
func (n *node) allowFailover(ctx context.Context, request *api.AllowFailoverRequest) (*api.Empty, error) {
	err := api.CheckReason(request.Reason)
	if resource, _ := n.inv.FindResource(request.Resource); !resource.IsAsynchronous() {
		err = fmt.Errorf("resource %q is not a Redis that holds data, so it fails over by itself", request.Resource)
	}
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := n.recordAction(api.WithReason(ctx, request.Reason), request.Resource, fmt.Sprintf("asked for a failover of epoch %d that may lose writes", request.Epoch)); err != nil {
		return nil, err
	}
	response, err := n.store.UpdateRecord(ctx, request.Resource, ownership.Transition{Kind: ownership.AllowFailover, Epoch: request.Epoch})
	if err != nil {
		return nil, err
	}
	if response.Rejection != "" && response.Record.FailoverEpoch != request.Epoch {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New(response.Rejection))
	}
	slog.Warn("allowed a failover that may lose writes", "resource", request.Resource, "epoch", request.Epoch, "actor", api.GetCaller(ctx).Name, "reason", request.Reason)
	return &api.Empty{}, nil
}
