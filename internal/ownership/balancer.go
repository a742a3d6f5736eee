package ownership

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// BalanceInterval is the least time between two moves that only even out the load. It exceeds the time
	// in which the statuses of other hosts show a move.
	BalanceInterval = 500 * time.Millisecond
	// emptyHostLoad tells a host without primaries from one that reports no load.
	emptyHostLoad Load = 1
	// SlowHostLoad is added to the load of a slow host, so that elections, switchovers and balancers avoid it.
	SlowHostLoad Load = 1000
	// A move discards the warm buffers of a replica. The receiving host must therefore stay below the previous load of
	// this one by minLoadGain, and by minLoadGainShare of that load.
	minLoadGain      Load = 1.25
	minLoadGainShare Load = 0.1
)

// Balancer spreads the primaries of a site over its hosts. Each host runs one, which only gives primaries away, and only
// those of followers: these take no writes yet, so a move costs the clients nothing. The zero value is ready to use.
type Balancer struct {
	// sentLoads is what each agent has been given since the statuses were last known to be current.
	sentLoads   map[string]Load
	lastMovedAt time.Duration
	// IsHostSlow is set by the caller before PlanMoves.
	IsHostSlow bool
}

// PlanMoves takes the placements of all replicas of the host by resource. It returns the arguments of
// Node.YieldPrimary by resource, and the load of the host after those moves.
func (b *Balancer) PlanMoves(now time.Duration, placements map[string]Placement) (successors map[string]string, hostLoad Load) {
	areStatusesCurrent := b.sentLoads == nil || now-b.lastMovedAt >= BalanceInterval
	if areStatusesCurrent {
		b.sentLoads = map[string]Load{}
	}
	hostLoad, successors = emptyHostLoad, map[string]string{}
	if b.IsHostSlow {
		hostLoad += SlowHostLoad
	}
	resources := slices.SortedFunc(maps.Keys(placements), func(x, y string) int {
		first, second := placements[x], placements[y]
		return cmp.Or(compareBools(second.IsRecovering, first.IsRecovering), cmp.Compare(second.Load, first.Load), cmp.Compare(x, y))
	})
	for _, resource := range resources {
		hostLoad += placements[resource].Load
	}
	for _, resource := range resources {
		placement := placements[resource]
		if len(placement.Candidates) == 0 {
			continue
		}
		getLoad := func(agent string) Load { return placement.Candidates[agent] + b.sentLoads[agent] }
		successor := slices.MinFunc(slices.Sorted(maps.Keys(placement.Candidates)), func(x, y string) int { return cmp.Compare(getLoad(x), getLoad(y)) })
		gain := hostLoad - getLoad(successor) - placement.Load
		if placement.IsRecovering || areStatusesCurrent && gain >= max(minLoadGain, minLoadGainShare*hostLoad) {
			successors[resource], b.lastMovedAt = successor, now
			b.sentLoads[successor] += placement.Load
			hostLoad -= placement.Load
		}
	}
	return successors, hostLoad
}
