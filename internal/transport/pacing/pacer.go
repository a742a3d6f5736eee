package pacing

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
)

const (
	seedingTargetDelay = 400 * time.Microsecond
	walTargetDelay     = 2 * time.Millisecond
	catchUpTargetDelay = 4 * time.Millisecond
	// The rateFloor of a lagging handoff does not depend on its writes, since its backlog may be old.
	catchUpDemandShare = 0.05
	// usableShare is the part of the link's bandwidth that bulk traffic may take.
	usableShare = 0.9
	// Seeding makes up for lost time at up to seedingPeakFactor times its limit.
	seedingPeakFactor = 1.25
	// The rateFloor of WAL is walHeadroom times the rate at which it is written.
	walHeadroom       = 1.5
	pausePollInterval = 5 * time.Millisecond
	// activityTimeout is the time after a delayed write for which the link is probed at the full rate.
	activityTimeout = 250 * time.Millisecond
)

// Pacer paces what one agent sends across the link. It is safe for concurrent use.
type Pacer struct {
	isDisabled             atomic.Bool
	walMeter, seedingMeter Meter
	// activated wakes the prober.
	activated chan struct{}

	mutex                 sync.Mutex
	catchUp, wal, seeding limiter
	delays                delayEstimator
	activeUntil           time.Time
}

// NewPacer returns a pacer whose seeding limit is zero.
func NewPacer(config inventory.Link) *Pacer {
	p := &Pacer{
		activated: make(chan struct{}, 1),
		wal:       limiter{targetDelay: walTargetDelay}, seeding: limiter{targetDelay: seedingTargetDelay},
		catchUp: limiter{targetDelay: catchUpTargetDelay, allowsChunkDelay: true},
	}
	p.SetLink(config)
	return p
}

// SetLink applies the link's bandwidth, and whether pacing is disabled.
func (p *Pacer) SetLink(config inventory.Link) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isDisabled.Store(config.DisablePacing)
	p.wal.setCeiling(scaleBandwidth(config.ApplyDefaults().Bandwidth, usableShare))
	p.catchUp.setCeiling(domain.Bandwidth(p.wal.ceiling))
	p.catchUp.floor.demand = catchUpDemandShare * p.wal.ceiling
	p.seeding.burstSize = int(p.wal.ceiling / 8 * seedingTargetDelay.Seconds())
}

// SetSeedingLimit sets the agent's share of the seeding budget.
func (p *Pacer) SetSeedingLimit(limit domain.Bandwidth) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.seeding.averageLimit = limit
	p.seeding.setCeiling(max(limit, min(scaleBandwidth(limit, seedingPeakFactor), domain.Bandwidth(p.wal.ceiling))))
}

// SetLocalDelay makes seeding keep maxFloorShare of its limit under any queue delay, which a lower rate would not reduce.
func (p *Pacer) SetLocalDelay(isLocal bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.seeding.isDelayLocal = isLocal
}

// SetWALDemand sets the rate at which the agent's primaries write WAL, after compression.
func (p *Pacer) SetWALDemand(demand domain.Bandwidth) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wal.floor.demand = float64(demand)
}

// SetDeliveredRate sets the rate at which the other site receives that WAL, or 0 if no stream lags.
func (p *Pacer) SetDeliveredRate(rate domain.Bandwidth) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wal.floor.deliveredRate, p.catchUp.floor.deliveredRate = float64(rate), float64(rate)
}

// SetYielding makes WAL leave the link to the streams with PriorityCatchUp, of any agent.
func (p *Pacer) SetYielding(isYielding bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.wal.isYielding, p.wal.targetDelay = isYielding, walTargetDelay
	if isYielding {
		p.wal.targetDelay = seedingTargetDelay
	}
}

// GetLoad returns the state of the link, and what the agent sends over it.
func (p *Pacer) GetLoad() api.LinkLoad {
	load := api.LinkLoad{WALRate: p.walMeter.GetRate(), SeedingRate: p.seedingMeter.GetRate()}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	load.RTT, load.QueueDelay = p.delays.getDelays()
	return load
}

// Priority is the class of a stream of WAL.
type Priority int

// The priorities, from the lowest.
const (
	PriorityNormal Priority = iota
	// PriorityCatchUp is that of a handoff whose stream lags, and so would fill the link's queue.
	PriorityCatchUp
	// PriorityUrgent is never delayed.
	PriorityUrgent
)

// PaceWAL paces the writes to connection as WAL.
func (p *Pacer) PaceWAL(ctx context.Context, connection net.Conn, getPriority func() Priority) net.Conn {
	limiters := [...]*limiter{PriorityNormal: &p.wal, PriorityCatchUp: &p.catchUp, PriorityUrgent: nil}
	return &pacedConnection{
		Conn: connection, ctx: ctx, pacer: p, meter: &p.walMeter,
		getLimiter: func() *limiter { return limiters[getPriority()] }, isPaused: func() bool { return false },
	}
}

// PaceSeeding paces the writes to connection as seeding, and blocks them while isPaused returns true.
func (p *Pacer) PaceSeeding(ctx context.Context, connection net.Conn, isPaused func() bool) net.Conn {
	return &pacedConnection{Conn: connection, ctx: ctx, pacer: p, getLimiter: func() *limiter { return &p.seeding }, meter: &p.seedingMeter, isPaused: isPaused}
}

func (p *Pacer) observeRTT(now time.Time, rtt time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if duration, queueDelay := p.delays.addSample(now, rtt); duration > 0 {
		p.catchUp.inheritSaturation(&p.wal)
		p.wal.inheritSaturation(&p.catchUp)
		p.catchUp.finishRound(duration, queueDelay)
		p.wal.finishRound(duration, queueDelay)
		p.seeding.finishRound(duration, queueDelay)
	}
}

// getProbeInterval keeps the probes of a round to a few, so that they do not load a slow link.
func (p *Pacer) getProbeInterval() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().After(p.activeUntil) {
		return idleProbeInterval
	}
	baseRTT, queueDelay := p.delays.getDelays()
	return min(max((baseRTT+queueDelay)/maxRoundProbeCount, activeProbeInterval), idleProbeInterval)
}

func (p *Pacer) reserveBytes(class *limiter, maxCount int) (count int, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	count, delay = class.reserveBytes(now, maxCount)
	if delay > 0 {
		if now.After(p.activeUntil) && len(p.activated) == 0 {
			p.activated <- struct{}{}
		}
		p.activeUntil = now.Add(activityTimeout)
	}
	return count, delay
}

type pacedConnection struct {
	net.Conn
	ctx   context.Context
	pacer *Pacer
	// getLimiter returns nil while the connection is not paced.
	getLimiter func() *limiter
	meter      *Meter
	isPaused   func() bool
}

func (c *pacedConnection) Write(data []byte) (writtenCount int, err error) {
	for err == nil && writtenCount < len(data) {
		count := len(data) - writtenCount
		if class := c.getLimiter(); class != nil && !c.pacer.isDisabled.Load() {
			if count, err = c.waitForTurn(class, count); err != nil {
				break
			}
		}
		count, err = c.Conn.Write(data[writtenCount:][:count])
		c.meter.AddBytes(count)
		writtenCount += count
	}
	return writtenCount, err
}

func (c *pacedConnection) waitForTurn(class *limiter, maxCount int) (count int, err error) {
	for c.isPaused() && c.ctx.Err() == nil {
		time.Sleep(pausePollInterval)
	}
	count, delay := c.pacer.reserveBytes(class, maxCount)
	switch {
	case delay > 2*time.Millisecond:
		select {
		case <-time.After(delay):
		case <-c.ctx.Done():
		}
	case delay > 0:
		// The runtime's timers are up to 1 ms late, which would double each burst.
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(delay))), nil)
	}
	return count, c.ctx.Err()
}

func scaleBandwidth(bandwidth domain.Bandwidth, factor float64) domain.Bandwidth {
	return domain.Bandwidth(float64(bandwidth) * factor)
}
