package gate

import (
	"time"

	"siteshift.example/siteshift/internal/protocol/gatewire"
)

// A pace is known after minPaceSampleCount round trips, and then follows about the last maxPaceSampleCount.
const (
	minPaceSampleCount = 8
	maxPaceSampleCount = 2048
)

// roundTripMeter averages the round trips of one session. The session's mutex guards it.
type roundTripMeter struct {
	gatewire.Pace
	// previousPace lacks the latest sample.
	previousPace gatewire.Pace
	requestedAt  time.Time
	// repliedAt is zero from a request until its reply.
	repliedAt time.Time
}

// observeRequest takes each part of a request. For the first part after a reply, it returns the time since that reply.
func (p *roundTripMeter) observeRequest(heldSince time.Time) (pause time.Duration, followsReply bool) {
	followsReply = !p.repliedAt.IsZero() && !p.requestedAt.IsZero()
	if !followsReply && !p.requestedAt.IsZero() {
		return 0, false
	}
	arrivedAt := heldSince
	if arrivedAt.IsZero() {
		arrivedAt = time.Now()
	}
	if followsReply {
		pause = max(0, arrivedAt.Sub(p.repliedAt))
		p.previousPace = p.Pace
		p.SampleCount = min(p.SampleCount, maxPaceSampleCount-1) + 1
		p.Interval += (arrivedAt.Sub(p.requestedAt) - p.Interval) / time.Duration(p.SampleCount)
		p.Pause += (pause - p.Pause) / time.Duration(p.SampleCount)
	}
	p.requestedAt, p.repliedAt = arrivedAt, time.Time{}
	return pause, followsReply
}

// estimateClientWait returns how long a request has waited inside its client, behind one that took previousWait.
// A client with a queue pauses less than usual, and its requests were due one Interval apart. A client that sends at
// a fixed time after each reply has no queue, and never pauses less. It discards the sample of a request in a backlog.
func (p *roundTripMeter) estimateClientWait(previousWait, pause time.Duration) time.Duration {
	if !isOpenLoop(p.Pace) || pause >= p.Pause*3/4 {
		return 0
	}
	interval := p.Interval
	if pause < previousWait/4 {
		// The request was due during the previous wait, however rare that is in this session.
		interval = min(interval, previousWait/3)
	}
	clientWait := max(0, previousWait+pause-interval)
	if clientWait >= max(longTransactionDuration, 2*p.Interval) {
		// The round trips of a backlog follow the server's speed. As samples, they would soon hide the client's queue.
		p.Pace = p.previousPace
	}
	return clientWait
}

// isOpenLoop is false for a session that is busy most of the time anyway, since its rate follows the server's speed.
func isOpenLoop(pace gatewire.Pace) bool {
	const minPause = 5 * time.Millisecond
	return pace.SampleCount >= minPaceSampleCount && pace.Pause >= max(minPause, pace.Interval/2)
}

// Demand sums the paces of the sessions that are in use.
type Demand struct {
	// ActiveCount is the number of sessions that are expected to send a request during a stall.
	ActiveCount float64
	// The other fields omit the sessions whose rate follows the server's speed.
	SessionCount      int
	RequestsPerSecond float64
	// BusyCount is the mean number of sessions that await a reply.
	BusyCount float64
}

// MeasureDemand returns the demand of the connected sessions.
func (g *Gate) MeasureDemand() (demand Demand) {
	const typicalStall = 500 * time.Millisecond
	for _, s := range g.listSessions() {
		s.mutex.Lock()
		pace := s.pace
		s.mutex.Unlock()
		if pace.SampleCount < minPaceSampleCount || pace.Interval <= 0 || time.Since(pace.requestedAt) > time.Second+4*pace.Interval {
			continue
		}
		demand.ActiveCount += min(1, typicalStall.Seconds()/pace.Interval.Seconds())
		if isOpenLoop(pace.Pace) {
			demand.SessionCount++
			demand.RequestsPerSecond += 1 / pace.Interval.Seconds()
			demand.BusyCount += 1 - pace.Pause.Seconds()/pace.Interval.Seconds()
		}
	}
	return demand
}
