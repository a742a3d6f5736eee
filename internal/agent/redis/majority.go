package redis

import (
	"context"
	"sync"

	"siteshift.example/siteshift/internal/domain"
)

// majorityTracker holds the highest position that another replica of this site has on its disk. Offsets
// repeat under different replication IDs, so an acknowledgement counts only for the timeline of its own stream.
type majorityTracker struct {
	mutex    sync.Mutex
	position domain.Position
	// advanced is set while a caller waits.
	advanced chan struct{}
}

// beginTimeline is called when a replica of this site begins to stream timeline.
func (t *majorityTracker) beginTimeline(timeline domain.Timeline) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.position.Timeline != timeline {
		t.position = domain.Position{Timeline: timeline}
	}
}

func (t *majorityTracker) advancePosition(position domain.Position) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !position.Covers(t.position) {
		return
	}
	t.position = position
	if t.advanced != nil {
		close(t.advanced)
		t.advanced = nil
	}
}

// getOffset returns the highest acknowledged offset of timeline.
func (t *majorityTracker) getOffset(timeline domain.Timeline) domain.LSN {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.position.Timeline != timeline {
		return 0
	}
	return t.position.LSN
}

// waitForPosition returns once position is acknowledged.
func (t *majorityTracker) waitForPosition(ctx context.Context, position domain.Position) error {
	for {
		t.mutex.Lock()
		if t.position.Covers(position) {
			t.mutex.Unlock()
			return nil
		}
		if t.advanced == nil {
			t.advanced = make(chan struct{})
		}
		advanced := t.advanced
		t.mutex.Unlock()
		select {
		case <-advanced:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// GetMajorityOffset returns a value that changes whenever another replica of this site has saved more.
func (e *Engine) GetMajorityOffset() domain.LSN {
	e.majority.mutex.Lock()
	defer e.majority.mutex.Unlock()
	return e.majority.position.LSN
}
