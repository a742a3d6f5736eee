package agent

import (
	"context"
	"math/rand/v2"
	"time"

	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

// balancePrimaries runs the host's ownership.Balancer until ctx ends. Its jitter keeps several hosts from
// giving their primaries to the same one at once.
func (a *agent) balancePrimaries(ctx context.Context) {
	var balancer ownership.Balancer
	for ctx.Err() == nil {
		replicas, placements := a.listAllReplicas(), map[string]ownership.Placement{}
		for _, r := range replicas {
			r.mutex.Lock()
			placements[r.resource] = r.node.DescribePlacement()
			r.mutex.Unlock()
		}
		balancer.IsHostSlow = a.getSlowness() != nil
		successors, hostLoad := balancer.PlanMoves(clock.ReadBootTime(), placements)
		for _, r := range replicas {
			r.mutex.Lock()
			r.node.ObserveHostLoad(hostLoad)
			r.mutex.Unlock()
			if successor := successors[r.resource]; successor != "" {
				r.logger.Info("yielding the follower's primary", "successor", successor, "host_load", hostLoad,
					"is_recovering", placements[r.resource].IsRecovering)
				r.updateNode(func(node *ownership.Node, _ time.Duration) { node.YieldPrimary(successor) })
			}
		}
		select {
		case <-time.After(ownership.BalanceInterval + rand.N(2*ownership.BalanceInterval)):
		case <-a.placementChanged:
		case <-ctx.Done():
		}
	}
}
