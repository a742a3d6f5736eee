package ownership

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// BalanceInterval is the least time between two moves that only even out the load. It exceeds the time
	// in which the statuses of other hosts show a move.
	BalanceInterval = 500 * time.Millisecond
	// emptyHostLoad tells a host without primaries from one that reports no load.
	emptyHostLoad Load = 1
	// A move discards the warm buffers of a replica. The receiving host must therefore stay below the previous load of
	// this one by minLoadGain, and by minLoadGainShare of that load.
	minLoadGain      Load = 1.25
	minLoadGainShare Load = 0.1
	// capacityTimeConstant keeps a short slowdown of a host from moving its primaries.
	capacityTimeConstant = time.Minute
	// maxBatchLoadRatio is the ratio between two hosts' loads for their capacity that a batch tolerates.
	maxBatchLoadRatio = 2
	// minSuccessorCapacityShare is the least share of a slow host's capacity that the host needs to which it gives a primary.
	minSuccessorCapacityShare = 0.8
)

// Host is what placement knows of a host. Each one gets a share of the load in proportion to its capacity.
type Host struct {
	// Load is that of the host's primaries, or 0 if it is not known.
	Load Load
	// Capacity is in cores. It is 0 if it is not known, and then counts as equal to any other.
	Capacity float64
}

// scaleLoadTo returns the load at which other would be as busy as h is with addedLoad.
func (h Host) scaleLoadTo(other Host, addedLoad Load) Load {
	if h.Capacity == 0 || other.Capacity == 0 {
		return h.Load + addedLoad
	}
	return (h.Load + addedLoad) * Load(other.Capacity/h.Capacity)
}

// compareHosts orders first the host that would be less busy with addedLoad.
func compareHosts(a, b Host, addedLoad Load) int {
	return cmp.Compare(a.scaleLoadTo(b, addedLoad), b.Load+addedLoad)
}

// Balancer spreads the primaries of a site over its hosts. Each host runs one, which only gives primaries away, and only
// those of followers: these take no writes yet, so a move costs the clients nothing. The zero value is ready to use.
type Balancer struct {
	// sentLoads is what each agent has been given since the statuses were last known to be current.
	sentLoads   map[string]Load
	lastMovedAt time.Duration
	// coreSeconds and secondCount are the exponentially decayed sums of the capacity and of its duration, until observedAt.
	coreSeconds, secondCount float64
	observedAt               time.Duration
	isSlow                   bool
}

// ObserveCapacity takes the cores that the host has offered since the last call, or 0 if that is not known. The capacity of
// a host that has been confirmed as slow falls at once.
func (b *Balancer) ObserveCapacity(now time.Duration, coreCount float64, isSlow bool) {
	if b.isSlow = isSlow; coreCount > 0 {
		elapsed := min(now-b.observedAt, capacityTimeConstant).Seconds()
		if b.secondCount == 0 {
			elapsed = BalanceInterval.Seconds()
		}
		decay := math.Exp(-elapsed / capacityTimeConstant.Seconds())
		b.coreSeconds, b.secondCount, b.observedAt = decay*b.coreSeconds+coreCount*elapsed, decay*b.secondCount+elapsed, now
		if isSlow {
			b.coreSeconds = min(b.coreSeconds, coreCount*b.secondCount)
		}
	}
}

// PlanMoves takes the placements of all replicas of the host by resource. It returns the arguments of
// Node.YieldPrimary by resource, and the host after those moves.
func (b *Balancer) PlanMoves(now time.Duration, placements map[string]Placement) (successors map[string]string, host Host) {
	areStatusesCurrent := b.sentLoads == nil || now-b.lastMovedAt >= BalanceInterval
	if areStatusesCurrent {
		b.sentLoads = map[string]Load{}
	}
	host, successors = Host{Load: emptyHostLoad, Capacity: b.coreSeconds / cmp.Or(b.secondCount, 1)}, map[string]string{}
	resources := slices.SortedFunc(maps.Keys(placements), func(x, y string) int {
		first, second := placements[x], placements[y]
		return cmp.Or(compareBools(second.IsRecovering, first.IsRecovering), cmp.Compare(second.Load, first.Load), cmp.Compare(x, y))
	})
	for _, resource := range resources {
		host.Load += placements[resource].Load
	}
	for _, resource := range resources {
		placement := placements[resource]
		getHost := func(agent string) Host {
			candidate := placement.Candidates[agent]
			candidate.Load += b.sentLoads[agent]
			return candidate
		}
		agents := slices.DeleteFunc(slices.Sorted(maps.Keys(placement.Candidates)), func(agent string) bool {
			// A host that is even slower delays each request more, however few primaries it has.
			isSlower := b.isSlow && getHost(agent).Capacity < minSuccessorCapacityShare*host.Capacity
			return !placement.IsRecovering && (!areStatusesCurrent || isSlower || !placement.gainsFromMove(host, getHost(agent)))
		})
		if len(agents) > 0 {
			successor := slices.MinFunc(agents, func(x, y string) int { return compareHosts(getHost(x), getHost(y), placement.Load) })
			successors[resource], b.lastMovedAt = successor, now
			b.sentLoads[successor] += placement.Load
			host.Load -= placement.Load
		}
	}
	return successors, host
}

// gainsFromMove reports whether destination would be clearly less busy than source is. During a batch, the move must also even
// out the loads themselves. A host that has restarted then regains its primaries, but no change of capacity moves one back and forth.
// The exception is a source beyond maxBatchLoadRatio, which could not carry its primaries after the cutover.
func (p Placement) gainsFromMove(source, destination Host) bool {
	// Moves through a host that counts as equal to both a large and a small one would never end.
	if source.Capacity > 0 && destination.Capacity == 0 {
		return false
	}
	isGain := func(before, after Load) bool { return before-after >= max(minLoadGain, minLoadGainShare*before) }
	before, after := source.scaleLoadTo(destination, 0), destination.Load+p.Load
	isOverloaded := isGain(source.scaleLoadTo(destination, -emptyHostLoad), maxBatchLoadRatio*(after-emptyHostLoad))
	return isGain(before, after) && (!p.IsInBatch || isGain(source.Load, after) || isOverloaded)
}
