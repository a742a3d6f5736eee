package gate

import (
	"context"
	"runtime"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/agent/budget"
	"siteshift.example/siteshift/internal/platform/clock"
	"siteshift.example/siteshift/internal/platform/processors"
)

const (
	// captureShare is the share of the processors for captures while the server is busy, and for busyDuration afterwards.
	captureShare = 0.03
	busyDuration = 2 * time.Second
	// captureCostRatio adds the agent's CPU time and the shared queries to that of a session's server process.
	captureCostRatio = 2
	// maxPause bounds the wait of one capture, so that a round ends within MaxPacedRoundDuration. maxUrgentPause applies to a rollback.
	maxPause       = 500 * time.Millisecond
	maxUrgentPause = 40 * time.Millisecond
	// creditPerCore is the CPU time of a handoff's captures that are not paced. It covers about 30 first captures, or 300 later ones.
	creditPerCore = 250 * time.Millisecond
	// MaxPacedRoundDuration is the longest time that the pauses add to one round of captures.
	MaxPacedRoundDuration = maxSessionsPerWorker * maxPause
)

// capturePacer spaces the captures that run while writes flow, by their CPU time. See journal/cutover-at-peak.md.
type capturePacer struct {
	mutex sync.Mutex
	// busyAt is when the server was last seen to be busy. The captures so far are paid for at paidAt.
	busyAt, paidAt time.Time
	// credit is the CPU time that captures may still take without a pause.
	credit time.Duration
}

func (p *capturePacer) setCredit(credit time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.credit = credit
}

func (p *capturePacer) hasCredit() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.credit > 0
}

// computePause returns how long the next capture has to wait. The waiting ones start together, and so share their catalog queries.
func (p *capturePacer) computePause(isBusy bool, now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isBusy {
		p.busyAt = now
	}
	if now.Sub(p.busyAt) >= busyDuration {
		p.paidAt = now
	}
	return max(0, p.paidAt.Sub(now))
}

// chargeCapture takes the CPU time that a capture has taken in the session's server process.
func (p *capturePacer) chargeCapture(serverTime time.Duration, coreCount int, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.credit > 0 {
		p.credit -= serverTime * captureCostRatio
		return
	}
	cost := time.Duration(float64(serverTime) * captureCostRatio / (captureShare * float64(coreCount)))
	p.paidAt = now.Add(min(max(0, p.paidAt.Sub(now))+cost, maxPause))
}

// isBusy reports whether the server falls behind its clients, or has lately run as many requests as it may.
func (g *Gate) isBusy() bool { return g.meter.HasDeficit() || g.queue.hasBeenFull() }

// yieldToClients precedes a capture while writes flow.
func (g *Gate) yieldToClients(ctx context.Context) error {
	timeout, now := maxPause, time.Now()
	if budget.IsUrgent(ctx) {
		timeout = maxUrgentPause
	}
	if pause := g.capturePacer.computePause(g.isBusy(), now); pause > 0 {
		_ = clock.Sleep(ctx, min(pause, timeout)) // admitBackground returns the error.
	}
	return g.queue.admitBackground(ctx, now.Add(timeout))
}

// measureCapture starts to measure a capture of the parked session s, which ends with the call of stop.
func (s *session) measureCapture() (stop func()) {
	processID := s.describeProtocol().ProcessID
	startTime := processors.ReadProcessTime(processID)
	return func() {
		s.gate.capturePacer.chargeCapture(max(0, processors.ReadProcessTime(processID)-startTime), runtime.NumCPU(), time.Now())
	}
}
