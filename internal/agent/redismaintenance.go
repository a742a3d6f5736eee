package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/agent/peers"
	"siteshift.example/siteshift/internal/agent/redis"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/transport/rpc"
)

const targetVersionTimeout = 3 * time.Second

// redisMaintenance is the engine.Maintainer of a Redis. It declines a handoff that could not be rolled back,
// and a planned change of the primary that would have to shift every expiry time.
type redisMaintenance struct {
	noMaintenance
	supervisor *supervisor
	server     *redis.Engine
}

func (m redisMaintenance) StartHandoff(_ context.Context, order ownership.HandoffOrder, _ func(string)) engine.TaskRunner {
	return func(ctx context.Context, kind ownership.TaskKind) error {
		a := m.supervisor.agent
		switch {
		case kind != ownership.TaskCheck:
			return nil
		case order.IsReturn || a.config.Site != a.inventory.Get().SourceSite:
			return m.checkReturn(ctx)
		}
		return m.checkTargetVersions(ctx)
	}
}

// checkReturn declines only a handoff after which the other site's primary would refuse its promotion, or exceed the stall limit in it.
func (m redisMaintenance) checkReturn(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, targetVersionTimeout)
	defer cancel()
	if m.server.CheckShift(ctx) == nil {
		return nil
	}
	name, requestedAt := m.supervisor.getTunnelPolicy().RemotePrimary, m.server.ReadTime(ctx)
	if versions, err := m.readPeerVersions(ctx, name); err == nil {
		return m.server.CheckTranslation(ctx, name, requestedAt, versions.Time)
	}
	return nil
}

// checkTargetVersions needs the answer of the other site's primary.
func (m redisMaintenance) checkTargetVersions(ctx context.Context) error {
	a, replicas := m.supervisor.agent, m.server.GetCurrentResource().Replicas
	failures, requestedAt := make([]error, len(replicas)), m.server.ReadTime(ctx)
	var calls sync.WaitGroup
	for index, placement := range replicas {
		if peer, _ := a.inventory.Get().FindAgent(placement.Agent); peer.Site == a.config.Site {
			continue
		}
		calls.Go(func() {
			isTarget, timeout := placement.Agent == m.supervisor.getTunnelPolicy().RemotePrimary, peers.OptionalCallTimeout
			if isTarget {
				timeout = targetVersionTimeout
			}
			callContext, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			versions, err := m.readPeerVersions(callContext, placement.Agent)
			if err == nil {
				failures[index] = errors.Join(m.server.CheckPeerClock(ctx, placement.Agent, requestedAt, versions.Time),
					m.server.CheckPeerVersions(ctx, placement.Agent, *versions))
			} else if isTarget {
				failures[index] = fmt.Errorf("agent %s has not answered the preflight checks: %w", placement.Agent, err)
			}
		})
	}
	calls.Wait()
	return cmp.Or(failures...)
}

// CheckSuccessors implements engine.Maintainer. An agent that does not answer is no reason to keep the primary.
func (m redisMaintenance) CheckSuccessors(ctx context.Context, agents []string) error {
	for _, name := range agents {
		requestedAt := m.server.ReadTime(ctx)
		callContext, cancel := context.WithTimeout(ctx, peers.OptionalCallTimeout)
		versions, err := m.readPeerVersions(callContext, name)
		cancel()
		if err != nil {
			continue
		}
		if err := m.server.CheckPeerClock(ctx, name, requestedAt, versions.Time); err != nil {
			return err
		}
	}
	return nil
}

func (m redisMaintenance) readPeerVersions(ctx context.Context, agent string) (*api.RedisVersions, error) {
	return callPeer(ctx, m.supervisor.agent, agent, rpc.ReadRedisVersions, &api.RedisVersionsRequest{Resource: m.supervisor.resource})
}
