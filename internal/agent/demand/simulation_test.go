package demand

import (
	"container/heap"
	"math/rand/v2"
	"time"
)

var epoch = time.Unix(1_000_000, 0)

type clientModel int

const (
	// Each session of modelPoisson and modelPeriodic has its own schedule. Those of modelPool share one.
	modelPoisson clientModel = iota
	modelPeriodic
	modelPool
	// The closed-loop models send a request at a think time after each reply.
	modelFixedThinkTime
	modelExponentialThinkTime
	modelNoThinkTime
)

// scenario is a queueing network: sessions in front of a server that answers in the order of arrival.
type scenario struct {
	model        clientModel
	sessionCount int
	// getRate and getCapacity return requests a second, at a time since the start.
	getRate, getCapacity func(time.Duration) float64
	// pathDelay applies from measuredFrom on, when the server also stops for holdDuration. Each pause gains up to jitter.
	pathDelay, jitter, measuredFrom, holdDuration time.Duration
	// schedulingPeriod, unless zero, is the time between two turns in which the gate reads requests and replies, from measuredFrom on.
	schedulingPeriod time.Duration
	// descheduledDuration is the time at the start of each second in which the gate reads nothing.
	descheduledDuration time.Duration
	// lifetime, unless zero, is the time after which a client reconnects.
	lifetime, duration, warmUp time.Duration
	seed                       uint64
}

type outcome struct {
	// actual is the longest wait from measuredFrom on, and actualAtTrend that until the first trend other than TrendBounded.
	actual, actualAtTrend, reported time.Duration
	trend                           Trend
	// before is the status at measuredFrom, and actualBefore the longest wait in the second before.
	before       Status
	actualBefore time.Duration
}

type event struct {
	at  time.Duration
	run func()
}

type eventQueue []event

func (q eventQueue) Len() int           { return len(q) }
func (q eventQueue) Less(i, j int) bool { return q[i].at < q[j].at }
func (q eventQueue) Swap(i, j int)      { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(value any)    { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type simulation struct {
	scenario
	outcome
	meter                       Meter
	random                      *rand.Rand
	events                      eventQueue
	now, serverFreeAt, poolTime time.Duration
}

type simulatedClient struct {
	session          *Session
	dueAt, expiresAt time.Duration
}

func simulate(s scenario) outcome {
	run := &simulation{scenario: s, random: rand.New(rand.NewPCG(s.seed, 1))}
	for range s.sessionCount {
		run.scheduleRequest(&simulatedClient{dueAt: -time.Duration(run.random.Float64() * float64(run.getInterval()))})
	}
	run.schedule(s.measuredFrom, func() {
		run.before = run.meter.GetStatus(run.getTime())
		run.meter.StartMeasurement(run.getTime())
		run.serverFreeAt = max(run.serverFreeAt, run.now) + s.holdDuration
		run.watchTrend()
	})
	run.runUntil(s.measuredFrom + s.duration)
	run.reported = run.meter.GetWaits(run.getTime()).Longest
	return run.outcome
}

func (s *simulation) runUntil(end time.Duration) {
	for s.now < end {
		next := heap.Pop(&s.events).(event)
		s.now = next.at
		next.run()
	}
}

func (s *simulation) getTime() time.Time { return epoch.Add(s.now) }

func (s *simulation) schedule(at time.Duration, run func()) {
	heap.Push(&s.events, event{max(at, s.now), run})
}

func (s *simulation) getInterval() time.Duration {
	return time.Duration(float64(s.sessionCount) / s.getRate(s.now) * float64(time.Second))
}

func (s *simulation) drawExponential(mean time.Duration) time.Duration {
	return time.Duration(s.random.ExpFloat64() * float64(mean))
}

func (s *simulation) watchTrend() {
	if s.trend = s.meter.ObserveTrend(s.meter.GetStatus(s.getTime()), 5*time.Second, s.warmUp, s.getTime()); s.trend == TrendBounded {
		s.schedule(s.now+100*time.Millisecond, s.watchTrend)
	} else {
		s.actualAtTrend = s.actual
	}
}

// scheduleRequest follows a reply to c.
func (s *simulation) scheduleRequest(c *simulatedClient) {
	var pathDelay time.Duration
	if s.now >= s.measuredFrom {
		pathDelay = s.pathDelay
	}
	receivedAt := s.now + pathDelay + time.Duration(s.random.Float64()*float64(s.jitter))
	switch s.model {
	case modelPoisson:
		c.dueAt += s.drawExponential(s.getInterval())
	case modelPeriodic:
		c.dueAt += s.getInterval()
	case modelPool:
		s.poolTime += s.drawExponential(s.getInterval() / time.Duration(s.sessionCount))
		c.dueAt = s.poolTime
	case modelFixedThinkTime:
		c.dueAt = receivedAt + s.getInterval()
	case modelExponentialThinkTime:
		c.dueAt = receivedAt + s.drawExponential(s.getInterval())
	case modelNoThinkTime:
		c.dueAt = receivedAt
	}
	c.dueAt = max(0, c.dueAt)
	s.schedule(s.findNextTurn(max(receivedAt, c.dueAt)), func() { s.sendRequest(c, pathDelay) })
}

// findNextTurn returns when the gate reads what arrives at arrivedAt.
func (s *simulation) findNextTurn(arrivedAt time.Duration) time.Duration {
	arrivedAt = max(arrivedAt, arrivedAt.Truncate(time.Second)+s.descheduledDuration)
	if s.schedulingPeriod == 0 || s.now < s.measuredFrom {
		return arrivedAt
	}
	return arrivedAt.Truncate(s.schedulingPeriod) + s.schedulingPeriod
}

func (s *simulation) sendRequest(c *simulatedClient, pathDelay time.Duration) {
	now := s.getTime()
	if c.session == nil || s.lifetime > 0 && s.now >= c.expiresAt {
		if c.session != nil {
			s.meter.RemoveSession(c.session, time.Time{}, true, now)
		}
		c.session, c.expiresAt = s.meter.AddSession("host", Pace{}, true, now), s.now+s.drawExponential(s.lifetime)
	}
	s.meter.ObserveRequest(c.session, Request{ArrivedAt: now, SentAt: now, PathDelay: pathDelay, StartsTransaction: true, HasKey: s.meter.NeedsKey(c.session)})
	s.serverFreeAt = max(s.serverFreeAt, s.now) + time.Duration(float64(time.Second)/s.getCapacity(max(s.serverFreeAt, s.now)))
	s.schedule(s.findNextTurn(s.serverFreeAt+time.Millisecond), func() {
		s.meter.ObserveReply(c.session, s.getTime())
		if s.now >= s.measuredFrom {
			s.actual = max(s.actual, s.now-c.dueAt)
		} else if s.now >= s.measuredFrom-time.Second {
			s.actualBefore = max(s.actualBefore, s.now-c.dueAt)
		}
		s.scheduleRequest(c)
	})
}

func holdConstant(value float64) func(time.Duration) float64 {
	return func(time.Duration) float64 { return value }
}

func changeAt(changedAt time.Duration, before, after float64) func(time.Duration) float64 {
	return func(now time.Duration) float64 {
		if now < changedAt {
			return before
		}
		return after
	}
}
