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
	"siteshift.example/siteshift/internal/agent/postgres/checkpoint"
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

func (s Service) readPromotionCount(ctx context.Context, request *api.CheckpointRequest) (*api.PromotionCount, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	count, err := m.Server.GetCheckpoints().ReadPromotionCount()
	return &api.PromotionCount{Count: count}, err
}

// runFlush reports step as the progress of the handoff until flush returns. Writes continue meanwhile.
func (h *handoff) runFlush(ctx context.Context, step string, flush func(context.Context) error) error {
	const timeout = 5 * time.Minute
	ctx, cancel := context.WithTimeout(ctx, timeout)
	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer cancel()
	reporter.Go(func() {
		defer h.reportProgress("")
		for clock.Sleep(ctx, time.Second) == nil {
			h.reportProgress(step)
		}
	})
	return flush(ctx)
}

// completeOverdueCheckpoints bounds the WAL of consecutive handoffs. A rollback does not call it: it follows a cutover, which has
// covered both the primary that it killed and the one that the rollback kills. See journal/soak.md.
func (h *handoff) completeOverdueCheckpoints(ctx context.Context) error {
	if err := h.Server.GetCheckpoints().CompleteOverdueCheckpoint(ctx); err != nil {
		return err
	}
	target, request := h.GetState().Tunnel.RemotePrimary, &api.CheckpointRequest{Resource: h.Resource}
	callContext, cancel := context.WithTimeout(ctx, peers.OptionalCallTimeout)
	defer cancel()
	promotions, err := peers.Call(callContext, h.Peers, target, rpc.ReadPromotionCount, request)
	if err == nil && promotions.Count >= checkpoint.MaxPromotionCount {
		// The request has no MinLSN, so that a stopped replay does not delay the decline. The next cutover repeats a restartpoint that came too early.
		_, err = peers.Call(ctx, h.Peers, target, rpc.RunCheckpoint, request)
	}
	return err
}

// flushUnloggedSequences runs the only checkpoints that a rollback waits for.
func (h *handoff) flushUnloggedSequences(ctx context.Context) error {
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
