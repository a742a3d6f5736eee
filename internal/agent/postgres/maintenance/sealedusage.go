package maintenance

import (
	"context"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/domain/preflight"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

// readSealedUsage implements handoffcheck.UsageReader for a sealed primary, by asking the handoff's target.
func (m *Maintainer) readSealedUsage(ctx context.Context, databaseOIDs []uint32) (*preflight.Usage, error) {
	ctx, cancel := context.WithTimeout(ctx, targetTimeout)
	defer cancel()
	state := m.GetState()
	request := &api.ProfileRequest{Resource: m.Resource, CatalogPosition: state.Position, DatabaseOIDs: databaseOIDs}
	profile, err := peers.Call(ctx, m.Peers, state.Tunnel.RemotePrimary, rpc.ReadProfile, request)
	if err != nil {
		return nil, err
	}
	return profile.Usage, nil
}

// readReplayedUsage answers a request with a CatalogPosition.
func (m *Maintainer) readReplayedUsage(ctx context.Context, request *api.ProfileRequest) (*preflight.Profile, error) {
	for {
		progress, err := m.Server.ReadProgress(ctx)
		if err != nil {
			return nil, err
		}
		if progress.Position.Compare(request.CatalogPosition) >= 0 {
			usage, err := m.Server.Checker.ReadHostUsage(ctx, request.DatabaseOIDs)
			return &preflight.Profile{Usage: usage}, err
		}
		if err := clock.Sleep(ctx, replayPollInterval); err != nil {
			return nil, err
		}
	}
}
