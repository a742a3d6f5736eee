package agent

import (
	"context"
	"errors"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/clock"
)

const (
	// warmInterval keeps most hot blocks resident at the other site, so that a handoff reads few.
	warmInterval = 5 * time.Minute
	// warmTimeout is how long a handoff waits for the target's buffers, with writes flowing.
	warmTimeout = 5 * time.Second
)

type warmRequest struct {
	relations []api.HotRelation
	result    chan error
}

func (m *maintenance) warmPeriodically(ctx context.Context) {
	for clock.Sleep(ctx, warmInterval) == nil && !m.getTunnelPolicy().IsFinalized {
		m.warmTarget(ctx)
	}
}

// warmTarget sends the primary's hot blocks to the replica that a handoff would promote. Cold buffers
// cost only time, so a failure blocks nothing.
func (m *maintenance) warmTarget(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, warmTimeout)
	defer cancel()
	relations, err := m.server.ListHotBlocks(ctx)
	if err == nil {
		_, err = callPeer(ctx, m.agent, m.getTunnelPolicy().RemotePrimary, api.WarmBuffers, &api.WarmRequest{Resource: m.resource, Relations: relations})
	}
	if err != nil {
		m.logger.Info("the other site's buffers are not warm yet", "error", err)
	}
}

func (a *agent) warmBuffers(ctx context.Context, request *api.WarmRequest) (*api.Empty, error) {
	m, err := a.findMaintenance(ctx, request.Resource)
	if err != nil {
		return nil, err
	}
	queued := warmRequest{relations: request.Relations, result: make(chan error, 1)}
	select {
	case m.warmRequests <- queued:
	default:
		return nil, errors.New("an earlier request is still waiting")
	}
	select {
	case err := <-queued.result:
		return &api.Empty{}, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *maintenance) serveWarmRequests(ctx context.Context) {
	for {
		select {
		case request := <-m.warmRequests:
			requestContext, cancel := context.WithTimeout(ctx, warmInterval)
			request.result <- m.server.WarmBuffers(requestContext, request.relations)
			cancel()
		case <-ctx.Done():
			return
		}
	}
}
