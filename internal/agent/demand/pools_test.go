package demand

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

const (
	poolChangeAt = 25 * time.Second
	maxPoolSize  = 8
)

// pooledServices runs many pools against a server that is never short of capacity. At poolChangeAt, the round trips get slower
// and the pools' shares of the traffic change, as at a stage of a batch.
type pooledServices struct {
	simulation
	serverDurations, networkDelays [2]time.Duration
	// longestWait is the true one since poolChangeAt, with the time in a pool's queue.
	longestWait time.Duration
}

// pool gives each call the connection that has been idle for the shortest time.
type pool struct {
	*pooledServices
	idleSessions []*Session
	sessionCount int
	queue        []func(*Session)
}

func (s *pooledServices) getPhaseIndex() int { return int(min(1, s.now/poolChangeAt)) }

func (s *pooledServices) drawAround(mean time.Duration) time.Duration {
	return mean/2 + s.drawExponential(mean/2)
}

// runCalls makes callCount sequential calls, each on any connection.
func (p *pool) runCalls(callCount int) {
	dueAt := p.now
	p.queue = append(p.queue, func(session *Session) {
		p.schedule(p.now+p.drawAround(p.networkDelays[p.getPhaseIndex()]), func() {
			p.meter.ObserveRequest(session, Request{ArrivedAt: p.getTime(), SentAt: p.getTime(), StartsTransaction: true, HasKey: p.meter.NeedsKey(session)})
			p.schedule(p.now+p.drawAround(p.serverDurations[p.getPhaseIndex()]), func() {
				p.meter.ObserveReply(session, p.getTime())
				if p.now >= poolChangeAt {
					p.longestWait = max(p.longestWait, p.now-dueAt)
				}
				if p.idleSessions = append(p.idleSessions, session); callCount > 1 {
					p.runCalls(callCount - 1)
				}
				p.startQueuedCalls()
			})
		})
	})
	p.startQueuedCalls()
}

func (p *pool) startQueuedCalls() {
	for len(p.queue) > 0 && (len(p.idleSessions) > 0 || p.sessionCount < maxPoolSize) {
		if len(p.idleSessions) == 0 {
			p.sessionCount++
			p.idleSessions = append(p.idleSessions, p.meter.AddSession("", Pace{}, true, p.getTime()))
		}
		call, session := p.queue[0], p.idleSessions[len(p.idleSessions)-1]
		p.queue, p.idleSessions = p.queue[1:], p.idleSessions[:len(p.idleSessions)-1]
		call(session)
	}
}

// startPooledServices returns pools whose requests make several calls, and of which most get their full share of the traffic only at poolChangeAt.
func startPooledServices(seed uint64) *pooledServices {
	s := &pooledServices{simulation: simulation{random: rand.New(rand.NewPCG(seed, 3))}}
	drawMilliseconds := func(low, high int) time.Duration {
		return time.Duration(low+s.random.IntN(high-low)) * time.Millisecond
	}
	s.serverDurations = [2]time.Duration{drawMilliseconds(2, 15), drawMilliseconds(5, 20)}
	s.networkDelays = [2]time.Duration{drawMilliseconds(1, 8), drawMilliseconds(1, 10)}
	callCount := 4 + s.random.IntN(5)
	for index := range 16 + s.random.IntN(16) {
		p, interval, earlierShare := &pool{pooledServices: s}, drawMilliseconds(150, 600), 0.05
		if index%8 == 0 {
			earlierShare = 1
		}
		var sendNext func()
		sendNext = func() {
			if s.now >= poolChangeAt || s.random.Float64() < earlierShare {
				p.runCalls(callCount)
			}
			s.schedule(s.now+s.drawExponential(interval), sendNext)
		}
		sendNext()
	}
	return s
}

func TestPoolsThatKeepUpWithARisingShareOfTheTrafficHaveNoBacklog(t *testing.T) {
	for seed := range uint64(40) {
		s := startPooledServices(seed)
		s.schedule(poolChangeAt, func() { s.meter.StartMeasurement(s.getTime()) })
		hasBacklog := false
		for checkAt := poolChangeAt; checkAt < poolChangeAt+10*time.Second; checkAt += 100 * time.Millisecond {
			s.runUntil(checkAt)
			hasBacklog = hasBacklog || s.meter.GetStatus(s.getTime()).HasBacklog()
		}
		assert.False(t, hasBacklog, "seed %d", seed)
		assert.Less(t, s.meter.GetWaits(s.getTime()).Longest, 2*s.longestWait+200*time.Millisecond, "seed %d", seed)
	}
}
