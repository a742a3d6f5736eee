package control

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/client"
	"siteshift.example/siteshift/internal/control/view"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/rollout"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// forwardTimeout limits a call that is forwarded to the home site.
const forwardTimeout = 1500 * time.Millisecond

// submitCommand serves rpc.SubmitCommand.
func (n *node) submitCommand(ctx context.Context, request *api.SubmitCommandRequest) (*api.Progress, error) {
	if err := n.attributeCommand(ctx, request); err != nil {
		return nil, err
	}
	current, err := n.views.ReadCurrent(ctx)
	if err != nil {
		return nil, err
	}
	// The control node that forwards a command has checked it.
	if caller := rpc.GetCaller(ctx); caller.Role != identity.RoleControl {
		if denial := n.getMachine().CheckPermission(current.State, caller.Subject, request.Command); denial != "" {
			return nil, rpc.DenyCaller(ctx, "%s", denial)
		}
		request.Command.KeepsPause = request.Command.Kind == api.CommandAbort &&
			n.getMachine().CheckPermission(current.State, caller.Subject, api.Command{Kind: api.CommandResume}) != ""
	}
	if err := current.State.Migration.CheckResubmission(request.Command, time.Now().Add(-request.Age)); err != nil && request.Age > 0 {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if request.Command.Kind == api.CommandTakeover {
		return n.submitTakeover(ctx, request.Command)
	}
	if progress := n.checkRollback(ctx, request.Command); progress != nil {
		return progress, nil
	}
	err = n.updateState(ctx, func(current *view.View) (rollout.SiteState, error) {
		next, err := n.getMachine().Submit(current.State, request.Command, n.buildObservation(current))
		switch {
		case errors.Is(err, rollout.ErrNotWriter):
			err = connect.NewError(connect.CodeUnavailable, err)
		case err != nil:
			err = connect.NewError(connect.CodeInvalidArgument, err)
		}
		return next, err
	})
	if errors.Is(err, rollout.ErrNotWriter) && !request.IsForwarded && n.canReachHomeSite() {
		return forwardToHomeSite(ctx, n, rpc.SubmitCommand, &api.SubmitCommandRequest{Command: request.Command, IsForwarded: true, Age: request.Age})
	}
	if err != nil {
		return nil, err
	}
	return n.describeProgress(n.views.GetLatest(), &api.GetProgressRequest{CommandID: request.Command.ID})
}

// getProgress serves rpc.GetProgress.
func (n *node) getProgress(ctx context.Context, request *api.GetProgressRequest) (*api.Progress, error) {
	current, err := n.views.ReadCurrent(ctx)
	if err != nil {
		return nil, err
	}
	progress, err := n.describeProgress(current, request)
	// Outside the home site, only a rollback makes progress while the link is down.
	if err == nil && progress.Result.Outcome == "" &&
		(progress.Result.Kind != api.CommandRollback || progress.Result.DryRun) && !progress.IsHome && !progress.IsLinkUp {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New(progress.Blocker))
	}
	return progress, err
}

func (n *node) describeProgress(current *view.View, request *api.GetProgressRequest) (*api.Progress, error) {
	progress, found := n.getMachine().GetProgress(current.State, request.CommandID, request.AfterSequence, n.buildObservation(current))
	if !found {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("site %s has no result of command %q", n.self.Site, request.CommandID))
	}
	return &progress, nil
}

func (n *node) canReachHomeSite() bool {
	_, isLinkUp := n.reports.GetPeerReport()
	return isLinkUp && n.getMachine().GetHomeSite(n.views.GetLatest().State.Migration) == n.otherSite
}

func forwardToHomeSite[Request, Response any](ctx context.Context, n *node, procedure rpc.Unary[Request, Response], request *Request) (*Response, error) {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	return client.CallFirst(ctx, n.peerControls, procedure, request)
}
