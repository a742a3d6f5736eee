package demand

import (
	"fmt"
	"slices"
	"time"
)

const (
	// A session is saturated if it has paused minPeriodCount times, but not in its last minSaturatedCount requests and recentWindow.
	minPeriodCount    = 4
	minSaturatedCount = 8
	// A resource is saturated if most of its sessions are, at least minSaturatedSessionCount, and they wait for minSaturatedDelay.
	minSaturatedSessionCount = 8
	minSaturatedDelay        = 20 * time.Millisecond
	// maxSaturationDuration tells an overload from a burst.
	maxSaturationDuration = 3 * time.Second
	// minBacklogDelay is the least ClientDelay that counts as a backlog.
	minBacklogDelay = 250 * time.Millisecond
	// typicalStall is the duration for Status.ActiveCount.
	typicalStall = 500 * time.Millisecond
)

// Status describes the clients of a resource now. Each delay is the 90th percentile of the sessions that are in use, so that no
// single report or lock wait decides it. The estimated wait inside the clients counts only while they have measurably stopped pausing.
type Status struct {
	// Delay is the wait of the latest request, answered or not. AnsweredDelay is that of the latest answered one.
	Delay, AnsweredDelay time.Duration
	// ClientDelay is the part of Delay that lies before the gate.
	ClientDelay time.Duration
	// Headroom is the share of the time in which the paced sessions have nothing to send. It is 1 if there are none.
	Headroom float64
	// SaturationDuration is how long most sessions, which used to pause, have had no pause. It is zero otherwise.
	SaturationDuration time.Duration
	// FollowUpCount is the number of paced sessions whose latest request has followed a reply without their usual pause.
	FollowUpCount int
	// LongRequestCount is the number of requests that are slow by themselves, and have run for ShortDuration.
	LongRequestCount int
	// ActiveCount is the number of sessions that are expected to send a request during a stall.
	ActiveCount float64
	// The other fields omit the sessions whose rate follows the server's speed.
	SessionCount      int
	RequestsPerSecond float64
	// RepliesPerSecond is lower than that while their queues grow.
	RepliesPerSecond float64
	// BusyCount is the mean number of sessions that await a reply.
	BusyCount float64
}

// HasBacklog reports whether requests queue inside the clients.
func (status Status) HasBacklog() bool {
	return status.ClientDelay >= minBacklogDelay || status.SaturationDuration > 0
}

// MayHaveBacklog is HasBacklog without the wait for evidence, which takes a few requests.
func (status Status) MayHaveBacklog() bool {
	return status.HasBacklog() || status.AnsweredDelay >= ShortDuration && 4*status.FollowUpCount > 3*status.SessionCount
}

// DescribeOverload returns "" unless the clients are further behind than limit, or have been saturated for longer than a burst lasts.
func (status Status) DescribeOverload(limit time.Duration) string {
	switch {
	case status.ClientDelay > limit:
		return fmt.Sprintf("its clients are about %s behind, expected at most %s", status.Delay.Round(100*time.Millisecond), limit.Round(time.Millisecond))
	case status.SaturationDuration >= maxSaturationDuration:
		return status.DescribeSaturation()
	}
	return ""
}

// DescribeSaturation needs a SaturationDuration.
func (status Status) DescribeSaturation() string {
	return fmt.Sprintf("its clients have sent without a pause for %s, and wait for at least %s",
		status.SaturationDuration.Round(time.Second), status.Delay.Round(time.Millisecond))
}

// GetStatus visits every session.
func (m *Meter) GetStatus(now time.Time) (status Status) {
	var delays, answeredDelays, clientDelays, saturations []time.Duration
	m.mutex.Lock()
	hasQueues := m.hasQueuesLocked(now)
	for s := range m.sessions {
		isUnanswered, idleDuration := !s.sentAt.IsZero(), now.Sub(s.repliedAt)
		if isUnanswered || idleDuration < recentWindow+4*s.pace.Interval {
			status.addDemand(s, m.rate.scaleInterval(s.pace.Interval))
		}
		if !s.isInUse(now) {
			continue
		}
		var answeredDelay, openDelay time.Duration
		if !isUnanswered || s.arrivedAt.Sub(s.repliedAt) < recentWindow {
			answeredDelay = s.answeredWait
		}
		if isUnanswered {
			var isShort bool
			if openDelay, isShort = m.getOpenWaitLocked(s, now); !isShort && now.Sub(s.sentAt) >= ShortDuration {
				status.LongRequestCount++
			}
		}
		clientDelay := s.getClientWait()
		if !hasQueues {
			answeredDelay, openDelay, clientDelay = min(answeredDelay, s.serviceWait), openDelay-clientDelay, 0
		}
		delays, answeredDelays, clientDelays = append(delays, max(answeredDelay, openDelay)), append(answeredDelays, answeredDelay), append(clientDelays, clientDelay)
		age := s.arrivedAt.Sub(s.period.startedAt)
		if s.hasQueue() && s.pace.PeriodCount >= minPeriodCount && s.period.requestCount >= minSaturatedCount && age >= recentWindow {
			saturations = append(saturations, age)
		}
	}
	m.mutex.Unlock()
	status.Delay, status.AnsweredDelay, status.ClientDelay = findPercentile(delays, 90), findPercentile(answeredDelays, 90), findPercentile(clientDelays, 90)
	if hasQueues && len(saturations) >= max(minSaturatedSessionCount, len(delays)/2) && status.Delay >= minSaturatedDelay {
		status.SaturationDuration = findPercentile(saturations, 50)
	}
	status.Headroom = 1 - status.BusyCount/float64(max(1, status.SessionCount))
	return status
}

// hasQueuesLocked reports whether the clients have measurably stopped pausing.
func (m *Meter) hasQueuesLocked(now time.Time) bool {
	if !m.pauses.arePausesShort {
		return false
	}
	var usualPauseSum time.Duration
	for s := range m.sessions {
		if s.hasQueue() && s.isInUse(now) {
			usualPauseSum += s.pace.Pause
		}
	}
	return usualPauseSum >= minUsualPauseSum
}

func (s *Session) isInUse(now time.Time) bool {
	return !s.sentAt.IsZero() || now.Sub(s.repliedAt) < recentWindow
}

func (status *Status) addDemand(s *Session, interval time.Duration) {
	if !s.pace.isPaced() {
		status.ActiveCount++
		return
	}
	status.ActiveCount += min(1, typicalStall.Seconds()/interval.Seconds())
	status.SessionCount++
	if s.period.requestCount > 0 {
		status.FollowUpCount++
	}
	status.RequestsPerSecond += 1 / interval.Seconds()
	if age := s.arrivedAt.Sub(s.period.startedAt); s.hasQueue() && age > 0 {
		status.RepliesPerSecond += float64(s.period.requestCount) / age.Seconds()
	} else {
		status.RepliesPerSecond += 1 / interval.Seconds()
	}
	if s.recentInterval > 0 {
		status.BusyCount += max(0, 1-s.recentPause.Seconds()/s.recentInterval.Seconds())
	}
}

// findPercentile sorts values. It rounds the rank down, and returns zero if there are none.
func findPercentile(values []time.Duration, percentile int) time.Duration {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[(len(values)-1)*percentile/100]
}
