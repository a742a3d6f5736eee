package agent

import (
	"context"

	"siteshift.example/siteshift/api"
)

// RunOwnerCheckpoint implements engine.Upstream.
func (u upstream) RunOwnerCheckpoint(ctx context.Context) error {
	s := u.supervisor
	_, err := callPeer(ctx, s.agent, s.getTunnelPolicy().RemotePrimary, api.RunCheckpoint, &api.CheckpointRequest{Resource: s.resource})
	return err
}

func (a *agent) runCheckpoint(ctx context.Context, request *api.CheckpointRequest) (*api.Empty, error) {
	m, err := a.findMaintenance(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	return &api.Empty{}, m.server.RunCheckpoint(ctx)
}
