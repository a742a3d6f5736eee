package agent

import (
	"context"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/ownership"
)

// rendezvousLifetime exceeds the duration of any preflight.
const rendezvousLifetime = time.Minute

// rendezvousTable lets the resources of a batch hold writes at the same time. A request that uses
// several of them would otherwise wait for one stall after another.
type rendezvousTable struct {
	mutex   sync.Mutex
	entries map[domain.Generation]*rendezvous
}

type rendezvous struct {
	resources map[string]struct{}
	completed context.Context
	complete  context.CancelFunc
}

func (t *rendezvousTable) awaitRendezvous(ctx context.Context, request *api.RendezvousRequest) (*api.Empty, error) {
	select {
	case <-t.addResource(request):
		return &api.Empty{}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (t *rendezvousTable) addResource(request *api.RendezvousRequest) (completed <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.entries[request.Generation]
	if entry == nil {
		entry = &rendezvous{resources: map[string]struct{}{}}
		entry.completed, entry.complete = context.WithCancel(context.Background())
		if t.entries == nil {
			t.entries = map[domain.Generation]*rendezvous{}
		}
		t.entries[request.Generation] = entry
		time.AfterFunc(rendezvousLifetime, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			delete(t.entries, request.Generation)
			entry.complete()
		})
	}
	if entry.resources[request.Resource] = struct{}{}; len(entry.resources) >= request.Count {
		entry.complete()
	}
	return entry.completed.Done()
}

// awaitBatch ends a preflight. It only saves latency, so a failure blocks nothing.
func (s *supervisor) awaitBatch(ctx context.Context, order ownership.HandoffOrder) {
	if order.Rendezvous.Count < 2 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, order.Rendezvous.Timeout)
	defer cancel()
	request := &api.RendezvousRequest{Generation: order.Generation, Resource: s.resource, Count: order.Rendezvous.Count}
	if _, err := callPeer(ctx, s.agent, order.Rendezvous.Agent, api.AwaitRendezvous, request); err != nil {
		s.logger.Info("the handoff goes on without the rest of its batch", "error", err)
	}
}
