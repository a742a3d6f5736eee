package demand

import (
	"math"
	"time"
)

const (
	// A pace follows about the last paceWindow, and at least minPaceSampleCount requests.
	paceWindow         = 20 * time.Second
	minPaceSampleCount = 8
	// A session is paced if its mean pause is at least minPause, and 1/maxBusyRatio of its interval.
	minPause     = 5 * time.Millisecond
	maxBusyRatio = 8
	// maxBusyPeriod is the age at which a busy period counts as the session's usual behaviour.
	maxBusyPeriod = 5 * time.Minute

	// Each short pause adds ln(mean pause / pause) - population.getDrift() to the evidence of a queue.
	minEvidence = 10
	// maxEvidence lets a queue outlast two long pauses, as of a client that was descheduled.
	longPausePenalty   = 2
	maxEvidence        = minEvidence + 2*longPausePenalty
	maxSchedulingDelay = 50 * time.Millisecond
	pauseResolution    = 200 * time.Microsecond
)

// Pace describes a session's requests to the next gate. It has the fields of gatewire.Pace.
type Pace struct {
	// Interval runs from one request to the next, and Pause from a reply to the next request. Both are means of SampleCount requests.
	Interval    time.Duration
	Pause       time.Duration
	SampleCount uint16
	// PeriodCount is the number of busy periods that have ended with an ordinary pause, up to its maximum.
	PeriodCount uint8
	// ClientWait is how long the request that the gate holds had waited inside its client.
	ClientWait time.Duration
	// Spread is the mean part of a pause that exceeds the shortest one of its cohort.
	Spread time.Duration
	// QueueWait is how long the held request has waited in admission queues. Only the gates use it.
	QueueWait time.Duration
}

func (p Pace) isPaced() bool { return p.Pause >= max(minPause, p.Interval/maxBusyRatio) }

// isMostlyIdle needs enough pauses that a few late wake-ups of a closed loop do not decide it.
func (p Pace) isMostlyIdle() bool {
	const minIdlePeriodCount = 16
	return p.PeriodCount >= minIdlePeriodCount && 2*p.Pause >= p.Interval
}

// hasInterval is false while one or two pauses have decided Interval.
func (p Pace) hasInterval() bool { return p.PeriodCount > 2 }

// hasSpread is false for a session whose pauses are like those of all others, as with one think time. The shortest pause
// of its cohort then says nothing about the shared delay.
func (p Pace) hasSpread() bool { return p.Spread >= max(minPause/2, p.Pause/3) }

// busyPeriod holds the requests since a session's last long pause.
type busyPeriod struct {
	startedAt    time.Time
	requestCount int
	// waitSum is the time in which the session has awaited replies, and pauseSum the rest.
	waitSum, pauseSum time.Duration
	spreadSum         time.Duration
	wait              periodWait
	evidence          float64
	// clientWait is what the latest request has waited inside the client, if that has a queue.
	clientWait time.Duration
}

// queueEstimator follows the queue inside the client of one session.
type queueEstimator struct {
	pace   Pace
	period busyPeriod
	// repliedAt is zero before the first reply. serviceWait is what that request has waited since its arrival.
	arrivedAt, repliedAt time.Time
	serviceWait          time.Duration
	// cohortID is that of the latest reply.
	cohortID uint64
	// usualDuration is that of the request's kind.
	usualDuration time.Duration
	// recentPause and recentInterval are moving averages over about eight requests.
	recentPause, recentInterval time.Duration
}

// hasUsualPauses reports whether the mean pause of the busy period, and the mean part of it that exceeds the shared delay, are at least half of the usual ones.
func (e *queueEstimator) hasUsualPauses() bool {
	count := time.Duration(e.period.requestCount)
	return 2*e.period.pauseSum >= e.pace.Pause*count && (!e.pace.hasSpread() || 2*e.period.spreadSum >= e.pace.Spread*count)
}

// isBusy reports whether the recent requests have taken a quarter of the usual interval, so that a queue is possible.
func (e *queueEstimator) isBusy() bool { return 4*(e.recentInterval-e.recentPause) >= e.pace.Interval }

// isIdleTime reports whether a client with a queue cannot have made pause, which the busy period does not include yet. It uses only measured
// times, since an estimated wait that excuses a pause also grows by it.
func (e *queueEstimator) isIdleTime(pause time.Duration) bool {
	return pause > max(2*maxSchedulingDelay, 3*e.serviceWait, (e.period.waitSum-e.period.pauseSum)/4)
}

func (e *queueEstimator) hasQueue() bool { return e.period.evidence >= minEvidence }

// getClientWait returns how long the latest request has waited inside the client.
func (e *queueEstimator) getClientWait() time.Duration {
	if !e.hasQueue() || !e.pace.hasInterval() {
		return 0
	}
	return e.period.clientWait
}

// population describes all sessions of a gate.
type population struct {
	sessionCount int
	// isBacklogged is set if most of their pauses are short.
	isBacklogged bool
	// isSaturated is set if they are many, and their mean pause is short.
	isSaturated bool
	cohorts     *cohortTable
	rate        *rateMeter
}

// getDrift keeps it improbable that the random think times of any session reach minEvidence.
func (p population) getDrift() float64 { return 1.5 + math.Log(float64(max(1, p.sessionCount)))/4 }

// observeArrival takes a request, and the part of each pause that the network accounts for. It reports whether the pause was short.
func (e *queueEstimator) observeArrival(arrivedAt time.Time, pathDelay time.Duration, all population) (isShort bool) {
	previousArrival := e.arrivedAt
	e.arrivedAt = arrivedAt
	if e.repliedAt.IsZero() {
		e.period = busyPeriod{startedAt: arrivedAt, clientWait: e.pace.ClientWait, wait: periodWait{dueAt: arrivedAt.Add(-e.pace.ClientWait)}}
		if e.pace.ClientWait > 0 {
			e.period.evidence, e.pace.ClientWait = maxEvidence, 0
		}
		return false
	}
	period, gap := &e.period, max(0, arrivedAt.Sub(e.repliedAt))
	pause, previousWait := max(0, gap-pathDelay), period.clientWait+e.serviceWait
	e.recentPause += (min(pause, paceWindow) - e.recentPause) / 8
	e.recentInterval += (min(arrivedAt.Sub(previousArrival), paceWindow) - e.recentInterval) / 8
	period.requestCount, period.waitSum = period.requestCount+1, period.waitSum+e.serviceWait
	isIdleTime := e.isIdleTime(pause)
	sharedDelay := all.cohorts.observePause(e.cohortID, pause)
	period.pauseSum, period.spreadSum = period.pauseSum+pause, period.spreadSum+pause-sharedDelay
	if isIdleTime {
		e.completePeriod(pause, all)
		return false
	}
	// A pause that is long beside the previous wait ends a busy period too, since the client's rate may have risen.
	isShort = pause < max(min(e.pace.Pause*3/4, max(previousWait/2, 4*minPause)), minPause/2)
	// The pauses that a busy gate measures include its own scheduling delay. As samples, they would lower the usual pause to that.
	isShort = isShort || all.isBacklogged && e.pace.isPaced() && pause < min(3*e.serviceWait, maxSchedulingDelay)
	if e.pace.hasSpread() {
		// A request suffers the shared delay too, which bounds that.
		ownPause := pause - min(sharedDelay, 2*e.serviceWait)
		isShort = isShort || ownPause < e.pace.Spread/4 && ownPause < previousWait/2
	}
	switch {
	case isShort && e.pace.isPaced():
		gain := math.Log(float64(e.pace.Pause)/float64(max(pause, pauseResolution))) - all.getDrift()
		if all.isBacklogged || e.hasQueue() {
			period.evidence = max(period.evidence, minEvidence)
			gain = max(gain, 1)
		}
		period.evidence = min(max(0, period.evidence+gain), maxEvidence)
	case !isShort:
		period.evidence -= longPausePenalty
	}
	// A demand above the capacity is not observable, so the estimated wait then says nothing about the pause that would show an empty queue.
	isDrained := pause >= previousWait/8 && (!all.isSaturated || !e.pace.isMostlyIdle())
	if !isShort && (!e.hasQueue() || isDrained || e.hasUsualPauses()) || arrivedAt.Sub(period.startedAt) >= maxBusyPeriod {
		e.completePeriod(pause, all)
		return isShort
	}
	// A session whose rate the network alone would lower belongs to a pool, whose other sessions take over.
	interval := max(all.rate.scaleInterval(e.pace.Interval), 2*pathDelay)
	if pause < min(previousWait/4, e.pace.Pause/8) {
		// The request was due during the previous wait, however rare that is in this session.
		interval = min(interval, max(previousWait/3, 2*pathDelay))
	}
	// A request that takes its usual time causes no backlog. A pooled session that runs slower ones than before serves a batch job.
	interval = max(interval, e.usualDuration*5/4+pathDelay)
	period.clientWait = max(0, previousWait+gap-interval)
	return isShort
}

// completePeriod learns from the busy period that lastPause has ended.
func (e *queueEstimator) completePeriod(lastPause time.Duration, all population) {
	pace, period := &e.pace, e.period
	// A long idle time says that demand is low, but not how low it will be afterwards.
	excess := max(0, lastPause-paceWindow/2)
	oldCount := min(int64(pace.SampleCount), max(minPaceSampleCount, int64(paceWindow/max(pace.Interval, 1))))
	count := time.Duration(oldCount + int64(period.requestCount))
	if lastPause > pace.Pause*time.Duration(oldCount) {
		pace.PeriodCount = 0 // One pause outweighs all others, as between two runs of a batch job.
	}
	pace.Interval = (pace.Interval*time.Duration(oldCount) + e.arrivedAt.Sub(period.startedAt) - excess) / count
	pace.Pause = (pace.Pause*time.Duration(oldCount) + period.pauseSum - excess) / count
	pace.Spread = max(0, pace.Spread*time.Duration(oldCount)+period.spreadSum-excess) / count
	pace.SampleCount = uint16(min(count, math.MaxUint16))
	// Among many sessions, a pause that is brief beside the request may be only the shared delay of clients that never pause.
	isOwnPause := lastPause > 2*e.serviceWait || all.sessionCount < cohortSize
	if pace.PeriodCount == 0 || pace.isPaced() && isOwnPause && lastPause >= pace.Pause/2 {
		pace.PeriodCount = min(pace.PeriodCount, math.MaxUint8-1) + 1
	}
	e.period = busyPeriod{startedAt: e.arrivedAt, wait: periodWait{dueAt: e.arrivedAt}}
}
