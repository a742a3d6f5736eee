// Package rendezvous schedules the holds of a batch's handoffs, on the one agent that they all ask.
package rendezvous

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

const (
	// queueLifetime is how long a queue outlives its last request. A later one starts another.
	queueLifetime = time.Hour
	// A call is answered within answerTimeout, so that its caller can tell a queue from an agent that hangs.
	answerTimeout = 250 * time.Millisecond
)

// Table serves rpc.AwaitRendezvous and rpc.ReportPreparation from a HoldQueue for each generation.
type Table struct {
	mutex  sync.Mutex
	queues map[domain.Generation]*servedQueue
}

type servedQueue struct {
	HoldQueue
	// admissions maps each resource that a call waits for to a channel that its admission closes.
	admissions                  map[string]chan struct{}
	admissionTimer, expiryTimer *time.Timer
}

// AwaitRendezvous returns once the handoff of request may hold writes, or reports that it is still queued.
func (t *Table) AwaitRendezvous(ctx context.Context, request *api.RendezvousRequest) (*api.RendezvousResponse, error) {
	admission := t.submitRequest(*request)
	if request.HasEnded {
		return &api.RendezvousResponse{}, nil
	}
	select {
	case <-admission:
		return &api.RendezvousResponse{}, nil
	case <-time.After(answerTimeout):
		return &api.RendezvousResponse{IsQueued: true}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ReportPreparation keeps the rest of a batch waiting for the handoff of report.
func (t *Table) ReportPreparation(_ context.Context, report *api.PreparationReport) (*api.Empty, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.getQueueLocked(report.Generation).ObservePreparation(time.Now(), report.Resource)
	return &api.Empty{}, nil
}

func (t *Table) submitRequest(request api.RendezvousRequest) (admission <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	queue := t.getQueueLocked(request.Generation)
	queue.ObserveRequest(time.Now(), request)
	if queue.admissions[request.Resource] == nil && !request.HasEnded {
		queue.admissions[request.Resource] = make(chan struct{})
	}
	admission = queue.admissions[request.Resource]
	queue.wakeAdmittedLocked()
	return admission
}

func (t *Table) getQueueLocked(generation domain.Generation) *servedQueue {
	if queue := t.queues[generation]; queue != nil {
		queue.expiryTimer.Reset(queueLifetime)
		return queue
	}
	startTimer := func(runLocked func()) *time.Timer {
		return time.AfterFunc(queueLifetime, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			runLocked()
		})
	}
	queue := &servedQueue{admissions: map[string]chan struct{}{}}
	queue.admissionTimer, queue.expiryTimer = startTimer(queue.wakeAdmittedLocked), startTimer(func() { delete(t.queues, generation) })
	if t.queues == nil {
		t.queues = map[domain.Generation]*servedQueue{}
	}
	t.queues[generation] = queue
	return queue
}

func (q *servedQueue) wakeAdmittedLocked() {
	if nextAt := q.AdmitWaiting(time.Now()); !nextAt.IsZero() {
		q.admissionTimer.Reset(time.Until(nextAt))
	}
	for resource, admission := range q.admissions {
		if q.IsAdmitted(resource) {
			close(admission)
			delete(q.admissions, resource)
		}
	}
}
