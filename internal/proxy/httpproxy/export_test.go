package httpproxy

import (
	"context"
	"time"

	"siteshift.example/siteshift/internal/proxy/overload"
)

// FillQueue makes the proxy shed every call to the service. It plays an overload of critical calls in the future, so no timeout ends it.
func (p *Proxy) FillQueue(serviceName string) {
	q := p.findService(serviceName).admission
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now().Add(time.Hour)
	var tickets []*overload.Ticket
	for q.limiter.GetStatus().QueuedCount < overload.MaxQueueLength {
		ticket := &overload.Ticket{IsCritical: true, OnDecision: func() {}}
		tickets = append(tickets, ticket)
		q.limiter.Admit(ticket, []byte("GET /earlier"), now)
		if q.limiter.GetStatus().Mode == overload.Unlimited && len(tickets)%4 == 0 {
			now = now.Add(time.Millisecond)
			q.limiter.Finish(tickets[len(tickets)/4-1], overload.Answered, now)
		}
	}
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
