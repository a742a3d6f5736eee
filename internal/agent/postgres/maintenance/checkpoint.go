package maintenance

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const replayPollInterval = 20 * time.Millisecond

func (s Service) runCheckpoint(ctx context.Context, request *api.CheckpointRequest) (*api.Empty, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	for request.MinLSN != 0 {
		progress, err := m.Server.ReadProgress(ctx)
		if err == nil && uint64(progress.Position.LSN) >= request.MinLSN {
			break
		}
		if err := errors.Join(err, clock.Sleep(ctx, replayPollInterval)); err != nil {
			return nil, err
		}
	}
	return &api.Empty{}, m.Server.GetCheckpoints().RunCheckpoint(ctx)
}

// flushUnloggedSequences runs the only checkpoints that a handoff waits for.
func (h *handoff) flushUnloggedSequences(ctx context.Context) error {
	const timeout = 5 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, timeout)
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer cancel()
	reporter.Go(func() {
		defer h.reportProgress("")
		for clock.Sleep(ctx, time.Second) == nil {
			h.reportProgress("flushing the buffers at both sites, for the unlogged sequences")
		}
	})
	if err := h.Server.GetCheckpoints().RunCheckpoint(ctx); err != nil {
		return err
	}
	return h.checkpointStandby(ctx, h.GetState().Tunnel.RemotePrimary)
}

// checkpointStandby has a replica that may be promoted flush its buffers, after the primary's
// checkpoint. PostgreSQL 15.18 replays the creation of an unlogged sequence into a buffer only, and a
// promotion copies the file, which leaves a sequence that cannot be read.
func (m *Maintainer) checkpointStandby(ctx context.Context, target string) error {
	position, err := m.Server.WriteMarker(ctx)
	if err != nil {
		return err
	}
	if _, err := peers.Call(ctx, m.Peers, target, rpc.RunCheckpoint, &api.CheckpointRequest{Resource: m.Resource, MinLSN: uint64(position.LSN)}); err != nil {
		return fmt.Errorf("agent %s has not written its unlogged sequences: %w", target, err)
	}
	return nil
}

// FlushBuffers implements engine.Maintainer. Any standby of this site may be promoted next, so each has to write its unlogged sequences.
func (m *Maintainer) FlushBuffers(ctx context.Context) error {
	hasSequence, err := m.Server.Checker.HasUnloggedSequence(ctx)
	if err := errors.Join(err, m.skipArchivedTimelines(ctx)); err != nil {
		return err
	}
	if !hasSequence && budget.IsUrgent(ctx) {
		return nil
	} else if !hasSequence {
		return m.Server.GetCheckpoints().FlushBuffers(ctx)
	}
	err = m.Server.GetCheckpoints().RunCheckpoint(ctx)
	for _, peer := range m.Peers.Inventory.Get().ListReplicaAgents(*m.Server.GetCurrentResource(), m.Server.Agent.Site) {
		if err == nil && peer.Name != m.Server.Agent.Name {
			err = m.checkpointStandby(ctx, peer.Name)
		}
	}
	return err
}
