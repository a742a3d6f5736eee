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

// A handoff waits this long for the target's buffers, with writes flowing. The rest of a batch must not wait for
// one resource, whose target has been warmed since the batch's first step.
const (
	warmTimeout         = 4 * time.Minute
	batchWarmTimeout    = 2500 * time.Millisecond
	rollbackWarmTimeout = time.Second
)

func chooseWarmTimeout(order ownership.HandoffOrder) time.Duration {
	switch {
	case order.IsReturn:
		return rollbackWarmTimeout
	case order.Rendezvous.Count > 1:
		return batchWarmTimeout
	default:
		return warmTimeout
	}
}

// warmTarget sends the primary's blocks to the replica that the handoff would promote. Cold buffers
// cost only time, so a failure blocks nothing.
func (h *handoff) warmTarget(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, chooseWarmTimeout(h.order))
	defer cancel()
	defer h.reportProgress("")
	// Listing the buffers takes 0.1 s of CPU time a gigabyte.
	var maxAge time.Duration
	if h.order.IsReturn || h.order.Rendezvous.Count > 1 {
		maxAge = 2 * activeWarmInterval
		// The rest of the batch waits for this pass, whose short timeout bounds its load.
		ctx = budget.WithUrgency(ctx)
	}
	err := h.warmer.RunPass(ctx, maxAge, func(loadedBytes, totalBytes uint64) {
		h.reportProgress(fmt.Sprintf("warming the other site's buffers (%s of %s)", humanize.Bytes(loadedBytes), humanize.Bytes(totalBytes)))
	})
	if err != nil {
		h.Logger.Info("the other site's buffers are not warm yet", "error", err)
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
