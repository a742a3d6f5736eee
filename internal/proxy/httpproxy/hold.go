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

// replaySpeed is how much faster than they arrived the held calls start. Starting all at once would make
// every pool on their way grow, and the oldest call would finish no sooner than the newest.
const replaySpeed = 2

// holdTable holds new pinned calls while a resource is handed over, so that they start at the new
// owner. It only saves latency: safety is the gate's job.
//
// A call may use any resource of its hold group. If another one than its own stopped it, it would
// still be open when its own moves. A hold therefore covers the calls that are pinned to the moving resource,
// and to those of its group that have yet to leave the same site.
type holdTable struct {
	mutex sync.Mutex
	// openCounts maps a resource to its pinned calls that await their response headers.
	openCounts map[string]int
	// holds is keyed by the moving resource.
	holds     map[string]*hold
	isWatched map[string]bool
}

type hold struct {
	startedAt, releasedAt time.Time
	// released is closed once releasedAt is set.
	released  chan struct{}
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

// getStartTime returns when a released hold lets a call start. Calls keep their order, so those that
// arrive after the release wait too, each for less than the one before.
func (h *hold) getStartTime(arrivedAt time.Time) time.Time {
	return h.releasedAt.Add(arrivedAt.Sub(h.startedAt) / replaySpeed)
}

// startCall counts a call as open and returns a zero retryAt. Otherwise the caller must try again at
// retryAt, or once released is closed. A hold lets a call pass whose pinned caller, with callerResource, it waits for.
func (t *holdTable) startCall(resource, callerResource string, arrivedAt time.Time) (retryAt time.Time, released <-chan struct{}) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for moving, current := range t.holds {
		now, deadline := time.Now(), arrivedAt.Add(maxHoldTime)
		switch isReleased := !current.releasedAt.IsZero(); {
		case isReleased && !current.getStartTime(now).After(now):
			delete(t.holds, moving)
		case !now.Before(deadline) || !slices.Contains(current.resources, resource) || slices.Contains(current.resources, callerResource):
		case !isReleased:
			return deadline, current.released
		case current.getStartTime(arrivedAt).After(now):
			return current.getStartTime(arrivedAt), nil
		}
	}
	t.openCounts[resource]++
	return time.Time{}, nil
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
	resources := slices.DeleteFunc(slices.Clone(steering.ListHoldGroup(moving)), func(resource string) bool {
		return resource != moving && steering.GetOwner(resource) != steering.GetOwner(moving)
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	drained := make(chan struct{})
	started := &hold{startedAt: time.Now(), released: make(chan struct{}), resources: resources, drained: drained}
	t.holds[moving] = started
	context.AfterFunc(ctx, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		started.releasedAt = time.Now()
		close(started.released)
	})
	t.signalDrainsLocked()
	return drained
}

// admitPinnedCall counts c as open, unless it skips holds, and returns true. Otherwise it waits for a hold to end and
// returns false, after which c must be steered again.
func (p *Proxy) admitPinnedCall(c *call, steering *routing.Steering, arrivedAt time.Time) bool {
	if c.decision.SkipsHold {
		return true
	}
	resource := c.decision.Resource
	p.holds.startWatches(steering.ListHoldGroup(resource), func(watched string) { p.watchResource(p.lifetime, watched) })
	retryAt, released := p.holds.startCall(resource, c.baggage.resource, arrivedAt)
	if retryAt.IsZero() {
		c.holds, c.baggage.resource = p.holds, resource
		return true
	}
	c.wasDelayed = true
	select {
	case <-released:
	case <-time.After(time.Until(retryAt)):
	}
	return false
}
