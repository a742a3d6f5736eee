package admission

import "time"

const (
	// A raised limit is harmless while the latency is below maxLatencyGrowth times the baseline. Slow requests also run beyond
	// the limit, so that it changes their latency less.
	maxLatencyGrowth     = 1.4
	maxSlowLatencyGrowth = 1.1
	// A sample has the replies to twice the limit of requests, and lasts for at least minSampleDuration.
	minSampleDuration = 100 * time.Millisecond
	// probeInterval separates a probe that has failed from the next.
	probeInterval = time.Second
	// bottleneckValidity is how long a rise of the latency proves a bottleneck.
	bottleneckValidity = 5 * probeInterval
)

// latencyProbe finds out whether the limit is what bounds the throughput. Requests that wait for a disk, a network or a timer
// take no longer when more of them run, also on a host that other work keeps busy.
type latencyProbe struct {
	// limit is zero between two probes. A probe has begun at initialLimit, with the latency baseline.
	limit, initialLimit int
	baseline            time.Duration
	// slowedAt is when a raised limit has last raised the latency.
	slowedAt time.Time
	sample   latencySample
}

// latencySample has the requests that have started since startedAt, and have been answered.
type latencySample struct {
	startedAt             time.Time
	replyCount, slowCount int
	totalLatency          time.Duration
}

func (s *latencySample) observeReply(t *Ticket, now time.Time) {
	if !t.startedAt.Before(s.startedAt) {
		s.replyCount, s.totalLatency = s.replyCount+1, s.totalLatency+now.Sub(t.startedAt)
		if t.state == stateSlow {
			s.slowCount++
		}
	}
}

// advanceTime takes the limit in effect, and the number of requests that wait.
func (p *latencyProbe) advanceTime(now time.Time, currentLimit, waitingCount int) {
	sample := p.sample
	if sample.replyCount < 2*currentLimit || now.Sub(sample.startedAt) < minSampleDuration {
		return
	}
	p.sample = latencySample{startedAt: now}
	latency, maxGrowth := sample.totalLatency/time.Duration(sample.replyCount), maxLatencyGrowth
	if 2*sample.slowCount > sample.replyCount {
		maxGrowth = maxSlowLatencyGrowth
	}
	switch {
	case p.limit == 0 && (waitingCount == 0 || now.Sub(p.slowedAt) < probeInterval):
	case p.limit == 0:
		p.limit, p.initialLimit, p.baseline = 2*currentLimit, currentLimit, latency
	case latency.Seconds() >= maxGrowth*p.baseline.Seconds():
		// This is below the last harmless limit, so that a baseline from a congested moment is corrected.
		p.limit, p.slowedAt = p.limit*3/8, now
		if p.limit <= p.initialLimit {
			p.limit = 0
		}
	default:
		p.baseline = min(p.baseline, (p.baseline+latency)/2)
		if waitingCount > 0 {
			p.limit = 2 * currentLimit
		}
	}
}

func (p *latencyProbe) hasFoundBottleneck(now time.Time) bool {
	return now.Sub(p.slowedAt) < bottleneckValidity
}
