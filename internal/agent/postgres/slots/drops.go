package slots

import (
	"context"
	"slices"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/platform/clock"
)

const (
	// dropTimeout limits how long a standby that does not answer delays the replies after a drop.
	dropTimeout       = 500 * time.Millisecond
	dropRetryInterval = 10 * time.Millisecond
)

func (r *Replicator) isDropped(slot api.LogicalSlot) bool { return !r.Server.IsReplicated(slot.Name) }

// HasPendingDrop reports whether a slot was dropped whose copies may still exist. Without slots it makes no system call.
func (r *Replicator) HasPendingDrop() bool {
	order := r.lastOrder.Load()
	return order != nil && slices.ContainsFunc(order.Slots, r.isDropped)
}

// ReplicateDrops removes the copies of dropped slots on agents. A drop writes no WAL, so its reply must wait for this instead.
// It is safe to call during RunRound.
func (r *Replicator) ReplicateDrops(ctx context.Context, agents []string) {
	r.dropping.Lock()
	defer r.dropping.Unlock()
	previous := r.lastOrder.Load()
	if !r.HasPendingDrop() || previous == nil {
		return
	}
	order := *previous
	order.Slots = slices.DeleteFunc(slices.Clone(order.Slots), r.isDropped)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), dropTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, agent := range agents {
		calls.Go(func() {
			// The next round repeats what fails here.
			_ = clock.WaitUntil(ctx, dropRetryInterval, func() error {
				_, err := r.Standbys.SendOrder(ctx, agent, order)
				return err
			})
		})
	}
	calls.Wait()
	r.lastOrder.CompareAndSwap(previous, &order)
}
