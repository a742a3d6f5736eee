package httpproxy

import (
	"context"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/internal/proxy/routing"
)

// maxHoldTime limits the wait of one call, and ends a hold whose gate has gone silent. The gate's own
// hold then takes over.
const maxHoldTime = time.Second

// holdTable holds new pinned calls while a resource is handed over, so that they start at the new
// owner. It only saves latency: safety is the gate's job.
//
// A call may use any resource of its batch. If another one than its own stopped it, it would still be
// open when its own moves. A hold therefore covers the calls that are pinned to the moving resource,
// and to those of its batch that have yet to leave the same site.
type holdTable struct {
	mutex sync.Mutex
	// openCounts maps a resource to its pinned calls that await their response headers.
	openCounts map[string]int
	// holds is keyed by the moving resource.
	holds     map[string]*hold
	isWatched map[string]bool
}

type hold struct {
	// released is closed when the held calls may start.
	released  <-chan struct{}
	resources []string
	// drained, unless nil, is closed once no call to resources is open.
	drained chan struct{}
}

func newHoldTable() *holdTable {
	return &holdTable{openCounts: map[string]int{}, holds: map[string]*hold{}, isWatched: map[string]bool{}}
}

// startWatches calls watch in a new goroutine for each of resources that has none yet.
func (t *holdTable) startWatches(resources []string, watch func(resource string)) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, resource := range resources {
		if !t.isWatched[resource] {
			t.isWatched[resource] = true
			go watch(resource)
		}
	}
}

// startCall counts a call as open and returns nil, or returns a channel to wait on before the next
// attempt. A hold that waits for the call's pinned caller, whose resource is callerResource, lets it pass.
func (t *holdTable) startCall(resource, callerResource string, canWait bool) (released <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for moving, current := range t.holds {
		select {
		case <-current.released:
			delete(t.holds, moving)
		default:
			if canWait && slices.Contains(current.resources, resource) && !slices.Contains(current.resources, callerResource) {
				return current.released
			}
		}
	}
	t.openCounts[resource]++
	return nil
}

func (t *holdTable) finishCall(resource string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.openCounts[resource]--
	t.signalDrainsLocked()
}

func (t *holdTable) signalDrainsLocked() {
	for _, current := range t.holds {
		if current.drained != nil && !slices.ContainsFunc(current.resources, func(resource string) bool { return t.openCounts[resource] > 0 }) {
			close(current.drained)
			current.drained = nil
		}
	}
}

// startHold holds new calls until ctx ends. The returned channel is closed once no call is open.
func (t *holdTable) startHold(ctx context.Context, moving string, steering *routing.Steering) <-chan struct{} {
	resources := slices.DeleteFunc(slices.Clone(steering.ListBatchResources(moving)), func(resource string) bool {
		return resource != moving && steering.GetOwner(resource) != steering.GetOwner(moving)
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	drained := make(chan struct{})
	t.holds[moving] = &hold{released: ctx.Done(), resources: resources, drained: drained}
	t.signalDrainsLocked()
	return drained
}

// admitPinnedCall counts c as open and returns true, or waits for a hold to end and returns false, after
// which c must be steered again.
func (p *Proxy) admitPinnedCall(c *call, steering *routing.Steering, deadline time.Time) bool {
	resource := c.decision.Resource
	p.holds.startWatches(steering.ListBatchResources(resource), func(watched string) { p.watchResource(p.lifetime, watched) })
	released := p.holds.startCall(resource, c.baggage.resource, time.Now().Before(deadline))
	if released == nil {
		c.holds, c.baggage.resource = p.holds, resource
		return true
	}
	select {
	case <-released:
	case <-time.After(time.Until(deadline)):
	}
	return false
}
