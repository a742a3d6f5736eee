package httpproxy

import (
	"net/http"
	"time"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
)

const (
	// The first request of a connection is overdue after overdueFactor times the pool's usualBusyTime, and at least minOverdueTime.
	overdueFactor  = 4
	minOverdueTime = 40 * time.Millisecond
	// busyTimeStep moves usualBusyTime up, and three times as much moves it down, so it settles at the lower quartile.
	busyTimeStep = 0.05
)

// acceptQueue describes the requests that may wait in the upstream's accept queue. A server with one worker for each connection
// accepts them only once the pool closes other connections, so the pool closes one for each. Its mutex guards the fields.
type acceptQueue struct {
	// usualBusyTime is the time from a request to the release of its connection.
	usualBusyTime time.Duration
	// overdueCount is the number of unanswered overdue requests, and dueCloseCount that of the closes which they still await.
	overdueCount, dueCloseCount int
}

func (q *acceptQueue) recordBusyTime(busyTime time.Duration) {
	switch {
	case q.usualBusyTime == 0:
		q.usualBusyTime = busyTime
	case busyTime > q.usualBusyTime:
		q.usualBusyTime += time.Duration(busyTimeStep * float64(q.usualBusyTime))
	default:
		q.usualBusyTime -= time.Duration(3 * busyTimeStep * float64(q.usualBusyTime))
	}
}

// sendFirstRequest sends request on a new connection.
func (p *connectionPool) sendFirstRequest(connection *pooledConnection, request httpmessage.Outbound) (*http.Response, error) {
	queue, isOverdue, hasEnded := &p.acceptQueue, false, false
	p.mutex.Lock()
	timer := time.AfterFunc(max(minOverdueTime, overdueFactor*queue.usualBusyTime), func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if hasEnded {
			return
		}
		isOverdue = true
		if queue.overdueCount++; len(p.idle) == 0 {
			queue.dueCloseCount++
			return
		}
		p.closeOldestConnectionLocked()
	})
	p.mutex.Unlock()
	defer func() {
		timer.Stop()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if hasEnded = true; isOverdue {
			queue.overdueCount--
			queue.dueCloseCount = min(queue.dueCloseCount, queue.overdueCount)
		}
	}()
	return connection.SendRequest(request)
}
