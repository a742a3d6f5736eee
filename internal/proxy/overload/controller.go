package overload

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// The target is targetFactor times the latency without a queue, plus targetMargin, and at least minTarget.
	targetFactor = 1.5
	targetMargin = 20 * time.Millisecond
	minTarget    = 80 * time.Millisecond
	// maxTargetGrowth keeps a hold during a probe from passing for the service's latency.
	maxTargetGrowth = 3
	// criticalFactor is the ratio of the critical calls' target to that of the others.
	criticalFactor = 2

	// Each proxy keeps minLimit calls beyond its share, which makes the shares converge.
	minLimit = 2

	// A probe starts at each multiple of probePeriod. It halves the open calls for one latency plus probeMargin.
	probePeriod = 2 * time.Second
	probeMargin = 50 * time.Millisecond
	// With a queue at the target, a probe lowers the latency to 1/targetFactor. Above maxQueueRatio, it has found none.
	maxQueueRatio = 0.8
	// Under a target that is too low, minLimit keeps a limit of up to maxSmallLimit from falling until it counts as starved.
	maxSmallLimit = 8 * minLimit
)

// observation is the result of one window.
type observation struct {
	// latency is the lower quartile, and concurrency the mean number of open calls at the starts.
	latency     time.Duration
	concurrency float64
	// isStarved is set if the throughput is below half of its peak.
	isStarved bool
	// clientTimeout is 0 unless many clients have given up on admitted calls.
	clientTimeout time.Duration
}

func computeTarget(baseline time.Duration) time.Duration {
	return max(minTarget, scaleDuration(baseline, targetFactor)+targetMargin)
}

// probe measures the latency with half of the open calls.
type probe struct {
	limit float64
	// The calls that start from timedFrom to endsAt are timed.
	timedFrom, endsAt time.Time
	isOver            bool
	// mayRaiseTarget is set if the target has evidently cost throughput. Proxies whose clocks disagree would otherwise take
	// each other's queues for the service's latency.
	mayRaiseTarget bool
	// exceededLatency is the latency above the target that a small limit had before the probe, or 0.
	exceededLatency time.Duration
	timedCount      int
	latencies       []time.Duration
}

// controller sets the limits while the service has a queue. It applies Little's law: the limit is the observed throughput times the target latency.
type controller struct {
	target, initialTarget              time.Duration
	limit, initialLimit, criticalLimit float64
	lastLatency                        time.Duration
	// starvedCount is the number of windows in a row in which the target has cost throughput, or was out of reach.
	starvedCount int
	// hasLostThroughput is set if the last window was starved, and far above the target.
	hasLostThroughput bool
	probe             *probe
	nextProbeAt       time.Time
}

func newController(baseline time.Duration, limit float64, now time.Time) *controller {
	target := computeTarget(baseline)
	return &controller{
		target: target, initialTarget: target, limit: limit, initialLimit: limit, criticalLimit: criticalFactor * limit, lastLatency: target, nextProbeAt: getNextProbeTime(now),
	}
}

func getNextProbeTime(now time.Time) time.Time {
	// Unlike the result of Truncate, this one keeps the monotonic reading.
	return now.Add(probePeriod - now.Sub(now.Truncate(probePeriod)))
}

func (c *controller) isProbing() bool { return c.probe != nil && !c.probe.isOver }

func (c *controller) getLimit(isCritical bool) float64 {
	switch {
	case c.isProbing():
		return c.probe.limit
	case isCritical:
		return c.criticalLimit
	default:
		return c.limit
	}
}

func (c *controller) recordWindow(o observation) {
	if o.clientTimeout > 0 {
		c.target = min(c.target, max(c.initialTarget, o.clientTimeout/3))
	}
	c.limit = adjustLimit(c.limit, o, c.target)
	c.criticalLimit = adjustLimit(c.criticalLimit, o, criticalFactor*c.target)
	c.lastLatency, c.hasLostThroughput = o.latency, o.isStarved && o.latency > maxTargetGrowth*c.target
	isStarved := o.isStarved || c.limit < c.initialLimit/2 || o.latency > maxTargetGrowth*c.target
	// A backlog from before the limit says nothing about the target.
	if c.starvedCount++; o.latency < c.target || o.concurrency > 2*c.criticalLimit || !isStarved {
		c.starvedCount = 0
	}
}

// adjustLimit moves limit halfway to the concurrency that would give target. An unused limit does not fall.
func adjustLimit(limit float64, o observation, target time.Duration) float64 {
	ideal := o.concurrency*min(float64(target)/float64(max(o.latency, 1)), 2*criticalFactor) + minLimit
	if o.latency < target {
		ideal = max(ideal, limit)
	}
	return (limit + ideal) / 2
}

// recordCollapse leaves a trial enough calls to reach its end.
func (c *controller) recordCollapse(isTrial bool) {
	floor := float64(minLimit)
	if isTrial {
		floor = max(floor, c.initialLimit/4)
	}
	c.limit, c.criticalLimit = max(floor, c.limit/2), max(criticalFactor*floor, c.criticalLimit/2)
}

func (c *controller) advance(now time.Time, mayProbe bool) {
	// A starved limit may start no call in time.
	if c.isProbing() && now.After(c.probe.endsAt) && (c.probe.timedCount > 0 || !c.probe.mayRaiseTarget) {
		c.probe.isOver = true
		c.applyProbe()
	}
	if now.Before(c.nextProbeAt) {
		return
	}
	// A slow service probes less often, and its last probe may still await answers.
	latency := min(c.lastLatency, maxTargetGrowth*c.target)
	isDue := c.nextProbeAt.Unix()/int64(probePeriod/time.Second)%(1<<bits.Len(uint(8*c.initialTarget/probePeriod))) == 0
	if mayProbe && isDue && (c.probe == nil || now.Sub(c.probe.endsAt) > computeLongLatency(max(c.target, c.lastLatency))) {
		c.probe = &probe{
			limit: max(minLimit, c.limit/2), timedFrom: c.nextProbeAt.Add(latency / 2), endsAt: c.nextProbeAt.Add(latency + probeMargin),
			mayRaiseTarget: c.starvedCount >= minStreakLength,
		}
		if c.limit <= maxSmallLimit && c.lastLatency > c.target {
			c.probe.exceededLatency = c.lastLatency
		}
	}
	c.nextProbeAt = getNextProbeTime(now)
}

func (c *controller) recordStart(t *Ticket, now time.Time) {
	if !c.isProbing() {
		return
	}
	t.probe = c.probe
	if !now.Before(c.probe.timedFrom) {
		c.probe.timedCount++
	}
}

func (c *controller) recordProbe(t *Ticket, latency time.Duration) {
	if t.probe == c.probe && !t.startedAt.Before(c.probe.timedFrom) {
		c.probe.latencies = append(c.probe.latencies, latency)
		c.applyProbe()
	}
}

// applyProbe sets the target once over half of the timed calls have been answered.
func (c *controller) applyProbe() {
	p := c.probe
	if !p.isOver || 2*len(p.latencies) <= p.timedCount {
		return
	}
	slices.Sort(p.latencies)
	latency := p.latencies[p.timedCount/4]
	switch target := computeTarget(latency); {
	case target > c.target && p.exceededLatency > c.target && latency > scaleDuration(p.exceededLatency, maxQueueRatio):
		// The service is slower than the target without a queue, so the limit would stay below its capacity.
		c.raiseTarget(min(target, computeTarget(p.exceededLatency)))
	case target < c.target || p.mayRaiseTarget:
		c.target = min(target, maxTargetGrowth*c.target)
	}
	c.probe = nil
}

// raiseTarget restores a lost throughput at once, since a small limit takes seconds for each window.
func (c *controller) raiseTarget(target time.Duration) {
	if !c.hasLostThroughput {
		c.target = min(target, maxTargetGrowth*c.target)
		return
	}
	growth := float64(target) / float64(c.target)
	c.target, c.limit, c.criticalLimit, c.hasLostThroughput = target, growth*c.limit, growth*c.criticalLimit, false
}
