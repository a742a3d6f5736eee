package httpproxy

import (
	"context"
	"time"

	"siteshift.example/siteshift/internal/proxy/overload"
)

// FillQueue makes the proxy shed every call to the service.
func (p *Proxy) FillQueue(serviceName string) { p.BlockQueue(serviceName, overload.MaxQueueLength) }

// BlockQueue puts queuedCount calls in the queue of the service, and admits none until release. It plays an overload of critical calls in the
// future, so no timeout ends it.
func (p *Proxy) BlockQueue(serviceName string, queuedCount int) (release func()) {
	q := p.findService(serviceName).admission
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now().Add(time.Hour)
	var tickets []*overload.Ticket
	for q.limiter.GetStatus().QueuedCount < queuedCount {
		ticket := &overload.Ticket{IsCritical: true, OnDecision: func() {}}
		tickets = append(tickets, ticket)
		q.limiter.Admit(ticket, []byte("GET /earlier"), now)
		if q.limiter.GetStatus().Mode == overload.Unlimited && len(tickets)%4 == 0 {
			now = now.Add(time.Millisecond)
			q.limiter.Finish(tickets[len(tickets)/4-1], overload.Answered, now)
		}
	}
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		for _, ticket := range tickets {
			q.limiter.Finish(ticket, overload.Failed, now)
		}
	}
}

// CountDelayedUploads returns the number of open calls to batch whose client is checked before the end of their body.
func (p *Proxy) CountDelayedUploads(batch string) (uploadCount int) {
	table := &p.state.Load().traffic[batch].openCalls
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for c := range table.calls {
		if c.body.stream != nil && c.body.stream.confirmClient.Load() != nil {
			uploadCount++
		}
	}
	return uploadCount
}

// CountAdmittedCalls returns the number of calls that the service's limiter takes for unanswered.
func (p *Proxy) CountAdmittedCalls(serviceName string) int {
	q := p.findService(serviceName).admission
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.limiter.CountOpenCalls()
}

// HoldPinnedCalls holds the calls that are pinned to resource until release, or for maxHoldTime.
func (p *Proxy) HoldPinnedCalls(resource string) (release func()) {
	ctx, release := context.WithCancel(p.lifetime)
	p.holds.startHold(ctx, resource, p.state.Load().steering)
	return release
}
