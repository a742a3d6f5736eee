package pacing

import (
	"cmp"
	"math"
	"time"

	"siteshift.example/siteshift/internal/domain"
)

const (
	// A class starts at initialShare of its ceiling, and returns there when it is idle.
	initialShare = 0.25
	// A class keeps reservedShare of its ceiling until the queue delay has been at least severeDelay for
	// severeTimeout, so that a busy host cannot starve it.
	reservedShare = 0.1
	severeDelay   = 10 * time.Millisecond
	severeTimeout = 300 * time.Millisecond
	minRate       = float64(domain.Mbit)

	// The rate grows by minGrowth a round near the rate of the last congestion, and by up to maxGrowth
	// far from it.
	minGrowth, maxGrowth = 0.002, 0.05
	// A decrease takes minDecrease of the rate, and more for a longer queue.
	minDecrease, maxDecrease = 0.04, 0.5

	// A class may make up minBurstDuration of unused time at once. A busy host wakes the sender later
	// than that, so a slow class may make up more, as long as the burst stays within its burstSize.
	minBurstDuration, maxBurstDuration = time.Millisecond, 20 * time.Millisecond
	// A class with an average limit may use later what it could not use for up to maxCreditDuration,
	// such as while a disk was slow. A longer silence earns no credit.
	maxCreditDuration = 2 * time.Second
	// One write takes about chunkDuration at the current rate.
	chunkDuration              = 250 * time.Microsecond
	minChunkSize, maxChunkSize = 4 << 10, 64 << 10
)

// limiter is the rate of one traffic class. It lowers the rate while the link's queue delay exceeds
// targetDelay, so a class with a lower target yields to one with a higher target. Rates are in bits
// per second.
type limiter struct {
	targetDelay time.Duration
	// allowsChunkDelay raises targetDelay on a slow link, where the class's own writes would reach it.
	allowsChunkDelay bool
	ceiling          float64
	floor            rateFloor
	// isYielding suspends floor and reservedShare.
	isYielding bool
	// isDelayLocal keeps maxFloorShare of ceiling.
	isDelayLocal bool
	// averageLimit, unless 0, limits the rate over several seconds.
	averageLimit domain.Bandwidth
	burstSize    int

	rate, congestedRate float64
	nextSendTime        time.Time
	// creditTime is when the bytes so far would have been sent at averageLimit.
	creditTime time.Time
	// sentBytes and hasWaited describe the current round.
	sentBytes      uint64
	hasWaited      bool
	previousDelay  time.Duration
	hasDecreased   bool
	severeDuration time.Duration
}

func (l *limiter) setCeiling(ceiling domain.Bandwidth) {
	l.ceiling = float64(ceiling)
	if l.rate == 0 {
		l.rate = initialShare * l.ceiling
	}
}

func (l *limiter) getRate() domain.Bandwidth {
	rate := max(min(l.rate, l.ceiling), float64(domain.Kbit))
	if !l.isYielding {
		rate = max(rate, l.floor.getRate(l.ceiling))
	}
	if l.isDelayLocal {
		rate = max(rate, maxFloorShare*l.ceiling)
	}
	return domain.Bandwidth(rate)
}

// reserveBytes grants up to maxCount bytes, which may be sent after delay.
func (l *limiter) reserveBytes(now time.Time, maxCount int) (count int, delay time.Duration) {
	rate := l.getRate()
	count = min(maxCount, max(int(float64(rate)/8*chunkDuration.Seconds()), minChunkSize), maxChunkSize)
	if now.Sub(l.nextSendTime) > maxCreditDuration {
		l.creditTime = now
	} else if earliest := now.Add(-maxCreditDuration); l.creditTime.Before(earliest) {
		l.creditTime = earliest
	}
	burstDuration := min(max(rate.ComputeTransmissionTime(l.burstSize), minBurstDuration), maxBurstDuration)
	if earliest := now.Add(-burstDuration); l.nextSendTime.Before(earliest) {
		l.nextSendTime = earliest
	}
	delay = l.nextSendTime.Sub(now)
	l.nextSendTime = l.nextSendTime.Add(rate.ComputeTransmissionTime(count))
	if l.averageLimit > 0 {
		l.creditTime = l.creditTime.Add(l.averageLimit.ComputeTransmissionTime(count))
		if l.creditTime.After(l.nextSendTime) {
			l.nextSendTime = l.creditTime
		}
	}
	l.sentBytes += uint64(count)
	l.hasWaited = l.hasWaited || delay > 0
	return count, delay
}

// finishRound adjusts the rate to the lowest queue delay of a round, which lasts at least one RTT.
func (l *limiter) finishRound(duration, queueDelay time.Duration) {
	sentRate := float64(domain.ComputeBandwidth(l.sentBytes, duration))
	l.floor.finishRound(l.ceiling, duration, queueDelay, l.sentBytes, l.hasWaited)
	isDraining := l.hasDecreased || queueDelay < l.previousDelay*3/4
	l.rate, l.hasDecreased = min(l.rate, l.ceiling), false
	l.severeDuration += duration
	if queueDelay < severeDelay {
		l.severeDuration = 0
	}
	reservedRate := reservedShare * cmp.Or(l.floor.saturatedRate, l.ceiling)
	if l.severeDuration >= severeTimeout || l.isYielding {
		reservedRate = 0
	}
	previousRate, targetDelay := l.rate, l.targetDelay
	if l.allowsChunkDelay {
		targetDelay += min(domain.Bandwidth(l.rate).ComputeTransmissionTime(2*minChunkSize), l.targetDelay)
	}
	switch {
	case l.sentBytes == 0 || !l.hasWaited && queueDelay <= targetDelay:
		// A rate that is not in use says nothing about the link.
		initialRate := initialShare * l.ceiling
		l.rate = min(l.rate*(1+maxGrowth), max(l.rate*math.Pow(0.5, duration.Seconds()), initialRate))
	case queueDelay <= targetDelay || queueDelay < severeDelay && l.rate < reservedRate:
		distance := math.Abs(l.rate-l.congestedRate) / l.rate
		l.rate *= 1 + min(max(distance/10, minGrowth), maxGrowth)
	case !isDraining:
		l.congestedRate, l.hasDecreased = min(l.rate, max(sentRate, l.rate/2)), true
		l.rate = l.congestedRate * (1 - min(minDecrease+queueDelay.Seconds()/duration.Seconds()/4, maxDecrease))
	}
	l.rate = max(l.rate, min(previousRate, reservedRate), minRate)
	l.sentBytes, l.hasWaited, l.previousDelay = 0, false, queueDelay
}
