// Package capacity predicts the backlog that follows a handoff's hold, from the demand of the sessions and the
// load of both hosts. See journal/stall-reporting.md for the constants.
package capacity

import (
	"fmt"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/demand"
)

const (
	// Window is the time after a handoff in which a wait counts as its stall.
	Window = 10 * time.Second
	// firstRequestCost is the CPU time that a server process needs to refill its caches, with the agent's part. warmRequestCost
	// is what remains if it keeps them.
	firstRequestCost = 2400 * time.Microsecond
	warmRequestCost  = 500 * time.Microsecond
	// firstUseCost is that for each statement, which it has to plan again. A promotion of PostgreSQL 17 or earlier discards all plans.
	firstUseCost = 400 * time.Microsecond
	// hostCostRatio adds the agent and the network to the CPU time of a server.
	hostCostRatio = 1.5
	// promotionCostRatio adds the page images and the cold caches after a promotion.
	promotionCostRatio = 1.3
	// replayCostRatio is the CPU time of a standby, which ends with its promotion, relative to that of its primary.
	replayCostRatio = 0.15
	// Differences between two hosts below these limits may be noise.
	minSlowdown   = 1.25
	minFlushDelay = 20 * time.Millisecond
)

// Move is a planned handoff. A host that has not been measured has the zero value.
type Move struct {
	Source, Target api.HostLoad
	// ServerCoreCount is the number of cores that the primary's processes keep busy.
	ServerCoreCount float64
	Demand          demand.Status
	// FirstUseCount is the number of statements that the sessions will plan again within Window.
	FirstUseCount float64
	// KeepsCaches is set if a promotion discards no plan.
	KeepsCaches bool
}

// getRefillWork returns the CPU time of the sessions' first requests, and that of planning within Window.
func (m Move) getRefillWork() (firstRequests, firstUses float64) {
	if m.KeepsCaches {
		return m.Demand.ActiveCount * float64(warmRequestCost), 0
	}
	return m.Demand.ActiveCount * float64(firstRequestCost), m.FirstUseCount * float64(firstUseCost)
}

// PredictBacklog returns what the backlog will add to the stall, and the largest cause of that.
func (m Move) PredictBacklog() (delay time.Duration, cause string) {
	source, target := m.Source, m.Target
	delay, cause = predictPromotion(target.DataFlushLatency)
	if source.CoreCount <= 0 {
		return delay, cause
	}
	var addedCoreCount float64
	slowdown := 1.0
	firstRequestWork, firstUseWork := m.getRefillWork()
	if target.CoreCount <= 0 || target.BootID == source.BootID {
		target = source
	} else {
		if source.WorkDuration > 0 && float64(target.WorkDuration) > minSlowdown*float64(source.WorkDuration) {
			slowdown = float64(target.WorkDuration) / float64(source.WorkDuration)
		}
		addedCoreCount = min(hostCostRatio*m.ServerCoreCount, source.BusyCoreCount) * promotionCostRatio * slowdown
		addedCoreCount += firstUseWork / float64(Window) * slowdown
		target.BusyCoreCount -= min(replayCostRatio*m.ServerCoreCount, target.BusyCoreCount/2)
	}
	freeCoreCount := target.CoreCount - target.BusyCoreCount

	largest := delay
	addDelay := func(part time.Duration, format string, arguments ...any) {
		delay += part
		if part > largest {
			largest, cause = part, fmt.Sprintf(format, arguments...)
		}
	}
	// The held sessions outnumber the other runnable threads, and so get at least half of the processors.
	refillCoreCount := max(freeCoreCount-addedCoreCount, target.CoreCount/2)
	addDelay(time.Duration(firstRequestWork*slowdown/refillCoreCount),
		"%.0f sessions have to refill their caches on %.1f cores", m.Demand.ActiveCount, refillCoreCount)
	addDelay(predictOverload(target.BusyCoreCount+addedCoreCount, target.CoreCount),
		"the server will need %.1f cores of the target's host, which has %.1f free", addedCoreCount, freeCoreCount)
	if flushDelay := target.FlushLatency - source.FlushLatency; flushDelay >= minFlushDelay {
		addDelay(predictOverload(m.Demand.BusyCount+m.Demand.RequestsPerSecond*flushDelay.Seconds(), float64(m.Demand.SessionCount)),
			"a flush takes %s on the target's host, too long for %.0f requests/s on %d connections",
			target.FlushLatency.Round(time.Millisecond), m.Demand.RequestsPerSecond, m.Demand.SessionCount)
	}
	return delay, cause
}

// PredictWarmUp returns for how long even an equal target may fall behind, while a small share of its processors refill the sessions'
// caches. A return would have to repeat that work.
func (m Move) PredictWarmUp() time.Duration {
	const refillShare = 0.15
	if m.Source.CoreCount <= 0 {
		return 0
	}
	firstRequestWork, firstUseWork := m.getRefillWork()
	return time.Duration((firstRequestWork + firstUseWork) / (refillShare * m.Source.CoreCount))
}

// predictOverload returns the wait of the last request of the Window.
func predictOverload(usage, supply float64) time.Duration {
	if usage <= supply {
		return 0
	}
	return time.Duration((usage/supply - 1) * float64(Window))
}

// MeasureHeadroom returns the least of the shares of the host's processors and of the sessions' time that are unused.
func MeasureHeadroom(load demand.Status, host api.HostLoad) float64 {
	switch {
	case load.HasBacklog():
		return 0
	case host.CoreCount <= 0:
		return load.Headroom
	}
	return min(load.Headroom, max(0, 1-host.BusyCoreCount/host.CoreCount))
}

// SharesOverloadedHost reports whether source and target use the same processors, and those or the disk have no time left.
func SharesOverloadedHost(source, target api.HostLoad) bool {
	const maxBusyShare = 0.8
	return source.BootID == target.BootID && (target.BusyCoreCount >= maxBusyShare*target.CoreCount || target.FlushLatency >= minFlushDelay)
}
