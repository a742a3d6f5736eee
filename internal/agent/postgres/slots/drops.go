package slots

import (
	"context"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
)

// dropTimeout limits how long a standby that does not answer delays the replies after a drop that the WAL lacks.
const dropTimeout = 500 * time.Millisecond

// SaveDrops returns once the drop of each slot is in the WAL of a majority. If the origins cannot be changed now, it has the standbys
// drop their copies, and leaves the origins to the next round.
func (s *Server) SaveDrops(ctx context.Context, standbys Standbys) error {
	s.recording.Lock()
	defer s.recording.Unlock()
	if !s.HasPendingDrop() {
		return nil
	}
	if err := s.recordSlotsLocked(ctx, nil, standbys.SaveLog); err == nil || s.hasUnsavedOrigins || ctx.Err() != nil {
		return err
	}
	names, err := s.listReplicatedNames()
	if err != nil {
		return err
	}
	if previous := s.lastOrder.Load(); previous != nil {
		order := *previous
		order.Slots = slices.DeleteFunc(slices.Clone(order.Slots), func(slot api.LogicalSlot) bool { return !slices.Contains(names, slot.Name) })
		ctx, cancel := context.WithTimeout(ctx, dropTimeout)
		defer cancel()
		standbys.BroadcastOrder(ctx, order)
	}
	s.trackedNames.Store(&names)
	return nil
}
