package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/rollout"
)

// forwardTimeout limits a call that is forwarded to the home site.
const forwardTimeout = 1500 * time.Millisecond

// submitCommand serves api.SubmitCommand.
func (n *node) submitCommand(ctx context.Context, request *api.SubmitCommandRequest) (*api.Progress, error) {
	if err := n.attributeCommand(ctx, request); err != nil {
		return nil, err
	}
	if _, err := n.views.readCurrent(ctx); err != nil {
		return nil, err
	}
	err := n.updateState(ctx, func(current *view) (rollout.SiteState, error) {
		next, err := n.machine.Submit(current.state, request.Command, n.buildObservation(current))
		switch {
		case errors.Is(err, rollout.ErrNotWriter):
			err = connect.NewError(connect.CodeUnavailable, err)
		case err != nil:
			err = connect.NewError(connect.CodeInvalidArgument, err)
		}
		return next, err
	})
	if errors.Is(err, rollout.ErrNotWriter) && !request.IsForwarded && n.canReachHomeSite() {
		return forwardToHomeSite(ctx, n, api.SubmitCommand, &api.SubmitCommandRequest{Command: request.Command, IsForwarded: true})
	}
	if err != nil {
		return nil, err
	}
	return n.describeProgress(n.views.latest.Load(), &api.GetProgressRequest{CommandID: request.Command.ID})
}

// getProgress serves api.GetProgress.
func (n *node) getProgress(ctx context.Context, request *api.GetProgressRequest) (*api.Progress, error) {
	current, err := n.views.readCurrent(ctx)
	if err != nil {
		return nil, err
	}
	progress, err := n.describeProgress(current, request)
	// Outside the home site, only a rollback makes progress while the link is down.
	if err == nil && progress.Result.Outcome == "" && (progress.Result.Kind != api.CommandRollback || progress.Result.DryRun) && !progress.IsHome && !progress.IsLinkUp {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New(progress.Blocker))
	}
	return progress, err
}

func (n *node) describeProgress(current *view, request *api.GetProgressRequest) (*api.Progress, error) {
	progress, found := n.machine.GetProgress(current.state, request.CommandID, request.AfterSequence, n.buildObservation(current))
	if !found {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("site %s has no result of command %q", n.self.Site, request.CommandID))
	}
	return &progress, nil
}

func (n *node) canReachHomeSite() bool {
	_, isLinkUp := n.reports.getPeerReport()
	return isLinkUp && n.machine.GetHomeSite(n.views.latest.Load().state.Migration) == n.otherSite
}

func forwardToHomeSite[Request, Response any](ctx context.Context, n *node, procedure api.Unary[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	return client.CallFirst(ctx, n.peerControls, procedure, request)
}
