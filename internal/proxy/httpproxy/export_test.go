package httpproxy

import (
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
