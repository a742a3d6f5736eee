// Package rendezvous schedules the holds of a batch's handoffs, on the one agent that they all ask.
package rendezvous

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// queueLifetime is how long a queue outlives its first request. A later one starts another.
	queueLifetime = time.Hour
	pollInterval  = 4 * time.Millisecond
	// A call is answered within answerTimeout, so that its caller can tell a queue from an agent that hangs.
	answerTimeout = 250 * time.Millisecond
)

// Table serves rpc.AwaitRendezvous from a holdQueue for each generation.
type Table struct {
	mutex  sync.Mutex
	queues map[domain.Generation]*holdQueue
}

// AwaitRendezvous returns once the handoff of request may hold writes, or reports that it is still queued.
func (t *Table) AwaitRendezvous(ctx context.Context, request *api.RendezvousRequest) (*api.RendezvousResponse, error) {
	for startedAt := time.Now(); !t.tryAdmit(*request); {
		if time.Since(startedAt) >= answerTimeout {
			return &api.RendezvousResponse{IsQueued: true}, nil
		}
		if err := clock.Sleep(ctx, pollInterval); err != nil {
			return nil, err
		}
	}
	return &api.RendezvousResponse{}, nil
}

func (t *Table) tryAdmit(request api.RendezvousRequest) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.queues == nil {
		t.queues = map[domain.Generation]*holdQueue{}
	}
	if t.queues[request.Generation] == nil {
		t.queues[request.Generation] = newHoldQueue()
		time.AfterFunc(queueLifetime, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.queues, request.Generation)
		})
	}
	return t.queues[request.Generation].tryAdmit(time.Now(), request)
}
