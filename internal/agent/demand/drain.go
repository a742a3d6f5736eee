package demand

import "time"

const (
	// A step of growth raises Status.AnsweredDelay by minStepSize in at least minStepDuration.
	minStepSize     = 100 * time.Millisecond
	minStepDuration = 500 * time.Millisecond
	// confirmationDuration is the time in which the backlog of a single outage begins to fall.
	confirmationDuration = 300 * time.Millisecond
	// projectionHorizon is how far ahead the growth is extrapolated.
	projectionHorizon = 10 * time.Second
	// minBrokenStepCount is the number of steps after which a backlog beyond the limit is certain to be no coincidence.
	minBrokenStepCount = 4
)

// Trend is what Meter.ObserveTrend concludes.
type Trend int

// The trends, by severity.
const (
	// TrendBounded means that no growth toward the limit has been seen.
	TrendBounded Trend = iota
	// TrendDiverging means that the server answers, but so slowly that the delay will exceed the limit.
	TrendDiverging
	// TrendDiverged means that it has, after a longer growth.
	TrendDiverged
)

// drainMonitor tells a server that is too slow for its clients from one that recovers from an outage. Only answered requests count,
// and their delay has to grow twice without falling.
type drainMonitor struct {
	// level is the delay at steppedAt, and slope the lower growth of the last two steps.
	level            time.Duration
	steppedAt        time.Time
	slope, lastSlope float64
	stepCount        int
	stepDuration     time.Duration
}

// ObserveTrend takes a status several times a second during or after a measurement, whose delay should stay within limit. The trend is
// TrendBounded during the first warmUp, in which any server would be slow.
func (m *Meter) ObserveTrend(status Status, limit, warmUp time.Duration, now time.Time) Trend {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if trend := m.measurement.drain.observeStatus(status, limit, now); now.Sub(m.measurement.startedAt) >= warmUp {
		return trend
	}
	return TrendBounded
}

func (d *drainMonitor) observeStatus(status Status, limit time.Duration, now time.Time) Trend {
	delay, elapsed := status.AnsweredDelay, now.Sub(d.steppedAt)
	switch {
	case delay < d.level*4/5:
		*d = drainMonitor{level: delay, steppedAt: now}
	case delay >= d.level+minStepSize && elapsed >= minStepDuration:
		slope := (delay - d.level).Seconds() / elapsed.Seconds()
		d.level, d.steppedAt, d.slope, d.lastSlope = delay, now, min(slope, d.lastSlope), slope
		d.stepCount, d.stepDuration = d.stepCount+1, elapsed
	case elapsed < confirmationDuration, elapsed > 2*d.stepDuration:
	case d.stepCount >= minBrokenStepCount && d.level > limit:
		return TrendDiverged
	case d.level >= limit*2/5 && d.level+time.Duration(d.slope*float64(projectionHorizon)) > limit && d.stepCount >= 2:
		return TrendDiverging
	}
	return TrendBounded
}
