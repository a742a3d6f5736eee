package pacing

import (
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// maxFloorShare limits a floor to a part of the class's ceiling, and of what a saturated link has carried for it.
	maxFloorShare = 0.5
	// A link is saturated if its queue delay has been at least severeDelay for saturationTimeout, in which the class
	// has sent less than saturatedShare of its floor, and less than saturatedDemandShare of its demand.
	saturationTimeout                    = time.Second
	saturatedShare, saturatedDemandShare = 0.9, 0.95
	// saturationMemory is the time without a delayed write after which a class has its whole floor again.
	saturationMemory = 10 * time.Second
)

// rateFloor is the rate that a class keeps under any queue delay, so that its lag converges although others fill the
// link. A floor that the link cannot carry would only keep its queue full. Rates are in bits per second.
type rateFloor struct {
	demand float64
	// deliveredRate, unless 0, is what the other site receives. Buffers on the path accept more than that for seconds.
	deliveredRate float64
	// saturatedRate, unless 0, is what the class has last sent over a saturated link.
	saturatedRate float64

	severeDuration, undelayedDuration time.Duration
	severeBytes                       uint64
}

func (f *rateFloor) getRate(ceiling float64) float64 {
	if f.saturatedRate > 0 {
		ceiling = min(ceiling, f.saturatedRate)
	}
	return min(walHeadroom*f.demand, maxFloorShare*ceiling)
}

// inheritSaturation precedes finishRound. It keeps a stream that moves from other to l from filling the buffers of a saturated path.
func (l *limiter) inheritSaturation(other *limiter) {
	if rate := other.floor.saturatedRate; rate > 0 && other.hasWaited && !l.hasWaited {
		l.rate, l.floor.saturatedRate, l.floor.undelayedDuration = min(l.rate, rate), rate, 0
	}
}

// finishRound takes the measurements of one round of a limiter with ceiling.
func (f *rateFloor) finishRound(ceiling float64, duration, queueDelay time.Duration, sentBytes uint64, hasWaited bool) {
	if f.undelayedDuration += duration; hasWaited || queueDelay >= severeDelay {
		f.undelayedDuration = 0
	} else if f.undelayedDuration >= saturationMemory {
		f.saturatedRate = 0
	}
	f.severeDuration, f.severeBytes = f.severeDuration+duration, f.severeBytes+sentBytes
	if queueDelay >= severeDelay && f.severeDuration < saturationTimeout {
		return
	}
	sentRate := float64(domain.ComputeBandwidth(f.severeBytes, f.severeDuration))
	if f.deliveredRate > 0 {
		sentRate = min(sentRate, f.deliveredRate)
	}
	if queueDelay >= severeDelay && sentRate < min(saturatedShare*f.getRate(ceiling), saturatedDemandShare*f.demand) {
		f.saturatedRate = sentRate
	}
	f.severeDuration, f.severeBytes = 0, 0
}
