package maintenance

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const (
	// warmTimeout is how long a handoff waits for the target's buffers, with writes flowing.
	warmTimeout = 4 * time.Minute
	// A batch or a rollback waits until it is batchWarmDeadline old, since its targets have been warmed from its first stage on.
	// The pass continues for up to batchWarmTimeout, while the handoff waits for something else.
	batchWarmDeadline = ownership.ReturnPreparationTimeout
	batchWarmTimeout  = 2500 * time.Millisecond
)

// startWarming sends the primary's blocks to the replica that the handoff would promote, until h.stopWarming. Cold buffers
// cost only time, so a failure blocks nothing.
func (h *handoff) startWarming() (await func(context.Context)) {
	timeout, deadline, maxAge, ctx := warmTimeout, time.Now().Add(warmTimeout), time.Duration(0), h.warming
	if h.order.IsAwaited() {
		// Listing the buffers takes 0.1 s of CPU time a gigabyte. The short timeout bounds the load of the pass.
		timeout, deadline, maxAge, ctx = batchWarmTimeout, h.startedAt.Add(batchWarmDeadline), 2*activeWarmInterval, budget.WithUrgency(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	go func() {
		defer cancel()
		defer h.reportProgress("")
		err := h.warmer.RunPass(ctx, maxAge, func(loadedBytes, totalBytes uint64) {
			h.reportProgress(fmt.Sprintf("warming the other site's buffers (%s of %s)", humanize.Bytes(loadedBytes), humanize.Bytes(totalBytes)))
		})
		if err != nil {
			h.Logger.Info("the other site's buffers are not warm yet", "error", err)
		}
	}()
	return func(task context.Context) {
		select {
		case <-ctx.Done():
		case <-task.Done():
		case <-time.After(time.Until(deadline)):
		}
	}
}

func (m *Maintainer) loadBlocksAtTarget(ctx context.Context, relations []api.HotRelation) (serverID string, err error) {
	target := m.GetState().Tunnel.RemotePrimary
	response, err := peers.Call(ctx, m.Peers, target, rpc.WarmBuffers, &api.WarmRequest{Resource: m.Resource, Relations: relations, IsUrgent: budget.IsUrgent(ctx)})
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s/%d", target, response.ServerPID), nil
}

// warmBuffers serves rpc.WarmBuffers.
func (s Service) warmBuffers(ctx context.Context, request *api.WarmRequest) (*api.WarmResponse, error) {
	m, err := s.FindMaintainer(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	if request.IsUrgent {
		ctx = budget.WithUrgency(ctx)
	}
	return &api.WarmResponse{ServerPID: m.Server.Process.GetPID()}, m.Server.LoadBlocks(ctx, request.Relations)
}
