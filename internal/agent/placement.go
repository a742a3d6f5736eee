package agent

import (
	"context"
	"math/rand/v2"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
	"siteshift.example/siteshift/internal/platform/clock"
)

// observeWeight takes the weight of the resource's batch.
func (r *replica) observeWeight(weight domain.Weight) {
	r.batchWeight.Store(int64(weight))
	r.supervisor.maintenance.ObserveWeight(weight)
}

func (r *replica) getBatchWeight() domain.Weight { return domain.Weight(r.batchWeight.Load()) }

// balancePrimaries runs the host's ownership.Balancer until ctx ends. Its jitter keeps several hosts from
// giving their primaries to the same one at once.
func (a *agent) balancePrimaries(ctx context.Context) {
	var balancer ownership.Balancer
	for ctx.Err() == nil {
		replicas, placements := a.listAllReplicas(), map[string]ownership.Placement{}
		for _, r := range replicas {
			r.mutex.Lock()
			placement := r.node.DescribePlacement()
			r.mutex.Unlock()
			placement.IsInBatch = r.getBatchWeight() > 0
			placements[r.resource] = placement
		}
		isSlow := a.getSlowness() != nil
		balancer.ObserveCapacity(clock.ReadBootTime(), a.hostMonitor.GetCapacity(isSlow), isSlow)
		successors, host := balancer.PlanMoves(clock.ReadBootTime(), placements)
		for _, r := range replicas {
			r.mutex.Lock()
			r.node.ObserveHost(host)
			r.mutex.Unlock()
			if successor := successors[r.resource]; successor != "" {
				r.logger.Info("yielding the follower's primary", "successor", successor, "host_load", host.Load, "host_capacity", host.Capacity,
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
