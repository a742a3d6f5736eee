package httpproxy

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"
)

// maxLastResortCount is the number of upstreams that a call tries without regard to their health.
const maxLastResortCount = 2

// upstreamGroup holds interchangeable upstreams in tiers, the preferred tier first.
type upstreamGroup [][]*upstream

// iterateUpstreams yields the upstreams to try, by health and then by tier, from selectStartIndex
// within each tier. A last resort yields at most maxLastResortCount, ejected ones included.
func (g upstreamGroup) iterateUpstreams(isLastResort bool) iter.Seq[*upstream] {
	return func(yield func(*upstream) bool) {
		yieldedCount := 0
		for _, health := range [...]upstreamHealth{healthy, outlier, ejected} {
			if health == ejected && !isLastResort {
				return
			}
			for _, tier := range g {
				offset := selectStartIndex(tier)
				for index := range tier {
					candidate := tier[(offset+index)%len(tier)]
					if candidate.getHealth() != health {
						continue
					}
					yieldedCount++
					startTime := getUptime()
					if !yield(candidate) || isLastResort && yieldedCount == maxLastResortCount {
						return
					}
					if time.Duration(getUptime()-startTime) >= probeTimeout/2 {
						// The others may be silent too, and the call must not wait for each in turn.
						g.startProbes()
					}
				}
			}
		}
	}
}

// iterateFrom yields first, unless that is nil, and then as iterateUpstreams does.
func (g upstreamGroup) iterateFrom(first *upstream, isLastResort bool) iter.Seq[*upstream] {
	return func(yield func(*upstream) bool) {
		if first == nil || yield(first) {
			g.iterateUpstreams(isLastResort)(yield)
		}
	}
}

func (g upstreamGroup) hasUpstream(member *upstream) bool {
	return slices.ContainsFunc(g, func(tier []*upstream) bool { return slices.Contains(tier, member) })
}

func (g upstreamGroup) startProbes() {
	for _, upstream := range slices.Concat(g...) {
		upstream.startProbe()
	}
}

// selectStartIndex draws two upstreams and prefers the less loaded one, so that a slow host loses
// its share. An unhealthy one is never preferred, since its calls would all go to its neighbor.
func selectStartIndex(tier []*upstream) int {
	if len(tier) < 2 {
		return 0
	}
	first := rand.IntN(len(tier))
	second := (first + 1 + rand.IntN(len(tier)-1)) % len(tier)
	if tier[second].getHealth() == healthy && tier[second].isLessLoadedThan(tier[first]) {
		return second
	}
	return first
}

// isLessLoadedThan compares the open calls, weighted by latency if that differs by more than slowRatio. Open
// calls alone miss a slow host where most pairs of a proxy and an instance have none.
func (u *upstream) isLessLoadedThan(other *upstream) bool {
	load, otherLoad := time.Duration(u.openCallCount.Load()+1), time.Duration(other.openCallCount.Load()+1)
	latency, otherLatency := u.latency.getMean(), other.latency.getMean()
	// A mean omits the calls that have not ended, so an upstream that is stuck would look fast, and attract ever more.
	// The time that its open calls need therefore cancels its advantage. That time is no disadvantage: a long poll has it too.
	if higherLatency := max(latency, otherLatency); higherLatency > slowRatio*min(latency, otherLatency) {
		latency, otherLatency = max(latency, u.estimateDrainTime()), max(otherLatency, other.estimateDrainTime())
		if higherLatency > slowRatio*min(latency, otherLatency) {
			return load*min(latency, higherLatency) < otherLoad*min(otherLatency, higherLatency)
		}
	}
	return load < otherLoad
}

// estimateDrainTime returns the time in which u would end its open calls, at its rate since it last had none.
func (u *upstream) estimateDrainTime() time.Duration {
	interval := time.Duration((getUptime() - u.busySince.Load()) / (u.endedCallCount.Load() + 1))
	return time.Duration(u.openCallCount.Load()) * min(interval, time.Minute)
}

func (g upstreamGroup) hasUsableUpstream() bool {
	return slices.ContainsFunc(g, func(tier []*upstream) bool {
		return slices.ContainsFunc(tier, func(candidate *upstream) bool { return candidate.getHealth() != ejected })
	})
}

func (g upstreamGroup) closeIdleConnections() {
	for _, upstream := range slices.Concat(g...) {
		upstream.closeIdleConnections()
	}
}

func (u *upstream) closeIdleConnections() {
	u.http1.closeIdleConnections(0)
	u.http2.DrainConnections()
}
